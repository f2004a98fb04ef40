//! Clusters whose pieces share failure domains (P1).

use keelhaul_lab::harness::{Harness, is_whole};
use keelhaul_lab::{Builder, KIB, MIB, wait_until};
use serde_json::Value;

use crate::{BLOCK, CELL, nodes, save, storage, verify_ranges};

const NODES: usize = 12;
const STRIPE: usize = 5 * CELL;

fn zones(count: usize) -> Builder {
    nodes(NODES).zones(count).catalog_shards(1)
}

/// The storage nodes and the catalog member of one of so many zones.
fn zone(number: usize, count: usize) -> Vec<String> {
    let nodes = (number..NODES).step_by(count).map(storage);
    nodes.chain([format!("catalog-0-{number}")]).collect()
}

/// Saves them again until all are coded, and have all their pieces.
fn save_coded(cluster: &Harness, sizes: &[usize]) {
    wait_until("the objects are coded", || {
        let before = cluster.coded_bytes();
        save(cluster, "coded", sizes.iter().copied());
        cluster.coded_bytes() == before + sizes.iter().sum::<usize>()
    });
    cluster.wait_healthy();
}

fn advice<'a>(status: &'a Value, kind: &str) -> Option<&'a str> {
    status["advice"].as_array()?.iter().find(|it| it["kind"] == kind)?["message"].as_str()
}

fn lose_a_zone_and_then_a_disk(count: usize, scheme: &str, overhead: f64) {
    let cluster = Harness::start(zones(count).set("keeper.dead_after=2s"));
    let sizes = [CELL + 1, STRIPE - 1, STRIPE, STRIPE + 1, 2 * STRIPE + 9 * BLOCK, 12 * MIB];
    save_coded(&cluster, &sizes);
    let status = cluster.admin_status();
    assert_eq!((&status["scheme"], advice(&status, "share_domains")), (&scheme.into(), None));
    // Any copies of an attempt that was not coded await collection.
    let [all, coded] = ["bytes", "coded_bytes"].map(|it| status[it].as_f64().unwrap());
    let least = (overhead * coded + 3.0 * (all - coded)) / all;
    assert!(
        (least - 0.01..least + 0.05).contains(&status["overhead"].as_f64().unwrap()),
        "{status:#}"
    );
    cluster.fill("before", 64);
    cluster.wait_healthy();

    // With no keeper nothing is repaired, so this shows what the pieces alone can bear.
    let (lost, keepers) = (zone(2, count), cluster.names("keeper"));
    keepers.iter().chain(&lost).for_each(|node| cluster.kill(node));
    cluster.verify();
    cluster.fill("without-a-zone", 32);
    cluster.wipe(&storage(0));
    cluster.verify();
    sizes.into_iter().for_each(|size| verify_ranges(&cluster, "coded", size));
    cluster.fill("without-a-disk", 32);
    assert!(cluster.gateway_metric("decoded_reads_total") > 0);

    // The zone comes back empty, and is computed from the least that there can be.
    lost.iter().filter(|it| it.starts_with("storage")).for_each(|node| cluster.wipe(node));
    cluster.start_all();
    cluster.wait_status("all is rebuilt", |it| it["healthy"] == true && is_whole(it));
    keepers.iter().chain(&zone(1, count)).for_each(|node| cluster.kill(node));
    cluster.kill(&storage(2));
    cluster.verify();
}

#[test]
fn p1_three_zones_of_5_plus_4_survive_the_loss_of_one_and_then_of_a_disk() {
    lose_a_zone_and_then_a_disk(3, "5+4", 1.8);
}

#[test]
fn p1_six_domains_of_6_plus_3_survive_the_loss_of_one_and_then_of_a_disk() {
    lose_a_zone_and_then_a_disk(6, "6+3", 1.5);
}

#[test]
fn p1_h_a_disk_is_rebuilt_within_its_zone_while_another_zone_is_down() {
    let cluster = Harness::start(zones(3).set("keeper.dead_after=2s"));
    save_coded(&cluster, &Vec::from_iter((1..=16).map(|n| STRIPE + n * KIB)));
    let coded = cluster.admin_status()["coded_bytes"].as_u64().unwrap();
    zone(2, 3).iter().for_each(|node| cluster.kill(node));
    cluster.wipe(&storage(0));
    let held = |status: &Value, node: usize| {
        let nodes = status["nodes"].as_array()?;
        nodes.iter().find(|it| it["name"] == storage(node))?["chunks"].as_u64()
    };
    let in_zone =
        |it: &Value, first| (first..NODES).step_by(3).filter_map(|n| held(it, n)).sum::<u64>();
    cluster.wait_status("zone 0 has as much as zone 1 again", |it| {
        it["coded_bytes"] == coded && in_zone(it, 0) >= in_zone(it, 1)
    });
    cluster.stop_repair();
    cluster.kill(&storage(1));
    cluster.verify();
}

#[test]
fn an_older_cluster_is_told_the_gain_and_the_price_and_waits_for_its_operator() {
    let cluster = Harness::start(zones(3).set("keeper.share_domains=false"));
    save(&cluster, "copied", [3 * MIB]);
    let status = cluster.wait_status("it takes three times its size", |it| it["overhead"] == 3.0);
    let offer = advice(&status, "share_domains").unwrap();
    assert!(offer.contains("1.8 times") && offer.contains("two whole domains"), "{offer}");

    let unasked = cluster.command().args(["admin", "share-domains"]).output().unwrap();
    let said = String::from_utf8(unasked.stderr).unwrap();
    assert!(!unasked.status.success() && said.contains(offer) && said.contains("--yes"), "{said}");
    let status = cluster.admin_status();
    assert!(status["scheme"] == "copies" && status["pieces_share_domains"] == false);

    cluster.run(&["admin", "share-domains", "--yes"]);
    let status = cluster.wait_status("it codes", |status| status["scheme"] == "5+4");
    assert_eq!(advice(&status, "share_domains"), None);
    save_coded(&cluster, &[3 * MIB]);
    cluster.restart_all();
    cluster.wait_status("it still codes", |it| it["healthy"] == true && it["scheme"] == "5+4");
    cluster.verify();
}
