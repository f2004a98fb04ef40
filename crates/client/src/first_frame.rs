//! The frame with which an attempt begins.

use std::time::{Duration, Instant};

use bytes::Bytes;
use keelhaul_model::object::{IdempotencyKey, Request, request};
use keelhaul_model::time_left;
use keelhaul_mux::{Block, Credit, Open};
use parking_lot::Mutex;
use prost::Message;

use crate::Key;
use crate::clock::Clock;
use crate::pool::Link;

/// An attempt's OPEN, but for what depends on its connection and on when it leaves.
pub(crate) struct FirstFrame {
    pub(crate) request: Mutex<Request>,
    /// The id of a key that is yet to be made. It is dated as the frame leaves, since a wait for a slot
    /// may be longer than a key lasts.
    pub(crate) undated: Option<[u8; 16]>,
    /// That key, once it has been made.
    pub(crate) dated: Mutex<Option<Key>>,
    pub(crate) clock: Clock,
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
    pub(crate) fn on(&self, link: &Link) -> Open {
        if let Some(id) = self.undated
            && let Some(key) = self.request.lock().operation.as_mut().and_then(key_of)
        {
            *key = self.dated.lock().insert(link.make_key(id, Instant::now())).to_wire();
        }
        self.again()
    }

    /// The same request once more, with the key that it had.
    pub(crate) fn again(&self) -> Open {
        let mut request = self.request.lock();
        // While a body is still to be sent, its progress restarts the clock (O-75).
        let time_left = if self.is_whole { self.clock.left() } else { self.clock.limits().timeout };
        request.time_left_ms = time_left::encode(time_left);
        if let Some(wait_ms) = request.operation.as_mut().and_then(wait_of) {
            // Rounded up, so that the wait is never cut short.
            let wait = self.clock.wait_left().unwrap_or(Duration::ZERO);
            *wait_ms = wait.as_micros().div_ceil(1000).try_into().unwrap_or(u32::MAX);
        }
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

/// The field in which a request says how long it waits for a write (O-101).
fn wait_of(operation: &mut request::Operation) -> Option<&mut u32> {
    match operation {
        request::Operation::Get(it) => Some(&mut it.wait_ms),
        request::Operation::Follow(it) => Some(&mut it.wait_ms),
        request::Operation::Watch(it) => Some(&mut it.wait_ms),
        _ => None,
    }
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
