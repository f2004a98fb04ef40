//! What a proxy tells the cluster of its own clients.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use keelhaul_model::object::Via;

/// One request that a proxy has been sent.
#[derive(Debug)]
pub struct Proxied {
    via: Via,
    was_forwarded: AtomicBool,
}

impl Proxied {
    /// A request from the sender that `via` describes.
    pub fn new(via: Via) -> Arc<Self> {
        Arc::new(Self { via, was_forwarded: AtomicBool::new(false) })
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
