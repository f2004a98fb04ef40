//! A restart or a removal costs a pass over the catalog only if it may have lost a chunk (P1.h).

use std::fs;

use keelhaul_lab::Cluster;
use keelhaul_lab::harness::Harness;

fn urgent_passes(cluster: &Cluster) -> usize {
    let log = |keeper: &String| fs::read_to_string(cluster.node(keeper).log).unwrap();
    let logs: String = cluster.names("keeper").iter().map(log).collect();
    logs.matches("auditing the disks at once").count()
}

#[test]
fn p1_h_machines_that_restart_in_turn_cost_no_pass_and_two_together_do() {
    let cluster = Harness::start(Cluster::builder().storage(3).catalog_shards(1));
    cluster.fill("kept", 200);
    cluster.wait_healthy();
    let before = urgent_passes(&cluster);
    cluster.under_load(|| {
        for n in 0..3 {
            let (storage, keeper) = (format!("storage-{n}"), cluster.keepers().0.to_owned());
            let machine = [storage, keeper, "gateway-0".into(), format!("catalog-0-{n}")];
            machine.iter().for_each(|node| cluster.terminate(node));
            if n == 1 {
                cluster.wipe(&machine[0]);
            }
            cluster.start_all();
            cluster.wait_healthy();
        }
    });
    cluster.verify();
    assert_eq!(urgent_passes(&cluster), before);

    ["storage-0", "storage-1"].iter().for_each(|node| cluster.kill(node));
    cluster.start_all();
    cluster.wait_healthy();
    assert!(urgent_passes(&cluster) > before);
}

#[test]
fn p1_h_a_node_that_is_added_or_drained_costs_no_pass() {
    let cluster = Harness::start(Cluster::builder().storage(3));
    cluster.fill("kept", 200);
    cluster.wait_healthy();
    let (before, dir) = (urgent_passes(&cluster), cluster.dir().to_str().unwrap());
    cluster.run(&["cluster", "add", dir, "storage"]);
    cluster.run(&["cluster", "remove", dir, "storage-0"]);
    cluster.wait_healthy();
    cluster.wait_status("its disk is not needed", |it| it["left_out"] == serde_json::json!([]));
    cluster.verify();
    assert_eq!(urgent_passes(&cluster), before);
}

/// Each group has more than a page of chunks, so its comparison tries to pass over the rest.
#[test]
fn p1_c_a_few_chunks_that_a_node_has_missed_are_found_behind_many_that_it_has() {
    let cluster = Harness::start(Cluster::builder().storage(3));
    cluster.fill_with_bytes("many", 30_000);
    cluster.wait_exact();
    cluster.kill("storage-0");
    cluster.fill("few", 50);
    cluster.start_node("storage-0");
    cluster.wait_healthy();
    assert!(cluster.is_exact(&cluster.admin_status()));
}
