//! Chooses a name's next call.

use std::time::Duration;

use keelhaul_model::object::{LifecycleRule, Versioning};

use super::state::{State, Version};
use super::{Bucket, Call, Content, Feature, Name, Op, Sending, Setting, Test, Via};

/// A name with more gets no new ones, since any set of them may expire.
const MOST_VERSIONS: usize = 6;
const TIMES_MS: [u64; 3] = [1500, 4000, 8000];

impl Name {
    /// The next call. Every write is followed by a list.
    pub fn draw(&self, bucket: &mut Bucket) -> Call {
        let state = self.fullest();
        if self.is_unlisted() {
            let limit = bucket.pick(&[1, 3, 0, 0]);
            return bucket.call(Op::List { limit });
        } else if !self.answered.is_empty() && bucket.chance(0.08) {
            return bucket.pick(&self.answered);
        }
        let op = std::iter::repeat_with(|| bucket.try_op(state)).flatten().next();
        let call = bucket.call(op.expect("it tries for ever"));
        Call { via: bucket.via(&call.op, state), ..call }
    }

    /// The next step towards its being empty. A lock may refuse that for a while.
    pub fn next_to_empty(&self) -> Option<Op> {
        let state = self.fullest();
        Some(match self.upload() {
            _ if self.is_unlisted() => Op::List { limit: 0 },
            Some(upload) => Op::Abort { upload },
            None if state.object().is_some() => Op::Delete { test: Test::None, always_mark: false },
            None => Op::Remove { id: state.versions.first()?.id.least },
        })
    }

    fn is_unlisted(&self) -> bool {
        let state = self.fullest();
        self.needs_list || !(state.number.is_known || state.versions.is_empty())
    }
}

impl Bucket {
    /// A new, native call.
    pub fn call(&mut self, op: Op) -> Call {
        self.calls += 1;
        Call { number: self.calls, op, via: Via::Native, first: None }
    }

    /// Changes that turn some of its features on from the start.
    pub fn first_settings(&mut self) -> Vec<Setting> {
        let mut settings = Vec::from_iter((0..6).filter_map(|_| self.try_setting()));
        settings.extend(self.has(Feature::Mirror).map(|()| Setting::Feed));
        settings
    }

    /// A change of any of its features, or else a lock.
    pub fn any_setting(&mut self) -> Setting {
        let lock = Versioning { keep_ms: TIMES_MS[0], locked: true, ..Versioning::default() };
        self.try_setting().unwrap_or(Setting::Versioning(lock))
    }

    /// `None` if the operation that it has drawn does not suit the features, or the name.
    fn try_op(&mut self, state: &State) -> Option<Op> {
        let version = (!state.versions.is_empty()).then(|| self.pick(&state.versions));
        let id = version.as_ref().map(|it| it.id.least);
        let id_or_current = id.filter(|_| self.chance(0.5));
        let has_room = (state.versions.len() < MOST_VERSIONS).then_some(());
        let has_own_turn =
            (self.is_open_to_change && !self.is_changing && !self.is_besieged).then_some(());
        // An upload expires within seconds, and an empty name has little to show.
        let choices = match (&state.upload, id) {
            (Some(_), _) if self.chance(0.5) => 22..23,
            (_, None) if self.chance(0.5) => 0..1,
            _ => 0..40,
        };
        Some(match self.rng.u32(choices) {
            0..7 => has_room.and_then(|()| self.try_put(state))?,
            7..10 => {
                has_room?;
                Op::Delete { test: self.test(state), always_mark: self.chance(0.5) }
            }
            10..12 => has_room.map(|()| Op::Relabel { id: id_or_current })?,
            12..14 => Op::Tag { id: id_or_current },
            14 => self.has(Feature::Locks).and(Some(Op::Retain { id: id?, time: self.time() }))?,
            15..18 => {
                self.has(Feature::Undo).and(has_room)?;
                let is_stale = self.chance(0.2);
                // One that has no answer can be settled only while the latest stays, and would be kept.
                let can_settle = self.has_library
                    && state.versions.last()?.versioned
                    && self.has(Feature::Expiry).is_none();
                let by_library = !is_stale && can_settle && self.chance(0.5);
                Op::Undo { id: id?, latest: state.number.least - u64::from(is_stale), by_library }
            }
            18..21 => Op::Remove { id: id? },
            21 => Op::Remove { id: state.versions.last()?.id.least },
            22..26 => {
                self.has(Feature::Parts).and(has_room).and_then(|()| self.try_parts(state))?
            }
            26..32 => {
                let read = if id_or_current.is_some() { version.as_ref() } else { state.object() };
                let size = read.and_then(|it| it.content.as_ref()).map_or(0, |it| it.sum.0);
                let start = (size > 0 && self.chance(0.3)).then(|| self.rng.u64(..size));
                Op::Get { id: id_or_current, range: start.map(|it| it..self.rng.u64(it..size) + 1) }
            }
            32..35 => (self.latest().has_feed && !self.is_changing).then_some(Op::ReadFeed)?,
            35..37 => self.has(Feature::Mirror).map(|()| Op::ReadMirror)?,
            37..39 => Op::Configure(has_own_turn.and_then(|()| self.try_setting())?),
            _ => {
                self.has(Feature::Quotas).and(has_own_turn).filter(|()| self.chance(0.5))?;
                Op::Squeeze { by_count: self.chance(0.5), time: self.time() }
            }
        })
    }

    fn try_put(&mut self, state: &State) -> Option<Op> {
        let sending = self.pick(&[Sending::Plain, Sending::Plain, Sending::Live, Sending::Copied]);
        let content = match sending {
            Sending::Plain => self.content(),
            Sending::Live => self.has(Feature::Live).map(|()| self.content())?,
            Sending::Copied => Content::original(),
        };
        let retention =
            self.has(Feature::Locks).filter(|()| self.chance(0.2)).map(|()| self.time());
        Some(Op::Put { content, sending, test: self.test(state), retention })
    }

    fn try_parts(&mut self, state: &State) -> Option<Op> {
        let Some(open) = &state.upload else { return Some(Op::Begin) };
        let upload = open.number;
        Some(match self.rng.u32(..10) {
            0..4 => Op::Part { upload, number: self.rng.u32(1..4), content: self.content() },
            4..8 => {
                let parts = Vec::from_iter(open.sums().into_iter().filter(|_| self.chance(0.8)));
                (!parts.is_empty()).then_some(())?;
                Op::Complete { upload, parts, test: self.test(state) }
            }
            8 => Op::Abort { upload },
            _ => Op::ListParts { upload },
        })
    }

    fn try_setting(&mut self) -> Option<Setting> {
        Some(match self.rng.u32(..6) {
            0..2 => self.has(Feature::Versions).map(|()| Setting::Versioning(self.versioning()))?,
            2..4 => {
                self.has(Feature::Expiry)?;
                let mut time_ms = || if self.chance(0.5) { self.pick(&TIMES_MS) } else { 0 };
                let (after_ms, old_after_ms, uploads_after_ms) = (time_ms(), time_ms(), time_ms());
                let (id, lone_markers) = ("rule".into(), after_ms == 0 && self.chance(0.5));
                let rule = LifecycleRule { id, after_ms, old_after_ms, ..Default::default() };
                let rule = LifecycleRule { uploads_after_ms, lone_markers, ..rule };
                Setting::Lifecycle(Some(rule).filter(|_| after_ms + old_after_ms > 0))
            }
            4 => self.has(Feature::Feeds).map(|()| Setting::Feed)?,
            _ => self.has(Feature::Log).map(|()| Setting::Log(self.chance(0.8)))?,
        })
    }

    /// No lock is for ever, so that the bucket can be emptied in the end.
    fn versioning(&mut self) -> Versioning {
        let old = self.latest().versioning.unwrap_or_default();
        let has_locks = self.features.contains(&Feature::Locks);
        let mut turns_on = |was_on| has_locks && self.chance(if was_on { 0.8 } else { 0.3 });
        let (locked, retains) = (turns_on(old.locked), turns_on(old.retention_ms.is_some()));
        let retention_ms = retains.then(|| self.pick(&[0, 1500, 4000]));
        let is_forever = !locked && self.chance(0.5);
        let keep_ms = if is_forever { Versioning::FOREVER } else { self.pick(&TIMES_MS) };
        let suspended = !locked && !retains && self.chance(0.25);
        Versioning { keep_ms, locked, suspended, retention_ms }
    }

    fn via(&mut self, op: &Op, state: &State) -> Via {
        // S3 has no number for any other.
        let is_shown = |id: u64, may_be_marker: bool| {
            let suits = |it: &Version| it.versioned && (may_be_marker || it.content.is_some());
            state.versions.iter().any(|it| it.id.least == id && suits(it))
        };
        let s3_has_it = match *op {
            Op::Put { sending, test, retention, .. } => {
                sending != Sending::Live && retention.is_none() && !matches!(test, Test::Number(_))
            }
            Op::Delete { test, always_mark } => test == Test::None && always_mark,
            Op::Relabel { id } | Op::Tag { id } | Op::Get { id, .. } => {
                id.is_none_or(|id| is_shown(id, false))
            }
            Op::Remove { id } => is_shown(id, true),
            Op::Begin | Op::Part { .. } | Op::Abort { .. } => true,
            // Only its last part may be small.
            Op::Complete { ref parts, test, .. } => {
                parts.len() == 1 && !matches!(test, Test::Number(_))
            }
            _ => false,
        };
        let suits_guest = !self.is_besieged
            && op.changes_versions()
            && !matches!(op, Op::Undo { by_library: true, .. });
        if s3_has_it && self.has(Feature::S3).is_some() && self.chance(0.5) {
            self.pick(&[Via::S3, Via::Sdk])
        } else if suits_guest && self.has(Feature::Revocations).is_some() && self.chance(0.1) {
            Via::Guest
        } else {
            Via::Native
        }
    }

    fn test(&mut self, state: &State) -> Test {
        let number = state.number.least.saturating_sub(self.pick(&[0, 0, 1])).max(1);
        self.pick(&[Test::None, Test::None, Test::None, Test::Absent, Test::Number(number)])
    }

    fn content(&mut self) -> Content {
        let most = match self.rng.u32(..100) {
            0..2 => 2_000_000,
            2..6 => 400_000,
            6..30 => 60_000,
            30..33 => 1,
            _ => 2000,
        };
        Content::new(self.rng.u64(1..1 << 16), self.rng.usize(..most))
    }

    fn time(&mut self) -> Duration {
        Duration::from_millis(self.pick(&TIMES_MS))
    }

    fn has(&self, feature: Feature) -> Option<()> {
        self.features.contains(&feature).then_some(())
    }

    fn chance(&mut self, probability: f64) -> bool {
        self.rng.f64() < probability
    }

    fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.rng.usize(..choices.len())].clone()
    }
}
