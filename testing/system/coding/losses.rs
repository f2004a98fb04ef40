//! What can be read when pieces are missing, slow or wrong, and what the cluster says about it.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use keelhaul_client::{Client, Config};
use keelhaul_lab::harness::{BUCKET, Harness, has_problem, held_bytes};
use keelhaul_lab::{MIB, files_under, random_bytes, wait_until};

use crate::{BLOCK, CELL, nodes, save, storage, verify_ranges};

/// Every size at which the geometry of a scheme with `k` pieces of data changes, and a byte each way.
fn boundaries(k: usize) -> BTreeSet<usize> {
    let (stripe, chunk) = (k * CELL, 32 * MIB / (k * CELL) * k * CELL);
    let edges = [CELL, CELL + BLOCK, stripe - BLOCK, stripe, stripe + k * BLOCK, 2 * stripe];
    let sizes = edges.into_iter().flat_map(|edge| [edge - 1, edge, edge + 1]);
    sizes.chain([stripe + 9 * BLOCK, chunk, chunk + 1, chunk + CELL + 1]).collect()
}

fn sizes_survive_the_loss_of_all_parity(k: usize, m: usize) {
    let cluster = Harness::start_unhedged(nodes(k + m + 1));
    let sizes = boundaries(k);
    save(&cluster, "edge", sizes.iter().copied());
    let (coded, total) = (sizes.range(CELL + 1..).sum::<usize>(), sizes.iter().sum::<usize>());
    assert_eq!(cluster.coded_bytes(), coded);
    let status = cluster.wait_status("it is healthy", |status| status["healthy"] == true);
    assert_eq!(status["scheme"], format!("{k}+{m}"));
    assert_eq!((&status["coded_bytes"], &status["bytes"]), (&coded.into(), &total.into()));
    let at_rest = held_bytes(&status) as f64 / total as f64;
    assert!((1.5..1.53).contains(&at_rest), "{at_rest}");

    let verify = || {
        cluster.verify();
        sizes
            .iter()
            .filter(|size| **size < 4 * MIB)
            .for_each(|&size| verify_ranges(&cluster, "edge", size));
    };
    verify();
    // Three failures may take all the copies of something small.
    if m > 2 {
        for size in [CELL - 1, CELL] {
            cluster.delete(&format!("edge/{size}"));
        }
    }
    (0..m).for_each(|node| cluster.wipe(&storage(node)));
    cluster.verify();
    sizes
        .iter()
        .filter(|size| (CELL + 1..4 * MIB).contains(size))
        .for_each(|&size| verify_ranges(&cluster, "edge", size));
    assert!(cluster.gateway_metric("decoded_reads_total") > 0);
}

#[test]
fn p1_g_every_boundary_of_4_plus_2_reads_back_with_and_without_two_nodes() {
    sizes_survive_the_loss_of_all_parity(4, 2);
}

#[test]
fn p1_g_every_boundary_of_6_plus_3_reads_back_with_and_without_three_nodes() {
    sizes_survive_the_loss_of_all_parity(6, 3);
}

/// Takes away each set of `lost` nodes in turn. Then destroys two sets for good, with a repair between.
fn any_nodes_can_go(count: usize, lost: u32) {
    let cluster = Harness::start(nodes(count).set("storage.node.threads=1"));
    let log = cluster.node("gateway-0").log;
    let has_lost_a_link = || fs::read_to_string(&log).unwrap().contains("storage link is down");
    for size in (1..=8).map(|n| CELL + n * 47_111) {
        // An upload that is held up is kept as three copies, which three failures may take.
        wait_until("it is saved as a coded chunk", || {
            let (before, began) = (cluster.coded_bytes(), Instant::now());
            save(&cluster, "objects", [size]);
            // These are all the excuses that O-92 and O-93 give a lone upload.
            let is_excused = began.elapsed() >= Duration::from_millis(100) || has_lost_a_link();
            let is_coded = cluster.coded_bytes() - before == size;
            assert!(is_coded || is_excused, "a burst of {size} bytes was kept as copies");
            is_coded
        });
    }
    cluster.wait_healthy();
    cluster.stop_repair();
    let sets: Vec<_> = (0u32..1 << count).filter(|set| set.count_ones() == lost).collect();
    let mut down = 0;
    for set in sets {
        for node in (0..count).filter(|node| (set ^ down) >> node & 1 == 1) {
            if set >> node & 1 == 1 {
                cluster.kill(&storage(node))
            } else {
                cluster.start_node(&storage(node))
            }
        }
        down = set;
        cluster.verify();
    }
    for first in [0, lost as usize] {
        cluster.start_all();
        cluster.wait_healthy();
        (first..first + lost as usize).for_each(|node| cluster.wipe(&storage(node)));
        cluster.verify();
    }
}

#[test]
fn p1_b_any_two_of_seven_nodes_can_go_at_once() {
    any_nodes_can_go(7, 2);
}

#[test]
fn p1_b_any_three_of_ten_nodes_can_go_at_once() {
    any_nodes_can_go(10, 3);
}

#[test]
fn p5_e_a_paused_node_is_decoded_around() {
    let cluster = Harness::start(nodes(7));
    save(&cluster, "objects", (1..=12).map(|n| n * CELL + n));
    cluster.wait_healthy();
    cluster.stop_repair();
    cluster.verify();
    cluster.pause("storage-3");
    let (decoded, failed) = ("decoded_reads_total", "failed_replica_reads_total");
    let before = cluster.gateway_metric(decoded);
    cluster.verify();
    assert!(cluster.gateway_metric(decoded) > before);
    assert_eq!(cluster.gateway_metric(failed), 0, "a read waited until the link was given up");
}

/// Flips a bit of this block of a body, on whichever node has it.
fn damage(cluster: &Harness, block: &[u8]) {
    let files = cluster.nodes().into_iter().filter(|node| node.role == "storage");
    let heaps = files.flat_map(|node| files_under(&node.data_dir));
    for path in heaps.filter(|path| path.extension().is_some_and(|it| it == "heap")) {
        if let Some(slot) =
            fs::read(&path).unwrap_or_default().chunks(BLOCK).position(|slot| slot == block)
        {
            let file = fs::File::options().write(true).open(path).unwrap();
            file.write_all_at(&[!block[99]], (slot * BLOCK + 99) as u64).unwrap();
            return file.sync_all().unwrap();
        }
    }
    panic!("no node has the block");
}

#[test]
fn p4_f_every_piece_of_data_may_be_damaged_if_no_row_is_beyond_repair() {
    let cluster = Harness::start_unhedged(nodes(7));
    save(&cluster, "objects", [MIB]);
    cluster.wait_healthy();
    cluster.stop_repair();
    let whole = random_bytes(MIB as u64, MIB);
    for (piece, row) in [(0, 3), (1, 3), (2, 9), (3, 9), (0, 15)] {
        damage(&cluster, &whole[piece * CELL + row * BLOCK..][..BLOCK]);
    }
    cluster.verify();

    cluster.start_all();
    cluster.wait_healthy();
    assert_eq!(cluster.keeper_metric("repaired_chunks_total"), 4.0);
    let failed = cluster.gateway_metric("failed_replica_reads_total");
    cluster.verify();
    assert_eq!(cluster.gateway_metric("failed_replica_reads_total"), failed);
}

#[cfg(debug_assertions)]
#[test]
fn p4_f_parity_that_was_computed_wrongly_is_found_and_computed_again() {
    let cluster = Harness::start_unhedged(nodes(7).set("storage.scrub_pause=100ms"));
    cluster.set_env("gateway-0", "KEELHAUL_DEFECT", "dirty-parity");
    cluster.restart("gateway-0");
    cluster.start_all();
    // One chunk, of so many stripes that most have their parity in pages that have been used before.
    save(&cluster, "objects", [24 * MIB]);
    wait_until("both pieces of parity are replaced", || {
        cluster.keeper_metric("repaired_chunks_total") >= 2.0
    });
    cluster.wait_healthy();
    cluster.stop_repair();
    (0..2).for_each(|node| cluster.wipe(&storage(node)));
    cluster.verify();
}

#[test]
fn p1_h_objects_with_too_few_different_pieces_are_named_and_no_others() {
    exactly_the_unreadable_are_named(7, 3, CELL);
}

/// In 6+3, the last piece of data of a chunk of 19 blocks is empty.
#[test]
fn p1_h_an_empty_piece_is_not_needed_to_read_or_repair_its_chunk() {
    exactly_the_unreadable_are_named(10, 4, 18 * BLOCK);
}

/// Wipes more of `count` nodes than objects of just over `size` are sure to survive.
fn exactly_the_unreadable_are_named(count: usize, wiped: usize, size: usize) {
    let cluster = Harness::start(nodes(count));
    save(&cluster, "objects", (1..=40).map(|n| size + n));
    cluster.wait_healthy();
    (0..wiped).for_each(|node| cluster.wipe(&storage(node)));
    cluster.start_all();
    let status = cluster.wait_status("the audit has ended", |status| {
        has_problem(status, "too few pieces") && status["problems"].as_array().unwrap().len() == 1
    });
    let lost = status["lost_objects"].as_array().unwrap().iter();
    let lost: BTreeSet<_> = lost.map(|it| it["name"].as_str().unwrap().to_owned()).collect();
    assert!((1..40).contains(&lost.len()), "{status:#}");

    let mut config = Config::load(cluster.client_config()).unwrap();
    config.timeout = std::time::Duration::from_secs(2);
    let impatient = cluster.runtime.block_on(async { Client::new(config) }).unwrap();
    let reads = lost.iter().map(async |name| {
        let read = async { impatient.get(BUCKET, name, Default::default()).await?.bytes().await };
        assert!(read.await.is_err(), "{name} is not lost");
    });
    cluster.runtime.block_on(futures::future::join_all(reads));
    lost.iter().for_each(|name| cluster.delete(name));
    cluster.verify();
    cluster.wait_healthy();
    // The rest have been repaired, so they survive as many losses as a new object would.
    cluster.stop_repair();
    (count - wiped + 1..count).for_each(|node| cluster.wipe(&storage(node)));
    cluster.verify();
}
