//! Requests at a gateway that is draining.

use std::process::Command;

use keelhaul_client::{Config, CopyOptions};
use keelhaul_lab::farm::{BUCKET, Farm, client_at, keyed};
use keelhaul_lab::one_minute::eventually;
use keelhaul_lab::{Cluster, MIB, random_bytes};
use keelhaul_model::object::request::Operation;
use keelhaul_mux::Credit;
use serde_json::Value;

use crate::peer::{Peer, get, request};

#[tokio::test(flavor = "multi_thread")]
async fn o_181_a_request_that_a_draining_gateway_refuses_is_logged() {
    let cluster = Cluster::builder().gateways(2).storage(3).set("gateway.drain_timeout=2m");
    let farm = Farm::on(cluster.start(), |_| {}).await;
    let (cluster, url) = (&farm.cluster, format!("kh://{BUCKET}"));
    cluster.run(&["mb", "kh://audit"]);
    cluster.run(&["bucket", "set", &url, "--log-to", "kh://audit"]);
    let peer = Peer::new(&farm, Config::load(cluster.client_config()).unwrap().token).await;
    let pid = cluster.node("gateway-0").pid.unwrap().to_string();
    cluster.excuse_exit("gateway-0");
    let (connection, valve) = peer.dial_with_valve().await.unwrap();
    eventually("it has a slot", async || connection.free_slots() > 0).await;
    // Connections are told in the order in which they came.
    let later = peer.dial().await.unwrap();

    // It does not hear the GOAWAY.
    valve.set_open(false);
    assert!(Command::new("kill").arg(pid).status().unwrap().success());
    later.unusable().await;
    let late = request(Operation::Get(get("late")), Credit::None);
    let _stream = connection.open(late).await.unwrap();

    let result = || {
        let log = cluster.run(&["log", &url, "--json"]);
        let mut records = log.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
        records.find(|it| it["name"] == "late").map(|it| it["result"].clone())
    };
    eventually("it is logged", async || result().is_some()).await;
    assert_eq!(result().unwrap(), "draining");
}

#[tokio::test(flavor = "multi_thread")]
async fn o_44_a_drain_lets_a_copy_go_on_that_is_behind_its_keys_checkpoint() {
    let mut cluster = Cluster::builder().gateways(2).storage(3).set("gateway.drain_timeout=5m");
    for field in ["operations=100000", "rate=5MB/s", "cache=1MiB"] {
        cluster = cluster.set(&format!("storage.throttle.{field}"));
    }
    let farm = Farm::on(cluster.start(), |_| {}).await;
    let (cluster, body) = (&farm.cluster, random_bytes(1, 24 * MIB));
    let [copier, other] = ["gateway-0", "gateway-1"].map(|it| client_at(cluster, it));
    other.put(BUCKET, "master", body.clone(), Default::default()).await.unwrap();
    let checkpoints = || cluster.metric("gateway-1", "keelhaul_checkpoints_total");
    let (before, mut earlier) = (checkpoints(), other.upload(BUCKET, "copy", None, keyed("once")));
    earlier.write(random_bytes(2, 34 * MIB)).await.unwrap();
    eventually("the key has a checkpoint", async || checkpoints() > before).await;

    let pid = cluster.node("gateway-0").pid.unwrap().to_string();
    cluster.excuse_exit("gateway-0");
    let options = CopyOptions { key: keyed("once").key, ..CopyOptions::default() };
    let drain = async {
        let has_begun = async || cluster.metric("gateway-0", "keelhaul_memory_held_bytes") > 1e5;
        eventually("it has begun", has_begun).await;
        assert!(Command::new("kill").arg(pid).status().unwrap().success());
        std::future::pending().await
    };
    tokio::select! {
        biased;
        copied = copier.copy(BUCKET, "master", BUCKET, "copy", options) => copied.unwrap(),
        never = drain => never,
    };
    farm.assert_holds("copy", &body).await;
}
