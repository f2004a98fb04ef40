//! New certificates and keys, under a client that stays connected.

use std::fs;

use keelhaul_client::{ErrorKind, GetOptions};
use keelhaul_lab::farm::{BUCKET, Farm, connect};
use keelhaul_lab::{Cluster, MIB, eventually, random_bytes, wait_until};
use keelhaul_node::pki::Authority;
use keelhaul_node::{Pem, Role};

/// Runs a step, and waits until each of `nodes` has said that it took it up.
fn rotate(farm: &Farm, command: &[&str], role: Option<&str>) {
    let mut nodes = farm.cluster.nodes();
    nodes.retain(|node| role.is_none_or(|role| node.role == role));
    let count = |log| fs::read_to_string(log).unwrap().matches("took up new").count();
    let before: Vec<_> = nodes.iter().map(|node| count(&node.log)).collect();
    farm.cluster.run(&[&["rotate", command[0], farm.dir()], &command[1..]].concat());
    for (node, before) in nodes.iter().zip(before) {
        wait_until(&format!("{} has taken it up", node.name), || count(&node.log) > before);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_authority_and_the_token_key_are_replaced_with_no_connection_dropped() {
    let cluster = Cluster::builder().gateways(1).storage(3).start();
    let farm = Farm::on(cluster, |config| config.connections = 1).await;
    let (body, old_ca) = (random_bytes(1, 32 * MIB), farm.cluster.dir().join("old-ca.pem"));
    fs::copy(farm.cluster.dir().join("ca.pem"), &old_ca).unwrap();
    farm.put("clip", &body).await;
    let download = farm.client.get(BUCKET, "clip", GetOptions::default()).await.unwrap();
    let (connections, pids) = (farm.log.connections_made(), || {
        farm.cluster.nodes().into_iter().map(|node| node.pid).collect::<Vec<_>>()
    });
    let pids_before = pids();

    // A certificate that nobody would accept is not taken up.
    let (storage, stranger) = (farm.cluster.node("storage-0"), Authority::generate("c").unwrap());
    let foreign = stranger.issue(Role::Storage, "storage-0", &[]).unwrap();
    let home = farm.cluster.dir().join("nodes/storage-0");
    Pem { ca: fs::read_to_string(&old_ca).unwrap(), ..foreign }.save(&home, "node").unwrap();
    let log = || fs::read_to_string(&storage.log).unwrap();
    wait_until("it is refused", || log().contains("is not good by"));
    assert!(!log().contains("took up new"));
    rotate(&farm, &["certificates"], None);

    let early = farm.cluster.command().args(["rotate", "authority", farm.dir(), "finish"]).output();
    assert!(!early.unwrap().status.success());
    for step in ["begin", "switch", "finish"] {
        rotate(&farm, &["authority", step], None);
        farm.put(step, &body.slice(..MIB)).await;
    }
    rotate(&farm, &["token-key", "begin"], Some("gateway"));
    farm.cluster.run(&["rotate", "token-key", farm.dir(), "switch"]);
    assert!(download.bytes().await.unwrap() == body);
    assert_eq!((farm.log.connections_made(), pids()), (connections, pids_before));

    // The old authority is believed by nobody, and the old key's tokens end with its trust.
    let (stale, _) = connect(&farm.cluster, |config| config.ca = old_ca);
    assert_eq!(stale.ready().await.unwrap_err().kind(), ErrorKind::Unauthenticated);
    rotate(&farm, &["token-key", "finish"], Some("gateway"));
    eventually("the old token is refused", async || {
        farm.read("begin").await == Err(ErrorKind::Unauthenticated)
    })
    .await;

    // These know only the new authority, and must be let in by nodes that never restarted.
    for name in ["catalog-0-0", "storage-0", "gateway-0"] {
        farm.cluster.wait_healthy();
        farm.cluster.restart(name);
    }
    farm.cluster.wait_healthy();
    farm.cluster.run(&["stat", "kh://farm/clip"]);
}

fn refusal(cluster: &Cluster, arguments: &[&str]) -> String {
    let output = cluster.command().args(arguments).output().unwrap();
    assert!(!output.status.success(), "{arguments:?} has succeeded");
    String::from_utf8(output.stderr).unwrap()
}

#[test]
fn a_rotation_is_not_taken_for_the_rest_of_an_earlier_one() {
    let cluster = Cluster::builder().serve();
    let dir = cluster.dir().to_str().unwrap();
    for kind in ["authority", "token-key"] {
        for step in ["begin", "switch"] {
            cluster.run(&["rotate", kind, dir, step]);
            assert!(refusal(&cluster, &["rotate", kind, dir, "begin"]).contains("`finish`"));
        }
        cluster.run(&["rotate", kind, dir, "finish"]);
        cluster.run(&["rotate", kind, dir, "begin"]);
    }
}

#[test]
fn an_old_copy_of_the_authoritys_key_spoils_no_certificate() {
    let cluster = Cluster::builder().serve();
    let (dir, key) = (cluster.dir().to_str().unwrap(), cluster.dir().join("ca.key"));
    let old = fs::read(&key).unwrap();
    cluster.run(&["rotate", "authority", dir, "begin"]);
    cluster.run(&["rotate", "authority", dir, "switch"]);
    let new = fs::read(&key).unwrap();
    fs::write(&key, &old).unwrap();
    cluster.run(&["rotate", "certificates", dir]);
    assert!(refusal(&cluster, &["rotate", "authority", dir, "finish"]).contains("has not signed"));

    fs::write(&key, new).unwrap();
    cluster.run(&["rotate", "certificates", dir]);
    cluster.run(&["rotate", "authority", dir, "finish"]);
    fs::write(&key, old).unwrap();
    assert!(refusal(&cluster, &["rotate", "certificates", dir]).contains("does not fit"));
}
