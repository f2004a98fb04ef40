//! What the operator does about a shard whose notes can never prove that it lacks nothing.

use std::collections::BTreeSet;
use std::time::Duration;

use keelhaul_catalog::transport::{AttemptContext, Proof, Remote, ShardSet};
use keelhaul_model::ShardId;
use keelhaul_model::cluster::Shard;
use keelhaul_model::note::Order;
use keelhaul_mux::tls::Dialect;
use keelhaul_node::Pem;
use tokio::time::Instant;

use super::disk::Disk;
use super::operator::{Operator, POLL};
use super::trace::AWAITS_WORD;
use super::verdict::{count, has_counted};

/// A shard that can open by itself has done so by then.
const OWN_TIME: Duration = Duration::from_secs(20);

impl Operator<'_> {
    /// The first opening after a leap needs every witness, once the others have restarted. So it waits for
    /// good if one has lost its disk meanwhile, and the operator says so. Any other wait must end by itself.
    pub(super) async fn give_up_lost_notes(&self, problem: &str, waiting_since: Instant) {
        let awaited = problem.find("shard ").and_then(|at| awaited_notes(&problem[at..]));
        let Some((shard, awaited)) = awaited else { return };
        let machines = self.world.machines();
        let is_lost =
            |name: &&str| machines.iter().any(|it| it.name == *name && it.was_emptied.get());
        if waiting_since.elapsed() >= OWN_TIME
            && has_counted(AWAITS_WORD)
            && awaited.iter().all(is_lost)
            && (shard as usize) < self.world.roster.borrow().shards.len()
        {
            self.open_without(shard, &Vec::from_iter(awaited)).await;
        }
    }

    /// A lone witness that restarts between a leap and the first opening has no other to speak for its disk.
    /// No disk is replaced in so small a cluster, so the operator vouches for them.
    pub(super) fn vouch_for_a_lone_witness(&self, waiting_since: Instant) {
        let is_lone = self.most_storage_nodes.get() == 1;
        if is_lone && waiting_since.elapsed() >= OWN_TIME && has_counted(AWAITS_WORD) {
            for machine in self.world.machines().iter() {
                if let Some(Disk::Catalog(disk)) = &*machine.disk.borrow() {
                    disk.leave_override();
                }
            }
        }
    }

    /// What `keelhaul catalog open` sends. If that fails, the status will ask again.
    pub(super) async fn open_without(&self, shard: u32, nodes: &[&str]) {
        tracing::info!("OPEN shard {shard} without {nodes:?}");
        count("rollback: a shard was opened without an emptied node");
        let keeper = self.world.keeper_node();
        let tls = Pem::load(&keeper).and_then(|it| it.client_tls(Dialect::Node(keeper.generation)));
        let endpoints = self.world.roster.borrow().shards[shard as usize].clone();
        let shard = Shard { id: ShardId(shard), endpoints, ..Shard::default() };
        let shard = Remote::new(Vec::new(), &tls.expect("a keeper's credentials")).shard(&shard);
        let without = nodes.iter().map(|name| (*name).to_owned()).collect();
        let attempt = AttemptContext::own(Instant::now() + POLL, Proof::None);
        shard.order(Order { without, ..Order::default() }, attempt).await.ok();
    }
}

/// The shard that a problem says is waiting for notes, and from which nodes.
pub(super) fn awaited_notes(problem: &str) -> Option<(u32, BTreeSet<&str>)> {
    let problem = problem.strip_prefix("shard ")?.split_once(". ")?.0;
    let (shard, names) = problem.split_once(" waits for the notes of storage nodes ")?;
    Some((shard.parse().ok()?, names.split(", ").collect()))
}
