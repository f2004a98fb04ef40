//! What all of a process's calls to the catalog share.

use std::sync::Arc;

use super::buckets::{Buckets, Cache};
use super::feed::tail::Tails;
use super::router::Router;

/// A process's handle on the catalog. Clones share connections and caches.
#[derive(Clone)]
pub struct Catalog {
    pub(super) router: Router,
    pub(super) buckets: Arc<Cache>,
    pub(super) tails: Arc<Tails>,
}

impl Catalog {
    /// For making, deleting and listing buckets.
    pub fn buckets(&self) -> Buckets<'_> {
        Buckets { router: &self.router, cache: &self.buckets }
    }
}

impl std::fmt::Debug for Catalog {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Catalog").finish_non_exhaustive()
    }
}
