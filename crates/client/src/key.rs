//! Idempotency keys.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use keelhaul_model::object::IdempotencyKey;

/// Makes a write take effect at most once, however often it is sent.
///
/// A key is scoped to one identity (token subject and label), bucket and name. A write that is
/// given none gets one from the library, so a key of your own is needed only to repeat a write
/// yourself: after an unknown outcome, or after a restart.
///
/// The library cannot know what has been sent with a key from [`Key::new`]. So a write that has one,
/// or any key that has been used before, fails for certain only when the cluster has shown that no
/// earlier call can take effect either. After any other error, even for want of room, its
/// [outcome is unknown](crate::Error::is_outcome_unknown).
#[derive(Clone, Debug)]
pub struct Key {
    id: Bytes,
    issued_ms: u64,
    /// The only generation of its bucket in which this call may take effect, once that is known.
    generation: Option<u64>,
    /// Of the catalog that there was when the library made it.
    origin: Option<u64>,
    is_passing: bool,
    pub(crate) keeps_refusal: bool,
    /// How many calls have had this key or a clone of it, as far as is known.
    calls: Arc<AtomicU64>,
    /// When this call began, by both clocks, since the monotonic one stops while a machine sleeps.
    began: Option<Arc<(Instant, SystemTime)>>,
}

impl Key {
    /// A key of the application's choice, from 1 to 128 bytes long.
    ///
    /// The cluster remembers it for good, so never use it for a later write of that name. One from
    /// [`Client::new_key`] costs no such record, and is refused after the cluster's retry window, which
    /// is 15 minutes by default.
    ///
    /// [`Client::new_key`]: crate::Client::new_key
    pub fn new(id: impl Into<Bytes>) -> Self {
        // An earlier process may have had it.
        Self {
            id: id.into(),
            issued_ms: 0,
            generation: None,
            origin: None,
            is_passing: false,
            keeps_refusal: false,
            calls: Arc::new(1.into()),
            began: None,
        }
    }

    /// The same key, for one write on which the application began to work at `time`, before it calls.
    ///
    /// If another call with the key has failed since then for want of its bucket, this one takes no
    /// effect either. Otherwise that counts from the call.
    #[must_use]
    pub fn begun_at(self, time: Instant) -> Self {
        let now = SystemTime::now();
        let began = (time, now.checked_sub(time.elapsed()).unwrap_or(now));
        Self { began: Some(Arc::new(began)), ..self }
    }

    /// The same key, for a caller that knows that no earlier call has had it.
    #[must_use]
    pub fn unused(self) -> Self {
        Self { calls: Arc::default(), ..self }
    }

    /// The same key, which the cluster may forget after its retention time, a day by default. Sent
    /// later than that, it counts as new.
    #[must_use]
    pub fn passing(self) -> Self {
        Self { is_passing: true, ..self }
    }

    /// The same key, for a proxy, which cannot know when its client began. A missing bucket is then the
    /// key's result for a day (O-74). Every call with the key must ask for this.
    #[must_use]
    pub fn keeping_refusal(self) -> Self {
        Self { keeps_refusal: true, ..self }
    }

    /// The same key, for a write that only gets the key's result, and fails if there is none (O-72).
    #[must_use]
    pub fn only_to_replay(self) -> Self {
        self.bound_to(keelhaul_model::limits::FIRST_QUESTION)
    }

    /// The same key, for a call that begins now unless it has begun already.
    pub(crate) fn begun(self) -> Self {
        match self.needs_binding() && self.began.is_none() {
            true => self.begun_at(Instant::now()),
            false => self,
        }
    }

    /// Whether this call has surely been running for less than `time`.
    pub(crate) fn began_within(&self, time: Duration) -> bool {
        self.began.as_deref().is_some_and(|(instant, wall)| {
            instant.elapsed().max(wall.elapsed().unwrap_or_default()) < time
        })
    }

    pub(crate) fn dated(id: [u8; 16], issued_ms: u64, origin: Option<u64>) -> Self {
        Self {
            id: Bytes::copy_from_slice(&id),
            issued_ms,
            generation: None,
            origin,
            is_passing: false,
            keeps_refusal: false,
            calls: Arc::default(),
            began: None,
        }
    }

    /// The same key, for a step that writes no object, and so does not count as one of its calls.
    pub(crate) fn for_step(&self) -> Self {
        Self { calls: Arc::default(), ..self.clone() }
    }

    pub(crate) fn bound_to(self, generation: u64) -> Self {
        Self { generation: Some(generation), ..self }
    }

    /// Whether the application chose it, and this call has yet to learn its bucket's generation.
    pub(crate) fn needs_binding(&self) -> bool {
        !self.is_dated() && self.generation.is_none()
    }

    pub(crate) fn begin_call(&self) {
        self.calls.fetch_add(1, SeqCst);
    }

    /// Takes back the count of a call that has only asked a question.
    pub(crate) fn end_question(&self) {
        self.calls.fetch_sub(1, SeqCst);
    }

    pub(crate) fn calls(&self) -> u64 {
        self.calls.load(SeqCst)
    }

    pub(crate) fn is_dated(&self) -> bool {
        self.issued_ms != 0
    }

    pub(crate) fn to_wire(&self) -> IdempotencyKey {
        IdempotencyKey {
            id: self.id.to_vec(),
            issued_ms: self.issued_ms,
            generation: self.generation,
            origin: self.origin,
            passing: self.is_passing,
            keeps_refusal: self.keeps_refusal,
            may_bind: false,
        }
    }
}

impl PartialEq for Key {
    fn eq(&self, other: &Self) -> bool {
        (&self.id, self.issued_ms) == (&other.id, other.issued_ms)
    }
}

impl Eq for Key {}

impl Hash for Key {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (&self.id, self.issued_ms).hash(state);
    }
}

impl fmt::Display for Key {
    /// An application's key shows as its text, and the library's in hexadecimal with its time.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.issued_ms {
            0 => write!(f, "{}", self.id.escape_ascii()),
            issued_ms => write!(f, "{:x}@{issued_ms}", self.id),
        }
    }
}
