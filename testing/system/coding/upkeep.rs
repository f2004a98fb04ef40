//! Repair, moves, collection, growing and draining.

use keelhaul_client::CopyOptions;
use keelhaul_lab::harness::{BUCKET, Harness, has_problem, held_bytes, is_whole};
use keelhaul_lab::{Cluster, MIB, random_bytes};

use crate::{CELL, nodes, save, storage};

fn stored_metric(cluster: &Cluster, name: &str) -> f64 {
    let running = cluster.nodes().into_iter().filter(|node| node.role == "storage");
    running.filter_map(|node| node.metric(&format!("keelhaul_storage_{name}"))).sum()
}

fn change(cluster: &Cluster, verb: &str, what: &[&str]) {
    cluster.run(&[&["cluster", verb, cluster.dir().to_str().unwrap()], what].concat());
}

#[test]
fn p1_c_two_dead_nodes_are_rebuilt_on_others_and_two_more_can_then_go() {
    let cluster = Harness::start(nodes(8).set("keeper.dead_after=1s"));
    save(&cluster, "objects", (1..=24).map(|n| n * 100_003));
    cluster.wait_healthy();
    (0..2).for_each(|node| cluster.wipe(&storage(node)));
    assert!(has_problem(&cluster.admin_status(), "short of copies or pieces"));
    // A group of copies that had both cannot end its move, so only the pieces are waited for.
    cluster.wait_status("all is rebuilt", |status| status["under_replicated_chunks"] == 0);
    assert!(stored_metric(&cluster, "rebuilt_blocks_total") > 0.0);
    cluster.stop_repair();
    (2..4).for_each(|node| cluster.wipe(&storage(node)));
    cluster.verify();
}

#[test]
fn p1_c_while_no_coded_group_has_all_its_nodes_uploads_are_copies() {
    let cluster = Harness::start(nodes(7));
    save(&cluster, "before", (1..=8).map(|n| n * MIB / 2));
    cluster.kill("storage-0");
    save(&cluster, "one-down", (1..=8).map(|n| MIB + n));
    let coded = cluster.coded_bytes();
    save(&cluster, "one-down", [MIB]);
    assert_eq!(cluster.coded_bytes(), coded + MIB);

    cluster.kill("storage-1");
    save(&cluster, "two-down", (1..=8).map(|n| MIB + n));
    let coded = cluster.coded_bytes();
    save(&cluster, "two-down", [3 * MIB]);
    assert_eq!(cluster.coded_bytes(), coded);
    cluster.verify();
}

#[test]
fn p2_f_pieces_are_collected_even_from_a_node_that_was_away() {
    let cluster =
        Harness::start_unhedged(nodes(7).set("keeper.grace=1s").set("keeper.abandon_after=2s"));
    save(&cluster, "kept", [2 * MIB]);
    save(&cluster, "gone", (1..=16).map(|n| CELL + n * 50_000));
    cluster.wait_healthy();
    cluster.kill("storage-0");
    cluster.delete("gone");
    cluster.wait_status("the others have let go", |status| held_bytes(status) <= 3 * MIB as u64);
    cluster.start_node("storage-0");
    cluster.wait_status("only the kept object is left", |status| {
        held_bytes(status) == 3 * MIB as u64 && status["healthy"] == true
    });
    cluster.verify();
}

#[test]
fn a_cluster_grows_into_coding_and_cannot_be_drained_below_it() {
    let cluster = Harness::start(nodes(6));
    let sizes = || (1..=12).map(|n| n * 300_007);
    let total = sizes().sum::<usize>();
    save(&cluster, "copied", sizes());
    assert_eq!(cluster.coded_bytes(), 0);

    change(&cluster, "add", &["storage"]);
    let status = cluster.wait_status("it codes", |status| status["scheme"] == "4+2");
    assert_eq!(status["coded_bytes"], 0);
    // A gateway learns of the map within moments.
    keelhaul_lab::wait_until("the gateway codes", || {
        save(&cluster, "probe", [MIB]);
        cluster.coded_bytes() > 0
    });
    let before = cluster.coded_bytes();
    save(&cluster, "coded", sizes());
    assert_eq!(cluster.coded_bytes(), before + total);

    // Its pieces are copied to where they go, and not computed.
    cluster.wait_healthy();
    let rebuilt = stored_metric(&cluster, "rebuilt_blocks_total");
    change(&cluster, "drain", &["storage-0"]);
    let status = cluster.wait_status("it has drained", is_whole);
    assert_eq!(status["scheme"], "copies");
    assert_eq!(stored_metric(&cluster, "rebuilt_blocks_total"), rebuilt);

    let mut drain = cluster.command();
    let refusal =
        drain.args(["cluster", "drain"]).arg(cluster.dir()).arg("storage-1").output().unwrap();
    let said = String::from_utf8_lossy(&refusal.stderr);
    assert!(!refusal.status.success() && said.contains("need 6 storage nodes"), "{said}");
    cluster.wait_healthy();
    cluster.stop_repair();
    (0..3).for_each(|node| cluster.wipe(&storage(node)));
    cluster.verify();
}

#[test]
fn p1_c_a_cluster_grows_through_both_schemes_and_shrinks_again_while_clients_write() {
    let cluster = Harness::start(nodes(6));
    let wait_scheme = |scheme| cluster.wait_status(scheme, |status| status["scheme"] == scheme);
    cluster.under_load(|| {
        change(&cluster, "add", &["storage"]);
        wait_scheme("4+2");
        (0..3).for_each(|_| change(&cluster, "add", &["storage"]));
        wait_scheme("6+3");
        save(&cluster, "widest", (1..=12).map(|n| n * 300_007));
        change(&cluster, "drain", &["storage-0"]);
        wait_scheme("4+2");
    });
    cluster.wait_status("all is in place", |status| status["healthy"] == true && is_whole(status));
    cluster.stop_repair();
    (0..3).for_each(|node| cluster.wipe(&storage(node)));
    cluster.verify();
}

#[test]
fn p1_b_the_manifest_of_coded_parts_survives_what_they_do() {
    const PART: usize = CELL + 1;
    const PARTS: usize = 70;
    let cluster = Harness::start_unhedged(nodes(10));
    let whole = random_bytes(5, PARTS * PART);
    cluster.runtime.block_on(async {
        let upload =
            cluster.client.create_multipart(BUCKET, "joined", Default::default()).await.unwrap();
        let mut parts = Vec::new();
        for (number, start) in (1..).zip((0..whole.len()).step_by(PART)) {
            parts.push(
                upload.put_part(number, whole.slice(start..start + PART), None).await.unwrap(),
            );
        }
        upload.complete(&parts, Default::default()).await.unwrap();
    });
    cluster.record("joined", 5, whole.len());
    let status = cluster.wait_status("it is healthy", |status| status["healthy"] == true);
    assert!(status["bytes"].as_u64() > Some(whole.len() as u64), "there is no manifest");
    assert_eq!(status["coded_bytes"], status["bytes"]);
    (0..3).for_each(|node| cluster.wipe(&storage(node)));
    cluster.verify();
}

#[test]
fn a_restored_catalog_finds_pieces_that_have_moved_since_its_backup() {
    let cluster = Harness::start(nodes(8));
    save(&cluster, "objects", (1..=16).map(|n| CELL + n * 30_001));
    let dir = cluster.dir().display();
    let catalog = |verb| {
        let config = format!("--keeper-config={dir}/nodes/keeper-0/config.toml");
        cluster.run(&["catalog", verb, &format!("{dir}/backup"), &config]);
    };
    catalog("backup");
    change(&cluster, "drain", &["storage-0"]);

    cluster.kill_all();
    for member in cluster.names("catalog") {
        cluster.wipe(&member);
        let config = format!("--config={dir}/nodes/{member}/config.toml");
        cluster.run(&["catalog", &config, "--create"]);
    }
    cluster.names("catalog").iter().for_each(|member| cluster.start_node(member));
    catalog("restore");
    cluster.start_all();
    cluster.renew_token();
    // The restored map has storage-0 in its groups again, so it is refilled and then drained once more.
    cluster.wait_status("all is in place", |status| {
        status["healthy"] == true && is_whole(status) && status["changes"] == serde_json::json!([])
    });
    cluster.stop_repair();
    (0..3).for_each(|node| cluster.wipe(&storage(node)));
    cluster.verify();
}

#[test]
fn a_copy_is_coded_again() {
    let cluster = Harness::start(nodes(7));
    let size = 5 * MIB + 77;
    save(&cluster, "source", [size]);
    let source = format!("source/{size}");
    let copy = cluster.client.copy(BUCKET, &source, BUCKET, "copy", CopyOptions::default());
    cluster.runtime.block_on(copy).unwrap();
    cluster.record("copy", size as u64, size);
    assert_eq!(cluster.coded_bytes(), 2 * size);
    cluster.verify();
}
