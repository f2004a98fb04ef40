//! Notices that the gateway is cut off from the cluster, and tells its clients (O-79).
//!
//! That is only advice, and every request is served as before. A gateway cannot know whether the
//! trouble is its own or everyone's. A client can, by asking another gateway. The
//! exceptions are a gateway that the map does not list, which then hears of no revocation (O-3), and
//! one that is [alone](crate::contact).

use keelhaul_mux::Probe;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::contact::{Lease, Moment};
use crate::state::Gateway;
use crate::timers::{CHECK_EVERY, PEER_TIMEOUT};

#[derive(Default)]
pub(crate) struct Reachability(Mutex<State>);

#[derive(Default)]
struct State {
    is_cut_off: bool,
    connections: Vec<Probe>,
}

impl Reachability {
    pub(crate) fn is_cut_off(&self) -> bool {
        self.0.lock().is_cut_off
    }

    /// Keeps a new connection's client informed.
    pub(crate) fn add(&self, connection: Probe) {
        let mut state = self.0.lock();
        connection.set_cut_off(state.is_cut_off);
        state.connections.push(connection);
    }

    /// Never returns.
    pub(crate) async fn watch(&self, gateway: &Gateway) {
        let Gateway { catalog, storage, .. } = gateway;
        let (mut reached_storage, mut is_untold) = (true, false);
        loop {
            let asked = Moment::now();
            let has_answered = matches!(timeout(PEER_TIMEOUT, catalog.has_map()).await, Ok(Ok(_)));
            if has_answered {
                gateway.contact.renew(Lease::Either, asked);
            }
            let reaches_root = has_answered || catalog.reaches_root_leader();
            // That the root answers does not yet say what has been revoked.
            is_untold = !reaches_root && !is_told(gateway)
                || is_untold && catalog.refresh_map().await.is_err();
            let is_uninformed = is_untold || gateway.contact.is_uninformed();
            let map = gateway.maps.borrow().clone();
            gateway.access.set_uninformed(is_uninformed, &map, gateway.node.budget());
            // Links can seem down for a moment when this machine is what stalls.
            let reaches_storage = storage.reaches_most_nodes();
            let has_lost_storage = !reaches_storage && !reached_storage;
            reached_storage = reaches_storage;
            let is_cut_off = !reaches_root || has_lost_storage || is_uninformed;
            match (self.announce(is_cut_off), is_cut_off) {
                (false, true) => tracing::warn!(reaches_root, reaches_storage, "cut off"),
                (true, false) => tracing::info!("in touch with the cluster again"),
                _ => {}
            }
            sleep(CHECK_EVERY).await;
        }
    }

    /// Returns whether the gateway was cut off before.
    fn announce(&self, is_cut_off: bool) -> bool {
        let mut state = self.0.lock();
        state.connections.retain(|connection| !connection.is_dead());
        if state.is_cut_off != is_cut_off {
            state.connections.iter().for_each(|connection| connection.set_cut_off(is_cut_off));
        }
        std::mem::replace(&mut state.is_cut_off, is_cut_off)
    }
}

/// Whether the other gateways would [tell](crate::revoking) this one of a revocation.
fn is_told(gateway: &Gateway) -> bool {
    gateway.maps.borrow().gateways.iter().any(|it| it.name == gateway.node.name())
}
