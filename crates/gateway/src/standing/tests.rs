//! The state machine, over every short history and in a few scenes.

use std::time::Duration;

use tokio::time::Instant;

use super::state::{Answer, Lease, Moment, Peer, Share, State, Verdict, View};

const VIEW: View = View {
    reaches_root_leader: false,
    has_most_storage_links: true,
    is_listed: true,
    revoked_in: 7,
};

const SILENCE: [Answer; 3] =
    [Answer::Root(false), Answer::OtherShards(false), Answer::Storage(Share::Few)];
/// All that is left when the root's machines are down, with their other nodes.
const ROOTLESS: [Answer; 3] =
    [Answer::Root(false), Answer::OtherShards(true), Answer::Storage(Share::HalfAndApart)];
const WELL: [Answer; 3] =
    [Answer::Root(true), Answer::OtherShards(true), Answer::Storage(Share::All)];

#[derive(Clone, Copy, Debug)]
enum Event {
    /// So many seconds pass on the steady clock, and on the wall clock.
    Time(u64, i64),
    Answer(Answer),
    /// The same, to a question from before the last step of time.
    LateAnswer(Answer),
    LaterRevocation,
    Unlisted,
}

const EVENTS: [Event; 17] = [
    Event::Time(10, 10),
    Event::Time(80, 80),
    Event::Time(90, 0),
    Event::Time(0, 600),
    Event::Time(0, -600),
    Event::Answer(Answer::Root(true)),
    Event::Answer(Answer::Root(false)),
    Event::Answer(Answer::RootWithoutMap),
    Event::Answer(Answer::OtherShards(true)),
    Event::Answer(Answer::Storage(Share::Few)),
    Event::Answer(Answer::Storage(Share::Half)),
    Event::Answer(Answer::Storage(Share::HalfAndApart)),
    Event::Answer(Answer::Storage(Share::All)),
    Event::LateAnswer(Answer::Root(true)),
    Event::LateAnswer(Answer::Storage(Share::Few)),
    Event::LaterRevocation,
    Event::Unlisted,
];

/// A state, and all that it has been told.
#[derive(Clone)]
struct Run {
    state: State,
    now: Moment,
    before: Moment,
    /// Each answer, when it was asked for, and whether only the root could then vouch for the tokens.
    heard: Vec<(Answer, Moment, bool)>,
    has_missed: bool,
    is_listed: bool,
}

impl Run {
    fn start() -> Self {
        let now = Moment { steady: Instant::now(), wall_ms: 1 << 40 };
        let (state, heard) = (State::new(now, VIEW), vec![(Answer::Root(true), now, false)]);
        Self { state, now, before: now, heard, has_missed: false, is_listed: true }
    }

    fn serving() -> Self {
        Self::start().asking(WELL)
    }

    fn then(mut self, event: Event) -> Self {
        match event {
            Event::Time(steady, wall) => {
                self.before = self.now;
                self.now.steady += Duration::from_secs(steady);
                self.now.wall_ms = self.now.wall_ms.saturating_add_signed(1000 * wall);
            }
            Event::Answer(answer) | Event::LateAnswer(answer) => {
                let asked = if matches!(event, Event::Answer(_)) { self.now } else { self.before };
                self.has_missed &= answer != Answer::Root(true);
                self.heard.push((answer, asked, self.has_missed || !self.is_listed));
                self.state.hear(asked, answer);
            }
            Event::LaterRevocation => {
                self.has_missed = true;
                self.state.hear_of_revocation_after(VIEW.revoked_in);
            }
            Event::Unlisted => {
                self.is_listed = false;
                self.state.see(View { is_listed: false, ..VIEW });
            }
        }
        self
    }

    /// Asks the peers that the state wants asked, and no others.
    fn asking(self, answers: [Answer; 3]) -> Self {
        let peers = [Peer::Root, Peer::OtherShards, Peer::Storage].into_iter().zip(answers);
        peers.fold(self, |run, (peer, answer)| {
            let is_wanted = run.state.wanted(peer, run.now).next().is_some();
            if is_wanted { run.then(Event::Answer(answer)) } else { run }
        })
    }

    fn lasting(self, seconds: u64, answers: [Answer; 3]) -> Self {
        (0..seconds).fold(self, |run, _| run.then(Event::Time(1, 1)).asking(answers))
    }

    fn verdict(&self) -> Verdict {
        self.state.verdict(self.now)
    }

    /// O-79, straight from the answers.
    fn may_serve(&self) -> bool {
        let within = |seconds: u64, counts: &dyn Fn(Answer, bool) -> bool| {
            self.heard.iter().any(|&(answer, asked, needs_root)| {
                counts(answer, needs_root)
                    && self.now.steady - asked.steady < Duration::from_secs(seconds)
                    && self.now.wall_ms.abs_diff(asked.wall_ms) < 1000 * seconds
            })
        };
        let has = |answer, least| matches!(answer, Answer::Storage(share) if share >= least);
        let vouches = |it| it == Answer::OtherShards(true) || has(it, Share::All);
        let is_root = |it| matches!(it, Answer::Root(true) | Answer::RootWithoutMap);
        within(10, &|it, _| is_root(it) || has(it, Share::HalfAndApart))
            && within(90, &|it, needs_root| it == Answer::Root(true) || !needs_root && vouches(it))
            && within(90, &|it, _| has(it, Share::Half))
    }

    fn explore(&self, path: &mut Vec<Event>, check: &impl Fn(&Self, &[Event])) {
        check(self, path);
        for event in if path.len() < 5 { &EVENTS[..] } else { &[] } {
            path.push(*event);
            self.clone().then(*event).explore(path, check);
            path.pop();
        }
    }
}

#[test]
fn o_79_in_every_history_it_serves_only_on_fresh_answers() {
    for first in [Run::start(), Run::serving()] {
        first.explore(&mut Vec::new(), &|run, path| {
            assert!(run.verdict() != Verdict::Serve || run.may_serve(), "{path:?}");
        });
    }
}

#[test]
fn o_79_in_every_history_the_questions_that_it_wants_end_its_doubt() {
    Run::serving().explore(&mut Vec::new(), &|run, path| {
        let well = run.clone().asking(WELL);
        assert_eq!(well.verdict(), Verdict::Serve, "{path:?}");
        assert!(!well.state.is_uninformed() && !well.state.is_cut_off(), "{path:?}");
        let silent = run.clone().asking(SILENCE).asking(SILENCE);
        assert_ne!(silent.verdict(), Verdict::Wait, "{path:?}");
    });
}

#[test]
fn a_clock_that_is_put_right_leaves_no_lease_expired() {
    let wrong = Run::serving().then(Event::Time(0, 600)).asking(SILENCE);
    assert!(matches!(wrong.verdict(), Verdict::Expired(_)));
    assert_eq!(wrong.then(Event::Time(1, -599)).asking(WELL).verdict(), Verdict::Serve);
}

#[test]
fn a_gateway_that_wakes_refuses_nothing_before_the_root_has_had_its_say() {
    let woken = Run::serving().then(Event::Time(100, 100));
    let woken = woken.then(Event::Answer(Answer::OtherShards(false)));
    assert!(woken.verdict() == Verdict::Wait && !woken.state.is_uninformed());
}

#[test]
fn p1_h_a_gateway_that_has_just_started_serves_nobody_until_storage_has_answered() {
    let no_storage = [Answer::Root(true), Answer::OtherShards(true), Answer::Storage(Share::Few)];
    assert_eq!(Run::start().lasting(9, no_storage).verdict(), Verdict::Wait);
    assert_eq!(Run::start().lasting(10, no_storage).verdict(), Verdict::Expired(Lease::Island));
}

#[test]
fn o_79_any_shard_keeps_it_serving_without_the_root() {
    let run = Run::serving().lasting(1000, ROOTLESS);
    assert!(run.verdict() == Verdict::Serve && !run.state.is_uninformed());
    assert!(run.state.is_cut_off());
}

#[test]
fn o_79_a_root_that_holds_back_its_map_keeps_it_serving_for_as_long_as_one_that_does_not() {
    let lasting = |seconds| {
        let few = [Answer::Root(false), Answer::OtherShards(false), Answer::Storage(Share::Few)];
        let second = |run: Run, _| run.lasting(1, few).then(Event::Answer(Answer::RootWithoutMap));
        (0..seconds).fold(Run::serving(), second).verdict()
    };
    assert_eq!([89, 90].map(lasting), [Verdict::Serve, Verdict::Expired(Lease::Revocation)]);
}

#[test]
fn s_6_without_the_root_it_stops_for_a_revocation_that_any_peer_knows_of() {
    let run = Run::serving().lasting(200, ROOTLESS).then(Event::LaterRevocation);
    let run = run.lasting(90, ROOTLESS);
    assert!(run.verdict() == Verdict::Expired(Lease::Revocation) && run.state.is_uninformed());
}

#[test]
fn s_6_news_of_a_revocation_that_the_map_has_by_now_stops_nothing() {
    let mut run = Run::serving();
    run.state.hear_of_revocation_after(VIEW.revoked_in - 1);
    assert_eq!(run.lasting(200, ROOTLESS).verdict(), Verdict::Serve);
}

#[test]
fn o_3_only_the_root_informs_a_gateway_that_nobody_would_tell() {
    let mut run = Run::serving().then(Event::Unlisted);
    for _ in 0..100 {
        run = run.lasting(1, ROOTLESS);
        assert!(run.state.is_uninformed());
    }
}

#[test]
fn p1_h_a_later_generation_in_two_domains_stops_it_for_good() {
    let mut run = Run::serving();
    ["a", "a"].iter().for_each(|domain| run.state.hear_of_recovery(domain));
    assert_eq!(run.verdict(), Verdict::Serve);
    run.state.hear_of_recovery("b");
    assert_eq!(run.lasting(5, WELL).verdict(), Verdict::Replaced);
}
