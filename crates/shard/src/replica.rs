//! A store in which `keelhaul recover` builds a shard anew, from its archive.

use std::path::Path;
use std::sync::Arc;

use futures::future::BoxFuture;
use keelhaul_catalog::evaluate::Effect;
use keelhaul_catalog::transport::recovery::{Account, Host, Request};
use keelhaul_catalog::transport::remote::protocol::{Found, Query};

use crate::disk::{Folder, Memory, RocksStore, blocking};
use crate::engine::{Database, ReadError, Tier};
use crate::member::{Applied, DiskError};

/// It answers queries as a member does. Clones share the keys.
#[derive(Clone)]
pub struct Replica(Arc<dyn Keys>);

trait Keys: Send + Sync {
    fn write(&self, effects: Vec<Effect>, applied: Applied) -> Result<(), DiskError>;
    fn show(&self, query: Query) -> Result<Account, DiskError>;
}

impl<D: Database> Keys for parking_lot::Mutex<D> {
    fn write(&self, effects: Vec<Effect>, applied: Applied) -> Result<(), DiskError> {
        self.lock().apply(effects, applied)
    }

    fn show(&self, query: Query) -> Result<Account, DiskError> {
        let store = self.lock().clone();
        show(&store, query)
    }
}

/// The part of an account that answers `query`.
pub(crate) fn show(store: &impl Database, query: Query) -> Result<Account, DiskError> {
    let Applied { clock_ms, last_write, .. } = store.applied();
    let found = match store.query(Tier::Disk, &[query]) {
        Ok(mut found) => found.pop().map(|it| Found { clock_ms, ..it }),
        Err(ReadError::Disk(error)) => return Err(error),
        Err(ReadError::NotInMemory) => None,
    };
    Ok(Account { found, last_write, ..Account::default() })
}

impl Replica {
    /// `store` must be empty.
    pub fn new(store: impl Database) -> Self {
        Self(Arc::new(parking_lot::Mutex::new(store)))
    }

    /// One in a new folder, which the caller must remove.
    pub fn at(path: &Path) -> Result<Self, DiskError> {
        let folder = Arc::new(Folder::open(path)?);
        Ok(Self::new(RocksStore::open_current(&folder, Memory::UNSERVED, false)?))
    }

    /// Applies `effects`, and takes the shard's clock to be at `clock_ms`.
    pub async fn apply(&self, effects: Vec<Effect>, clock_ms: u64) -> Result<(), DiskError> {
        let keys = self.0.clone();
        blocking(move || keys.write(effects, Applied { clock_ms, ..Applied::default() })).await
    }
}

impl Host for Replica {
    fn answer(&self, request: Request) -> BoxFuture<'_, Result<Account, String>> {
        let (keys, query) = (self.0.clone(), request.query.unwrap_or_default());
        Box::pin(async { blocking(move || keys.show(query)).await.map_err(|it| it.to_string()) })
    }
}
