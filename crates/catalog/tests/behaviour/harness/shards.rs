//! Real `keelhaul-catalog` processes on loopback.

use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};
use std::{env, fs, io::Read, io::Write};

use keelhaul_model::cluster::Shard;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};

static BINARY: LazyLock<PathBuf> = LazyLock::new(|| {
    if let Some(binary) = env::var_os("KEELHAUL_CATALOG_BIN") {
        return binary.into();
    }
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let folder = root.join("target/debug");
    let built = Command::new(root.join("scripts/build-catalog")).arg(&folder).status();
    assert!(built.unwrap().success(), "Go is needed to build keelhaul-catalog");
    folder.join("keelhaul-catalog")
});

pub(crate) struct Shards {
    /// Three for each shard.
    pub(crate) members: Vec<Member>,
    pub(crate) tls: rustls::ClientConfig,
    _folder: tempfile::TempDir,
}

pub(crate) struct Member {
    name: String,
    client: String,
    metrics: String,
    isolated: Arc<AtomicBool>,
    pub(crate) process: Child,
}

impl Shards {
    pub(crate) fn start(count: usize) -> Self {
        Self::launch(count, false)
    }

    /// One shard, on whose members [`Member::isolate`] works.
    pub(crate) fn start_with_relays() -> Self {
        Self::launch(1, true)
    }

    fn launch(count: usize, relayed: bool) -> Self {
        let (binary, folder) = (&*BINARY, tempfile::tempdir().unwrap());
        let names: Vec<_> = (0..3 * count).map(|n| format!("member-{n}")).collect();
        let tls = certify(folder.path(), &names);
        // An address of our own, so that no other program's connection takes one of these ports.
        let host = format!("127.{}.{}.2", rand::random::<u8>(), rand::random::<u8>());
        let bind = |_| TcpListener::bind((&*host, 0)).unwrap();
        let listeners: Vec<_> = (0..3 * names.len()).map(bind).collect();
        let addresses: Vec<_> =
            listeners.into_iter().map(|it| it.local_addr().unwrap().to_string()).collect();
        let isolated: Vec<Arc<AtomicBool>> = names.iter().map(|_| Arc::default()).collect();
        let relay_host = format!("{host}0");
        let route = |from: usize, to: usize| {
            let (target, ends) =
                (addresses[3 * to + 1].clone(), [from, to].map(|n| isolated[n].clone()));
            let is_cut = move || ends.iter().any(|end| end.load(SeqCst));
            if relayed { super::relay::start(&relay_host, target, is_cut) } else { target }
        };

        let start = |(n, name): (usize, &String)| {
            let [client, peer, metrics] = [0, 1, 2].map(|k| addresses[3 * n + k].clone());
            let mut config = format!(
                "cluster = 'test'\nshard = {}\nname = '{name}'\ndata_dir = '{name}'\n\
                 client_listen = '{client}'\npeer_listen = '{peer}'\nmetrics_listen = '{metrics}'\n\
                 ca = 'ca.pem'\ncert = '{name}.pem'\nkey = '{name}.key'\n",
                n / 3
            );
            for (other, name) in names.iter().enumerate().filter(|(other, _)| other / 3 == n / 3) {
                let peer = route(n, other);
                config += &format!("[[members]]\nname = '{name}'\npeer = '{peer}'\n");
            }
            let file = folder.path().join(format!("{name}.toml"));
            fs::write(&file, config).unwrap();
            let mut command = Command::new(binary);
            command.arg("--config").arg(&file).stdout(Stdio::null()).stderr(Stdio::null());
            let created = Command::new(binary).arg("--config").arg(&file).arg("--create").output();
            assert!(created.as_ref().unwrap().status.success(), "{created:?}");
            let (isolated, process) = (isolated[n].clone(), command.spawn().unwrap());
            Member { name: name.clone(), client, metrics, isolated, process }
        };
        let members: Vec<_> = names.iter().enumerate().map(start).collect();
        let deadline = Instant::now() + Duration::from_secs(60);
        while !members.iter().all(|member| member.readiness().contains("\"ready\":true")) {
            assert!(Instant::now() < deadline, "the shards did not start");
            std::thread::sleep(Duration::from_millis(50));
        }
        Self { members, tls, _folder: folder }
    }

    pub(crate) fn map(&self) -> Vec<Shard> {
        let endpoints = |members: &[Member]| members.iter().map(|it| it.client.clone()).collect();
        let shard = |(id, members)| Shard { id, endpoints: endpoints(members), leaving: false };
        (0..).zip(self.members.chunks(3)).map(shard).collect()
    }

    /// The members of `shard`, leader first.
    pub(crate) fn leader_first(&self, shard: usize) -> Vec<&Member> {
        let mut members: Vec<_> = self.members[3 * shard..][..3].iter().collect();
        let leads = |it: &Member| it.readiness().contains(&format!("\"leader\":\"{}\"", it.name));
        members.sort_by_cached_key(|member| !leads(member));
        members
    }
}

impl Member {
    pub(crate) fn signal(&self, signal: Signal) {
        let pid = Pid::from_child(&self.process);
        kill_process(pid, signal).unwrap();
        if signal == Signal::STOP {
            // Its other threads serve on until one has had a core, and taken the signal.
            let state = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            rustix::io::retry_on_intr(|| waitid(WaitId::Pid(pid), state)).unwrap();
        }
    }

    /// Cuts it off from the other members for good, but not from clients.
    pub(crate) fn isolate(&self) {
        self.isolated.store(true, SeqCst);
    }

    fn readiness(&self) -> String {
        let mut answer = String::new();
        if let Ok(mut socket) = std::net::TcpStream::connect(&self.metrics) {
            let _ = socket.set_read_timeout(Some(Duration::from_secs(5)));
            let _ = socket.write_all(b"GET /readyz HTTP/1.0\r\n\r\n");
            let _ = socket.read_to_string(&mut answer);
        }
        answer
    }
}

impl Drop for Member {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

/// Writes a CA and the members' certificates, and returns a gateway's.
fn certify(folder: &Path, members: &[String]) -> rustls::ClientConfig {
    let mut authority = CertificateParams::default();
    authority.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    authority.distinguished_name.push(rcgen::DnType::CommonName, "test CA");
    let authority = CertifiedIssuer::self_signed(authority, KeyPair::generate().unwrap()).unwrap();
    fs::write(folder.join("ca.pem"), authority.pem()).unwrap();
    let issue = |role: &str, name: &str| {
        let key = KeyPair::generate().unwrap();
        let names = [format!("{role}.keelhaul"), format!("{name}.{role}.keelhaul")];
        (CertificateParams::new(names).unwrap().signed_by(&key, &authority).unwrap(), key)
    };
    for name in members {
        let (certificate, key) = issue("catalog", name);
        fs::write(folder.join(format!("{name}.pem")), certificate.pem()).unwrap();
        fs::write(folder.join(format!("{name}.key")), key.serialize_pem()).unwrap();
    }
    let mut roots = rustls::RootCertStore::empty();
    roots.add(authority.der().clone()).unwrap();
    let (certificate, key) = issue("gateway", "test");
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    rustls::ClientConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])
        .unwrap()
        .with_root_certificates(roots)
        .with_client_auth_cert(vec![certificate.der().clone()], key.into())
        .unwrap()
}
