//! What a server shows of itself: its metrics, and whether it serves.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use keelhaul_model::chunk::Program;
use keelhaul_mux::Budget;
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;
use tokio_util::task::AbortOnDropHandle;

use crate::endpoint::{self, EndpointState};
use crate::metrics::Basics;
use crate::{Error, listen};

/// The last line of each probe's answer, which tells a node from another program on its port.
pub fn signature(name: &str, pid: u32) -> String {
    format!("{name}, process {pid}\n")
}

/// Serves `/metrics`, `/healthz`, `/servez`, `/readyz`, `/startz` and `/version` until it is dropped.
pub struct Monitor {
    name: String,
    state: Arc<EndpointState>,
    _endpoint: Option<AbortOnDropHandle<()>>,
}

impl Monitor {
    /// Starts with the metrics that every server has. With no `address`, it serves them nowhere.
    pub fn start(
        (role, name): (impl ToString, &str),
        address: Option<SocketAddr>,
        budget: &Budget,
    ) -> Result<Self, Error> {
        let Program { release, commit, level, .. } = Program::own();
        let (role, name, level) = (role.to_string(), name.to_owned(), level.to_string());
        let info = Info::new([
            ("role", role),
            ("name", name.clone()),
            ("version", release),
            ("commit", commit),
            ("level", level),
        ]);
        let signature = signature(&name, std::process::id());
        let state = Arc::new(EndpointState { signature, ..EndpointState::default() });
        {
            let mut registry = state.registry.lock();
            registry.register("keelhaul_node", "Which node this is", info);
            registry.register("keelhaul_ready", "1 if it serves", state.serving.clone());
            let help = "1 while it may lack data that it should hold";
            registry.register("keelhaul_catching_up", help, state.catching_up.clone());
            registry.register_collector(Box::new(Basics::new(budget.clone())));
        }
        let serve = |it| AbortOnDropHandle::new(tokio::spawn(endpoint::serve(it, state.clone())));
        let endpoint = address.map(listen).transpose()?.map(serve);
        Ok(Self { name, state, _endpoint: endpoint })
    }

    /// Adds metrics. Their names get the prefix `keelhaul_`.
    pub fn register<T>(&self, add: impl FnOnce(&mut Registry) -> T) -> T {
        add(self.state.registry.lock().sub_registry_with_prefix("keelhaul"))
    }

    /// What it last [said](Self::set_ready).
    pub fn is_ready(&self) -> bool {
        self.state.serving.get() == 1
    }

    /// Has `/metrics` name tenants and buckets to a scrape that shows what `file` holds.
    pub(crate) fn show_names_for(&self, file: Option<PathBuf>) {
        *self.state.token_file.lock() = file;
    }

    pub(crate) fn is_catching_up(&self) -> bool {
        self.state.catching_up.get() == 1
    }

    pub(crate) fn set_catching_up(&self, is_catching_up: bool) {
        if self.state.catching_up.set(is_catching_up.into()) == 1 && !is_catching_up {
            tracing::info!(name = self.name, "caught up");
        }
    }

    /// Tells `/servez`, `/readyz` and systemd whether the server serves.
    pub fn set_ready(&self, ready: bool) {
        let was_ready = self.state.serving.set(ready.into()) == 1;
        if ready && !was_ready {
            tracing::info!(name = self.name, "ready");
            sd_notify::notify(&[sd_notify::NotifyState::Ready]).ok();
        }
    }
}
