//! Keepers share long passes by key range.

use keelhaul_lab::harness::Harness;
use keelhaul_lab::{Builder, Cluster, wait_until};

/// Every pass is shared from its start.
fn start(builder: Builder) -> Harness {
    Harness::start(builder.storage(3).catalog_shards(2).set("keeper.share_after=0s"))
}

fn count(cluster: &Harness, keeper: &str, name: &str) -> f64 {
    cluster.metric(keeper, &format!("keelhaul_keeper_{name}_total"))
}

/// The keeper that holds a lease is killed, and its losses are counted once, by the leader.
#[test]
fn p1_h_a_shared_audit_counts_each_loss_once_though_a_keeper_dies() {
    const OBJECTS: usize = 3000;
    let cluster = start(Cluster::builder().set("keeper.audit_rate=10"));
    cluster.fill_with_bytes("lost", OBJECTS);
    cluster.wait_healthy();
    let nodes = cluster.names("storage");
    nodes.iter().for_each(|node| cluster.wipe(node));
    nodes.iter().for_each(|node| cluster.start_node(node));
    let is_counted = |status: &serde_json::Value| {
        assert!(
            status["lost_chunks"].as_u64() <= Some(OBJECTS as u64),
            "{}",
            status["lost_chunks"]
        );
        status["lost_chunks"] == OBJECTS && status["audit_is_due"] == false
    };
    cluster.wait_status("all are counted", is_counted);

    // While chunks are lost, one fast pass follows another.
    let (leader, helper) = cluster.keepers();
    let before = count(&cluster, helper, "audited_chunks");
    wait_until("the standby audits", || count(&cluster, helper, "audited_chunks") > before);
    cluster.kill(helper);
    let before = count(&cluster, leader, "audits");
    wait_until("the pass has ended", || count(&cluster, leader, "audits") > before);
    cluster.wait_status("all are still counted", is_counted);
}

#[test]
fn a_standby_collects_its_share_and_nothing_else() {
    let cluster = start(Cluster::builder().set("keeper.grace=1s"));
    cluster.fill("kept", 50);
    let (_, helper) = cluster.keepers();
    wait_until("the standby has collected", || {
        cluster.fill_with_bytes("garbage", 200);
        count(&cluster, helper, "collected_chunks") > 0.0
    });
    cluster.delete("garbage");
    cluster.wait_exact();
    cluster.verify();
}
