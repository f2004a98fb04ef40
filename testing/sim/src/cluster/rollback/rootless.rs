//! The root's machines are down for longer than a gateway's leases, with their other nodes.

use keelhaul_model::limits::{LONG_LEASE, SHORT_LEASE};
use keelhaul_node::Role;
use tokio::time::sleep;

use super::{Rollbacks, shuffled};
use crate::cluster::faults::hold_down_during;
use crate::cluster::load::client_at;
use crate::cluster::machine::Machine;
use crate::cluster::verdict::{Check, count, require};

pub(super) const OUTLASTED: &str = "a shard outlasted the root";

impl Rollbacks<'_> {
    pub(super) async fn outlast_the_root(&self) {
        let (world, domains) = (self.world, self.domains());
        let mut gateways = shuffled(world.with_role(Some(Role::Gateway)));
        let storage = domains.iter().take(usize::from(domains.len() > 2)).map(|it| it[0].clone());
        let down = [world.shards().remove(0), gateways.split_off(1), storage.collect()].concat();
        let client = client_at(world, &gateways[0]);
        // The gateway then knows the bucket.
        self.facts.is_answered(&client).await;
        self.facts.is_paused.set(true);
        tracing::info!("ROOTLESS");
        let outage = async {
            // The other shards may have no keys.
            if self.facts.is_answered(&client).await {
                sleep(LONG_LEASE + SHORT_LEASE).await;
                let serves = self.facts.is_answered(&client).await;
                require!(serves, Check::Recovery, "a sound shard's names fail without the root");
                count(OUTLASTED);
            }
        };
        hold_down_during(&down, Machine::kill, outage).await;
        self.operator.await_settled().await;
    }
}
