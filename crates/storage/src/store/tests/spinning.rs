//! What a store does differently on a spinning disk.

use std::sync::atomic::Ordering::Relaxed;

use keelhaul_model::units::{Rate, Size};

use super::*;
use crate::disk::{Throttle, ThrottledDisk};

/// The throttle is only for its page cache.
fn spinning(disk: &SimulatedDisk, is_spinning: bool) -> Store {
    let throttle =
        Throttle { operations: 1_000_000.try_into().unwrap(), rate: Rate(0), cache: Size::mib(64) };
    let disk = Arc::new(ThrottledDisk::new(Arc::new(disk.clone()), throttle));
    let store = ready(Store::open(disk, &options(Tuning::default())).unwrap());
    store.core.is_spinning.store(is_spinning, Relaxed);
    store
}

#[tokio::test]
async fn a_slow_download_seeks_once_for_many_blocks() {
    for (is_spinning, seeks) in [(false, 64), (true, 2)] {
        let (store, sample) =
            (spinning(&SimulatedDisk::new(0), is_spinning), Sample::new(1, 1 << 20));
        for first in (0..64).step_by(16) {
            sample.append(&store, first..first + 16).await.unwrap();
        }
        sample.seal(&store, Epoch(1)).await.unwrap();
        for block in 0..64 {
            sample.read(&store, block..block + 1).await.unwrap();
        }
        assert_eq!(store.metrics().cache_misses.get(), seeks);
    }
}

#[tokio::test]
async fn only_a_spinning_disk_keeps_a_cell_in_the_page_cache_after_its_first_read() {
    for (is_spinning, misses) in [(false, [1, 2, 2]), (true, [1, 1, 1])] {
        let (store, sample) =
            (spinning(&SimulatedDisk::new(0), is_spinning), Sample::new(1, 1 << 20));
        for first in (0..64).step_by(16) {
            sample.append(&store, first..first + 16).await.unwrap();
        }
        sample.seal(&store, Epoch(1)).await.unwrap();
        for so_far in misses {
            sample.read(&store, 16..32).await.unwrap();
            assert_eq!(store.metrics().cache_misses.get(), so_far);
        }
    }
}

#[tokio::test]
async fn beside_reads_seals_share_a_few_syncs_a_second() {
    let disk = SimulatedDisk::new(0);
    let store = spinning(&disk, true);
    Sample::new(99, SMALL + 1).put(&store, Epoch(1)).await.unwrap();
    let samples = Vec::from_iter((0..10).map(|number| Sample::new(number, SMALL + 1)));
    let (started, before) = (std::time::Instant::now(), disk.syncs());
    let put = async |(sample, number): (&Sample, u64)| {
        tokio::time::sleep(Duration::from_millis(40 * number)).await;
        store.metrics().cache_misses.inc();
        sample.put(&store, Epoch(1)).await
    };
    futures::future::try_join_all(samples.iter().zip(0..).map(put)).await.unwrap();
    let rounds = started.elapsed().as_millis() as u64 / 500 + 2;
    assert!(disk.syncs() - before <= 10 + rounds, "the heap is synced once a round");
}

#[tokio::test]
async fn p4_f_the_scrubber_finds_damage_among_blocks_that_it_reads_together() {
    let disk = SimulatedDisk::new(0);
    let (store, samples) =
        (spinning(&disk, true), [1, 2, 3, 4].map(|it| Sample::new(it, 400 * KIB)));
    for sample in &samples {
        sample.put(&store, Epoch(1)).await.unwrap();
    }
    let (name, offset) = disk.find(&samples[2].blocks[7].0[..32]);
    disk.set_unreadable(&name, offset, true);
    crate::chores::scrub_once(&store, u64::MAX, Duration::ZERO).await.unwrap();
    let damaged = list(&store, ColumnId(0)).await.into_iter().map(|holding| holding.damaged);
    assert!(damaged.eq([false, false, true, false]));
}
