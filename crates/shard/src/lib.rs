//! A member of a catalog shard.
//!
//! A *shard* is a Raft group of one, three or five *members*, which hold the same keys. Its leader
//! runs the catalog's rules, and the log carries their effects to every member's *store*.
//!
//! - [`member`] is the state machine, with no I/O: raft-rs, the rules for a member that
//!   rejoins, and the leader's sequencer. The simulator drives it too.
//! - [`engine`] is what a member needs of its disk, and `disk` provides it with raft-engine and RocksDB.
//! - `server` joins a member and an engine to the network.

mod config;
mod disk;
pub mod engine;
mod error;
pub mod member;
mod replica;
mod server;
mod shown;
mod timers;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use keelhaul_catalog::evaluate::Effect;
use keelhaul_model::note::HISTORY_KEY;
use keelhaul_model::{Term, level};
use keelhaul_node::{Node, Role, Shutdown, reload};
use tokio::runtime::Handle;
use tokio::sync::watch;

pub use self::config::{Config, MemberConfig};
pub use self::disk::RocksStore;
use self::disk::{DiskLog, Memory};
use self::engine::{Engine, Log, Marks};
pub use self::error::Error;
use self::member::{DiskError, LogReader, Store};
pub use self::replica::Replica;
use self::server::{CLOSED_POLL, Server, Threads, open_folder, start_threads};

/// Prepares the data folder of a member of a shard that has never run, and returns its empty store.
///
/// Without this, an empty folder means a lost disk. So a shard whose members have all lost their
/// disks waits for an operator, and never takes itself for a new one.
pub fn create(config: &Config) -> Result<RocksStore, Error> {
    config.check()?;
    let folder = open_folder(config)?;
    if config.node.skip_levels {
        level::allow_skipping();
    }
    level::learn_of_folder(folder.floor().map_err(DiskError::from)?)?;
    if !server::enter(&*folder, config.node.generation).map_err(DiskError::from)? {
        return Err(Error::NotEmpty);
    }
    let mut log = DiskLog::open(&folder)?;
    if is_unused_and_of_other_members(config, &folder, &log)? {
        drop(log);
        folder.set_aside_for_good().map_err(DiskError::from)?;
        log = DiskLog::open(&folder)?;
    }
    // A member that was started too early has a log, but it has taken no part in the shard.
    if log.owner().is_some()
        && (log.stored()?.last_index > 0 || log.stored()?.state.term > Term::NONE)
    {
        return Err(Error::NotEmpty);
    }
    let store = RocksStore::open_current(&folder, Memory::UNSERVED, false)?;
    // This member has lost its log, and with it the promises that it made.
    if store.applied().position.index > 0 {
        return Err(Error::NotEmpty);
    }
    let own = config.settings()?.id;
    // Only this function makes a log intact before it has served. Marks outlast a log that is lost.
    let is_repeat = log.owner().is_some() && log.stored()?.state.is_intact;
    let renew_marks = || {
        let earlier = if is_repeat { folder.marks()? } else { Marks::default() };
        folder.replace_marks(&earlier.for_creating(own))
    };
    renew_marks().map_err(DiskError::from)?;
    log.claim(&config.identity(), true)?;
    Ok(store)
}

/// Whether the folder is of this shard as it was with other members, and has never been given a key. That
/// is how a recovery leaves it, if the operator replaces a machine while it waits.
fn is_unused_and_of_other_members(
    config: &Config,
    folder: &std::sync::Arc<disk::Folder>,
    log: &DiskLog,
) -> Result<bool, Error> {
    if !log.owner().is_some_and(|it| config.differs_only_in_members(&it)) {
        return Ok(false);
    }
    let stored = log.stored()?;
    if !stored.state.is_intact {
        return Ok(false);
    }
    let is_own = |effect: &Effect| matches!(effect, Effect::Put(key, _) if key == HISTORY_KEY);
    for index in stored.state.trimmed.index + 1..=stored.last_index {
        let effects = member::effects_of(&log.read(index, index + 1, u64::MAX)?[0].data);
        if !effects.is_some_and(|all| all.iter().all(is_own)) {
            return Ok(false);
        }
    }
    let store = RocksStore::open_current(folder, Memory::UNSERVED, stored.state.trimmed.index > 0)?;
    Ok(store.has_no_key_but(HISTORY_KEY)?)
}

/// Blocks until a member that has stopped has closed its files, or `limit` has passed, and says which.
///
/// Its last tasks end on other threads. RocksDB aborts the process if one of them closes the store
/// while C's `exit` runs, so a program that returns from `main` must wait for this first.
#[doc(hidden)] // For tests.
pub fn wait_until_closed(config: &Config, limit: Duration) -> bool {
    let began = Instant::now();
    while let Err(Error::InUse) = open_folder(config) {
        if began.elapsed() > limit {
            return false;
        }
        std::thread::sleep(CLOSED_POLL);
    }
    true
}

/// Runs a member until `shutdown`. If it leads by then, it first hands over to another.
///
/// The members are read again from `config_file` when it changes, so that a machine can be replaced, or a
/// shard of three can grow to five, while it serves.
pub async fn run(
    config: Config,
    config_file: Option<PathBuf>,
    shutdown: Shutdown,
) -> Result<(), Error> {
    let (threads, _ends_them) = start_threads().map_err(DiskError::from)?;
    run_on_threads(threads, config, config_file, shutdown).await
}

/// Like [`run`], but Raft runs on `raft_thread`, and all clients are served by the caller's runtime.
/// A test can then pause the member.
pub async fn run_on(
    raft_thread: Handle,
    config: Config,
    config_file: Option<PathBuf>,
    shutdown: Shutdown,
) -> Result<(), Error> {
    run_on_threads(Threads { raft: raft_thread, links: None }, config, config_file, shutdown).await
}

async fn run_on_threads(
    threads: Threads,
    config: Config,
    config_file: Option<PathBuf>,
    shutdown: Shutdown,
) -> Result<(), Error> {
    config.check()?;
    let node = Node::start(&config.node, Role::Catalog).await?;
    let (listed, following) = watch::channel(config.in_order());
    let follow = async {
        let Some(path) = config_file else { return std::future::pending().await };
        let (in_force, Config { members, pairs, .. }) =
            (listed.subscribe(), listed.borrow().clone());
        let read = move || {
            let config: Config = keelhaul_node::config::load(&path, &[])?;
            let checked = config.check().map_err(|error| error.to_string()).and_then(|()| {
                let identity = in_force.borrow().identity();
                let mut sizes = config.founders().into_iter().chain([config.clone()]);
                let follows = sizes.any(|it| it.identity() == identity);
                follows.then(|| (config.sorted_members(), config.pairs)).ok_or_else(|| {
                    "members can only move, or be joined by two whose names sort after theirs"
                        .to_owned()
                })
            });
            checked.map_err(|reason| keelhaul_node::Error::Config { path: path.clone(), reason })
        };
        let apply = |found: &(Vec<MemberConfig>, Vec<[String; 2]>)| {
            listed.send_modify(|it| (it.members, it.pairs) = found.clone());
            Ok(())
        };
        reload::follow("members", (members, pairs), read, apply).await;
    };
    tokio::select! {
        result = Server::new(config, node, following, threads)?.serve_and_grow(&shutdown) => result,
        () = follow => Ok(()),
    }
}

/// Like [`run`], but on `engine` in place of the config's data folder, and with fixed addresses.
pub async fn run_with(
    config: Config,
    node: Node,
    engine: impl Engine + Clone,
    shutdown: Shutdown,
) -> Result<(), Error> {
    let (threads, _ends_them) = start_threads().map_err(DiskError::from)?;
    let (_, listed) = watch::channel(config.in_order());
    let server = Server::new(config, node, listed, threads)?;
    server.serve(|_| Ok(Arc::new(engine.clone())), &shutdown).await
}
