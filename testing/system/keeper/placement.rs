//! Disks of different sizes and classes, nodes that return, and announced maintenance.

use std::time::Duration;

use keelhaul_client::ReaderSource;
use keelhaul_lab::harness::{BUCKET, Harness, is_whole};
use keelhaul_lab::{Cluster, MIB, damage_every, random_bytes, wait_until};
use serde_json::{Value, json};
use tokio::io::AsyncWriteExt;

use crate::as_keeper::{connect, keeper_config};
use crate::changes::{edit_nodes, is_among};

fn wait_settled(cluster: &Cluster) -> Value {
    cluster.wait_status("it has settled", |it| it["healthy"] == true && it["changes"] == json!([]))
}

fn bytes_on(status: &Value, name: &str) -> u64 {
    let mut nodes = status["nodes"].as_array().unwrap().iter();
    nodes.find(|node| node["name"] == name).unwrap()["live_bytes"].as_u64().unwrap()
}

fn set_field(cluster: &Cluster, names: &[&str], field: &str) {
    edit_nodes(cluster, |nodes| {
        for node in nodes.iter_mut().filter(|node| is_among(node, names)) {
            node.as_table_mut().unwrap().extend(field.parse::<toml::Table>().unwrap());
        }
    });
    cluster.run(&["cluster", "apply", cluster.dir().to_str().unwrap()]);
}

#[test]
fn a_small_disk_gets_a_small_share_and_does_not_fill() {
    let cluster = Harness::start(Cluster::builder().storage(5).set("storage.capacity=256MiB"));
    set_field(&cluster, &["storage-0"], "settings.capacity = '48MiB'");
    cluster.restart("storage-0");
    wait_settled(&cluster);
    let (_node, catalog) = connect(&cluster, keeper_config(&cluster));
    let map = cluster.runtime.block_on(catalog.refresh_map()).unwrap();
    let groups_on = |name: &String| {
        let node = map.storage_nodes.iter().find(|it| it.name == *name).unwrap().id;
        map.groups.iter().filter(|it| it.members.contains(&node)).count()
    };
    let names = cluster.names("storage");
    let groups = Vec::from_iter(names.iter().map(groups_on));
    assert!(groups[0] > 0 && groups[1..].iter().all(|it| 4 * groups[0] < *it), "{groups:?}");

    // An equal share of this would be 59 MiB. Writes that came together would favour the idlest disk.
    let body = random_bytes(7, MIB / 4);
    for name in (0..392).map(|number| format!("kept/{number}")) {
        let put = cluster.client.put(BUCKET, &name, body.clone(), Default::default());
        cluster.runtime.block_on(put).unwrap();
        cluster.record(&name, 7, body.len());
    }
    let status = wait_settled(&cluster);
    // Writes avoid a disk that is slow for a moment, so any one of the large ones may get little.
    let large = names[1..].iter().map(|it| bytes_on(&status, it)).sum::<u64>() / 4;
    let small = bytes_on(&status, "storage-0");
    assert!(small > 0 && 2 * small < large, "{status:#}");
    cluster.verify();
}

#[test]
fn the_status_says_when_a_dead_node_s_groups_find_no_room_and_they_move_once_there_is_some() {
    let builder = Cluster::builder().storage(4).set("keeper.dead_after=1s");
    let cluster = Harness::start(builder.set("storage.capacity=64MiB"));
    cluster.fill("kept", 800);
    assert_eq!(wait_settled(&cluster)["warnings"], json!([]));
    cluster.kill("storage-0");
    cluster.wait_status("it says why they wait", |status| {
        let warning = &status["warnings"][0];
        warning["kind"] == "no_room_to_move" && warning["node"] == "storage-0"
    });
    cluster.run(&["cluster", "add", cluster.dir().to_str().unwrap(), "storage", "--no-wait"]);
    cluster.wait_status("they have moved", is_whole);
}

#[test]
fn a_node_that_returns_is_sent_only_what_it_missed_whether_or_not_its_moves_have_ended() {
    let cluster =
        Harness::start_unhedged(Cluster::builder().storage(7).set("keeper.dead_after=3s"));
    cluster.fill("before", 800);
    let held = bytes_on(&wait_settled(&cluster), "storage-0") as f64;
    for (rate, have_ended) in [("100MB/s", true), ("1MB/s", false)] {
        cluster.stop_repair();
        let setting = format!("--set=keeper.repair_rate={rate}");
        cluster.run(&["cluster", "up", cluster.dir().to_str().unwrap(), "--detach", &setting]);
        cluster.kill("storage-0");
        wait_until("copying has begun", || cluster.keeper_metric("repaired_chunks_total") > 0.0);
        cluster.fill(&format!("away-{have_ended}"), 4);
        cluster.wait_status("the moves are that far", |status| is_whole(status) == have_ended);
        cluster.start_node("storage-0");
        let has = bytes_on(&wait_settled(&cluster), "storage-0") as f64;
        let fetched = cluster.metric("storage-0", "keelhaul_storage_fetched_bytes_total");
        assert!(has > 0.8 * held && fetched < 0.2 * held, "{held}, {has}, {fetched}");
    }
    cluster.stop_repair();
    cluster.wipe("storage-1");
    cluster.wipe("storage-2");
    cluster.verify();
}

#[test]
fn p1_c_a_returning_node_s_damaged_copies_do_not_replace_good_ones() {
    let cluster =
        Harness::start_unhedged(Cluster::builder().storage(4).set("keeper.dead_after=3s"));
    let body = random_bytes(7, 2000);
    for name in (0..60).map(|number| format!("kept/{number}")) {
        let put = cluster.client.put(BUCKET, &name, body.clone(), Default::default());
        cluster.runtime.block_on(put).unwrap();
        cluster.record(&name, 7, body.len());
    }
    wait_settled(&cluster);
    cluster.kill("storage-0");
    wait_until("copying has begun", || cluster.keeper_metric("repaired_chunks_total") > 0.0);
    cluster.wait_status("its moves have ended", |it| is_whole(it) && it["moving_groups"] == 0);
    assert!(damage_every(&cluster.node("storage-0").data_dir, &body[1000..1032]) > 0);
    cluster.start_node("storage-0");
    assert!(bytes_on(&wait_settled(&cluster), "storage-0") > 0);
    cluster.stop_repair();
    cluster.wipe("storage-1");
    cluster.wipe("storage-2");
    cluster.verify();
}

#[test]
fn p1_c_announced_maintenance_delays_repair_only_until_it_ends() {
    let cluster = Harness::start(Cluster::builder().set("keeper.dead_after=1s"));
    cluster.fill("kept", 60);
    cluster.wait_healthy();
    for (arguments, complaint) in
        [(["typo", "--for=1h"], "typo"), (["storage-0", "--for=2d"], "24 hours")]
    {
        let output =
            cluster.command().args(["admin", "maintenance"]).args(arguments).output().unwrap();
        assert!(
            !output.status.success() && String::from_utf8_lossy(&output.stderr).contains(complaint)
        );
    }
    cluster.run(&["admin", "maintenance", "storage-0", "--for=1h"]);
    assert!(cluster.run(&["admin", "policy"]).contains("storage-0, in maintenance"));
    cluster.kill("storage-0");
    wait_until("it is down", || cluster.keeper_metric("storage_nodes_down") > 0.0);
    std::thread::sleep(Duration::from_secs(3));
    let status = cluster.admin_status();
    assert!(
        status["moving_groups"] == 0 && !is_whole(&status) && status["healthy"] == false,
        "{status:#}"
    );

    cluster.run(&["admin", "maintenance", "storage-0", "--for=1s"]);
    cluster.wait_status("it has run out", is_whole);
    assert_eq!(cluster.run(&["admin", "policy"]), "");
}

#[test]
fn p1_c_a_removed_node_leaves_no_maintenance_to_the_next_of_its_name() {
    let cluster = Harness::start(Cluster::builder().set("keeper.dead_after=4s"));
    cluster.fill("kept", 60);
    cluster.wait_healthy();
    cluster.run(&["admin", "maintenance", "storage-3", "--for=1h"]);
    cluster.kill("storage-3");
    cluster.run(&["cluster", "remove", cluster.dir().to_str().unwrap(), "storage-3"]);
    assert_eq!(cluster.run(&["admin", "policy"]), "");
}

/// Saves an object of a declared size, whose source pauses halfway.
fn put_in_halves(cluster: &Harness, name: &str, size: usize) {
    let ((mut writer, reader), body) = (tokio::io::duplex(size), random_bytes(0, size));
    let source = ReaderSource::new(reader, Some(size as u64));
    let write = async {
        for half in body.chunks(size / 2) {
            writer.write_all(half).await.unwrap();
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
        drop(writer);
    };
    let put = cluster.client.put(BUCKET, name, source, Default::default());
    cluster.runtime.block_on(futures::future::join(put, write)).0.unwrap();
    cluster.record(name, 0, size);
}

#[test]
fn small_objects_go_to_solid_state_disks_while_those_are_up_and_the_rest_to_spinning_ones() {
    let cluster = Harness::start(Cluster::builder().storage(6));
    set_field(&cluster, &["storage-3", "storage-4", "storage-5"], "class = 'hdd'");
    cluster.restart("gateway-0");
    wait_settled(&cluster);
    // Two of these have 1 MiB, and the others 0.45 MiB between them.
    cluster.fill("kept", 32);
    put_in_halves(&cluster, "halves", 128 << 10);
    let status = wait_settled(&cluster);
    assert_eq!(bytes_on(&status, "storage-3"), 2 * MIB as u64, "{status:#}");
    assert!((1..MIB as u64).contains(&bytes_on(&status, "storage-0")), "{status:#}");

    cluster.kill("storage-0");
    wait_until("it is down", || cluster.keeper_metric("storage_nodes_down") > 0.0);
    cluster.fill("later", 32);
    assert!(bytes_on(&cluster.admin_status(), "storage-3") > 4 * MIB as u64);
    cluster.verify();
}
