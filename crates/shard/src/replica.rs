//! A store in which `keelhaul recover` builds a shard anew, from its archive.

use std::path::Path;
use std::sync::Arc;

use futures::future::BoxFuture;
use keelhaul_catalog::evaluate::Effect;
use keelhaul_catalog::transport::recovery::{Account, Host, Request};
use parking_lot::Mutex;

use crate::disk::{Folder, Memory, RocksStore, blocking};
use crate::engine::Engine;
use crate::member::{Applied, DiskError, Store};
use crate::shown::Shown;

/// It answers `recover` as a member does. Clones share the keys.
#[derive(Clone)]
pub struct Replica(Arc<dyn Keys>);

trait Keys: Host {
    fn write(&self, effects: Vec<Effect>, applied: Applied) -> Result<(), DiskError>;
}

struct Built<E: Engine> {
    store: Mutex<E::Database>,
    shown: Shown<E>,
}

impl<E: Engine> Keys for Built<E> {
    fn write(&self, effects: Vec<Effect>, applied: Applied) -> Result<(), DiskError> {
        self.store.lock().apply(effects, applied)
    }
}

impl<E: Engine> Host for Built<E> {
    fn answer(&self, request: Request) -> BoxFuture<'_, Result<Account, String>> {
        Box::pin(self.shown.answer(request, async { Ok(self.store.lock().clone()) }))
    }
}

impl Replica {
    /// `store` must be empty. It is set aside in `folder`, and loaded from there with the certificate of `node`.
    pub fn new<E: Engine>(folder: Arc<E>, store: E::Database, node: keelhaul_node::Config) -> Self {
        Self(Arc::new(Built { store: store.into(), shown: Shown::new(folder, node) }))
    }

    /// One in a new folder at `path`, which the caller must remove. It is set aside in the folder `kept`.
    pub fn at(path: &Path, kept: &Path, node: keelhaul_node::Config) -> Result<Self, DiskError> {
        let mut folder = Folder::open(path)?;
        kept.clone_into(&mut folder.kept);
        let folder = Arc::new(folder);
        let store = RocksStore::open_current(&folder, Memory::UNSERVED, false)?;
        Ok(Self::new(folder, store, node))
    }

    /// Applies `effects`, and takes the shard's clock to be at `clock_ms`.
    pub async fn apply(&self, effects: Vec<Effect>, clock_ms: u64) -> Result<(), DiskError> {
        let keys = self.0.clone();
        blocking(move || keys.write(effects, Applied { clock_ms, ..Applied::default() })).await
    }
}

impl Host for Replica {
    fn answer(&self, request: Request) -> BoxFuture<'_, Result<Account, String>> {
        self.0.answer(request)
    }
}
