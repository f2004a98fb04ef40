//! The gateway's connections, as far as looking at them goes.

use std::sync::Arc;
use std::time::Duration;

use keelhaul_mux::Probe;
use parking_lot::Mutex;

use crate::view::Client;

pub(crate) struct Observer {
    pub(crate) connections: Mutex<Vec<(Arc<Client>, Probe)>>,
    pub(crate) stall_after: Duration,
}

impl Observer {
    pub(crate) fn new(stall_after: Duration) -> Self {
        Self { connections: Mutex::default(), stall_after }
    }

    pub(crate) fn add(&self, client: Client, probe: Probe) {
        let mut connections = self.connections.lock();
        if connections.len() == connections.capacity() {
            connections.retain(|(_, probe)| !probe.is_dead());
        }
        connections.push((Arc::new(client), probe));
    }
}
