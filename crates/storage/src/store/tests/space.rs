//! Full disks, and getting space back.

use std::sync::atomic::{AtomicBool, Ordering};

use futures::FutureExt;
use futures::future::try_join_all;
use keelhaul_model::chunk::Health;

use super::*;
use crate::store::sealed::Sealed;

/// Two spare or open segments for each commit queue, and the garbage that is let lie.
const FIXED_OVERHEAD: u64 = 2 * (512 + 32 + 16) * 1024 + (64 << 10);

/// Stores chunks until one is refused.
async fn fill(store: &Store, size: usize) -> Vec<Sample> {
    let mut samples = Vec::new();
    loop {
        let sample = Sample::new(samples.len() as u64, size);
        match sample.put(store, Epoch(1)).await {
            Ok(()) => samples.push(sample),
            Err(Error::Full) => {
                assert!(matches!(sample.read_all(store).await, Err(Error::Missing)));
                store.abandon(sample.draft());
                return samples;
            }
            Err(error) => panic!("{error}"),
        }
    }
}

#[tokio::test]
async fn a_fresh_store_takes_next_to_nothing() {
    let (disk, _store) = fresh();
    assert_eq!(disk.used_bytes(), 8192);
}

#[tokio::test]
async fn p2_f_churn_gives_its_space_back_while_reads_go_on() {
    for size in [9 * KIB, SMALL + 1] {
        let (disk, store) = fresh();
        let mut kept = Vec::new();
        let count = (4 << 20) / size as u64;
        for round in 0..6 {
            let samples: Vec<_> =
                (0..count).map(|n| Sample::new(round * count + n, size)).collect();
            try_join_all(samples.iter().map(|sample| sample.put(&store, Epoch(1)))).await.unwrap();
            let (keep, discard): (Vec<_>, Vec<_>) =
                samples.into_iter().zip(0..).partition(|s| s.1 % 3 == 0);
            kept.extend(keep.into_iter().map(|(sample, _)| sample));
            store
                .upkeep()
                .remove(ColumnId(0), discard.iter().map(|(s, _)| s.label.key).collect())
                .await
                .unwrap();

            let is_done = AtomicBool::new(false);
            let reclaiming = async {
                reclaim_all(&store).await;
                is_done.store(true, Ordering::Relaxed);
            };
            let reading = async {
                for sample in
                    kept.iter().rev().cycle().take_while(|_| !is_done.load(Ordering::Relaxed))
                {
                    sample.read_all(&store).await.unwrap();
                    tokio::task::yield_now().await;
                }
            };
            tokio::join!(reclaiming, reading);
            let live = store.upkeep().status().live_bytes;
            assert!(disk.used_bytes() <= live * 13 / 10 + FIXED_OVERHEAD, "{live} are live");
        }
        let store = cut_power(&disk, store);
        try_join_all(kept.iter().map(|sample| sample.read_all(&store))).await.unwrap();
        store.upkeep().drop_group(ColumnId(0), Epoch(1)).await.unwrap();
        reclaim_all(&store).await;
        assert_eq!((disk.used_bytes(), store.upkeep().status().used_bytes), (8192, 0));
    }
}

#[tokio::test]
async fn p2_f_blocks_that_were_open_at_a_crash_are_reclaimed() {
    let (disk, store) = fresh();
    let [sealed, unsealed] = [Sample::new(1, 300 * KIB), Sample::new(2, 4 << 20)];
    unsealed.append_all(&store).await.unwrap();
    sealed.put(&store, Epoch(1)).await.unwrap();
    let store = cut_power(&disk, store);
    reclaim_all(&store).await;
    assert!(disk.used_bytes() < 400 << 10);
    sealed.read_all(&store).await.unwrap();
}

#[tokio::test]
async fn p1_e_a_full_disk_refuses_and_can_restart_delete_and_write_again() {
    const LIMIT: u64 = 8 << 20;
    for (size, is_configured) in
        [(20 * KIB, true), (300 * KIB, true), (20 * KIB, false), (300 * KIB, false)]
    {
        let disk = SimulatedDisk::new(0);
        let capacity = if is_configured { LIMIT } else { u64::MAX };
        let store = ready(try_open(&disk, capacity).unwrap());
        if !is_configured {
            // Behind the store's back, so it has no reserve.
            disk.set_capacity(LIMIT);
        }
        let samples = fill(&store, size).await;
        assert_eq!(store.upkeep().status().health(), Health::Full);
        assert!(disk.used_bytes() <= LIMIT + (64 << 10));
        assert!(store.upkeep().status().live_bytes > LIMIT * 3 / 4);

        kill(&disk, store);
        if !is_configured {
            disk.set_capacity(disk.used_bytes());
        }
        let store = ready(try_open(&disk, capacity).unwrap());
        let every_other = samples.iter().step_by(2).map(|sample| sample.label.key);
        store.upkeep().remove(ColumnId(0), every_other.collect()).await.unwrap();
        for _ in 0..100 {
            let _ = store.reclaim().await;
        }
        for number in 0..(1 << 20) / size as u64 {
            Sample::new(10_000 + number, size).put(&store, Epoch(1)).await.unwrap();
        }
        let store = cut_power(&disk, store);
        for sample in samples.iter().skip(1).step_by(2) {
            sample.read_all(&store).await.unwrap();
        }
    }
}

#[tokio::test]
async fn a_restart_reads_the_tables_and_not_the_data() {
    let (disk, store) = fresh();
    for number in 0..60 {
        Sample::new(number, [200 * KIB, 900 * KIB][number as usize % 2])
            .put(&store, Epoch(1))
            .await
            .unwrap();
    }
    let before = disk.bytes_read();
    kill(&disk, store);
    let store = open(&disk);
    assert_eq!(store.upkeep().status().chunks, 60);
    assert!(disk.bytes_read() - before < store.upkeep().status().live_bytes / 10);
}

/// A power cut may take the marks that say which segments were closed, and then the last batch of
/// each is checked. That is much of a test's tiny segments, so here the chunks are smaller.
#[tokio::test]
async fn a_restart_after_a_power_cut_reads_little_more() {
    let (disk, store) = fresh();
    for number in 0..60 {
        let sample = Sample::new(number, [20 * KIB, 900 * KIB][number as usize % 2]);
        sample.put(&store, Epoch(1)).await.unwrap();
    }
    let before = disk.bytes_read();
    let store = cut_power(&disk, store);
    assert_eq!(store.upkeep().status().chunks, 60);
    assert!(disk.bytes_read() - before < store.upkeep().status().live_bytes / 10);
}

/// Reclaims as the node's chore does, which goes on after a failure.
async fn reclaim_patiently(store: &Store) {
    for _ in 0..200 {
        let _ = store.reclaim().await;
    }
}

#[tokio::test]
async fn p1_e_deleting_a_few_of_a_full_disks_small_chunks_makes_room() {
    let disk = SimulatedDisk::new(0);
    let store = ready(try_open(&disk, 48 << 20).unwrap());
    let samples = fill(&store, 8 * KIB).await;
    let few = samples.iter().step_by(14).map(|sample| sample.label.key);
    store.upkeep().remove(ColumnId(0), few.collect()).await.unwrap();
    reclaim_patiently(&store).await;
    Sample::new(100_000, 1 << 20).put(&store, Epoch(1)).await.unwrap();
}

#[tokio::test]
async fn p1_e_deleting_makes_room_although_another_program_has_taken_the_reserve() {
    let disk = SimulatedDisk::new(0);
    let store = ready(try_open(&disk, 16 << 20).unwrap());
    let samples = fill(&store, 20 * KIB).await;
    drop(store);
    disk.set_capacity(disk.used_bytes());
    let store = open(&disk);
    let (deleted, kept): (Vec<_>, Vec<_>) = samples.iter().zip(0..).partition(|it| it.1 % 4 == 0);
    let deleted = deleted.iter().map(|(sample, _)| sample.label.key);
    store.upkeep().remove(ColumnId(0), deleted.collect()).await.unwrap();
    reclaim_patiently(&store).await;
    Sample::new(100_000, 1 << 20).put(&store, Epoch(1)).await.unwrap();
    let store = cut_power(&disk, store);
    try_join_all(kept.iter().map(|(sample, _)| sample.read_all(&store))).await.unwrap();
}

#[tokio::test]
async fn p1_e_a_disk_with_no_free_block_drops_a_group_and_keeps_its_epoch() {
    let (disk, store) = fresh();
    Sample::new(1, 20 * KIB).put(&store, Epoch(1)).await.unwrap();
    drop(store);
    disk.set_capacity(disk.used_bytes());
    let store = open(&disk);
    store.upkeep().drop_group(ColumnId(0), Epoch(2)).await.unwrap();
    let store = cut_power(&disk, store);
    assert_eq!(store.upkeep().status().chunks, 0);
    let late = Sample::new(2, KIB).put(&store, Epoch(1)).await;
    assert!(matches!(late, Err(Error::StaleEpoch { .. } | Error::Full)), "{late:?}");
    assert!(store.check_epoch(&Sample::new(2, KIB).label, Epoch(1)).is_err());
}

#[tokio::test]
async fn p1_e_a_full_disk_that_copies_on_write_drops_groups_and_keeps_its_ballast_from_new_chunks()
{
    let disk = SimulatedDisk::new(0);
    let ballasted = crate::disk::BallastedDisk::new(Arc::new(disk.clone()), is_data_file);
    let open = || ready(Store::open(Arc::new(ballasted.clone()), &options(TINY_FILES)).unwrap());
    let store = open();
    store.fill_ballast(ballasted.clone()).await.unwrap();
    disk.copy_on_write();
    let ballast = || disk.names().unwrap().iter().filter(|name| name.starts_with('.')).count();
    let (whole, mut samples) = (ballast(), [1, 2, 3].map(|number| Sample::new(number, 20 * KIB)));
    for (sample, column) in samples.iter_mut().zip(0..2) {
        sample.label.column = ColumnId(column);
        sample.put(&store, Epoch(1)).await.unwrap();
    }
    // A spare segment that is still being made would take some of the room that the test counts.
    drop(store);
    let store = open();
    store.core.remove_empty_segments().unwrap();
    disk.set_capacity(disk.used_bytes());
    assert!(matches!(samples[2].put(&store, Epoch(1)).await, Err(Error::Full)));
    assert_eq!(ballast(), whole);

    // The other program takes what each has left over.
    store.upkeep().drop_group(ColumnId(0), Epoch(2)).await.unwrap();
    disk.set_capacity(disk.used_bytes());
    samples[1].remove(&store).await.unwrap();
    assert_eq!(ballast(), whole - 2);

    disk.set_capacity(1 << 30);
    store.fill_ballast(ballasted).await.unwrap();
    assert_eq!(ballast(), whole);
    let store = cut_power(&disk, store);
    assert_eq!(store.upkeep().status().chunks, 0);
    assert!(store.check_epoch(&samples[0].label, Epoch(1)).is_err());
}

#[tokio::test]
async fn p1_e_garbage_goes_before_the_disk_is_full() {
    // With garbage of 15% of the live bytes, this disk would be full.
    let disk = SimulatedDisk::new(0);
    let store = ready(try_open(&disk, 64 << 20).unwrap());
    let sample = |number| Sample::new(number, 1 << 20);
    for number in 0..56 {
        sample(number).put(&store, Epoch(1)).await.unwrap();
    }
    for number in 0..12 {
        sample(4 * number).remove(&store).await.unwrap();
        sample(100 + number).put(&store, Epoch(1)).await.unwrap();
        assert_eq!(store.upkeep().status().health(), Health::Good, "after {number} overwrites");
        reclaim_all(&store).await;
    }
}

#[tokio::test]
async fn p5_l_the_index_stays_within_the_budget_and_a_full_one_loses_nothing() {
    let disk = SimulatedDisk::new(0);
    let open = |budget| {
        let options = Options { budget, ..options(TINY_FILES) };
        ready(Store::open(Arc::new(disk.clone()), &options).unwrap())
    };
    let (budget, smaller) = (Budget::new(64 << 10), Budget::new(16 << 10));
    let empty_table = |budget: &Budget| {
        let _table = OpenChunks::new(budget).unwrap();
        budget.usage().overhead
    };
    let (table, smaller_table) = (empty_table(&budget), empty_table(&smaller));
    let store = open(&budget);
    let mut samples = Vec::new();
    let refused = loop {
        assert!(samples.len() * size_of::<Sealed>() <= 64 << 10, "it has outgrown the budget");
        let sample = Sample::new(samples.len() as u64, 10);
        match sample.put(&store, Epoch(1)).await {
            Ok(()) => samples.push(sample),
            Err(error) => break error,
        }
    };
    assert!(matches!(refused, Error::IndexFull));
    assert_eq!(budget.usage().overhead - table, 32 << 10);

    drop(store);
    let store = open(&smaller);
    assert_eq!(store.upkeep().status().health(), Health::Full);
    for sample in &samples {
        sample.read_all(&store).await.unwrap();
        sample.remove(&store).await.unwrap();
    }
    assert_eq!(
        smaller.usage().overhead - smaller_table,
        4 << 10,
        "only the write buffers are left"
    );
    samples[0].put(&store, Epoch(1)).await.unwrap();
}

#[tokio::test]
async fn p5_g_pages_that_fill_the_budget_do_not_stop_the_appends_that_would_free_them() {
    // The first makes the table of open chunks grow, and the second the index.
    for (is_sealed, chunks) in [(false, 500), (true, 1000)] {
        let budget = Budget::new(2 << 20);
        let options = Options { budget: &budget, ..options(TINY_FILES) };
        let store = ready(Store::open(Arc::new(SimulatedDisk::new(0)), &options).unwrap());
        let link = budget.account("gateway");
        let pages = Vec::from_iter(std::iter::from_fn(|| link.child().lease(1).now_or_never()));
        for sample in (0..chunks).map(|number| Sample::new(number, 10)) {
            let outcome = match is_sealed {
                true => sample.put(&store, Epoch(1)).await,
                false => sample.append(&store, 0..1).await,
            };
            assert!(outcome.is_ok(), "{outcome:?} beside {} pages, in {budget:?}", pages.len());
        }
    }
}

#[tokio::test]
async fn p1_e_a_disk_with_no_free_block_keeps_its_first_notes() {
    use keelhaul_model::note::{Author, Keep, Note};

    let (disk, store) = fresh();
    store.reserve_room_for_notes().unwrap();
    disk.set_capacity(disk.used_bytes());
    for shard in 0..1000 {
        let ticket = store.ask_for_note(Author { shard, ..Author::default() }).ticket;
        store
            .keep_note(Keep { ticket, note: Some(Note::default()), ..Keep::default() })
            .await
            .unwrap();
    }
    assert_eq!(cut_power(&disk, store).upkeep().status().notes.len(), 1000);
}

#[tokio::test]
async fn deleting_one_chunk_in_eight_frees_memory_of_the_index() {
    let (_disk, store) = fresh();
    let samples = Vec::from_iter((0..2000).map(|number| Sample::new(number, 1)));
    for sample in &samples {
        sample.put(&store, Epoch(1)).await.unwrap();
    }
    let before = store.core.index.read().bytes();
    for sample in samples.iter().step_by(8) {
        sample.remove(&store).await.unwrap();
    }
    assert!(store.core.index.read().bytes() < before - before / 16);
}

#[test]
fn p5_g_previews_leave_room_for_the_chunks_of_other_uploads() {
    let table = OpenChunks::new(&Budget::new(32 << 20)).unwrap();
    let tenant = RequestContext::default().tenant;
    for sample in (1..1000).map(|number| Sample::new(number, 0)) {
        let preview = open::Preview { number: 0, checksum: 0, bytes: [0; 16_000].into() };
        _ = table.set_preview(sample.draft(), tenant, sample.label.position, preview);
    }
    let other = Sample::new(0, 0);
    table.reserve(other.draft(), tenant, other.label.position, 16).unwrap();
    assert!(!table.is_crowded());
}
