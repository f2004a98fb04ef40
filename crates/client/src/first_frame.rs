//! The frame with which an attempt begins.

use std::time::{Duration, Instant};

use bytes::Bytes;
use keelhaul_model::object::{IdempotencyKey, Request, request};
use keelhaul_model::time_left;
use keelhaul_mux::{Block, Credit, Open};
use parking_lot::Mutex;
use prost::Message;

use crate::Key;
use crate::pool::Link;

/// An attempt's OPEN, but for what depends on its connection and on when it leaves.
pub(crate) struct FirstFrame {
    pub(crate) request: Mutex<Request>,
    /// The id of a key that is yet to be made. It is dated as the frame leaves, since a wait for a slot
    /// may be longer than a key lasts.
    pub(crate) undated: Option<[u8; 16]>,
    /// That key, once it has been made.
    pub(crate) dated: Mutex<Option<Key>>,
    pub(crate) timeout: Duration,
    pub(crate) body: Vec<Block>,
    pub(crate) end: Option<Bytes>,
    /// Nothing will be sent after it.
    pub(crate) is_whole: bool,
    pub(crate) expects_body: bool,
    pub(crate) read_ahead: Option<u32>,
    /// It is a write that is bound to no bucket, and so only asks (O-72).
    pub(crate) is_question: bool,
}

impl FirstFrame {
    pub(crate) fn on(&self, link: &Link, limit: tokio::time::Instant) -> Open {
        if let Some(id) = self.undated
            && let Some(key) = self.request.lock().operation.as_mut().and_then(key_of)
        {
            *key = self.dated.lock().insert(link.make_key(id, Instant::now())).to_wire();
        }
        self.again(limit)
    }

    /// The same request once more, with the key that it had.
    pub(crate) fn again(&self, limit: tokio::time::Instant) -> Open {
        let mut request = self.request.lock();
        // While a body is still to be sent, its progress restarts the clock (O-75).
        let time_left = limit.saturating_duration_since(tokio::time::Instant::now());
        request.time_left_ms =
            time_left::encode(if self.is_whole { time_left } else { self.timeout });
        Open {
            request: request.encode_to_vec().into(),
            body: self.body.clone(),
            end: self.end.clone(),
            credit: match self.expects_body {
                true => self.read_ahead.map_or(Credit::Window, Credit::Within),
                false => Credit::None,
            },
        }
    }

    pub(crate) fn is_put(&self) -> bool {
        matches!(self.request.lock().operation, Some(request::Operation::Put(_)))
    }

    pub(crate) fn is_set(&self) -> bool {
        matches!(self.request.lock().operation, Some(request::Operation::Set(_)))
    }
}

/// Keeps a write of an object from taking effect, so that it only gets its key's result, or else its
/// bucket's generation (O-72). A request that names an upload needs no binding, since that ends with
/// its bucket. Says whether it only asks, which it does not if the gateway `may_bind` it (O-74).
pub(crate) fn bind_to_no_bucket(
    operation: &mut request::Operation,
    question: u64,
    may_bind: bool,
) -> bool {
    use request::Operation as Kind;
    let key = match operation {
        Kind::Put(it) if it.part.is_none() => &mut it.key,
        Kind::Delete(it) => &mut it.key,
        Kind::Copy(it) => &mut it.key,
        Kind::Set(it) => &mut it.key,
        Kind::RemoveVersion(it) => &mut it.key,
        Kind::CreateMultipart(it) => &mut it.key,
        _ => return false,
    };
    key.as_mut().map(|key| (key.generation, key.may_bind) = (Some(question), may_bind)).is_some()
        && !may_bind
}

/// A write that is missing here has a key from the far future, which every gateway refuses (O-16).
fn key_of(operation: &mut request::Operation) -> Option<&mut IdempotencyKey> {
    use request::Operation as Kind;
    match operation {
        Kind::Put(it) => it.key.as_mut(),
        Kind::Delete(it) => it.key.as_mut(),
        Kind::Copy(it) => it.key.as_mut(),
        Kind::Set(it) => it.key.as_mut(),
        Kind::RemoveVersion(it) => it.key.as_mut(),
        Kind::CreateBucket(it) => it.key.as_mut(),
        Kind::DeleteBucket(it) => it.key.as_mut(),
        Kind::CreateMultipart(it) => it.key.as_mut(),
        Kind::CompleteMultipart(it) => it.key.as_mut(),
        Kind::AbortMultipart(it) => it.key.as_mut(),
        _ => None,
    }
}
