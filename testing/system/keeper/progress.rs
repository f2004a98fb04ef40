//! The status and `top` show how full the cluster is, and how far its repairs and moves have got.

use keelhaul_lab::Cluster;
use keelhaul_lab::harness::Harness;
use serde_json::Value;

fn work<'a>(status: &'a Value, kind: &str, node: &str) -> Option<&'a Value> {
    status["work"].as_array()?.iter().find(|it| it["kind"] == kind && it["node"] == node)
}

fn follow_to_its_end(cluster: &Harness, kind: &str, node: &str) {
    let status = cluster.wait_status("it has a time left", |status| {
        work(status, kind, node).is_some_and(|it| it["seconds_left"].is_u64())
    });
    let first = work(&status, kind, node).unwrap();
    let is_under_way = first["percent_done"].as_f64().is_some_and(|it| 0.0 < it && it < 100.0);
    assert!(is_under_way && first["bytes_left"].as_u64() < status["bytes"].as_u64(), "{status:#}");
    cluster.wait_status("it has ended", |status| work(status, kind, node).is_none());
    cluster.wait_healthy();
}

#[test]
fn a_repair_and_a_drain_each_show_their_progress() {
    let cluster =
        Harness::start_unhedged(Cluster::builder().storage(4).set("keeper.repair_rate=1MB/s"));
    cluster.fill("objects", 150);
    let status = cluster.wait_status("it is healthy", |status| status["healthy"] == true);
    let used =
        status["nodes"].as_array().unwrap().iter().filter_map(|it| it["used_bytes"].as_u64());
    assert_eq!(status["capacity"][0]["used_bytes"], used.sum::<u64>());
    let screen = cluster.run(&["top", "--once"]);
    assert!(screen.contains("free on 4 nodes; the fullest is storage-"), "{screen}");

    cluster.wipe("storage-0");
    cluster.start_node("storage-0");
    follow_to_its_end(&cluster, "repair", "storage-0");
    std::thread::scope(|scope| {
        scope.spawn(|| {
            cluster.run(&["cluster", "remove", cluster.dir().to_str().unwrap(), "storage-1"])
        });
        follow_to_its_end(&cluster, "move", "storage-1");
    });
}
