//! The storage node: immutable, checksummed chunks on one disk.
//!
//! Gateways append blocks to open chunks, seal them, and read them back. The keeper compares,
//! copies and deletes them. The requests are those of [`keelhaul_model::chunk`].
//!
//! There are three layers. `service` speaks to the network, `store` keeps chunks safe through
//! crashes, and `disk` is all the file I/O that the store does. `journal/storage-layout.md` says
//! why the files are laid out as they are.

mod chores;
mod config;
pub mod disk;
mod recovery;
mod service;
mod starting;
mod store;
mod timers;

#[cfg(fuzzing)]
pub use store::{fuzz_disk, fuzz_summary};

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use std::time::Instant;

use futures::future::OptionFuture;
use keelhaul_catalog::Catalog;
use keelhaul_env::net::TcpListener;
use keelhaul_model::cluster::ClusterMap;
use keelhaul_mux::{Budget, Server};
use keelhaul_node::{Node, Role, Shutdown};
use tokio::sync::watch;
use tokio::task::spawn_blocking;

pub use crate::config::Config;
pub use crate::disk::Throttle;
use crate::disk::{BallastedDisk, Disk, FolderLock, LocalDisk, ThrottledDisk, TimedDisk};
use crate::recovery::Retirement;
use crate::service::StorageService;
pub use crate::store::{OpenError, Tuning};
use crate::store::{Options, Store};

/// Why a storage node cannot start, or cannot go on.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Its credentials or addresses are no good.
    #[error(transparent)]
    Node(#[from] keelhaul_node::Error),
    /// Its data folder is no good.
    #[error("cannot use the data folder {}: {reason}", path.display())]
    Folder {
        /// The folder.
        path: PathBuf,
        /// What is wrong with it.
        reason: OpenError,
    },
    /// Its data folder was removed, emptied or replaced while it ran.
    #[error("the data folder {} has gone; start the node again to refill it", .0.display())]
    FolderGone(PathBuf),
    /// Some of its files were removed or replaced while it ran.
    #[error("files have gone from {}, or been replaced; start the node again to have them repaired", .0.display())]
    FilesGone(PathBuf),
    /// It would take the empty mount point for a new disk, and fill the file system beneath it.
    #[error("no disk is mounted on {}; mount it, or set require_mount = false", .0.display())]
    NotMounted(PathBuf),
    /// It has nowhere to read the cluster map.
    #[error("catalog.endpoints is empty")]
    NoCatalog,
}

/// Runs a cluster's storage node until `shutdown`.
pub async fn run(config: Config, shutdown: Shutdown) -> Result<(), Error> {
    let node = Node::start(&config.node, Role::Storage).await?;
    run_as(node, config, shutdown).await
}

/// The same, for a caller that has started the `node`, and so can see when it is ready.
pub async fn run_as(node: Node, config: Config, shutdown: Shutdown) -> Result<(), Error> {
    let catalog = Catalog::connect(config.catalog.endpoints.clone(), &node.client_tls());
    run_with(node, catalog, config, shutdown).await
}

/// The same, for a caller that has connected to the `catalog` too.
pub async fn run_with(
    node: Node,
    catalog: Catalog,
    config: Config,
    shutdown: Shutdown,
) -> Result<(), Error> {
    if config.catalog.endpoints.is_empty() {
        return Err(Error::NoCatalog);
    }
    Storage::start_as(node, config).await?.serve_while_disk_lasts(&catalog, shutdown).await
}

/// A storage node that has recovered its disk and bound its address.
pub struct Storage {
    config: Config,
    node: Node,
    listener: TcpListener,
    address: SocketAddr,
    store: Arc<Store>,
    catalog: Option<Catalog>,
    scrub_due_in: Duration,
    /// Its data folder, unless its caller brought a disk.
    folder: Option<BallastedDisk>,
    /// Last, so that it outlives the store.
    lock: Option<FolderLock>,
}

impl Storage {
    /// Locks the data folder, and formats or recovers it.
    pub async fn start(config: Config) -> Result<Self, Error> {
        Self::start_as(Node::start(&config.node, Role::Storage).await?, config).await
    }

    async fn start_as(node: Node, config: Config) -> Result<Self, Error> {
        let path = config.data_dir.clone();
        config.check_mount()?;
        let open = move || {
            let lock = FolderLock::take(&path)?.ok_or(OpenError::InUse)?;
            Ok((
                lock,
                BallastedDisk::new(Arc::new(LocalDisk::new(&path)?), |name| {
                    store::is_data_file(name)
                        || name.starts_with(keelhaul_model::note::archive::PREFIX)
                }),
            ))
        };
        let (lock, disk) = on_folder(&config, move || store::patiently(|_| open())).await?;
        let folder = Some(disk.clone());
        let storage = Self::start_on(config, node, Arc::new(disk), Tuning::default()).await?;
        Ok(Self { folder, lock: Some(lock), ..storage })
    }

    /// Formats or recovers `disk`, in place of the config's data folder.
    pub async fn start_on(
        config: Config,
        node: Node,
        disk: Arc<dyn Disk>,
        tuning: Tuning,
    ) -> Result<Self, Error> {
        let (own, budget) = (config.clone(), node.budget().clone());
        let disk = Arc::new(TimedDisk::new(match config.throttle {
            Some(throttle) => Arc::new(ThrottledDisk::new(disk, throttle)),
            None => disk,
        }));
        let announcing = starting::announce(&node, server_of(&node), Arc::clone(&disk));
        let store = tokio::select! {
            biased;
            store = on_folder(&config, move || open_store(&own, &budget, &disk, tuning)) => store?,
            never = announcing => never,
        };
        let scrub_due_in = match config.scrub_rate.0 {
            0 => Duration::MAX,
            _ => store.require_scrub_within(config.scrub_period.0),
        };
        // Only now, so that during a long recovery callers are refused rather than kept waiting.
        let listener = node.listen()?;
        let address = listener.local_addr().unwrap_or(config.node.listen);
        Ok(Self {
            config,
            node,
            listener,
            address,
            store: Arc::new(store),
            scrub_due_in,
            catalog: None,
            folder: None,
            lock: None,
        })
    }

    /// Where it listens.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// [Serves](Self::serve) in the cluster that has this catalog.
    pub async fn serve_with(self, catalog: &Catalog, shutdown: Shutdown) {
        Self { catalog: Some(catalog.clone()), ..self }.serve(catalog.watch_map(), shutdown).await
    }

    /// Serves until `shutdown`, then drains and unlocks the folder.
    ///
    /// Reads are served at once. Seals are refused until `maps` resolves, and its first map must
    /// have been read after this node started.
    pub async fn serve(
        self,
        maps: impl Future<Output = watch::Receiver<Arc<ClusterMap>>>,
        shutdown: Shutdown,
    ) {
        let Self { config, node, listener, store, catalog, lock, scrub_due_in, .. } = self;
        let stop_threads = Shutdown::new();
        let service =
            Arc::new(StorageService::new(&node, Arc::clone(&store), catalog, &stop_threads));
        let _stop_threads = stop_threads.drop_guard();
        let server = server_of(&node);
        let following = async {
            let mut maps = maps.await;
            loop {
                service.learn(Arc::clone(&maps.borrow_and_update()));
                // A disk that cannot take the mark may still be read.
                if let Err(error) = store.upkeep().mark_served().await {
                    tracing::warn!(%error, "cannot record that this disk has served");
                }
                node.set_ready(!shutdown.is_cancelled());
                if maps.changed().await.is_err() {
                    break;
                }
            }
        };
        let background = async {
            let (tidy, scrub) =
                (chores::tidy(&store, &config), chores::scrub(&store, &config, scrub_due_in));
            let parity = chores::check_parity(&service, &config);
            let (damage, writing) = (chores::keep_damage(&store), chores::keep_writing(&store));
            tokio::join!(following, tidy, scrub, parity, damage, writing)
        };
        let stopping = async {
            shutdown.cancelled().await;
            node.set_ready(false);
        };
        let retirement = Retirement::new(&store, config.node.generation);
        tokio::select! {
            // A map that is at hand is learnt before the first request is let in.
            biased;
            () = retirement.due.cancelled() => {}
            _ = background => {}
            () = server.serve(listener, retirement.beside(Some(service.clone())), stopping) => {}
        }
        // Every connection has just been dropped.
        if retirement.due.is_cancelled() {
            node.set_ready(false);
            store.tenure().explain(config.node.generation);
            match node.listen() {
                Ok(listener) => {
                    server.serve(listener, retirement.beside(None), shutdown.cancelled()).await
                }
                Err(error) => tracing::error!(%error, "cannot wait for `keelhaul recover`"),
            }
        }
        chores::save_damage(&store).await;
        let _ = spawn_blocking(move || {
            store.close();
            drop(lock);
        })
        .await;
    }

    /// Files that have been removed can still be written and synced, so a node that has lost its
    /// folder, or part of it, would go on passing for a copy.
    async fn serve_while_disk_lasts(
        self,
        catalog: &Catalog,
        shutdown: Shutdown,
    ) -> Result<(), Error> {
        let path = self.config.data_dir.to_path_buf();
        let gone = self.lock.as_ref().map(|lock| lock.until_gone(&path, store::SUPERBLOCK));
        let (store, stop) = (Arc::clone(&self.store), shutdown.child_token());
        let ballast = self.folder.clone().map(|disk| chores::keep_ballast(&store, disk));
        let mut serving = pin!(self.serve_with(catalog, stop.clone()));
        let error = tokio::select! {
            () = &mut serving => return Ok(()),
            Some(()) = OptionFuture::from(gone) => Error::FolderGone(path),
            () = chores::until_files_are_lost(&store) => Error::FilesGone(path),
            Some(()) = OptionFuture::from(ballast) => unreachable!("it never returns"),
        };
        stop.cancel();
        serving.await;
        Err(error)
    }
}

fn server_of(node: &Node) -> Server {
    Server { tls: node.server_tls(), budget: node.budget().clone(), config: service::link_config() }
}

/// Runs `work`, which waits for the data folder, on a thread that may block.
async fn on_folder<T: Send + 'static>(
    config: &Config,
    work: impl FnOnce() -> Result<T, OpenError> + Send + 'static,
) -> Result<T, Error> {
    let done = spawn_blocking(work).await;
    done.unwrap_or_else(|failure| Err(io::Error::other(failure).into()))
        .map_err(|reason| Error::Folder { path: config.data_dir.to_path_buf(), reason })
}

fn open_store(
    config: &Config,
    budget: &Budget,
    disk: &Arc<TimedDisk>,
    tuning: Tuning,
) -> Result<Store, OpenError> {
    let started = Instant::now();
    let options = Options {
        cluster_id: &config.node.cluster_id,
        node_name: &config.node.name,
        generation: config.node.generation,
        capacity_bytes: config.capacity.map_or(u64::MAX, |capacity| capacity.0),
        budget,
        tuning,
    };
    let store = Store::open_timed(disk, &options)?;
    if let Err(error) = store.reserve_room_for_notes() {
        tracing::warn!(%error, "cannot set room aside for the catalog's notes");
    }
    let status = store.upkeep().status();
    let (chunks, used_bytes, took) = (status.chunks, status.used_bytes, started.elapsed());
    tracing::info!(chunks, used_bytes, ?took, "opened the data folder");
    Ok(store)
}
