//! When a late attempt gets a rival, and which of their answers ends the race (O-80). No I/O and no clock.
//!
//! `docs/spec/vectors/hedges.json` has the cases, for this and for every other client.

use std::time::Duration;

use keelhaul_model::ErrorKind;
use keelhaul_mux::Latency;

use crate::error::Fault;
use crate::timing::ANSWER_TIME;

/// No call is late sooner. A call that meets two bad gateways waits twice this. With less, a
/// machine that is busy for a moment would have its calls sent twice.
pub(crate) const LEAST_DELAY: Duration = Duration::from_millis(100);

/// So many attempts of one call may be under way at once, each at a gateway of its own.
pub(super) const MOST_ATTEMPTS: usize = 3;

/// The kinds of step whose times are alike.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Step {
    Read,
    Write,
    /// A read whose answer is a document, such as a page of a list.
    Page,
    /// A large download's head, a transfer's next block, or a large upload's commit.
    Transfer,
    /// A gateway's trial, which waits for no disk.
    Trial,
}

/// How long the calls of one kind usually take, at whichever gateway answers them.
#[derive(Clone, Copy, Default)]
pub(super) struct Usual(Latency<32>);

impl Usual {
    /// One very long call says little of the next, but a run of them raises the delay by half each.
    pub(super) fn record(&mut self, took: Duration) {
        self.0.record(took.min(2 * self.delay()));
    }

    pub(super) fn delay(self) -> Duration {
        self.0.hedge_delay().max(LEAST_DELAY)
    }
}

/// What is known of the best connection to a gateway that has no attempt of the call.
#[derive(Clone, Copy, Default)]
pub(crate) struct Elsewhere {
    pub(crate) round_trip: Duration,
    /// The mean age of the small calls that it has yet to answer.
    pub(crate) waiting: Duration,
}

/// How long the latest attempt may go unanswered before another is sent.
///
/// Lateness is by comparison. In an overload, or while a shard elects a leader, calls wait at every
/// gateway, and another attempt would only add to them.
pub(super) fn patience(step: Step, usual: Duration, elsewhere: Elsewhere) -> Duration {
    let least = if step == Step::Transfer { ANSWER_TIME } else { LEAST_DELAY };
    (least + 2 * elsewhere.round_trip).max(usual).max(2 * elsewhere.waiting)
}

/// What becomes of a race when one of its attempts fails while another is under way.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Sequel {
    /// This is the call's answer.
    Ends,
    /// The others go on, and may get a new rival.
    GoesOn,
    /// The others go on, but no new attempt would do better.
    GoesOnAlone,
}

/// `may_take_effect` is of the attempts, and `is_result` says that `fault` is their key's result (O-17).
///
/// A write that fails for another reason may yet succeed by the other attempt, so that is waited for.
pub(super) fn sequel(fault: &Fault, may_take_effect: bool, is_result: bool) -> Sequel {
    if fault.is_final() && (is_result || !may_take_effect) {
        Sequel::Ends
    } else if fault.is_final() || fault.kind() == ErrorKind::Busy {
        Sequel::GoesOnAlone
    } else {
        Sequel::GoesOn
    }
}

/// Whether a rival that answered in `took` has shown that a gateway which had `waited` is at fault.
/// If they were both held up by one thing, they answer at about the same moment, and the first is
/// as likely to win.
pub(crate) fn has_outrun(took: Duration, waited: Duration) -> bool {
    2 * took <= waited
}

#[cfg(test)]
mod tests {
    use serde_json::Value;

    use super::*;
    use crate::doubt::is_result;

    fn cases(name: &str) -> Vec<Value> {
        let table = include_str!("../../../../docs/spec/vectors/hedges.json");
        serde_json::from_str::<Value>(table).unwrap()[name].as_array().unwrap().clone()
    }

    fn ms(value: &Value) -> Duration {
        Duration::from_millis(value.as_u64().unwrap_or(0))
    }

    #[test]
    fn o_80_the_shared_cases_of_lateness() {
        for case in cases("lateness") {
            let mut usual = Usual::default();
            for run in case["earlier_calls"].as_array().into_iter().flatten() {
                (0..run["count"].as_u64().unwrap()).for_each(|_| usual.record(ms(&run["ms"])));
            }
            let step = if case["transfer"] == true { Step::Transfer } else { Step::Read };
            let elsewhere = Elsewhere {
                round_trip: ms(&case["round_trip_ms"]),
                waiting: ms(&case["waiting_ms"]),
            };
            let patience = patience(step, usual.delay(), elsewhere);
            let expected = ms(&case["late_after_ms"][0])..=ms(&case["late_after_ms"][1]);
            assert!(expected.contains(&patience), "{patience:?}: {}", case["why"]);
        }
    }

    #[test]
    fn o_80_the_shared_cases_of_endings() {
        let outcomes = include_str!("../../../../docs/spec/vectors/outcomes.json");
        let codes = &serde_json::from_str::<Value>(outcomes).unwrap()["codes"];
        for case in cases("endings") {
            for ending in case["endings"].as_array().unwrap() {
                let fault = match codes[ending.as_str().unwrap()].as_u64() {
                    Some(code) => {
                        let code = keelhaul_mux::Code(code as u16);
                        Fault::Answered(keelhaul_model::Error::decode(code, &[]))
                    }
                    None if ending == "lost" => Fault::Lost(String::new()),
                    None => panic!("{ending} is no ending"),
                };
                for call in case["calls"].as_array().unwrap() {
                    let sequel = match sequel(&fault, call == "write", is_result(&fault, false)) {
                        Sequel::Ends => "ends",
                        Sequel::GoesOn => "goes on",
                        Sequel::GoesOnAlone => "goes on alone",
                    };
                    assert_eq!(case["race"], sequel, "{call} {ending}: {}", case["why"]);
                }
            }
        }
    }

    #[test]
    fn o_80_the_shared_cases_of_blame() {
        for case in cases("blame") {
            let is_blamed = has_outrun(ms(&case["winner_ms"]), ms(&case["loser_ms"]));
            assert_eq!(case["blamed"], is_blamed, "{}", case["why"]);
        }
    }
}
