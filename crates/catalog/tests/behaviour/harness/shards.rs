//! Real shards on loopback. Each member has a thread of its own, so that a test can pause or end it.

use std::net::{SocketAddr, TcpListener};
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, OnceLock, mpsc};
use std::thread::JoinHandle;
use std::time::Duration;

use keelhaul_catalog::transport::recovery::Visit;
use keelhaul_catalog::transport::{Remote, Role, ShardSet};
use keelhaul_lab::one_minute::eventually_some;
use keelhaul_model::ShardId;
use keelhaul_model::cluster::Shard;
use keelhaul_model::note::{Order, WitnessList};
use keelhaul_model::units::{Size, Time};
use keelhaul_mux::{Budget, Dialer, tls};
use keelhaul_node::Shutdown;
use keelhaul_node::pki::Authority;
use keelhaul_shard::{Config, RocksStore};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use super::{attempt, relay};

/// How often a shard's clock ticks.
const CLOCK_PERIOD: Time = Time::millis(50);

/// Only a test that is failing waits this long for a member to close its files.
const CLOSING: Duration = Duration::from_secs(60);

pub(crate) struct Shards {
    /// By shard.
    members: Vec<Vec<Member>>,
    size: usize,
    authority: Authority,
    /// An address of our own, so that no other program's connection takes one of our ports.
    host: String,
    tls: Mutex<Arc<rustls::ClientConfig>>,
    generation: AtomicU64,
    folder: tempfile::TempDir,
}

impl Shards {
    /// Starts `count` shards, of `size` members each.
    pub(crate) fn start(count: usize, size: usize) -> Self {
        let authority = Authority::generate("test").unwrap();
        let pem = authority.issue(keelhaul_node::Role::Gateway, "test", &[]).unwrap();
        let identity = tls::Identity::from_pem(pem.certificate.as_bytes(), pem.key.as_bytes());
        let trust = tls::Trust::from_pem(pem.ca.as_bytes()).unwrap();
        let tls = tls::client_config(&trust, Some(&identity.unwrap())).unwrap();
        let host = format!("127.{}.{}.2", rand::random::<u8>(), rand::random::<u8>());
        let folder = tempfile::tempdir().unwrap();
        let mut shards = Self {
            members: Vec::new(),
            size,
            authority,
            host,
            tls: tls.into(),
            generation: 0.into(),
            folder,
        };
        (0..count).for_each(|_| shards.add(|_| {}));
        shards
    }

    /// Starts one more shard. `fill` is given each member's empty store before that starts.
    pub(crate) fn add(&mut self, fill: impl Fn(&RocksStore)) {
        let id = self.members.len();
        // An earlier member may not be listening yet, and then the kernel takes its port for free.
        let given = Vec::from_iter(self.members.iter().flatten().map(|it| it.config.node.listen));
        let is_new = |it: &TcpListener| !given.contains(&it.local_addr().unwrap());
        let bound = std::iter::repeat_with(|| TcpListener::bind((&*self.host, 0)).unwrap());
        let listeners = Vec::from_iter(bound.filter(is_new).take(self.size));
        let addresses = Vec::from_iter(listeners.into_iter().map(|it| it.local_addr().unwrap()));
        let deaf = Vec::from_iter(addresses.iter().map(|_| Arc::<AtomicBool>::default()));
        // Members reach each other through relays, and clients reach them directly.
        let listed = |(index, address): (usize, &SocketAddr)| {
            let (relay_host, is_deaf) = (format!("{}0", self.host), deaf[index].clone());
            let address = match self.size {
                1 => address.to_string(),
                _ => relay::start(&relay_host, address.to_string(), move || is_deaf.load(SeqCst)),
            };
            keelhaul_shard::MemberConfig { name: format!("member-{id}-{index}"), address }
        };
        let listed = Vec::from_iter(addresses.iter().enumerate().map(listed));
        let start = |index: usize| {
            let (folder, name) = (self.folder.path(), &listed[index].name);
            let role = keelhaul_node::Role::Catalog;
            let mut node = self.authority.provision(folder, role, name, addresses[index]).unwrap();
            node.memory = Some(Size::mib(256));
            let mut config =
                Config::new(node, ShardId(id as u32), folder.join(name), listed.clone());
            config.clock_period = CLOCK_PERIOD;
            fill(&keelhaul_shard::create(&config).unwrap());
            Member {
                deaf: deaf[index].clone(),
                process: Process::start(config.clone(), &self.tls.lock()).into(),
                config,
            }
        };
        let members = (0..self.size).map(start).collect();
        self.members.push(members);
    }

    pub(crate) fn map(&self) -> Vec<Shard> {
        let address = |member: &Member| member.config.node.listen.to_string();
        let endpoints = self.members.iter().map(|members| members.iter().map(address).collect());
        (0..)
            .zip(endpoints)
            .map(|(id, endpoints)| Shard { id: ShardId(id), endpoints, ..Shard::default() })
            .collect()
    }

    /// A new process's connections, which knows these members of the root shard.
    pub(crate) fn connect_to(&self, root_members: std::ops::Range<usize>) -> Remote {
        self.seek_root_at(self.map()[0].endpoints[root_members].to_vec())
    }

    pub(crate) fn seek_root_at(&self, endpoints: Vec<String>) -> Remote {
        Remote::new(endpoints, &self.tls.lock())
    }

    pub(crate) fn connect(&self) -> Remote {
        self.connect_to(0..self.size)
    }

    /// Copies the folder of the only member of `shard`.
    pub(crate) fn take_copy(&self, shard: usize) {
        self.change_folder(shard, |folder| {
            let copy = folder.with_extension("copy");
            let _ = std::fs::remove_dir_all(&copy);
            assert!(Command::new("cp").arg("-a").arg(folder).arg(copy).status().unwrap().success());
        });
    }

    /// Has that member run on the copy, and keeps its folder as the copy.
    pub(crate) fn exchange_with_copy(&self, shard: usize) {
        self.change_folder(shard, |folder| {
            let [copy, aside] = ["copy", "aside"].map(|it| folder.with_extension(it));
            for (from, to) in [(folder, &*aside), (&copy, folder), (&aside, &copy)] {
                std::fs::rename(from, to).unwrap();
            }
        });
    }

    pub(crate) fn members(&self, shard: usize) -> &[Member] {
        &self.members[shard]
    }

    /// The members of `shard`, leader first, once it has one.
    pub(crate) async fn leader_first(&self, shard: usize) -> Vec<&Member> {
        let client = self.connect().shard(&self.map()[shard]);
        let find =
            async || client.members().await.iter().position(|it| it.state == Ok(Role::Leader));
        let mut members = Vec::from_iter(&self.members[shard]);
        members.swap(0, eventually_some("the shard has a leader", find).await);
        members
    }

    /// Stops the only member of `shard`, and starts it again with its data and a changed config.
    pub(crate) fn restart(&self, shard: usize, edit: impl FnOnce(&mut Config)) {
        let member = &self.members[shard][0];
        member.kill();
        let mut config = member.config.clone();
        config.node.generation = self.generation.load(SeqCst);
        edit(&mut config);
        *member.process.lock() = Process::start(config, &self.tls.lock());
    }

    /// Restarts the only member of `shard`, after `change` has had its folder.
    pub(crate) fn change_folder(&self, shard: usize, change: impl FnOnce(&std::path::Path)) {
        self.restart(shard, |config| {
            assert!(keelhaul_shard::wait_until_closed(config, CLOSING));
            change(&config.data_dir);
        });
    }

    /// Creates every shard anew in `generation`. Only connections that are made from now on reach it.
    pub(crate) fn renew(&self, generation: u64) {
        self.generation.store(generation, SeqCst);
        let earlier = self.tls.lock().clone();
        *self.tls.lock() = tls::Dialect::Node(generation).for_client(earlier);
        for shard in 0..self.members.len() {
            self.restart(shard, |config| {
                assert!(keelhaul_shard::wait_until_closed(config, CLOSING));
                keelhaul_shard::create(config).unwrap();
            });
        }
    }

    /// Connects to every member as `keelhaul recover` does.
    pub(crate) async fn visit_all(&self) -> Vec<Visit> {
        let pem = self.authority.issue(keelhaul_node::Role::Keeper, "keeper", &[]).unwrap();
        let tls = pem.client_tls(tls::Dialect::Recovery).unwrap();
        let dialer = Dialer { tls, budget: Budget::new(1 << 26), config: Default::default() };
        let visit = async |address: String| {
            let (role, first) = (keelhaul_node::Role::Catalog, Default::default());
            eventually_some("it listens", async || {
                Visit::begin(&dialer, role, &address, &first).await.ok()
            })
            .await
        };
        futures::future::join_all(self.map().into_iter().flat_map(|it| it.endpoints).map(visit))
            .await
    }

    /// Gives the only member of `shard` an empty folder, as a newly created one has.
    pub(crate) fn wipe(&self, shard: usize) {
        self.restart(shard, |config| {
            assert!(keelhaul_shard::wait_until_closed(config, CLOSING));
            std::fs::remove_dir_all(&config.data_dir).unwrap();
            keelhaul_shard::create(config).unwrap();
        });
    }
}

pub(crate) struct Member {
    pub(crate) config: Config,
    deaf: Arc<AtomicBool>,
    process: Mutex<Process>,
}

impl Member {
    /// Stops all its tasks and timers until the result is dropped. Its sockets stay open.
    pub(crate) fn pause(&self) -> impl Sized + use<> {
        let ((stop, stopped), (resume, resumed)) = (mpsc::channel(), mpsc::channel::<()>());
        self.process.lock().runtime.spawn(async move { (stop.send(()), resumed.recv()) });
        stopped.recv().unwrap();
        resume
    }

    /// Ends it with no hand-over and no word to anyone.
    pub(crate) fn kill(&self) {
        self.process.lock().kill();
    }

    /// Waits until it has given up by itself, and says why it did.
    pub(crate) async fn reason_for_stopping(&self) -> String {
        eventually_some("the member stops", async || self.process.lock().reason.get().cloned())
            .await
    }

    /// From now on it hears nothing from the other members, but still hears clients.
    pub(crate) fn deafen(&self) {
        self.deaf.store(true, SeqCst);
    }
}

impl Drop for Member {
    fn drop(&mut self) {
        self.kill();
        keelhaul_shard::wait_until_closed(&self.config, CLOSING);
    }
}

/// A thread that runs one member.
struct Process {
    runtime: Handle,
    reason: Arc<OnceLock<String>>,
    /// The thread ends when the sender is dropped.
    thread: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl Process {
    fn start(config: Config, tls: &Arc<rustls::ClientConfig>) -> Self {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let (handle, (alive, killed)) = (runtime.handle().clone(), oneshot::channel());
        let reason = Arc::<OnceLock<_>>::default();
        let (report, enlist) = (reason.clone(), enlist(config.clone(), tls.clone()));
        let serve = async move {
            // Raft shares this thread, or a pause would not stop it.
            let run =
                || keelhaul_shard::run_on(Handle::current(), config.clone(), None, Shutdown::new());
            let mut result = run().await;
            // The threads of the member before it may not have let go of the folder yet.
            while let Err(keelhaul_shard::Error::InUse) = result {
                tokio::time::sleep(Duration::from_millis(10)).await;
                result = run().await;
            }
            println!("{} has stopped: {result:?}", config.node.name);
            report.get_or_init(|| format!("{result:?}"));
        };
        handle.spawn(enlist);
        let thread = std::thread::spawn(move || {
            runtime.block_on(async {
                tokio::select! { () = serve => {}, _ = killed => {} }
            });
        });
        Self { runtime: handle, reason, thread: Some((alive, thread)) }
    }

    fn kill(&mut self) {
        if let Some((alive, thread)) = self.thread.take() {
            drop(alive);
            assert!(thread.join().is_ok() || std::thread::panicking());
        }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
    }
}

/// Does a keeper's part for a catalog that has no storage nodes: the shard needs no witnesses.
async fn enlist(config: Config, tls: Arc<rustls::ClientConfig>) {
    let endpoints = vec![config.node.listen.to_string()];
    let own = Shard { id: config.shard, endpoints: endpoints.clone(), ..Shard::default() };
    let shard = Remote::new(endpoints, &tls).shard(&own);
    let witnesses = Some(WitnessList { nodes: Vec::new(), epoch: 1 });
    let order = Order { witnesses, ..Order::default() };
    while !shard.order(order.clone(), attempt()).await.is_ok_and(|it| it.witnesses.is_some()) {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}
