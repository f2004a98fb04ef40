//! The key under which a write's result is kept.

use aws_lc_rs::digest::{Context, SHA256};
use keelhaul_model::limits::MAX_KEY_BYTES;
use keelhaul_model::object::IdempotencyKey;
use prost::Message;

use crate::{Error, Result};

/// An idempotency key, together with whose it is.
#[derive(Clone, Copy, PartialEq, Eq, Message)]
pub struct WriteKey {
    #[prost(fixed64, tag = "1")]
    digest_high: u64,
    #[prost(fixed64, tag = "2")]
    digest_low: u64,
    /// 0 if the application chose the key.
    #[prost(uint64, tag = "3")]
    pub issued_ms: u64,
    /// The only [generation](super::records::Bucket::generation) of its bucket in which the write may take effect.
    #[prost(uint64, optional, tag = "4")]
    pub generation: Option<u64>,
    /// The cluster map's origin when a library made the key, if that is known.
    #[prost(uint64, optional, tag = "5")]
    pub origin: Option<u64>,
    /// As in [`IdempotencyKey`].
    #[prost(bool, tag = "6")]
    pub passing: bool,
    /// As in [`IdempotencyKey`].
    #[prost(bool, tag = "7")]
    pub keeps_refusal: bool,
    /// As in [`IdempotencyKey`]. The rules do not look at it.
    #[prost(bool, tag = "8")]
    pub may_bind: bool,
}

impl WriteKey {
    /// Scopes `key` to `identity`: the same key under another identity is another key.
    pub fn new(identity: &[&str], key: &IdempotencyKey) -> Result<Self> {
        if !(1..=MAX_KEY_BYTES).contains(&key.id.len()) {
            let reason = format!("an idempotency key must have 1 to {MAX_KEY_BYTES} bytes");
            return Err(Error::Invalid(reason));
        }
        let issued = key.issued_ms.to_be_bytes();
        let identity = identity.iter().map(|part| part.as_bytes());
        let digest = digest(identity.chain([&key.id[..], &issued]));
        let mut scoped = Self::from_digest(digest, key.issued_ms);
        (scoped.generation, scoped.origin) = (key.generation, key.origin);
        (scoped.passing, scoped.keeps_refusal) = (key.passing, key.keeps_refusal);
        scoped.may_bind = key.may_bind;
        Ok(scoped)
    }

    /// Another key, so that two operations can share the one that their client gave.
    pub fn derive(self, purpose: &[u8]) -> Self {
        self.with_digest(digest([&self.digest()[..], purpose].into_iter()))
    }

    /// The key of the root's receipt, if a write of `object` with this one has found no bucket (O-74).
    pub fn of_refusal(self, object: &str) -> Self {
        Self { passing: true, ..self.derive(object.as_bytes()) }
    }

    pub fn from_digest(digest: u128, issued_ms: u64) -> Self {
        Self { issued_ms, ..Self::default() }.with_digest(digest)
    }

    pub fn with_digest(self, digest: u128) -> Self {
        Self { digest_high: (digest >> 64) as u64, digest_low: digest as u64, ..self }
    }

    pub fn digest(&self) -> [u8; 16] {
        (u128::from(self.digest_high) << 64 | u128::from(self.digest_low)).to_be_bytes()
    }

    /// Whether a library made it, and so gave it a date.
    pub fn is_dated(&self) -> bool {
        self.issued_ms != 0
    }
}

/// A hash of `parts` that depends on where each ends.
pub fn digest<'a>(parts: impl Iterator<Item = &'a [u8]>) -> u128 {
    let mut context = Context::new(&SHA256);
    for part in parts {
        context.update(&(part.len() as u64).to_be_bytes());
        context.update(part);
    }
    let hash = context.finish();
    u128::from_be_bytes(std::array::from_fn(|index| hash.as_ref()[index]))
}
