//! The rules of puts, deletes, fences and purges, in memory, against a simple model.

mod recount;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use keelhaul_model::chunk::{Chunk, Extent, Layout, UploadId};
use keelhaul_model::object::Condition;
use keelhaul_model::object::condition::Test;
use keelhaul_model::{BucketId, Epoch};
use keelhaul_rules::evaluate::{Clock, Context, Effect, Keys, evaluate};
use keelhaul_rules::format::commands::{
    Action, Collect, Command, Content, Entry, Intent, Purge, PurgeLimits, Write, WriteKey,
    WriteStep,
};
use keelhaul_rules::format::keys::{NamePosition, Note, Space};
use keelhaul_rules::format::records::{Receipt, Record};
use keelhaul_rules::format::replies::Reply;
use keelhaul_rules::{Error, format};

use proptest::prelude::*;

mod dates;
mod terms;
mod versions;

const NAMES: [&str; 2] = ["a", "b"];
const START_MS: u64 = 1 << 40;
const HOUR_MS: u64 = 3_600_000;

#[derive(Default)]
struct Shard {
    rows: BTreeMap<Bytes, Bytes>,
    now_ms: u64,
    is_full: bool,
    /// How long ago the next commands were sent, by their senders' clocks.
    lag_ms: u64,
    /// How far every wall clock is ahead.
    lead_ms: u64,
}

impl Keys for Shard {
    fn get(&mut self, key: &[u8]) -> Option<Bytes> {
        self.rows.get(key).cloned()
    }
}

impl Shard {
    fn run(&mut self, action: Action) -> Result<Reply, Error> {
        recount::prepare(&mut self.rows);
        self.now_ms += 100;
        let (clock, wall_ms) = (Clock { now_ms: self.now_ms, period_ms: 100 }, self.wall_ms());
        let command = Command {
            revoked_in: None,
            range: Bytes::new(),
            epoch: Epoch(0),
            sent_ms: wall_ms - self.lag_ms,
            action: Some(action),
        };
        let context = Context { clock, wall_ms, is_full: self.is_full, quota_bytes: None };
        let evaluated = evaluate(&format::encode(&command), self, &context);
        for effect in &evaluated.effects {
            match effect.clone() {
                Effect::Put(key, value) => _ = self.rows.insert(key, value),
                Effect::Delete(key) => _ = self.rows.remove(&key),
                other => panic!("{other:?}"),
            }
        }
        recount::check(&self.rows);
        match Reply::from_bytes(&evaluated.answer)? {
            Reply::Failed(failure) => {
                assert_eq!(evaluated.effects, []);
                Err(failure.into())
            }
            reply => Ok(reply),
        }
    }

    fn wall_ms(&self) -> u64 {
        START_MS + self.now_ms + self.lead_ms
    }

    /// Lets an hour pass, and removes all that is then due.
    fn purge(&mut self) {
        self.now_ms += HOUR_MS;
        let spaces = [Space::Receipt, Space::Tombstone, Space::Fence].map(|space| space as u8);
        let keys = self.rows.keys().filter(|key| spaces.contains(&key[0]));
        let rows = keys.cloned().map(Entry::absent).collect();
        let limits = PurgeLimits { brief_ms: 1000, lasting_ms: 2000, ..PurgeLimits::default() };
        self.run(Action::Purge(Purge { limits, rows })).expect("a purge");
    }

    /// The version that a name has, and the call that wrote it.
    fn object(&mut self, name: usize) -> Option<(u64, u64)> {
        let value = self.get(&position(name).object());
        let record = format::decode_value::<Record>(&value).expect("a record");
        record.map(|record| (record.info.version, record.info.checksum))
    }
}

fn position(name: usize) -> NamePosition {
    NamePosition::new(1, BucketId(1), NAMES[name])
}

/// What an application asks for. All its attempts have one key.
#[derive(Clone, Copy, Debug)]
struct Call {
    id: u64,
    name: usize,
    is_put: bool,
    test: Option<Test>,
    issued_ms: u64,
}

impl Call {
    fn attempt(self, upload: UploadId) -> Action {
        let intent = Intent {
            position: position(self.name),
            key: WriteKey::from_digest(self.id.into(), self.issued_ms),
            request: self.id,
            condition: self.test.map(|test| Condition { test: Some(test) }),
            upload: self.is_put.then_some(upload),
            ..Intent::default()
        };
        let chunk = Some(Chunk { size: 1, ..Chunk::default() });
        let layout =
            Layout { extents: vec![Extent { chunk, ..Extent::default() }], ..Layout::default() };
        let content = Content { size: 1, checksum: self.id, layout, ..Content::default() };
        let step =
            if self.is_put { WriteStep::Store(content.into()) } else { WriteStep::Delete(()) };
        Action::Write(Write { intent, step: Some(step), claim: None })
    }
}

#[derive(Default)]
struct Model {
    /// By name: its version, and the call that wrote it.
    objects: BTreeMap<usize, (u64, u64)>,
    highest_versions: BTreeMap<usize, u64>,
    results: BTreeMap<u64, Receipt>,
    /// Names and versions whose chunks must be collected.
    retired: Vec<(usize, u64)>,
    fenced: BTreeSet<u64>,
    purged_ms: u64,
}

impl Model {
    /// Checks the answer to an attempt, and takes its effect.
    fn judge(&mut self, call: Call, upload: UploadId, is_full: bool, reply: Result<Reply, Error>) {
        let is_fenced = call.is_put && self.fenced.contains(&upload.random);
        let first = self.results.get(&call.id);
        let current = self.objects.get(&call.name).map(|object| object.0);
        let holds = match call.test {
            None => true,
            Some(Test::Absent(_)) => current.is_none(),
            Some(Test::Version(wanted)) => current == Some(wanted),
            Some(other) => panic!("{other:?}"),
        };
        let receipt = match reply {
            Ok(Reply::Decided(receipt)) => receipt,
            Err(Error::KeyExpired) => return assert!(call.issued_ms < self.purged_ms),
            Err(Error::Superseded) => {
                return assert!(is_fenced || upload.started_ms < self.purged_ms);
            }
            Err(Error::Full) => {
                let frees_room = !call.is_put && holds && current.is_some();
                return assert!(is_full && first.is_none() && !frees_room);
            }
            other => panic!("{other:?}"),
        };
        if let Some(first) = first {
            return assert_eq!(&receipt, first, "a repeat got another answer");
        }
        assert!(!is_fenced, "a fenced upload committed");
        assert_eq!(receipt.clone().answer(call.id).is_ok(), holds);
        if holds {
            self.retired.extend(current.map(|version| (call.name, version)));
            self.objects.remove(&call.name);
        }
        if holds && call.is_put {
            let highest = self.highest_versions.insert(call.name, receipt.version.0);
            assert!(highest < Some(receipt.version.0), "a version was used again");
            self.objects.insert(call.name, (receipt.version.0, call.id));
        }
        self.results.insert(call.id, receipt);
    }
}

#[derive(Clone, Debug)]
enum Step {
    /// Makes a call, whose first attempt may be held up until a `Repeat`.
    Call {
        name: usize,
        is_put: bool,
        test: Option<Test>,
        is_sent: bool,
    },
    /// Sends an earlier attempt again, or a new attempt of its call.
    Repeat(prop::sample::Index, bool),
    Fence(prop::sample::Index),
    Purge,
    Fill(bool),
}

fn step() -> impl Strategy<Value = Step> {
    let test = prop_oneof![
        3 => Just(None),
        1 => Just(Some(Test::Absent(Default::default()))),
        1 => (1..6_u64).prop_map(|version| Some(Test::Version(version))),
    ];
    let call = (0..NAMES.len(), prop::bool::weighted(0.7), test, prop::bool::weighted(0.7));
    prop_oneof![
        8 => call.prop_map(|(name, is_put, test, is_sent)| Step::Call { name, is_put, test, is_sent }),
        8 => any::<(prop::sample::Index, bool)>().prop_map(|(at, is_new)| Step::Repeat(at, is_new)),
        2 => any::<prop::sample::Index>().prop_map(Step::Fence),
        1 => Just(Step::Purge),
        1 => prop::bool::weighted(0.3).prop_map(Step::Fill),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn p3_each_call_takes_effect_once_whenever_its_attempts_arrive(
        steps in prop::collection::vec(step(), 1..60),
    ) {
        let (mut shard, mut model) = (Shard::default(), Model::default());
        let mut attempts: Vec<(Call, UploadId)> = Vec::new();
        for (step, id) in steps.into_iter().zip(1..) {
            let fresh = UploadId { started_ms: shard.wall_ms(), random: id };
            let mut sent = None;
            match step {
                Step::Call { name, is_put, test, is_sent } => {
                    attempts.push((Call { id, name, is_put, test, issued_ms: shard.wall_ms() }, fresh));
                    sent = attempts.last().copied().filter(|_| is_sent);
                }
                Step::Repeat(..) | Step::Fence(_) if attempts.is_empty() => {}
                Step::Repeat(at, false) => sent = Some(*at.get(&attempts)),
                Step::Repeat(at, true) => {
                    sent = Some((at.get(&attempts).0, fresh));
                    attempts.extend(sent);
                }
                Step::Fence(at) => {
                    let &(call, upload) = at.get(&attempts);
                    let (position, uploads) = (position(call.name), vec![upload]);
                    let collect = Collect { position, uploads, ..Collect::default() };
                    if shard.run(Action::Collect(collect)) == Ok(Reply::DONE) {
                        model.fenced.insert(upload.random);
                    }
                }
                Step::Purge => {
                    model.purged_ms = shard.wall_ms() + 1;
                    shard.purge();
                }
                Step::Fill(is_full) => shard.is_full = is_full,
            }
            if let Some((call, upload)) = sent {
                let reply = shard.run(call.attempt(upload));
                model.judge(call, upload, shard.is_full, reply);
            }
            for name in 0..NAMES.len() {
                prop_assert_eq!(shard.object(name), model.objects.get(&name).copied());
            }
        }
        for (name, version) in model.retired {
            let note = position(name).garbage(Note::Version(keelhaul_model::Version(version)));
            prop_assert!(shard.get(&note).is_some(), "the chunks of version {} are never freed", version);
        }
    }
}
