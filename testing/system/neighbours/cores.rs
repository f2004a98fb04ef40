//! Who goes first for a core.

use std::collections::BTreeSet;
use std::fs;

use keelhaul_lab::Cluster;
use keelhaul_lab::harness::Harness;

#[test]
fn a_storage_nodes_bulk_threads_give_way_and_its_small_ones_do_not() {
    let cluster = Harness::start(Cluster::builder().caching().storage(3));
    cluster.fill("mixed", 40);
    let tasks = format!("/proc/{}/task", cluster.node("storage-0").pid.unwrap());
    let name_and_policy = |task: fs::DirEntry| {
        let stat = fs::read_to_string(task.path().join("stat")).ok()?;
        let (name, fields) = stat.split_once('(')?.1.rsplit_once(") ")?;
        Some((name.to_owned(), fields.split(' ').nth(38)?.parse::<i32>().ok()?))
    };
    let threads =
        BTreeSet::from_iter(fs::read_dir(tasks).unwrap().flatten().filter_map(name_and_policy));
    let policies = |name| Vec::from_iter(threads.iter().filter(|it| it.0 == name).map(|it| it.1));
    assert_eq!(policies("bulk"), [libc::SCHED_BATCH]);
    assert_eq!(policies("small"), [libc::SCHED_OTHER]);
}
