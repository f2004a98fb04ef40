//! Small rules in place of the catalog's, chosen so that a wrong state shows in their results.

use std::cell::RefCell;
use std::hash::{DefaultHasher, Hash, Hasher};

use bytes::Bytes;
use keelhaul_catalog::evaluate::{Context, Effect, Evaluated, Keys};
use prost::Message as _;

/// How many keys all clients share, and how many each has in a span of its own.
pub(super) const KEYS: u8 = 3;

pub(super) const REPLAYED: Bytes = Bytes::from_static(b"replayed");
pub(super) const NO_ROOM: Bytes = Bytes::from_static(b"no room");

#[derive(Clone, PartialEq, prost::Message)]
pub(super) struct Command {
    /// The call that carries it. The rules ignore this.
    #[prost(uint64, tag = "1")]
    pub(super) call: u64,
    /// With `sequence`, its idempotency key.
    #[prost(uint32, tag = "2")]
    pub(super) client: u32,
    #[prost(uint64, tag = "3")]
    pub(super) sequence: u64,
    #[prost(enumeration = "Verb", tag = "4")]
    pub(super) verb: i32,
    #[prost(uint32, tag = "5")]
    pub(super) key: u32,
    #[prost(uint64, tag = "6")]
    pub(super) value_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, prost::Enumeration)]
pub(super) enum Verb {
    /// Changes nothing.
    Get = 0,
    /// Replaces a shared key's value with a digest of that value and the command.
    Append = 1,
    /// The same, only if the key is absent.
    Create = 2,
    Delete = 3,
    /// These use the client's own span. A client has one call at a time, as span effects require.
    PutInSpan = 4,
    DeleteSpan = 5,
    Ingest = 6,
}

impl Verb {
    pub(super) const COUNT: i32 = 7;
}

/// One run of the rules by a leader.
#[derive(Debug)]
pub(super) struct Evaluation {
    pub(super) command: Command,
    pub(super) context: Context,
    /// Depends on every value that was read.
    pub(super) answer: Bytes,
}

thread_local! {
    /// The rules are a plain function, so they have nowhere else to report to.
    static EVALUATIONS: RefCell<Vec<Evaluation>> = RefCell::default();
}

/// The evaluations on this thread since the last call.
pub(super) fn take_evaluations() -> Vec<Evaluation> {
    EVALUATIONS.take()
}

/// What the members are given as their rules.
pub(super) fn observed(command: &Bytes, keys: &mut dyn Keys, context: &Context) -> Evaluated {
    let command = Command::decode(command.clone()).expect("a client encoded it");
    let evaluated = evaluate(&command, keys, context);
    // A prefetch runs the rules too, with no clock.
    if context.clock.period_ms > 0 {
        let evaluation =
            Evaluation { command, context: *context, answer: evaluated.answer.clone() };
        EVALUATIONS.with_borrow_mut(|all| all.push(evaluation));
    }
    evaluated
}

pub(super) fn evaluate(command: &Command, keys: &mut dyn Keys, context: &Context) -> Evaluated {
    let (client, verb) = (command.client as u8, command.verb());
    let (receipt, sequence) = (key(&[b'r', client]), key(&command.sequence.to_be_bytes()));
    if keys.get(&receipt).is_some_and(|latest| latest >= sequence) {
        return Evaluated { answer: REPLAYED, effects: Vec::new() };
    }
    if context.is_full && verb == Verb::Append {
        return Evaluated { answer: NO_ROOM, effects: vec![Effect::Put(receipt, sequence)] };
    }
    let (shared, own) = (key(&[b'k', command.key as u8]), key(&[b's', client, command.key as u8]));
    let (old, old_own) = (keys.get(&shared), keys.get(&own));

    let mut hasher = DefaultHasher::new();
    let [old_digest, own_digest] = [&old, &old_own].map(|it| it.as_ref().map(|it| it.slice(..8)));
    (old_digest, own_digest, client, &sequence).hash(&mut hasher);
    (context.clock.stamp_ms(), context.wall_ms).hash(&mut hasher);
    let answer = key(&hasher.finish().to_be_bytes());
    let mut value = answer.to_vec();
    value.resize(command.value_bytes as usize, 0);

    let effect = match verb {
        Verb::Get => None,
        Verb::Append => Some(Effect::Put(shared, value.into())),
        Verb::Create => old.is_none().then(|| Effect::Put(shared, value.into())),
        Verb::Delete => Some(Effect::Delete(shared)),
        Verb::PutInSpan => Some(Effect::Put(own, answer.clone())),
        Verb::DeleteSpan => {
            Some(Effect::DeleteSpan(key(&[b's', client]), key(&[b's', client + 1])))
        }
        Verb::Ingest => Some(Effect::Ingest([own, answer.clone()].concat().into())),
    };
    let effects = effect.map(|effect| vec![effect, Effect::Put(receipt, sequence)]);
    Evaluated { answer, effects: effects.unwrap_or_default() }
}

/// The one key and value in a file that [`Verb::Ingest`] made.
pub(super) fn read_file(file: &Bytes) -> (Bytes, Bytes) {
    (file.slice(..3), file.slice(3..))
}

fn key(bytes: &[u8]) -> Bytes {
    Bytes::copy_from_slice(bytes)
}
