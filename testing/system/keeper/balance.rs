//! The keeper evens out the catalog's shards by itself.

use std::fs;

use keelhaul_lab::harness::Harness;
use keelhaul_lab::{Cluster, wait_until};

/// The third shard gets half of one of the others, which leaves the last with half of all names.
#[test]
fn a_busy_shard_gives_up_a_range_though_none_is_empty() {
    let builder = Cluster::builder().storage(3).catalog_shards(2);
    let cluster =
        Harness::start(builder.set("keeper.balance_every=1s").set("keeper.balance_above_rate=1"));
    let moves = || {
        let log = |keeper: &String| fs::read_to_string(cluster.node(keeper).log).unwrap();
        cluster.names("keeper").iter().map(log).collect::<String>().matches("Published").count()
    };
    cluster.run(&["cluster", "add", cluster.dir().to_str().unwrap(), "shard"]);
    let before = moves();
    wait_until("another range has moved", || {
        cluster.fill_with_bytes("busy", 300);
        moves() > before
    });
    cluster.verify();
}
