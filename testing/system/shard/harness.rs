//! One catalog shard of real processes, with no gateway or keeper.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus};
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::{Duration, Instant};

use keelhaul_catalog::transport::{Remote, Role as MemberRole, ShardClient, ShardSet};
use keelhaul_catalog::{Body, BucketName, Catalog, Error, WriteKey, WriteRequest};
use keelhaul_lab::{first_panic, gave_up, was_killed};
use keelhaul_model::checksum::BodySum;
use keelhaul_model::chunk::{Chunk, ChunkId, Extent, Layout, UploadId};
use keelhaul_model::cluster::ClusterMap;
use keelhaul_model::object::{IdempotencyKey, Written};
use keelhaul_model::{GroupId, now_ms};
use keelhaul_mux::tls;
use keelhaul_node::Role;
use keelhaul_node::pki::Authority;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

pub(crate) const BUCKET: BucketName<'static> = BucketName { tenant: "farm", name: "videos" };
pub(crate) const CLUSTER_ID: &str = "test";
/// Only a shard that is stuck makes a wait last this long.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(60);

/// Its members are killed when it is dropped. That fails the test if one has panicked, or has ended
/// without the test's [waiting](Member::wait) for that.
pub(crate) struct Shard {
    pub(crate) members: Vec<Member>,
    /// Most tests have none.
    pub(crate) storage: Vec<Member>,
    pub(crate) authority: Authority,
    /// Lines that every member's config begins with.
    pub(crate) settings: String,
    folder: TempDir,
}

/// A member, or a storage node.
pub(crate) struct Member {
    pub(crate) role: Role,
    pub(crate) name: String,
    /// Its metrics are on the next port.
    pub(crate) address: SocketAddr,
    /// The address that the configs list. It differs if a relay stands in front of the member.
    pub(crate) listed: SocketAddr,
    pub(crate) environment: Vec<(&'static str, String)>,
    pub(crate) config: PathBuf,
    pub(crate) data_dir: PathBuf,
    pub(crate) log: PathBuf,
    /// Where in its log the last start is.
    pub(crate) log_offset: usize,
    process: Option<Child>,
}

impl Shard {
    /// Writes the members' configs and certificates, and neither creates nor starts them.
    pub(crate) fn plan(size: usize, settings: &str) -> Self {
        let (folder, authority) =
            (TempDir::new().unwrap(), Authority::generate(CLUSTER_ID).unwrap());
        let member = |index| {
            let name = format!("catalog-{index}");
            authority.issue(Role::Catalog, &name, &[]).unwrap().save(folder.path(), &name).unwrap();
            Member::new(&name, &folder.path().join(&name))
        };
        let members = (0..size).map(member).collect();
        let shard =
            Self { members, storage: Vec::new(), authority, settings: settings.to_owned(), folder };
        shard.write_configs();
        shard
    }

    /// A new shard that serves, with a cluster map and [`BUCKET`].
    pub(crate) async fn start(size: usize, settings: &str) -> Self {
        let mut shard = Self::plan(size, settings);
        shard.members.iter().for_each(Member::create);
        shard.members.iter_mut().for_each(Member::start);
        shard.wait_until_healthy().await;
        let catalog = shard.catalog();
        catalog.create_map(ClusterMap::default()).await.unwrap();
        catalog.buckets().create(BUCKET, new_key()).await.unwrap();
        shard
    }

    /// Brings every config up to date with `members` and `settings`.
    pub(crate) fn write_configs(&self) {
        let listed = |it: &Member| format!("{{ name = '{}', address = '{}' }}", it.name, it.listed);
        let members = self.members.iter().map(listed).collect::<Vec<_>>().join(", ");
        for member in &self.members {
            let Member { name, address, data_dir, .. } = member;
            let (settings, metrics, data_dir) =
                (&self.settings, member.metrics(), data_dir.display());
            let text = format!(
                "{settings}\nshard = 0\ndata_dir = '{data_dir}'\nmembers = [{members}]\n[node]\n\
                 name = '{name}'\ncluster_id = '{CLUSTER_ID}'\nlisten = '{address}'\n\
                 metrics = '{metrics}'\nca = 'ca.pem'\ncertificate = '{name}.pem'\nkey = '{name}.key'\n"
            );
            let draft = self.folder.path().join("draft");
            fs::write(&draft, text).unwrap();
            fs::rename(draft, &member.config).unwrap();
        }
    }

    /// The shards as a node of this role would reach them, with connections of its own.
    pub(crate) fn connect(&self, role: Role) -> Remote {
        let pem = self.authority.issue(role, "caller", &[]).unwrap();
        let identity = tls::Identity::from_pem(pem.certificate.as_bytes(), pem.key.as_bytes());
        let trust = tls::Trust::from_pem(pem.ca.as_bytes()).unwrap();
        let tls = tls::client_config(&trust, Some(&identity.unwrap())).unwrap();
        Remote::new(self.members.iter().map(|it| it.address.to_string()).collect(), &tls)
    }

    /// The catalog as a new gateway would see it.
    pub(crate) fn catalog(&self) -> Catalog {
        Catalog::new(Arc::new(self.connect(Role::Gateway)), Default::default())
    }

    pub(crate) fn client(&self) -> Arc<dyn ShardClient> {
        self.connect(Role::Keeper).root()
    }

    /// Waits until every member that has been started has caught up, and returns the leader's index.
    pub(crate) async fn wait_until_healthy(&self) -> usize {
        let (client, began) = (self.client(), Instant::now());
        loop {
            let statuses = client.members().await;
            let mut states = self.members.iter().zip(&statuses);
            let leader = statuses.iter().position(|it| it.state == Ok(MemberRole::Leader));
            match leader {
                Some(leader) if states.all(|(it, status)| !it.is_up() || status.state.is_ok()) => {
                    return leader;
                }
                _ => assert!(began.elapsed() < TIMEOUT, "{statuses:#?}"),
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }
}

impl Member {
    /// Its config and its log are beside `data_dir`.
    pub(crate) fn new(name: &str, data_dir: &Path) -> Self {
        let [config, log] = ["toml", "log"].map(|kind| data_dir.with_extension(kind));
        let (name, address, data_dir) = (name.to_owned(), free_address(), data_dir.to_owned());
        let (listed, environment, log_offset) = (address, Vec::new(), 0);
        Self {
            role: Role::Catalog,
            name,
            address,
            listed,
            environment,
            config,
            data_dir,
            log,
            log_offset,
            process: None,
        }
    }

    pub(crate) fn command(&self) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_keelhaul"));
        let log = fs::File::options().create(true).append(true).open(&self.log).unwrap();
        command.args([self.role.as_str(), "--config"]).arg(&self.config).stderr(log);
        command.envs(self.environment.iter().cloned());
        command
    }

    pub(crate) fn create(&self) {
        assert!(self.command().arg("--create").status().unwrap().success());
    }

    pub(crate) fn start(&mut self) {
        self.start_as(self.command());
    }

    pub(crate) fn start_as(&mut self, mut command: Command) {
        assert!(!self.is_up());
        self.log_offset = self.log.metadata().map_or(0, |it| it.len() as usize);
        self.process = Some(command.spawn().unwrap());
    }

    pub(crate) fn is_up(&self) -> bool {
        self.process.is_some()
    }

    pub(crate) fn pid(&self) -> u32 {
        self.process.as_ref().unwrap().id()
    }

    pub(crate) fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(self.process.as_ref().unwrap()), signal).unwrap();
    }

    /// Whether it has been started, and has not exited since.
    pub(crate) fn is_alive(&mut self) -> bool {
        self.process.as_mut().is_some_and(|process| process.try_wait().unwrap().is_none())
    }

    /// Ends it with `signal`, and waits until it has gone. It must not have ended by itself.
    pub(crate) fn stop(&mut self, signal: Signal) {
        let was_alive = self.is_alive();
        if was_alive {
            self.signal(signal);
        }
        let status = self.wait();
        let has_obeyed = was_killed(status) || status.success() && signal == Signal::TERM;
        // The kernel kills too, when memory is short.
        let has_obeyed = was_alive && has_obeyed;
        assert!(has_obeyed, "{} has ended by itself, with {status}", self.name);
    }

    /// Waits until it has ended, which may be with an error, but not by a crash.
    pub(crate) fn wait(&mut self) -> ExitStatus {
        let status = self.process.take().unwrap().wait().unwrap();
        let is_orderly = status.success() || gave_up(status) || was_killed(status);
        assert!(is_orderly, "{} has crashed, with {status}", self.name);
        status
    }

    pub(crate) fn metrics(&self) -> SocketAddr {
        SocketAddr::new(self.address.ip(), self.address.port() + 1)
    }

    /// The value of `keelhaul_NAME`, if the member answers.
    pub(crate) fn metric(&self, name: &str) -> Option<f64> {
        let page = keelhaul_lab::http_get(self.metrics(), "/metrics")?;
        let prefix = format!("keelhaul_{name} ");
        page.lines().find_map(|line| line.strip_prefix(&prefix)?.parse().ok())
    }
}

impl Drop for Member {
    fn drop(&mut self) {
        let was_alive = self.is_alive();
        let status = self.process.take().and_then(|mut it| it.kill().and_then(|()| it.wait()).ok());
        let log = fs::read(&self.log).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let ending = status.filter(|status| !(was_alive && was_killed(*status)));
        let finding = first_panic(&log).or(ending.map(|it| format!("it has ended, with {it}")));
        if std::thread::panicking() || finding.is_some() {
            let last: Vec<_> = log.lines().rev().take(40).collect();
            last.iter().rev().for_each(|line| eprintln!("{}: {line}", self.name));
        }
        if !std::thread::panicking() {
            assert_eq!(finding, None, "of {}", self.name);
        }
    }
}

/// An address that nothing else uses, and nor the next port. Each process has a loopback address
/// of its own, made from its id, and counts out ports below those that the kernel hands out.
pub(crate) fn free_address() -> SocketAddr {
    static NEXT_PORT: AtomicU16 = AtomicU16::new(30_000);
    let host = Ipv4Addr::from_bits(Ipv4Addr::new(127, 128, 0, 0).to_bits() + std::process::id());
    SocketAddr::new(host.into(), NEXT_PORT.fetch_add(2, Ordering::Relaxed))
}

/// A key that a library has just made.
pub(crate) fn new_key() -> WriteKey {
    let key = IdempotencyKey {
        id: rand::random::<[u8; 16]>().into(),
        issued_ms: now_ms(),
        ..Default::default()
    };
    WriteKey::new(&["encoder"], &key).unwrap()
}

/// A new upload of `name`.
pub(crate) fn request(name: &str) -> WriteRequest<'_> {
    WriteRequest {
        bucket: BUCKET,
        name,
        key: new_key(),
        condition: None,
        metadata: None,
        source: None,
        based_on: None,
        retention: None,
        upload: UploadId { started_ms: now_ms(), random: rand::random() },
    }
}

/// Commits a new version of `name`, of one chunk that exists on no storage node.
pub(crate) async fn put(catalog: &Catalog, name: &str) -> Result<Written, Error> {
    let request = request(name);
    let (id, size) = (Some(ChunkId { upload: Some(request.upload), sequence: 0 }), 20_000);
    let (group, checksum, salt) = (rand::random_range(0..1024), rand::random(), rand::random());
    let chunk = Some(Chunk { id, group: GroupId(group), size, checksum, salt, ..Chunk::default() });
    let layout =
        Layout { extents: vec![Extent { chunk, ..Extent::default() }], ..Layout::default() };
    let sum = BodySum { size: size.into(), checksum: rand::random() };
    catalog.objects().begin(request).await?.commit(Body { sum, layout, ..Body::default() }).await
}
