//! What a proxy tells the cluster of its own clients.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use keelhaul_model::object::Via;

/// One request that a proxy has been sent.
#[derive(Debug)]
pub struct Proxied {
    via: Via,
    was_forwarded: AtomicBool,
    /// The id of its next change of settings.
    next_call: Option<AtomicU64>,
}

impl Proxied {
    /// A request from the sender that `via` describes.
    pub fn new(via: Via) -> Arc<Self> {
        Self::of_call(via, None)
    }

    /// The same, for one that may be sent again with the same random `call`. Each change of a bucket's
    /// settings that is made for it then takes effect once (O-125).
    pub fn of_call(via: Via, call: Option<u64>) -> Arc<Self> {
        let next_call = call.map(AtomicU64::new);
        Arc::new(Self { via, was_forwarded: AtomicBool::new(false), next_call })
    }

    pub(crate) fn next_call(&self) -> Option<u64> {
        self.next_call.as_ref().map(|it| it.fetch_add(1, Relaxed))
    }

    /// Whether any request has been made of the cluster for it.
    pub fn was_forwarded(&self) -> bool {
        self.was_forwarded.load(Relaxed)
    }

    pub(crate) fn forward(&self) -> Box<Via> {
        self.was_forwarded.store(true, Relaxed);
        Box::new(self.via.clone())
    }
}
