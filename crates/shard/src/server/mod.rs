//! The server, which drives a [`Member`](crate::member::Member) with real sockets, disks
//! and clocks.
//!
//! It has four kinds of thread. Each gateway's connection stays on one of several *link threads*,
//! which do all that can be done in parallel: TLS, reads and prefetching. The caller's runtime does
//! the same for other nodes. One thread runs the member and its links to members and storage nodes, so
//! that Raft's messages and notes cross no thread and wait for no client. One more syncs the log.
//! When either of those two has nothing else to do, it sends the replies that its work has made due.

mod creation;
mod docket;
mod driver;
mod growth;
mod heat;
mod link_check;
mod metrics;
mod neighbours;
mod notes;
mod peers;
mod reads;
mod recovery;
mod refill;
mod service;
mod state;
mod subscribers;
mod tally;
mod trial;
mod upkeep;
mod witnesses;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use keelhaul_catalog::transport::recovery::Recoverable;
use keelhaul_catalog::transport::remote::protocol;
use keelhaul_env::runtime::start_thread;
use keelhaul_model::level;
use keelhaul_mux::task;
use keelhaul_node::{LinkThreads, Node, Shutdown};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use tokio_util::sync::DropGuard;

use self::driver::Driver;
use self::metrics::Metrics;
use self::peers::Peers;
use self::recovery::Holdings;
pub(crate) use self::recovery::enter;
use self::state::{Caller, Event, INBOX_EVENTS, Member, Run};
pub(crate) use self::state::{Server, Threads};
use crate::disk::{Folder, blocking};
use crate::engine::{Engine, Log};
use crate::member::DiskError;
use crate::timers::{REST, RETRY_AFTER};
use crate::{Config, Error};

/// How often a member looks whether the files of a run that has ended are closed. It delays a
/// restart by this much, and looking costs next to nothing.
pub(crate) const CLOSED_POLL: Duration = Duration::from_millis(10);

impl Server {
    pub(crate) fn new(
        config: Config,
        node: Node,
        listed: watch::Receiver<Config>,
        threads: Threads,
    ) -> Result<Arc<Self>, Error> {
        let (settings, metrics) = (config.settings()?, node.register(Metrics::register));
        let workers = Handle::current();
        let _buffers = node.budget().set_aside(config.set_aside_bytes());
        let _buffers =
            _buffers.ok_or_else(|| Error::Config("`node.memory` is too small".into()))?;
        let (threads, _buffers, is_growing) = (threads.into(), _buffers.into(), false.into());
        Ok(Arc::new(Self {
            config,
            settings,
            node,
            listed,
            metrics,
            workers,
            threads,
            is_growing,
            _buffers,
        }))
    }

    /// Serves until `shutdown`. When its disk fails it goes silent, and tries again. When its folder
    /// is taken away it stops, since what lies at that path now is for an operator to judge.
    pub(crate) async fn serve<E: Engine>(
        self: Arc<Self>,
        open: impl Fn(&Config) -> Result<Arc<E>, Error>,
        shutdown: &Shutdown,
    ) -> Result<(), Error> {
        let (mut folder, mut last_unreadable) = (None, None);
        let mut pause = Duration::ZERO;
        while !shutdown.is_cancelled() {
            let began = Instant::now();
            let error = match self.run_once(&mut folder, &open, shutdown).await {
                Err(Error::Disk(error)) => error,
                result => return result,
            };
            // The disk has worked well enough for the member to serve, yet the same read has failed in
            // two runs. That is a bad sector, and no passing fault that all members might share.
            let may_copy = self.settings.size > 1 && self.node.is_ready();
            let unreadable = error.failed_read().filter(|_| may_copy).map(str::to_owned);
            let is_bad_sector = unreadable.is_some() && unreadable == last_unreadable;
            last_unreadable = unreadable;
            self.node.set_ready(false);
            self.metrics.disk_failures.inc();
            tracing::error!(%error, "this member cannot use its data folder");
            let is_damaged = is_bad_sector || matches!(error, DiskError::Damaged(_));
            // A read or a sync may still be waiting for the disk, and keeps the log or the store open.
            while folder.as_ref().is_some_and(|folder| Arc::strong_count(folder) > 1) {
                if shutdown.run_until_cancelled(tokio::time::sleep(CLOSED_POLL)).await.is_none() {
                    return Ok(());
                }
            }
            if folder.as_ref().is_some_and(|folder| folder.is_gone()) {
                return Err(Error::FolderGone(self.config.data_dir.to_path_buf()));
            }
            if is_damaged && self.settings.size == 1 {
                return Err(error.into());
            }
            if let (Some(folder), DiskError::OtherCreation) = (folder.clone(), &error) {
                match blocking(move || Ok(folder.set_aside_for_good()?)).await {
                    Ok(()) => tracing::warn!("moved the files to kept/, to start with none"),
                    Err(error) => tracing::error!(%error, "cannot move the files to kept/"),
                }
            } else if let Some(folder) = folder.clone().filter(|_| is_damaged) {
                match blocking(move || Ok(folder.set_aside()?)).await {
                    Ok(()) => tracing::warn!("set the damaged files aside, to start with none"),
                    Err(error) => tracing::error!(%error, "cannot set the damaged files aside"),
                }
            }
            // Each run costs the shard an election, so one that keeps failing is tried less often.
            let is_new_trouble = began.elapsed() > REST;
            pause = if is_new_trouble {
                2 * RETRY_AFTER
            } else {
                (2 * pause).clamp(2 * RETRY_AFTER, REST)
            };
            shutdown.run_until_cancelled(tokio::time::sleep(pause)).await;
        }
        Ok(())
    }

    async fn run_once<E: Engine>(
        self: &Arc<Self>,
        folder: &mut Option<Arc<E>>,
        open: impl Fn(&Config) -> Result<Arc<E>, Error>,
        shutdown: &Shutdown,
    ) -> Result<(), Error> {
        let folder = match folder {
            Some(folder) => folder.clone(),
            None => folder.insert(open(&self.config)?).clone(),
        };
        let opened = folder.clone();
        level::learn_of_folder(blocking(move || Ok(opened.floor()?)).await?)?;
        let (server, opened) = (self.clone(), folder.clone());
        let open = move || {
            let may_serve = enter(&*opened, server.config.node.generation)?;
            Ok((may_serve, opened.open_files(&server.config)))
        };
        let (may_serve, files) = blocking(open).await?;
        // Retiring ends the run too.
        let ((log, store), stop) = (files?, shutdown.child_token());
        if !may_serve || self.config.only_recovery {
            let holdings = Holdings { server: self.clone(), folder, log, store, stop };
            return holdings.serve_retired(shutdown).await;
        }

        let stored = (log.clone(), log.stored()?);
        let (settings, now) = (self.config.settings()?, Instant::now());
        let member = Member::<E>::start(settings, rand::random(), store, stored, now)?;
        let ((inbox, events), (peers, outboxes)) =
            (mpsc::channel(INBOX_EVENTS), Peers::new(&self.settings));
        let run = Run::new(self.clone(), folder, log, &member, inbox, peers)?;

        let (tls, budget) = (self.node.server_tls(), self.node.budget().clone());
        let transport = keelhaul_mux::Server { tls, budget, config: protocol::transport() };
        let listener = self.node.listen()?;
        // Each is a task of its own, so that none waits for another. They all end with this run.
        let mut tasks = tokio::task::JoinSet::new();
        let (shown, retire) = (run.clone(), stop.clone());
        let service =
            Recoverable::new(Some(run.clone()), move || Holdings::of(&shown, &retire).host());
        tasks.spawn(async move {
            transport.serve(listener, service, std::future::pending::<()>()).await;
        });
        let link = |(peer, outbox)| {
            task::spawn_on(self.threads.raft.clone(), run.clone().keep_link(peer, outbox))
        };
        let links = Vec::from_iter(outboxes.into_iter().map(link));
        tasks.spawn(run.clone().measure_disk());
        tasks.spawn(run.clone().scrub());
        tasks.spawn(run.clone().compact_while_full());
        tasks.spawn(run.clone().watch_witnesses());
        tasks.spawn(run.clone().hold_trials());

        let driver = Driver::new(run.clone(), member)?.drive(events, stop.clone());
        let result = task::spawn_on(self.threads.raft.clone(), driver).await;
        let result = result.expect("a member cannot go on after its driver has panicked");
        tasks.shutdown().await;
        if result.is_ok() && !shutdown.is_cancelled() {
            drop(links);
            return Holdings::of(&run, &stop).serve_retired(shutdown).await;
        }
        match result {
            Err(error) if run.needs_new_log.load(Ordering::SeqCst) && !run.folder.is_gone() => {
                blocking(move || run.folder.renew_log(&run.server.config, &run.store())).await?;
                Err(DiskError::Failed(format!("the log has been replaced, since {error}")).into())
            }
            result => Ok(result?),
        }
    }
}

/// They end, with all their tasks, when the guard is dropped.
pub(crate) fn start_threads() -> std::io::Result<(Threads, DropGuard)> {
    let ended = Shutdown::new();
    let raft = start_thread("catalog-raft", task::EVENT_INTERVAL, ended.clone().cancelled_owned())?;
    let links = Some(LinkThreads::new("catalog-link", ended.clone()));
    Ok((Threads { raft, links }, ended.drop_guard()))
}

pub(crate) fn open_folder(config: &Config) -> Result<Arc<Folder>, Error> {
    match Folder::open(&config.data_dir).and_then(|it| Ok((it.foreign_file()?, it))) {
        Ok((None, folder)) => Ok(Arc::new(folder)),
        Ok((Some(name), _)) => Err(Error::Foreign(name)),
        Err(error) if error.kind() == std::io::ErrorKind::WouldBlock => Err(Error::InUse),
        Err(error) => Err(Error::Disk(error.into())),
    }
}

#[cfg(test)]
mod tests {
    use keelhaul_model::ShardId;
    use keelhaul_node::Role;
    use keelhaul_node::pki::Authority;

    use super::*;
    use crate::MemberConfig;
    use crate::disk::DiskLog;

    fn alone(folder: &std::path::Path) -> Config {
        let (name, address) = ("catalog-0", "127.0.0.1:1");
        let authority = Authority::generate("test").unwrap();
        let node = authority.provision(folder, Role::Catalog, name, address.parse().unwrap());
        let members = vec![MemberConfig { name: name.into(), address: address.into() }];
        Config::new(node.unwrap(), ShardId(0), folder.join("data"), members)
    }

    #[test]
    fn p5_l_the_default_cache_leaves_room_for_links_and_slots() {
        let folder = tempfile::tempdir().unwrap();
        let mut config = alone(folder.path());
        for mib in [32, 36, 256, 512, 1024, 4096] {
            config.node.memory = Some(keelhaul_model::units::Size::mib(mib));
            assert!(config.set_aside_bytes() <= (mib << 20) * 2 / 5, "with {mib} MiB");
        }
    }

    fn open(config: &Config) -> Result<(), Error> {
        open_folder(config)?.open_files(config).map(drop)
    }

    #[test]
    fn p1_b_a_member_that_is_alone_does_not_take_a_lost_disk_for_a_new_shard() {
        let folder = tempfile::tempdir().unwrap();
        let config = alone(folder.path());
        assert!(matches!(open(&config), Err(Error::NotCreated)));
        drop(crate::create(&config).unwrap());
        open(&config).unwrap();
    }

    #[test]
    fn a_data_folder_of_the_earlier_format_opens_and_gets_the_new_number() {
        for earlier in ["format 1", "format 2", "format 3", "format 4", "format 5"] {
            let folder = tempfile::tempdir().unwrap();
            let config = alone(folder.path());
            let log = || DiskLog::open(&open_folder(&config).unwrap()).unwrap();
            log().claim(&config.identity().replace("format 6", earlier), true).unwrap();
            open(&config).unwrap();
            assert_eq!(log().owner(), Some(config.identity()));
        }
    }

    #[test]
    fn a_data_folder_of_a_newer_format_is_refused() {
        let folder = tempfile::tempdir().unwrap();
        let config = alone(folder.path());
        let newer = config.identity().replace("format 6", "format 7");
        DiskLog::open(&open_folder(&config).unwrap()).unwrap().claim(&newer, true).unwrap();
        assert!(open(&config).unwrap_err().to_string().contains("format 7"));
    }
}
