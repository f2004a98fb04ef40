//! Health rests on a recent reading of every disk (P1.h).

use std::time::Duration;

use keelhaul_lab::harness::{Harness, has_problem};
use keelhaul_lab::{Cluster, skew_node};

use crate::losses::{save_master, wait_lost};

#[test]
fn p1_h_a_disk_that_returns_after_hours_is_read_before_it_is_healthy() {
    let cluster = Harness::start(Cluster::builder().storage(3).set("storage.scrub_pause=1h"));
    let (damage, nodes) = (save_master(&cluster), cluster.names("storage"));
    let has_saved_notes = |node: &String| {
        let notes = std::fs::read(cluster.node(node).data_dir.join("notes-0"));
        notes.is_ok_and(|it| it.starts_with(b"KEELHAUL"))
    };
    keelhaul_lab::wait_until("each has noted the time", || nodes.iter().all(has_saved_notes));
    // A start checks a segment's last records by itself.
    cluster.fill_with_bytes("later", 500);
    cluster.wait_healthy();
    cluster.run(&["cluster", "down", &cluster.dir().to_string_lossy()]);
    damage();
    // Its repair then finds the damage on the others.
    skew_node(&cluster, "storage-0", 2 * 3_600_000);
    cluster.start_all();
    wait_lost(&cluster, ["master".to_owned()]);
}

#[test]
fn p1_h_a_disks_first_scrub_is_due_like_any_other() {
    let cluster = Harness::start(Cluster::builder().storage(3).set("storage.scrub_rate=0B/s"));
    let (damage, dir) = (save_master(&cluster), &cluster.dir().to_string_lossy());
    cluster.run(&["cluster", "down", dir]);
    damage();
    std::thread::sleep(Duration::from_secs(21));
    let scrubbing = ["--set=storage.scrub_rate=8MB/s", "--set=storage.scrub_period=20s"];
    cluster.run(&[&["cluster", "up", dir, "--detach"], &scrubbing[..]].concat());
    wait_lost(&cluster, ["master".to_owned()]);
}

#[test]
fn p1_h_a_running_node_whose_scrub_is_overdue_is_not_healthy() {
    let builder = Cluster::builder().storage(3).set("storage.scrub_period=300ms");
    let cluster = Harness::start(builder.set("storage.throttle.operations=50"));
    cluster.fill("too much for that disk", 200);
    cluster
        .wait_status("it is named", |it| has_problem(it, "ended no scrub within `scrub_period`"));
}
