//! A member's part in a recovery: it leaves an earlier generation, retires, and shows what it has.

use std::io;
use std::sync::Arc;

use futures::future::BoxFuture;
use keelhaul_catalog::transport::recovery::{Account, Host, Recoverable, Request, Tenure};
use keelhaul_catalog::transport::remote::protocol;
use keelhaul_model::note::Author;
use keelhaul_node::Shutdown;
use tokio::sync::OnceCell;

use super::{Run, Server, blocking};
use crate::Error;
use crate::engine::{Database, Engine, Log};
use crate::member::{DiskError, apply_whole_log};
use crate::shown::Shown;

/// Sets the files of an earlier generation aside. Says whether the folder may serve `generation`.
pub(crate) fn enter(folder: &impl Engine, generation: u64) -> io::Result<bool> {
    if folder.tenure()?.generation < generation {
        folder.set_aside_for_good()?;
        folder.keep_tenure(Tenure::new(generation))?;
    }
    Ok(folder.tenure()? == Tenure::new(generation))
}

/// A member's open files, and how to end its run.
pub(super) struct Holdings<E: Engine> {
    pub(super) server: Arc<Server>,
    pub(super) folder: Arc<E>,
    pub(super) log: E::Log,
    pub(super) store: E::Database,
    pub(super) stop: Shutdown,
}

impl<E: Engine> Holdings<E> {
    pub(super) fn of(run: &Run<E>, stop: &Shutdown) -> Self {
        let (server, folder, log) = (run.server.clone(), run.folder.clone(), run.log.clone());
        Self { server, folder, log, store: run.store(), stop: stop.clone() }
    }

    /// For one connection.
    pub(super) fn host(&self) -> impl Host + use<E> {
        let (server, folder, log) = (self.server.clone(), self.folder.clone(), self.log.clone());
        let own = Self { server, folder, log, store: self.store.clone(), stop: self.stop.clone() };
        let shown = Shown::new(self.folder.clone(), self.server.config.node.clone());
        Visited { own: Arc::new(own), whole: OnceCell::new(), shown }
    }

    /// Serves nothing but `recover`, until `shutdown`.
    pub(super) async fn serve_retired(self, shutdown: &Shutdown) -> Result<(), Error> {
        let (node, generation) = (self.server.node.clone(), self.server.config.node.generation);
        node.set_ready(false);
        match self.server.config.only_recovery {
            true => tracing::warn!("this member serves only `keelhaul recover`, as it was told to"),
            false => self.folder.tenure().map_err(DiskError::from)?.explain(generation),
        }
        let (tls, budget) = (node.server_tls(), node.budget().clone());
        let transport = keelhaul_mux::Server { tls, budget, config: protocol::transport() };
        let service = Recoverable::<Run<E>>::new(None, move || self.host());
        transport.serve(node.listen()?, service, shutdown.cancelled()).await;
        Ok(())
    }

    fn account(&self, retire: bool) -> Result<Account, DiskError> {
        let mut tenure = self.folder.tenure()?;
        if retire {
            tenure.has_ended = true;
            self.folder.keep_tenure(tenure)?;
            self.stop.cancel();
        }
        let (config, creation) = (&self.server.config, self.folder.marks()?.by_member);
        let author = Author {
            shard: config.shard.0,
            creation: creation.into_iter().collect(),
            ..Author::default()
        };
        let (name, notes) = (config.node.name.clone(), self.log.notes());
        Ok(Account { name, tenure, author, notes, ..Account::default() })
    }
}

struct Visited<E: Engine> {
    own: Arc<Holdings<E>>,
    shown: Shown<E>,
    whole: OnceCell<Fork<E::Database>>,
}

/// A member does not record which of its entries are committed, so the last confirmed writes may be
/// in its log alone. They are applied to a fork, which leaves the member's own files as they are.
struct Fork<D: Database>(D);

impl<D: Database> Drop for Fork<D> {
    fn drop(&mut self) {
        if let Ok(runtime) = tokio::runtime::Handle::try_current() {
            let store = self.0.clone();
            runtime.spawn_blocking(|| store.delete());
        }
    }
}

impl<E: Engine> Visited<E> {
    async fn whole(&self) -> Result<E::Database, DiskError> {
        let own = self.own.clone();
        let fork = move || {
            let mut fork = Fork(own.store.fork()?);
            apply_whole_log(&mut fork.0, &own.log, &own.log.stored()?).map(|()| fork)
        };
        Ok(self.whole.get_or_try_init(|| blocking(fork)).await?.0.clone())
    }
}

impl<E: Engine> Host for Visited<E> {
    fn answer(&self, request: Request) -> BoxFuture<'_, Result<Account, String>> {
        let (own, retire) = (self.own.clone(), request.retire);
        Box::pin(async move {
            let account = blocking(move || own.account(retire)).await;
            let Account { name, tenure, author, notes, .. } =
                account.map_err(|it| it.to_string())?;
            let shown = self.shown.answer(request, self.whole()).await?;
            Ok(Account { name, tenure, author, notes, ..shown })
        })
    }
}
