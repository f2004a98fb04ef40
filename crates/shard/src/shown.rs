//! What `keelhaul recover` can do with a copy of a shard, whether a member has it or it has been rebuilt.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use keelhaul_catalog::transport::recovery::{Account, Host, Request, Visit};
use keelhaul_catalog::transport::remote::protocol::{Found, Query};
use keelhaul_catalog::transport::{Remote, ShardSet};
use keelhaul_catalog::{Couriers, Stores};
use keelhaul_mux::tls::Dialect;
use keelhaul_node::Pem;

use crate::disk::blocking;
use crate::engine::{Database, Engine, ReadError, Tier};
use crate::member::{Applied, DiskError};

/// For one connection.
pub(crate) struct Shown<E> {
    folder: Arc<E>,
    couriers: Couriers,
}

impl<E: Engine> Shown<E> {
    /// It reaches new shards with the certificate of `node`.
    pub(crate) fn new(folder: Arc<E>, node: keelhaul_node::Config) -> Self {
        Self { couriers: Couriers::new(Salvages { folder: folder.clone(), node }), folder }
    }

    /// The part of an account that answers `request`. `store` is awaited only if it is needed.
    pub(crate) async fn answer(
        &self,
        Request { query, set_aside, job_id, job, .. }: Request,
        store: impl Future<Output = Result<E::Database, DiskError>>,
    ) -> Result<Account, String> {
        if let Some(id) = job_id {
            let report = Some(Box::new(self.couriers.report(id, job).await?));
            return Ok(Account { report, ..Account::default() });
        } else if query.is_none() && set_aside.is_none() {
            return Ok(Account::default());
        }
        let (store, folder) = (store.await.map_err(|it| it.to_string())?, self.folder.clone());
        for_people(move || {
            set_aside.map(|number| folder.keep_salvage(&store, number)).transpose()?;
            let account = query.map(|it| show(&store, it)).transpose()?.unwrap_or_default();
            Ok(Account { is_set_aside: set_aside.is_some(), ..account })
        })
        .await
    }
}

async fn for_people<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, DiskError> + Send + 'static,
) -> Result<T, String> {
    blocking(work).await.map_err(|error| error.to_string())
}

fn show(store: &impl Database, query: Query) -> Result<Account, DiskError> {
    let Applied { clock_ms, last_write, .. } = store.applied();
    let found = match store.query(Tier::Disk, &[query]) {
        Ok(mut found) => found.pop().map(|it| Found { clock_ms, ..it }),
        Err(ReadError::Disk(error)) => return Err(error),
        Err(ReadError::NotInMemory) => None,
    };
    Ok(Account { found, last_write, ..Account::default() })
}

/// The stores that have been set aside in a folder.
struct Salvages<E> {
    folder: Arc<E>,
    node: keelhaul_node::Config,
}

impl<E: Engine> Stores for Salvages<E> {
    fn open(&self, number: u64) -> BoxFuture<'_, Result<Visit, String>> {
        let (folder, name) = (self.folder.clone(), format!("kept/salvage-{number}"));
        Box::pin(async move {
            let store = for_people(move || folder.salvage(number)).await?;
            let store = store.ok_or_else(|| format!("its folder has no {name}"))?;
            Ok(Visit::local(Salvage(store), Account { name, ..Account::default() }))
        })
    }

    fn table(&self, rows: Vec<(Bytes, Bytes)>) -> BoxFuture<'_, Result<Bytes, String>> {
        let folder = self.folder.clone();
        Box::pin(for_people(move || folder.table(rows)))
    }

    fn shards(&self, generation: u64) -> Result<Arc<dyn ShardSet>, String> {
        let tls = Pem::load(&self.node).and_then(|it| it.client_tls(Dialect::Node(generation)));
        let tls = tls.map_err(|error| error.to_string())?;
        Ok(Arc::new(Remote::new(Vec::new(), &tls)))
    }
}

struct Salvage<D>(D);

impl<D: Database> Host for Salvage<D> {
    fn answer(&self, request: Request) -> BoxFuture<'_, Result<Account, String>> {
        let store = self.0.clone();
        Box::pin(for_people(move || show(&store, request.query.unwrap_or_default())))
    }
}
