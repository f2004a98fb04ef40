//! How promptly a gateway answers small requests, and whether it is the slow one. No I/O.
//!
//! A slow shard, a hot name or a busy client makes every gateway slow, and there is then nowhere
//! better to go. So a gateway is judged only against the client's others, on the same kind of
//! request at the same time, and one prompt answer clears it.

use std::time::Duration;

use tokio::time::Instant;

/// No answer that comes sooner is worth moving for.
const LATE: Duration = Duration::from_millis(100);

/// So many answers in a row must be late, over at least so long. The answers that one hiccup held
/// up arrive all together.
const LATE_IN_A_ROW: u32 = 4;
const LATE_FOR: Duration = Duration::from_millis(300);

/// The best of those must have taken this many times as long as other gateways' usually do.
const TIMES_AS_LONG: u32 = 5;

/// Requests that take about the same time on any healthy gateway.
#[derive(Clone, Copy)]
pub(crate) enum Question {
    /// Until an object's description has come.
    Read,
    /// A put whose whole body left with the request.
    Write,
}

/// One connection's record.
#[derive(Clone, Copy, Default)]
pub(super) struct Answers([Record; 2]);

#[derive(Clone, Copy, Default)]
struct Record {
    /// A moving average, and when it last moved.
    usual: Option<(Duration, Instant)>,
    late: Option<Run>,
}

/// The latest answers, all of them late.
#[derive(Clone, Copy)]
struct Run {
    first: Instant,
    last: Instant,
    count: u32,
    best: Duration,
}

impl Answers {
    /// Returns whether the gateway has now been late for long enough to be compared with others.
    pub(super) fn note(&mut self, question: Question, took: Duration, now: Instant) -> bool {
        let record = &mut self.0[question as usize];
        record.usual = Some((record.usual.map_or(took, |(usual, _)| (usual * 3 + took) / 4), now));
        record.late = (took >= LATE).then(|| match record.late {
            Some(run) => Run { last: now, count: run.count + 1, best: run.best.min(took), ..run },
            None => Run { first: now, last: now, count: 1, best: took },
        });
        record.late.is_some_and(Run::is_lasting)
    }

    /// Whether this gateway is far slower than most of the `others`. A run is judged once, so
    /// that what is compared is recent.
    pub(super) fn lag_behind(&mut self, others: &[Self]) -> bool {
        (0..self.0.len()).any(|kind| {
            let Some(run) = self.0[kind].late.take_if(|run| run.is_lasting()) else { return false };
            let usual = others.iter().filter_map(|other| other.0[kind].usual);
            let mut times: Vec<_> =
                usual.filter(|(_, at)| *at >= run.first).map(|(time, _)| time).collect();
            times.sort();
            times.get(times.len() / 2).is_some_and(|median| run.best >= *median * TIMES_AS_LONG)
        })
    }
}

impl Run {
    fn is_lasting(self) -> bool {
        self.count >= LATE_IN_A_ROW && self.last - self.first >= LATE_FOR
    }
}

#[cfg(test)]
mod tests {
    use super::Question::{Read, Write};
    use super::*;

    /// Answers that took so many milliseconds each, and came `gap_ms` apart from `start` on.
    fn answers(start: Instant, question: Question, gap_ms: u64, took_ms: &[u64]) -> Answers {
        let mut answers = Answers::default();
        for (index, took) in (0..).zip(took_ms) {
            let at = start + Duration::from_millis(gap_ms * index);
            answers.note(question, Duration::from_millis(*took), at);
        }
        answers
    }

    #[test]
    fn a_gateway_is_slow_only_beside_others_that_are_prompt_at_the_same_work() {
        let start = Instant::now();
        let [slow, prompt] = [400, 5].map(|took| answers(start, Read, 100, &[took; 4]));
        let lags = |others: &[Answers]| slow.clone().lag_behind(others);
        assert!(lags(&[prompt]));
        assert!(lags(&[prompt, slow, prompt]));
        assert!(!lags(&[]));
        assert!(!lags(&[slow, prompt, slow]));
        assert!(!lags(&[answers(start, Write, 100, &[5; 4])]));
    }

    #[test]
    fn what_others_did_before_the_trouble_began_is_no_evidence() {
        let start = Instant::now();
        let mut slow = answers(start + Duration::from_secs(1), Read, 100, &[400; 4]);
        assert!(!slow.lag_behind(&[answers(start, Read, 100, &[5; 4])]));
    }

    #[test]
    fn neither_one_hiccup_nor_one_slow_shard_makes_a_gateway_slow() {
        let start = Instant::now();
        let others = [answers(start, Write, 100, &[5; 9])];
        assert!(!answers(start, Write, 1, &[900; 50]).lag_behind(&others));
        assert!(!answers(start, Write, 100, &[900, 900, 900, 5, 900, 900]).lag_behind(&others));
    }
}
