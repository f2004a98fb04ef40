//! Flipped bits, unreadable sectors and missing files.

use keelhaul_model::chunk::Health;

use super::*;
use crate::disk::{Mode, Reach};

/// Stores chunks one after another, so that each has a batch of its own.
async fn stock(store: &Store, size: usize) -> Vec<Sample> {
    let samples: Vec<_> = (1..=3).map(|number| Sample::new(number, size)).collect();
    for sample in &samples {
        sample.put(store, Epoch(1)).await.unwrap();
    }
    samples
}

fn flip_near(disk: &SimulatedDisk, bytes: &[u8], distance: usize) {
    let (name, offset) = disk.find(bytes);
    disk.flip(&name, offset + distance);
}

async fn scrub(store: &Store) {
    let mut pass = store.begin_scrub();
    while let Some((rest, _)) = store.scrub(pass).await.unwrap() {
        pass = rest;
    }
}

fn counts(store: &Store) -> (u64, u64) {
    (store.upkeep().status().chunks, store.upkeep().status().damaged_chunks)
}

#[tokio::test]
async fn p4_f_a_flipped_bit_is_never_served_and_a_good_copy_replaces_it() {
    for size in [40 * KIB, 400 * KIB] {
        let (disk, store) = fresh();
        let victim = &stock(&store, size).await[1];
        flip_near(&disk, &victim.blocks[1].0[..32], 1000);
        assert!(matches!(victim.read_all(&store).await, Err(Error::Damaged)));
        victim.read(&store, 2..3).await.unwrap();
        assert_eq!(counts(&store), (2, 1));
        assert_eq!(store.upkeep().status().damage[0].id, Some(victim.label.key.into()));
        assert!(list(&store, ColumnId(0)).await[1].damaged);
        assert!(matches!(victim.seal(&store, Epoch(1)).await, Err(Error::Incomplete)));

        victim.put(&store, Epoch(1)).await.unwrap();
        assert_eq!(counts(&store), (3, 0));
        let store = cut_power(&disk, store);
        victim.read_all(&store).await.unwrap();
    }
}

#[tokio::test]
async fn p4_f_the_scrubber_finds_damage_in_any_part_of_a_chunk() {
    for (size, part) in [40 * KIB, 1500 * KIB].into_iter().flat_map(|s| (0..4).map(move |p| (s, p)))
    {
        let (disk, store) = fresh();
        let victim = &stock(&store, size).await[1];
        scrub(&store).await;
        assert_eq!(counts(&store), (3, 0));
        let name = victim.label.owner.name.as_bytes();
        match part {
            0 => flip_near(&disk, &victim.label.key.0, 25),
            1 => flip_near(&disk, name, 0),
            2 => flip_near(&disk, name, name.len() + 11),
            _ => flip_near(&disk, &victim.blocks.last().unwrap().0[..32], 99),
        }
        scrub(&store).await;
        assert_eq!(counts(&store), (2, 1), "size {size}, part {part}");
    }
}

#[tokio::test]
async fn a_damaged_entry_is_not_the_end_of_its_segment() {
    let (disk, store) = fresh();
    let samples = stock(&store, KIB).await;
    kill(&disk, store);
    flip_near(&disk, &samples[0].label.key.0, 3);
    let store = open(&disk);
    assert!(matches!(samples[0].read_all(&store).await, Err(Error::Missing)));
    samples[1].read_all(&store).await.unwrap();
    samples[2].read_all(&store).await.unwrap();
    assert_eq!(store.metrics().damage_found.get(), 1);
}

#[tokio::test]
async fn a_bad_last_record_is_torn_after_a_crash_and_damaged_after_a_clean_stop() {
    for (crashes, expected) in [(true, (2, 0)), (false, (2, 1))] {
        let (disk, store) = fresh();
        let samples = stock(&store, KIB).await;
        if crashes {
            kill(&disk, store)
        } else {
            drop(store)
        }
        flip_near(&disk, &samples[2].blocks[0].0[..32], 0);
        let store = open(&disk);
        assert!(samples[2].read_all(&store).await.is_err());
        assert_eq!(counts(&store), expected);
    }
}

#[tokio::test]
async fn deleting_a_chunk_with_a_damaged_table_frees_nobody_elses_blocks() {
    let (disk, store) = fresh();
    let samples = stock(&store, 17 * BLOCK_SIZE).await;
    // This bit turns the victim's slot 16, which holds its block 4, into its neighbour's slot 20.
    let name = samples[0].label.owner.name.as_bytes();
    flip_near(&disk, name, name.len() + 4 * 12 + 11);
    samples[0].remove(&store).await.unwrap();
    store.core.space.note_refusal();
    reclaim_all(&store).await;
    samples[1].read_all(&store).await.unwrap();
}

#[tokio::test]
async fn chunks_whose_heap_file_is_gone_do_not_count_as_copies() {
    let (disk, store) = fresh();
    let samples = stock(&store, 400 * KIB).await;
    drop(store);
    disk.remove(&disk.find(&samples[0].blocks[0].0[..32]).0).unwrap();
    let store = open(&disk);
    assert_eq!(counts(&store), (0, 3));
    samples[0].put(&store, Epoch(1)).await.unwrap();
    samples[1].remove(&store).await.unwrap();
    assert_eq!(counts(&store), (1, 1));
}

#[tokio::test]
async fn an_unreadable_sector_of_a_table_costs_only_the_entries_in_its_page() {
    let (disk, store) = fresh();
    let samples: Vec<_> = (1..=100).map(|number| Sample::new(number, 40)).collect();
    for sample in &samples {
        sample.put(&store, Epoch(1)).await.unwrap();
    }
    drop(store);
    let (name, offset) = disk.find(&samples[0].label.key.0);
    disk.set_unreadable(&name, offset, true);
    let store = open(&disk);
    assert_eq!((counts(&store), store.metrics().damage_found.get()), ((36, 0), 64));
    assert_eq!(store.upkeep().status().unreadable_files, 1);
    samples[99].read_all(&store).await.unwrap();

    // This is what repair does.
    samples[0].put(&store, Epoch(1)).await.unwrap();
    samples[0].read_all(&cut_power(&disk, store)).await.unwrap();
}

/// The error may come from a cable, and this copy may be the last.
#[tokio::test]
async fn nothing_is_reclaimed_that_an_unreadable_sector_may_name() {
    for (size, is_in_table) in [(KIB, true), (400 * KIB, true), (400 * KIB, false)] {
        let (disk, store) = fresh();
        let samples = stock(&store, size).await;
        drop(store);
        let Label { key, owner, .. } = &samples[0].label;
        let (name, offset) = disk.find(if is_in_table { &key.0 } else { owner.name.as_bytes() });
        disk.set_unreadable(&name, offset, true);
        let store = open(&disk);
        assert!(samples[0].read_all(&store).await.is_err());
        store.core.space.note_refusal();
        reclaim_all(&store).await;

        // Not a power cut, which could undo the reclaiming.
        drop(store);
        disk.set_unreadable(&name, offset, false);
        let store = open(&disk);
        assert_eq!(store.upkeep().status().unreadable_files, 0);
        for sample in &samples {
            sample.read_all(&store).await.unwrap();
        }
    }
}

/// Two groups each get, and lose, `churn` chunks between two steps of the scrubber. The store never
/// holds more than 500, which is eight steps' worth. Says how many of two damaged chunks, one in
/// each group, have been found after a hundred steps.
async fn damage_found_beside_writes(churn: u64) -> u64 {
    let (disk, store) = fresh();
    let in_column = |number, column| {
        let mut sample = Sample::new(number, 64);
        sample.label.column = ColumnId(column);
        sample
    };
    for column in 0..2 {
        let victim = in_column(column.into(), column);
        victim.put(&store, Epoch(1)).await.unwrap();
        flip_near(&disk, &victim.blocks[0].0[..32], 0);
    }
    let (mut pass, mut next) = (store.begin_scrub(), 2);
    let mut last: [Vec<ChunkKey>; 2] = Default::default();
    for _ in 0..100 {
        for column in 0..2 {
            let new = Vec::from_iter((next..next + churn).map(|number| in_column(number, column)));
            next += churn;
            let puts = new.iter().map(|sample| sample.put(&store, Epoch(1)));
            futures::future::try_join_all(puts).await.unwrap();
            let keys = new.iter().map(|sample| sample.label.key).collect();
            let old = std::mem::replace(&mut last[column as usize], keys);
            store.upkeep().remove(ColumnId(column), old).await.unwrap();
        }
        pass = match store.scrub(pass).await.unwrap() {
            Some((rest, _)) => rest,
            None => store.begin_scrub(),
        };
    }
    counts(&store).1
}

#[tokio::test]
async fn p4_f_the_scrubber_gets_round_every_group_however_fast_new_chunks_come() {
    assert_eq!(damage_found_beside_writes(40).await, 2, "the control: writes are the slower");
    assert_eq!(damage_found_beside_writes(80).await, 2, "writes are the faster");
}

/// Makes one read of a sound chunk fail, which marks it as damaged.
async fn misread_once(disk: &SimulatedDisk, store: &Store, victim: &Sample) {
    let (name, offset) = disk.find(&victim.blocks[1].0[..32]);
    disk.set_unreadable(&name, offset, true);
    assert!(matches!(victim.read_all(store).await, Err(Error::Damaged)));
    disk.set_unreadable(&name, offset, false);
}

#[tokio::test]
async fn p1_b_a_copy_that_was_misread_outlasts_a_replacement_that_fails_at_any_step() {
    for size in [40 * KIB, 400 * KIB] {
        for (fault, step) in (0..16).flat_map(|n| [(Fault::Error, n), (Fault::Halt, n)]) {
            let disk = SimulatedDisk::new(step.into());
            let store = open(&disk);
            let victim = &stock(&store, size).await[1];
            misread_once(&disk, &store, victim).await;
            disk.plan(fault, step);
            let _ = victim.put(&store, Epoch(1)).await;
            let store = cut_power(&disk, store);
            let read = victim.read_all(&store).await;
            assert!(read.is_ok(), "{read:?}, with {size} bytes and a fault at step {step}");
        }
    }
}

#[tokio::test]
async fn p1_b_of_a_damaged_copy_and_its_replacement_only_the_good_one_is_ever_found_again() {
    for size in [40 * KIB, 400 * KIB] {
        for (step, deletes) in (0..16).flat_map(|n| [(n, false), (n, true)]) {
            let disk = SimulatedDisk::new(step.into());
            let store = open(&disk);
            let victim = &stock(&store, size).await[1];
            flip_near(&disk, &victim.blocks[1].0[..32], 1000);
            assert!(victim.read_all(&store).await.is_err());
            disk.plan(Fault::Error, step);
            let is_replaced = victim.put(&store, Epoch(1)).await.is_ok();
            disk.resume();
            if deletes {
                victim.remove(&store).await.unwrap();
            }
            let read = victim.read_all(&cut_power(&disk, store)).await;
            let is_right = if deletes { matches!(read, Err(Error::Missing)) } else { read.is_ok() };
            assert!(is_right || !is_replaced, "{read:?}, with {size} bytes at step {step}");
        }
    }
}

#[tokio::test]
async fn p1_h_chunks_beyond_the_end_of_a_segment_that_was_cut_short_do_not_count_as_copies() {
    let (disk, store) = fresh();
    let samples = stock(&store, KIB).await;
    drop(store);
    // The first record is the last in its file.
    let (name, offset) = disk.find(&samples[0].blocks[0].0[..32]);
    let kept = disk.open(&name, Mode::Existing).unwrap().read_vec(0, offset, Reach::Device);
    disk.open(&name, Mode::Create).unwrap().write_slice(&kept.unwrap(), 0).unwrap();
    assert_eq!(counts(&open(&disk)), (2, 1));
}

#[tokio::test]
async fn p1_b_one_error_during_a_start_costs_nothing() {
    for step in 0..6 {
        let (disk, store) = fresh();
        let samples = stock(&store, 400 * KIB).await;
        drop(store);
        disk.plan(Fault::Error, step);
        samples[0].read_all(&open(&disk)).await.unwrap();
    }
}

#[tokio::test]
async fn p1_c_a_disk_that_has_turned_read_only_can_be_listed_and_read() {
    let (disk, store) = fresh();
    let samples = stock(&store, 400 * KIB).await;
    disk.turn_read_only();
    assert_eq!(list(&store, ColumnId(0)).await.len(), 3);
    samples[0].read_all(&store).await.unwrap();
}

#[tokio::test]
async fn p1_c_a_store_that_opens_on_a_read_only_disk_reads_and_vouches_for_nothing() {
    let (disk, store) = fresh();
    let samples = stock(&store, 400 * KIB).await;
    let raise =
        async |it: &Store| it.upkeep().raise_min_epochs([(Default::default(), Epoch(1))]).await;
    raise(&store).await.unwrap();
    disk.turn_read_only();
    let store = cut_power(&disk, store);
    samples[0].read_all(&store).await.unwrap();
    assert_eq!(store.upkeep().status().health(), keelhaul_model::chunk::Health::Failing);
    // Neither of these would have needed a write.
    assert!(matches!(samples[0].seal(&store, Epoch(1)).await, Err(Error::ReadOnly)));
    assert!(matches!(raise(&store).await, Err(Error::ReadOnly)));
}

#[tokio::test]
async fn p1_h_an_old_copy_that_is_written_over_a_segment_is_noticed_though_commits_follow() {
    let (disk, store) = fresh();
    let samples = stock(&store, KIB).await;
    let file = disk.open(&disk.find(&samples[0].label.key.0).0, Mode::Existing).unwrap();
    let old = file.read_vec(0, file.size().unwrap() as usize, Reach::Device).unwrap();
    Sample::new(4, KIB).put(&store, Epoch(1)).await.unwrap();
    assert!(!store.has_lost_files().await.unwrap());
    file.write_slice(&old, 0).unwrap();
    Sample::new(5, KIB).put(&store, Epoch(1)).await.unwrap();
    assert!(store.has_lost_files().await.unwrap());
}

#[tokio::test]
async fn p1_h_damage_that_a_full_disk_cannot_list_counts_after_restarts_until_it_is_found_again() {
    const DAMAGED: u64 = 300;
    let (disk, store) = fresh();
    for sample in (1..=DAMAGED).map(|number| Sample::new(number, KIB)) {
        sample.put(&store, Epoch(1)).await.unwrap();
    }
    drop(store);
    let mut store = open(&disk);
    for sample in (1..=DAMAGED).map(|number| Sample::new(number, KIB)) {
        flip_near(&disk, &sample.blocks[0].0[..32], 100);
    }
    disk.set_capacity(disk.used_bytes());
    scrub(&store).await;
    assert_eq!(counts(&store), (0, DAMAGED));

    for _ in 0..2 {
        let _ = store.save_damage().await;
        store = cut_power(&disk, store);
        let status = store.upkeep().status();
        assert!(status.has_forgotten_damage, "only {} are remembered", status.damaged_chunks);
    }
    disk.set_capacity(u64::MAX);
    scrub(&store).await;
    store.save_damage().await.unwrap();
    let store = cut_power(&disk, store);
    assert_eq!((counts(&store), store.has_forgotten_damage()), ((0, DAMAGED), false));
}

#[tokio::test]
async fn p1_h_a_disk_that_keeps_losing_what_was_mended_is_failing() {
    let (disk, store) = fresh();
    for number in 0..=relapses::MOST_RELAPSES as u64 {
        assert_eq!(store.upkeep().status().health(), Health::Good);
        let victim = Sample::new(number, KIB);
        for _ in 0..2 {
            victim.put(&store, Epoch(1)).await.unwrap();
            flip_near(&disk, &victim.blocks[0].0[..32], 0);
            assert!(matches!(victim.read_all(&store).await, Err(Error::Damaged)));
        }
    }
    assert_eq!(store.upkeep().status().health(), Health::Failing);
}
