//! All that is known of one name.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keelhaul_model::object::Usage;

use super::state::{State, Version};
use super::{Answer, Bucket, Call, During, Feature, Op, Seen, Via};

/// Two features meet if they act on one name within so many of its calls, beside its lists.
const NEARBY_CALLS: u64 = 6;
/// A list is no snapshot, so an expiry can make it fit no state. So many in a row may.
const TORN_LISTS: u32 = 2;

/// One name of a [`Bucket`].
pub struct Name {
    /// Each state that it may be in. Settings may change during a call, and versions may expire.
    pub(super) states: BTreeSet<State>,
    /// When the last call that was judged began. An expiry since then may be missing from `states`.
    since: Duration,
    /// Only a list makes all its numbers known.
    pub(super) needs_list: bool,
    torn_lists: u32,
    /// The writes that have been answered.
    pub(super) answered: Vec<Call>,
    /// For each call, the objects that it may have had from then until the next.
    past: Vec<Vec<Option<Seen>>>,
    /// The earliest of those that its mirror may have.
    mirrored: usize,
    /// The id of its latest at a recovery.
    renumbered: Option<u64>,
    calls: u64,
    /// The count of `calls` at which each feature last acted on it.
    features: BTreeMap<Feature, u64>,
    events: Vec<String>,
}

impl Default for Name {
    fn default() -> Self {
        Self {
            states: [State::default()].into(),
            since: Duration::ZERO,
            needs_list: false,
            torn_lists: 0,
            answered: Vec::new(),
            past: vec![vec![None]],
            mirrored: 0,
            renumbered: None,
            calls: 0,
            features: BTreeMap::new(),
            events: Vec::new(),
        }
    }
}

impl Name {
    /// To be called just before `call` is sent.
    pub fn begin(&self, bucket: &mut Bucket, call: &Call, now: Duration) {
        if let Op::Configure(setting) = &call.op {
            bucket.begin_change(setting, now);
        }
        bucket.is_changing |= matches!(call.op, Op::Configure(_) | Op::Squeeze { .. });
    }

    /// Takes in the answer to a call, or says why it is wrong.
    pub fn judge(
        &mut self,
        bucket: &mut Bucket,
        (call, answer): (&Call, &Answer),
        during: During,
    ) -> Result<(), String> {
        let may_have_expired = self.let_expire(bucket, during.1);
        let is_right = match (&call.op, &call.first) {
            (_, Some(Answer::Done(id)))
                if self.renumbered.is_some_and(|it| id.is_none_or(|id| id == it)) =>
            {
                matches!(answer, Answer::Done(_))
            }
            // A missing upload is no result of its key, so a late attempt may give that one.
            (Op::Complete { .. }, Some(Answer::NotFound)) => {
                matches!(answer, Answer::NotFound | Answer::ConditionFailed)
            }
            (_, Some(first)) => first == answer,
            (Op::Configure(_), _) => {
                bucket.is_changing = false;
                bucket.end_change(during.1) == *answer
            }
            (Op::Squeeze { .. }, _) => std::mem::take(&mut bucket.is_changing),
            (Op::ReadMirror, _) => {
                self.had(answer, self.mirrored).inspect(|at| self.mirrored = *at).is_some()
            }
            (Op::List { .. }, _) => {
                self.needs_list = !self.advance(bucket, (call, answer), during);
                self.torn_lists = if self.needs_list { self.torn_lists + 1 } else { 0 };
                !self.needs_list || (may_have_expired && self.torn_lists <= TORN_LISTS)
            }
            _ => self.advance(bucket, (call, answer), during),
        };
        if !is_right {
            let terms = Vec::from_iter(bucket.in_force(During(self.since, during.1)));
            let states = Vec::from_iter(self.states.iter().take(4));
            let count = self.states.len();
            return Err(format!(
                "{call:?} gives {answer:?}, {during:?}\nunder {terms:?}\nin one of {count} states: {states:?}"
            ));
        }
        self.events.push(format!("model: {} {}", call.op.kind(), answer.kind()));
        self.since = during.0;
        self.needs_list |= call.op.is_write();
        self.past.push(self.objects());
        let may_repeat = match call.via {
            Via::Native | Via::S3 => !matches!(call.op, Op::Undo { by_library: true, .. }),
            // An SDK does not repeat what it knows to have failed.
            Via::Sdk => matches!(answer, Answer::Done(_)),
            Via::Guest => false,
        };
        if call.op.is_write() && call.first.is_none() && may_repeat {
            self.answered.push(Call { first: Some(answer.clone()), ..call.clone() });
        }
        if !matches!(call.op, Op::List { .. }) {
            self.calls += 1;
            call.features().chain(bucket.latest().features()).for_each(|it| self.meet(it));
        }
        Ok(())
    }

    /// Judges a whole read that ran beside the call which has just been judged.
    pub fn judge_glimpse(&self, answer: &Answer) -> Result<(), String> {
        let from = self.past.len().saturating_sub(2);
        let wrong = || format!("a read gives {answer:?}, and not one of {:?}", &self.past[from..]);
        self.had(answer, from).map(drop).ok_or_else(wrong)
    }

    /// Whether `answer` is a read of the object that it has now.
    pub fn has(&self, answer: &Answer) -> bool {
        self.objects().iter().any(|object| is_read_of(answer, *object))
    }

    /// Notes that a feature acts on it now.
    pub fn meet(&mut self, feature: Feature) {
        if self.features.insert(feature, self.calls) != Some(self.calls) {
            let is_near = |it: &(&Feature, &u64)| self.calls - it.1 <= NEARBY_CALLS;
            let others = self.features.iter().filter(is_near).filter(|it| *it.0 != feature);
            self.events.extend(others.map(|(other, _)| feature.pair(*other)));
        }
    }

    /// The kinds of answers that it has had, and the pairs that have met, since this was last called.
    pub fn take_events(&mut self) -> Vec<String> {
        std::mem::take(&mut self.events)
    }

    /// A recovery may have given its latest a higher number (O-131), and without versioning, a new id. A
    /// repeat of the put that made it is told that number. A backup has no uploads, nor their keys.
    pub fn note_recovery(&mut self, bucket: &Bucket) {
        let loosen = |mut state: State| {
            state.number.is_known = false;
            if bucket.latest().versioning.is_none() {
                state.versions.iter_mut().for_each(|it| it.id.is_known = false);
            }
            state
        };
        self.renumbered = self.versions().last().map(|it| it.0);
        self.states = std::mem::take(&mut self.states).into_iter().map(loosen).collect();
        self.needs_list = true;
        self.answered.retain(|call| call.op != Op::Begin);
    }

    /// Whether it is in one known state, from which nothing can ever expire.
    pub fn is_at_rest(&self, bucket: &Bucket) -> bool {
        let ever = During(self.since, Duration::from_secs(1 << 32));
        let stays = |it: &State| it.expiries(bucket.latest(), bucket.upload_time, ever).is_empty();
        !self.needs_list && self.states.iter().all(stays)
    }

    /// The id of each version and marker, as it was last listed, and whether it has bytes.
    pub fn versions(&self) -> Vec<(u64, bool)> {
        self.fullest().versions.iter().map(|it| (it.id.least, it.content.is_some())).collect()
    }

    /// The upload that it may have.
    pub fn upload(&self) -> Option<u64> {
        self.states.iter().find_map(|it| Some(it.upload.as_ref()?.number))
    }

    /// What it counts for, once it is at rest (O-140).
    pub fn usage(&self) -> Usage {
        let (state, mut usage) = (self.fullest(), Usage::default());
        for (at, version) in state.versions.iter().enumerate() {
            usage += match version.content.as_ref().map(|it| it.sum.0) {
                None => Usage::default(),
                Some(object_bytes) if at + 1 == state.versions.len() => {
                    Usage { objects: 1, object_bytes, ..Usage::default() }
                }
                Some(old_bytes) => Usage { old_versions: 1, old_bytes, ..Usage::default() },
            };
        }
        usage
    }

    /// The state in which least has expired since the last list.
    pub(super) fn fullest(&self) -> &State {
        let fullness = |it: &&State| {
            let known = it.versions.iter().filter(|it| it.id.is_known).count();
            (it.number.is_known, known, it.upload.is_some())
        };
        self.states.iter().max_by_key(fullness).expect("a wrong answer leaves the states alone")
    }

    fn objects(&self) -> Vec<Option<Seen>> {
        let mut all =
            Vec::from_iter(self.states.iter().map(|it| it.object().and_then(Version::seen)));
        all.dedup();
        all
    }

    /// The first place in its past, `from` this one on, at which a read could have given `answer`.
    fn had(&self, answer: &Answer, from: usize) -> Option<usize> {
        (from..self.past.len()).find(|at| self.past[*at].iter().any(|it| is_read_of(answer, *it)))
    }

    /// Adds the states to which expiry may have led by `now`, and says whether any expiry could happen.
    fn let_expire(&mut self, bucket: &Bucket, now: Duration) -> bool {
        let (mut unexplored, mut could) = (Vec::from_iter(self.states.clone()), false);
        while let Some(state) = unexplored.pop() {
            for (terms, until) in bucket.in_force(During(self.since, now)) {
                for next in state.expiries(terms, bucket.upload_time, During(self.since, until)) {
                    could = true;
                    unexplored.extend(self.states.insert(next.clone()).then_some(next));
                }
            }
        }
        let objects = self.objects();
        self.past.last_mut().into_iter().for_each(|last| last.extend(&objects));
        could
    }

    /// Keeps the states that can follow, and says whether there are any.
    fn advance(&mut self, bucket: &Bucket, call: (&Call, &Answer), during: During) -> bool {
        let mut next = BTreeSet::new();
        for (terms, until) in bucket.in_force(during) {
            let during = During(during.0, until);
            next.extend(self.states.iter().filter_map(|it| it.after(call, terms, during)));
        }
        if *call.1 == Answer::Settled {
            next.extend(self.states.clone());
        }
        let is_possible = !next.is_empty();
        if is_possible {
            self.states = next;
        }
        is_possible
    }
}

fn is_read_of(answer: &Answer, object: Option<Seen>) -> bool {
    match (answer, object) {
        (Answer::Read(seen), Some(right)) => right == Seen { tag: seen.tag.or(right.tag), ..*seen },
        (answer, object) => *answer == Answer::NotFound && object.is_none(),
    }
}
