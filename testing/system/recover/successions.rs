//! The logs of successions, once they are full.

use std::fs;
use std::ops::Range;

use keelhaul_lab::{Cluster, wait_until};
use keelhaul_model::checksum::crc32c;

const PAGE_BYTES: usize = 4000;
/// Two copies of so many fill six logs of 1 MiB.
const PAGES: usize = 720;

/// As a log has it.
fn frame(number: usize) -> Vec<u8> {
    let page = format!("{number:04}").repeat(PAGE_BYTES / 4).into_bytes();
    [&(PAGE_BYTES as u32).to_be_bytes(), &page[..], &crc32c(&page).to_be_bytes()].concat()
}

/// Six storage nodes that are stopped, with full logs.
fn with_full_logs(dead_after: &str) -> Cluster {
    let cluster = Cluster::builder().gateways(1).storage(6).catalog_shards(1);
    let cluster = cluster
        .set("storage.capacity=1GiB")
        .set(&format!("keeper.dead_after={dead_after}"))
        .start();
    cluster.wait_healthy();
    cluster.kill_all();
    for node in 0..6 {
        let folder = cluster.node(&format!("storage-{node}")).data_dir;
        let is_own = |page: &usize| [page % 6, (page + 1 + page / 6 % 5) % 6].contains(&node);
        let frames = Vec::from_iter((0..PAGES).filter(is_own).map(frame));
        for (number, frames) in frames.chunks(16).enumerate() {
            fs::write(folder.join(format!("successions-{number}")), frames.concat()).unwrap();
        }
    }
    cluster
}

/// Those of `pages` that fewer than two of `nodes` have.
fn short(cluster: &Cluster, nodes: Range<usize>, pages: Range<usize>) -> Vec<usize> {
    let logs = Vec::from_iter(nodes.map(|node| {
        let folder = cluster.node(&format!("storage-{node}")).data_dir;
        let files = fs::read_dir(folder).unwrap().map(Result::unwrap);
        let files = files.filter(|it| it.file_name().to_string_lossy().starts_with("successions-"));
        Vec::from_iter(files.filter_map(|it| fs::read(it.path()).ok()))
    }));
    let is_short = |page: &usize| {
        let frame = frame(*page);
        let has_it = |file: &Vec<u8>| file.chunks(frame.len()).any(|it| it == frame);
        logs.iter().filter(|log| log.iter().any(has_it)).count() < 2
    };
    pages.filter(is_short).collect()
}

#[test]
fn a_drain_keeps_both_copies_of_the_latest_pages() {
    let cluster = with_full_logs("1h");
    cluster.start_all();
    cluster.wait_healthy();
    let dir = cluster.dir().to_str().unwrap();
    for node in ["storage-5", "storage-4", "storage-3"] {
        cluster.run(&["cluster", "drain", dir, node]);
    }
    for _ in 0..4 {
        cluster.kill("storage-5");
        cluster.start_node("storage-5");
        cluster.run(&["cluster", "apply", dir]);
    }
    assert_eq!(short(&cluster, 0..3, PAGES - 30..PAGES), [0; 0]);
}

#[test]
fn a_drain_keeps_the_oldest_pages_too_if_other_nodes_have_room() {
    let cluster = with_full_logs("1h");
    cluster.start_all();
    cluster.wait_healthy();
    let dir = cluster.dir().to_str().unwrap();
    cluster.run(&["cluster", "add", dir, "storage", "--count=2"]);
    cluster.run(&["cluster", "drain", dir, "storage-0"]);
    assert_eq!(short(&cluster, 1..8, 0..PAGES), [0; 0]);
}

#[test]
fn a_new_keeper_makes_up_for_a_node_that_has_died_with_the_last() {
    let cluster = with_full_logs("4s");
    let mut others = ["catalog", "gateway", "keeper"].map(|it| cluster.names(it)).concat();
    others.extend((1..6).map(|node| format!("storage-{node}")));
    cluster.launch(&others);
    wait_until("the latest pages have two copies", || {
        short(&cluster, 1..6, PAGES - 30..PAGES).is_empty()
    });
}
