//! An upload does not commit chunks that were lost before an audit (P1.h).

use std::fs;

use bytes::Bytes;
use keelhaul_client::{Client, PutOptions};
use keelhaul_lab::farm::{Gated, client_at, keyed};
use keelhaul_lab::folders::{copy_disk, put_back};
use keelhaul_lab::harness::{BUCKET, Harness};
use keelhaul_lab::{Cluster, Lab, MIB, random_bytes, wait_until};
use serde_json::Value;
use tokio::runtime::Runtime;

const CHUNK: usize = 32 * MIB;

fn copies(cluster: &Cluster) -> f64 {
    let on = |node: &String| cluster.metric(node, "keelhaul_storage_chunks");
    cluster.names("storage").iter().map(on).sum()
}

#[test]
fn p1_h_an_attempt_without_checkpoints_does_not_commit_a_chunk_that_was_lost_before_the_audit() {
    let cluster = Harness::start(Cluster::builder().storage(3));
    let (body, nodes) = (random_bytes(1, CHUNK + 1000), cluster.names("storage"));
    let attempt = || {
        let ((source, gate), client) = (Gated::new(&body, true, CHUNK), cluster.client.clone());
        let put = async move { client.put(BUCKET, "late", source, keyed("job")).await };
        (cluster.runtime.spawn(put), gate)
    };
    let (holder, _gate) = attempt();
    let checkpoints = || cluster.metric("gateway-0", "keelhaul_checkpoints_total");
    wait_until("the first attempt has a checkpoint", || checkpoints() > 0.0);
    holder.abort();
    let disks = Vec::from_iter(nodes.iter().map(|node| copy_disk(&cluster, node)));
    cluster.wait_healthy();

    let before = copies(&cluster);
    let (late, gate) = attempt();
    wait_until("the second has sealed a chunk", || copies(&cluster) >= before + 2.0);
    nodes.iter().zip(disks).for_each(|(node, disk)| put_back(&cluster, node, disk));
    cluster.start_all();
    cluster.wait_healthy();

    gate.open();
    cluster.runtime.block_on(late).unwrap().unwrap();
    cluster.record("late", 1, body.len());
    cluster.verify();
}

/// Gives the cluster its first roster without `gateway`, which is not stopped.
async fn leave_out(cluster: &Cluster, operator: &Client, gateway: &str) {
    let read = |file| fs::read_to_string(cluster.dir().join(file)).unwrap();
    let mut roster: Value = serde_json::from_str(&read("roster.json")).unwrap();
    roster["gateways"].as_object_mut().unwrap().remove(gateway).unwrap();
    roster["revision"] = (roster["revision"].as_u64().unwrap() + 1).into();
    operator.admin_apply(read("cluster-id").trim(), roster.to_string().as_bytes()).await.unwrap();
}

#[test]
fn p1_h_a_removed_gateway_does_not_commit_a_chunk_that_was_lost_before_the_audit() {
    Lab::run(Cluster::builder().gateways(2).catalog_shards(1).storage(3), |lab| {
        let (runtime, nodes) = (Runtime::new().unwrap(), lab.names("storage"));
        let _inside = runtime.enter();
        let (client, operator) = (client_at(lab, "gateway-0"), client_at(lab, "gateway-1"));
        let put = |name: &'static str, body: Bytes| {
            let client = client.clone();
            runtime
                .spawn(async move { client.put(BUCKET, name, body, PutOptions::default()).await })
        };
        runtime.block_on(client.create_bucket(BUCKET)).unwrap();
        // The gateway then knows the bucket.
        runtime.block_on(put("empty", Bytes::new())).unwrap().unwrap();
        lab.wait_healthy();

        lab.network().cut(&["gateway-0"], &["catalog-0-0", "catalog-0-1", "catalog-0-2"]);
        let late = put("late", random_bytes(1, 300_000));
        wait_until("it is sealed", || copies(lab) >= 2.0);
        runtime.block_on(leave_out(lab, &operator, "gateway-0"));
        std::thread::scope(|scope| {
            nodes.iter().for_each(|name| _ = scope.spawn(|| lab.lose_disk(name)));
        });
        std::thread::scope(|scope| {
            nodes.iter().for_each(|name| _ = scope.spawn(|| lab.start_node(name)));
        });
        lab.wait_healthy();
        lab.network().heal();

        // The client sends the bytes again, unless it has given up by then.
        let is_saved = runtime.block_on(late).unwrap().is_ok();
        if is_saved || runtime.block_on(operator.head(BUCKET, "late", None)).is_ok() {
            lab.run(&["cp", "kh://media/late", &lab.dir().join("out").to_string_lossy()]);
        }
    });
}
