//! Finds out whether a shard is out of this gateway's reach only (O-79).
//!
//! A long transfer needs its shard in the background. If the shard is down for all, the transfer should
//! go on, since it could not begin again. If another gateway reaches it, the transfer should move there.

use std::future::ready;

use futures::{StreamExt, stream};
use keelhaul_catalog::Catalog;
use keelhaul_model::cluster::node_request::{Operation, Probe};
use keelhaul_model::cluster::{self, Unreached};
use keelhaul_model::{Error, ErrorKind, ShardId};
use keelhaul_mux::Dialer;
use keelhaul_node::Node;
use parking_lot::Mutex;
use prost::Message;
use rand::seq::SliceRandom;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::own_memory::OwnMemory;
use crate::probe::unreached_shards;
use crate::timers::{CHECK_EVERY, PEER_TIMEOUT};

/// More bears more dead gateways, and costs more connections while a shard is down.
pub(crate) const GATEWAYS_ASKED: usize = 2;

#[derive(Default)]
pub(crate) struct LeftOut {
    /// Those that this gateway does not reach, and another does.
    shards: Mutex<Vec<u32>>,
    wanted: Notify,
}

impl LeftOut {
    /// Fails if that is known of a shard which `matters`. Call it only on suspicion, since it begins an inquiry.
    pub(crate) fn check(&self, matters: impl Fn(ShardId) -> bool) -> Result<(), Error> {
        self.wanted.notify_one();
        let shard = self.shards.lock().iter().copied().find(|it| matters(ShardId(*it)));
        shard.map_or(Ok(()), |shard| {
            let reason = format!("this gateway cannot reach shard {shard}, and another can");
            Err(Error::new(ErrorKind::Unavailable, reason))
        })
    }

    /// Waits for a call to the catalog, unless it is slow and that is found of some shard. For a client
    /// that `stays`, it waits in any case.
    pub(crate) async fn unless_found<F: Future + Unpin>(
        &self,
        stays: bool,
        mut call: F,
    ) -> Result<F::Output, Error> {
        let mut patience = PEER_TIMEOUT;
        loop {
            if let Ok(output) = timeout(patience, &mut call).await {
                return Ok(output);
            }
            self.check(|_| !stays)?;
            patience = CHECK_EVERY;
        }
    }

    /// Never returns.
    pub(crate) async fn inquire(&self, catalog: &Catalog, node: &Node, memory: &OwnMemory) {
        loop {
            if self.shards.lock().is_empty() {
                self.wanted.notified().await;
            }
            let (mut own, other) =
                tokio::join!(probe_shards(catalog), ask_another(catalog, node, memory));
            own.shards.retain(|it| other.as_ref().is_some_and(|other| !other.shards.contains(it)));
            *self.shards.lock() = own.shards;
            sleep(CHECK_EVERY).await;
        }
    }
}

pub(crate) async fn probe_shards(catalog: &Catalog) -> Unreached {
    let map = catalog.map().await;
    Unreached { shards: unreached_shards(catalog, &map).await, ..Unreached::default() }
}

async fn ask_another(catalog: &Catalog, node: &Node, memory: &OwnMemory) -> Option<Unreached> {
    let (budget, at_once) = memory.for_gateways();
    let dialer = &Dialer { budget: budget.clone(), ..node.dialer(Default::default()) };
    let mut others = catalog.map().await.gateways.clone();
    others.retain(|it| it.name != node.name());
    others.shuffle(&mut rand::rng());
    let ask = |other: cluster::Gateway| async move {
        let answer = keelhaul_node::gateway::ask(dialer, &other, Operation::ProbeShards(Probe {}));
        Unreached::decode(timeout(3 * PEER_TIMEOUT, answer).await.ok()?.ok()?).ok()
    };
    let answers = stream::iter(others).take(GATEWAYS_ASKED).map(ask).buffer_unordered(at_once);
    answers.filter_map(ready).next().await
}
