//! A running node's identity, memory and monitoring.

use std::io;
use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;
use std::time::Duration;

use keelhaul_env::net::TcpListener;
use keelhaul_model::chunk::Program;
use keelhaul_model::level;
use keelhaul_model::units::Size;
use keelhaul_mux::{Budget, Dialer, tls};
use prometheus_client::registry::Registry;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use crate::{Config, Error, Monitor, Peer, Pem, Role, machine, metrics, reload};

/// Deep enough for every client of a dead neighbour to arrive at once. The kernel caps it at
/// `net.core.somaxconn`.
const BACKLOG: u32 = 8192;

/// How long a node waits for its killed predecessor to end. Longer would only delay the news that
/// another program has its port.
const PREDECESSOR_PATIENCE: Duration = Duration::from_secs(2);

/// A running node's identity, memory and monitoring. Clones share them.
#[derive(Clone)]
pub struct Node(Arc<Shared>);

struct Shared {
    config: Config,
    server_tls: Arc<rustls::ServerConfig>,
    client_tls: Arc<rustls::ClientConfig>,
    budget: Budget,
    monitor: Monitor,
    _rotation: AbortOnDropHandle<()>,
    _trimming: AbortOnDropHandle<()>,
}

impl Node {
    /// Loads the node's credentials, makes its budget, and serves its monitoring endpoint until
    /// the last clone is dropped.
    pub async fn start(config: &Config, role: Role) -> Result<Self, Error> {
        if config.skip_levels {
            level::allow_skipping();
        }
        let pem = Pem::load(config)?;
        let (trust, identity) = credentials(&pem, config, role)?;
        check_metrics_token(config)?;
        warn_of_open_key(config);
        let rotating = tls::Rotating::new(&trust, identity).map_err(Error::credentials)?;
        // A gateway's clients show tokens instead. Everyone else is called only by nodes.
        let mutual = role != Role::Gateway;
        let server_tls = rotating.server_config(mutual).map_err(Error::credentials)?;
        let client_tls = rotating.client_config().map_err(Error::credentials)?;
        let server_tls = match role {
            Role::Catalog | Role::Storage => tls::Dialect::Recovery.for_server(server_tls),
            _ => server_tls,
        };
        let dialect = tls::Dialect::Node(config.generation);
        let server_tls = dialect.for_server(config.tls_records.for_server(server_tls));
        let client_tls = dialect.for_client(config.tls_records.for_client(client_tls));
        let rotation = follow_certificates(pem, config.clone(), role, rotating);
        let rotation = AbortOnDropHandle::new(tokio::spawn(rotation));

        let memory = config.memory.unwrap_or_else(machine::default_budget);
        let budget = Budget::new(memory.max(Size::mib(1)).0);
        budget.set_pacing(config.pace_bulk);
        let _trimming = AbortOnDropHandle::new(tokio::spawn(keelhaul_mux::trim_free_pages()));
        let version = Program::own().to_string();
        let monitor = start_monitor(config, role, &budget).await?;
        monitor.show_names_for(config.metrics_token_file.clone().map(|file| file.0));

        tracing::info!(%role, name = config.name, generation = config.generation, listen = %config.listen, %memory, tls_records = ?config.tls_records, version, "starting");
        let config = config.clone();
        let shared = Shared {
            config,
            server_tls,
            client_tls,
            budget,
            monitor,
            _rotation: rotation,
            _trimming,
        };
        Ok(Self(Arc::new(shared)))
    }

    /// Fails if a start would refuse the credentials that `config` names.
    pub fn check_credentials(config: &Config, role: Role) -> Result<(), Error> {
        let (trust, identity) = credentials(&Pem::load(config)?, config, role)?;
        check_metrics_token(config)?;
        tls::Rotating::new(&trust, identity).map(drop).map_err(Error::credentials)
    }

    /// The node's name.
    pub fn name(&self) -> &str {
        &self.0.config.name
    }

    /// The cluster that it belongs to.
    pub fn cluster_id(&self) -> &str {
        &self.0.config.cluster_id
    }

    /// Its memory for streams and connections.
    pub fn budget(&self) -> &Budget {
        &self.0.budget
    }

    /// Binds the address that it serves on.
    pub fn listen(&self) -> Result<TcpListener, Error> {
        listen(self.0.config.listen)
    }

    /// For its listener. Unless it is a gateway, callers must show a certificate of the cluster.
    pub fn server_tls(&self) -> Arc<rustls::ServerConfig> {
        self.0.server_tls.clone()
    }

    /// For calling other nodes.
    pub fn client_tls(&self) -> Arc<rustls::ClientConfig> {
        self.0.client_tls.clone()
    }

    /// Dials other nodes with this one's certificate and budget.
    pub fn dialer(&self, config: keelhaul_mux::Config) -> Dialer {
        Dialer { tls: self.client_tls(), budget: self.budget().clone(), config }
    }

    /// Adds metrics. Their names get the prefix `keelhaul_`.
    pub fn register<T>(&self, add: impl FnOnce(&mut Registry) -> T) -> T {
        self.0.monitor.register(add)
    }

    /// What it last [said](Self::set_ready).
    pub fn is_ready(&self) -> bool {
        self.0.monitor.is_ready()
    }

    /// What it last [said](Self::set_catching_up).
    pub fn is_catching_up(&self) -> bool {
        self.0.monitor.is_catching_up()
    }

    /// While this is set, `/readyz` fails though the node serves: that it is ready is taken as leave
    /// to stop the next one.
    pub fn set_catching_up(&self, is_catching_up: bool) {
        self.0.monitor.set_catching_up(is_catching_up);
    }

    /// Tells `/servez`, `/readyz` and systemd whether the node serves.
    pub fn set_ready(&self, ready: bool) {
        self.0.monitor.set_ready(ready);
    }
}

/// What `pem` holds, if it is this node's.
fn credentials(
    pem: &Pem,
    config: &Config,
    role: Role,
) -> Result<(tls::Trust, tls::Identity), Error> {
    let holder = pem.holder()?;
    if holder != (Peer { role, name: config.name.clone() }) {
        return Err(Error::Credentials(format!(
            "{} is for the {} node {}, not for the {role} node {}",
            config.certificate.display(),
            holder.role,
            holder.name,
            config.name,
        )));
    }
    let trust =
        tls::Trust::from_pem(pem.ca.as_bytes()).map_err(|it| Error::in_file(&config.ca, it))?;
    let identity = tls::Identity::from_pem(pem.certificate.as_bytes(), pem.key.as_bytes());
    let identity = identity.map_err(|error| {
        Error::in_file(&config.certificate, format!("it, or {}: {error}", config.key.display()))
    })?;
    // Or it would serve on its open connections, and find out at each new one.
    trust.verify(&identity).map_err(|error| {
        let (certificate, ca) = (config.certificate.display(), config.ca.display());
        Error::Credentials(format!("{certificate} is not good by {ca}: {error}"))
    })?;
    Ok((trust, identity))
}

fn check_metrics_token(config: &Config) -> Result<(), Error> {
    config.metrics_token_file.iter().try_for_each(|file| metrics::read_token(file).map(drop))
}

fn warn_of_open_key(config: &Config) {
    if config.key.metadata().is_ok_and(|key| key.permissions().mode() & 0o004 != 0) {
        tracing::warn!(file = %config.key.display(), "every user can read this node's key");
    }
}

/// The monitor's port is the first thing that a node takes, so this is where it meets a predecessor
/// that has been killed, and keeps its ports and its locks until its memory has been freed.
async fn start_monitor(config: &Config, role: Role, budget: &Budget) -> Result<Monitor, Error> {
    let limit = Instant::now() + PREDECESSOR_PATIENCE;
    loop {
        match Monitor::start((role, &config.name), config.metrics, budget) {
            Err(Error::Listen { cause, .. })
                if cause.kind() == io::ErrorKind::AddrInUse && Instant::now() < limit =>
            {
                sleep(PREDECESSOR_PATIENCE / 40).await;
            }
            started => return started,
        }
    }
}

async fn follow_certificates(pem: Pem, config: Config, role: Role, tls: Arc<tls::Rotating>) {
    let paths = config.clone();
    let apply = |pem: &Pem| {
        let (trust, identity) = credentials(pem, &config, role)?;
        warn_of_open_key(&config);
        tls.replace(&trust, identity).map_err(Error::credentials)
    };
    reload::follow("certificates", pem, move || Pem::load(&paths), apply).await;
}

/// Binds `address`, with a queue that is long enough for a storm of connections.
pub fn listen(address: SocketAddr) -> Result<TcpListener, Error> {
    TcpListener::bind(address, BACKLOG).map_err(|cause| Error::Listen { address, cause })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::pki::Authority;

    #[tokio::test]
    async fn a_node_refuses_another_nodes_certificate() {
        let dir = tempfile::tempdir().unwrap();
        let authority = Authority::generate("c").unwrap();
        let listen = "127.0.0.1:0".parse().unwrap();
        let config = authority.provision(dir.path(), Role::Storage, "one", listen).unwrap();
        assert!(Node::start(&config, Role::Storage).await.is_ok());
        assert!(Node::start(&config, Role::Keeper).await.is_err());
        let renamed = Config { name: "two".into(), ..config };
        assert!(Node::start(&renamed, Role::Storage).await.is_err());
    }
}
