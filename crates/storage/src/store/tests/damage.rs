//! Flipped bits, unreadable sectors and missing files.

use super::*;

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
