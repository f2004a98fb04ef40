//! The logs of successions, once they are full.

use std::fs;

use keelhaul_lab::Cluster;
use keelhaul_model::checksum::crc32c;

const PAGE_BYTES: usize = 4000;
/// Two copies of so many fill six logs of 1 MiB.
const PAGES: usize = 720;

/// As a log has it.
fn frame(number: usize) -> Vec<u8> {
    let page = format!("{number:04}").repeat(PAGE_BYTES / 4).into_bytes();
    [&(PAGE_BYTES as u32).to_be_bytes(), &page[..], &crc32c(&page).to_be_bytes()].concat()
}

#[test]
fn a_drain_keeps_both_copies_of_the_latest_pages() {
    let cluster = Cluster::builder().gateways(1).storage(6).catalog_shards(1);
    let cluster = cluster.set("storage.capacity=1GiB").start();
    cluster.wait_healthy();
    let folders = [0, 1, 2, 3, 4, 5].map(|n| cluster.node(&format!("storage-{n}")).data_dir);
    cluster.kill_all();
    for (node, folder) in folders.iter().enumerate() {
        let is_own = |page: &usize| [page % 6, (page + 1 + page / 6 % 5) % 6].contains(&node);
        let frames = Vec::from_iter((0..PAGES).filter(is_own).map(frame));
        for (number, frames) in frames.chunks(16).enumerate() {
            fs::write(folder.join(format!("successions-{number}")), frames.concat()).unwrap();
        }
    }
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

    let logs = Vec::from_iter(folders[..3].iter().map(|folder| {
        let files = fs::read_dir(folder).unwrap().map(Result::unwrap);
        let files = files.filter(|it| it.file_name().to_string_lossy().starts_with("successions-"));
        Vec::from_iter(files.flat_map(|it| fs::read(it.path()).unwrap()))
    }));
    for page in PAGES - 30..PAGES {
        let frame = frame(page);
        let holders = logs.iter().filter(|log| log.chunks(frame.len()).any(|it| it == frame));
        assert!(holders.count() >= 2, "page {page}");
    }
}
