//! A change whose gateway stops after its commit still comes into force.

use keelhaul_lab::TIMEOUT;
use keelhaul_lab::harness::Harness;
use keelhaul_lab::one_minute::eventually;
use keelhaul_model::cluster::ClusterMap;

use crate::scene::{connect, keeper_config, with_shards};

#[test]
fn o_55_the_keeper_spreads_a_revocation_that_is_only_in_the_map() {
    let cluster = Harness::start(with_shards(2));
    let (_node, catalog) = connect(&cluster, keeper_config(&cluster));
    cluster.runtime.block_on(async {
        let commit = async || {
            let Ok(map) = catalog.refresh_map().await else { return false };
            let mut map = ClusterMap::clone(&map);
            map.policy.revoked_in = 1;
            catalog.update_map(map).await.is_ok()
        };
        eventually("the revocation is committed", commit).await;
        let has_it = async || catalog.has_a_shard_revoked_after(0, TIMEOUT).await == Some(true);
        eventually("the other shard has it", has_it).await;
    });
}
