//! Summaries only make a start quicker, whatever happens to them.

use keelhaul_model::chunk::Health;

use super::*;
use crate::disk::Reach;

/// Few blocks each, in records that are long enough for their segment to be summarised.
async fn stock(disk: &SimulatedDisk) -> (Store, Vec<Sample>) {
    let (store, mut samples) =
        (open(disk), Vec::from_iter((0..4).map(|it| Sample::new(it, SMALL + 1))));
    for sample in &mut samples {
        sample.label.owner.name += &"long ".repeat(180);
        sample.put(&store, Epoch(1)).await.unwrap();
    }
    drop(store);
    (open(disk), samples)
}

fn summary_name(disk: &SimulatedDisk) -> String {
    disk.names().unwrap().into_iter().find(|name| name.ends_with(".summary")).expect("a summary")
}

/// Punches out all that is free, and then checks that just these are there, whole.
async fn assert_holds(store: &Store, samples: &[Sample]) {
    store.core.space.note_refusal();
    store.core.index.write().segments.values_mut().for_each(|usage| usage.pinned = true);
    reclaim_all(store).await;
    let listed = list(store, ColumnId(0)).await;
    assert!(listed.iter().map(key_of).eq(samples.iter().map(|it| it.label.key)));
    assert_eq!(store.core.heap.usage().0, (samples.len() * 17 * BLOCK_SIZE) as u64);
    for sample in samples {
        sample.read_all(store).await.unwrap();
    }
}

#[tokio::test]
async fn a_start_reads_a_summary_in_place_of_its_segment_even_after_deletions_and_a_crash() {
    let disk = SimulatedDisk::new(0);
    let (store, samples) = stock(&disk).await;
    reclaim_all(&store).await;
    samples[0].remove(&store).await.unwrap();
    kill(&disk, store);
    let (segment, offset) = disk.find(&samples[1].label.key.0);
    disk.set_unreadable(&segment, offset, true);
    let store = open(&disk);
    assert_eq!(store.upkeep().status().unreadable_files, 0);
    assert_holds(&store, &samples[1..]).await;
}

#[tokio::test]
async fn p1_b_a_summary_that_is_damaged_cut_short_or_unreadable_loses_nothing_and_revives_nothing()
{
    let disk = SimulatedDisk::new(0);
    let (store, samples) = stock(&disk).await;
    reclaim_all(&store).await;
    let name = summary_name(&disk);
    let size_before = disk.open(&name, Mode::ReadOnly).unwrap().size().unwrap() as usize;
    samples[0].remove(&store).await.unwrap();
    drop(store);
    let file = disk.open(&name, Mode::ReadOnly).unwrap();
    let whole = file.read_vec(0, file.size().unwrap() as usize, Reach::Device).unwrap();
    let places = (0..whole.len()).step_by(7).chain([size_before]);
    for (place, harm) in places.flat_map(|it| [(it, "flip"), (it, "cut")]).chain([(0, "sector")]) {
        let file = disk.open(&name, Mode::Create).unwrap();
        file.write_slice(if harm == "cut" { &whole[..place] } else { &whole }, 0).unwrap();
        file.sync().unwrap();
        disk.set_unreadable(&name, place, harm == "sector");
        if harm == "flip" {
            disk.flip(&name, place);
        }
        assert_holds(&open(&disk), &samples[1..]).await;
    }
}

#[tokio::test]
async fn p1_a_a_summary_and_its_segment_agree_after_a_fault_at_any_step() {
    let faults =
        [(Fault::Halt, true), (Fault::Halt, false), (Fault::Error, true), (Fault::Error, false)];
    for ((fault, loses_power), step) in
        faults.into_iter().flat_map(|it| (0..=12).map(move |n| (it, n)))
    {
        let disk = SimulatedDisk::new(step.into());
        let (store, samples) = stock(&disk).await;
        store.core.remove_empty_segments().unwrap();
        disk.plan(fault, step);
        assert!(store.core.summarise_one());
        let _ = disk.sync();
        let is_removed = samples[0].remove(&store).await.is_ok();
        assert!(is_removed || step < 12, "the last steps were not reached");
        kill(&disk, store);
        if loses_power {
            disk.lose_power();
        }
        let store = open(&disk);
        let kept = &samples[usize::from(is_removed || store.upkeep().status().chunks == 3)..];
        assert_holds(&store, kept).await;
        let store = cut_power(&disk, store);
        assert_holds(&store, kept).await;
        drop(store);
        disk.names()
            .unwrap()
            .iter()
            .filter(|it| it.ends_with(".summary"))
            .for_each(|it| disk.remove(it).unwrap());
        assert_holds(&open(&disk), kept).await;
    }
}

#[tokio::test]
async fn p1_e_a_deletion_that_its_summary_has_no_room_for_still_succeeds() {
    let disk = SimulatedDisk::new(0);
    let (store, samples) = stock(&disk).await;
    reclaim_all(&store).await;
    summary_name(&disk);
    disk.copy_on_write();
    disk.set_capacity(disk.used_bytes());
    samples[0].remove(&store).await.unwrap();
    assert_holds(&cut_power(&disk, store), &samples[1..]).await;
}

#[tokio::test]
async fn p1_h_a_summary_does_not_vouch_for_chunks_whose_heap_file_or_segment_is_gone() {
    for (extension, damaged) in [(".heap", 4), (".large", 0)] {
        let disk = SimulatedDisk::new(0);
        reclaim_all(&stock(&disk).await.0).await;
        disk.names()
            .unwrap()
            .iter()
            .filter(|it| it.ends_with(extension))
            .for_each(|it| disk.remove(it).unwrap());
        summary_name(&disk);
        let status = open(&disk).upkeep().status();
        assert_eq!((status.chunks, status.damaged_chunks), (0, damaged));
    }
}

#[tokio::test]
async fn p1_h_a_summary_does_not_vouch_for_a_segment_that_another_program_has_overwritten() {
    let (folder, (_, samples)) =
        (tempfile::tempdir().unwrap(), stock(&SimulatedDisk::new(0)).await);
    let disk = Arc::new(crate::disk::LocalDisk::new(folder.path()).unwrap());
    let open = || ready(Store::open(disk.clone(), &options(TINY_FILES)).unwrap());
    let store = open();
    samples[0].put(&store, Epoch(1)).await.unwrap();
    let name = disk.names().unwrap().into_iter().find(|name| name.ends_with(".large"));
    let path = folder.path().join(name.unwrap());
    let old = std::fs::read(&path).unwrap();
    for sample in &samples[1..] {
        sample.put(&store, Epoch(1)).await.unwrap();
    }
    drop(store);
    assert!(open().core.summarise_one());
    // The file system's clock ticks coarsely.
    std::thread::sleep(Duration::from_millis(30));
    std::fs::write(path, old).unwrap();
    assert_holds(&open(), &samples[..1]).await;
}

#[tokio::test]
async fn compaction_moves_a_chunk_whose_entry_has_been_damaged_since_the_start() {
    let disk = SimulatedDisk::new(0);
    let (store, samples) = stock(&disk).await;
    let (segment, offset) = disk.find(&samples[1].label.key.0);
    disk.flip(&segment, offset);
    store.core.space.note_refusal();
    reclaim_all(&store).await;
    assert!(!disk.names().unwrap().contains(&segment));
    assert_holds(&cut_power(&disk, store), &samples).await;
}

#[tokio::test]
async fn a_bad_sector_in_a_table_fails_no_deletion() {
    let disk = SimulatedDisk::new(0);
    let (store, samples) = stock(&disk).await;
    reclaim_all(&store).await;
    let (segment, offset) = disk.find(&samples[0].label.key.0);
    disk.set_unreadable(&segment, offset, true);
    samples[0].remove(&store).await.unwrap();
    let status = store.upkeep().status();
    assert_eq!((status.chunks, status.unreadable_files, status.health()), (3, 1, Health::Good));
    assert!(samples[0].read_all(&cut_power(&disk, store)).await.is_err());
}

#[tokio::test]
async fn a_bad_sector_under_the_last_deletion_stops_no_start() {
    for seed in 0..8 {
        let disk = SimulatedDisk::new(seed);
        let (store, samples) = stock(&disk).await;
        reclaim_all(&store).await;
        let (segment, offset) = disk.find(&samples[0].label.key.0);
        samples[0].remove(&store).await.unwrap();
        kill(&disk, store);
        disk.lose_power();
        disk.set_unreadable(&segment, offset, true);
        assert!(samples[0].read_all(&open(&disk)).await.is_err());
    }
}

#[tokio::test]
async fn a_damaged_record_s_blocks_are_freed_by_the_next_start() {
    let disk = SimulatedDisk::new(0);
    let (store, samples) = stock(&disk).await;
    reclaim_all(&store).await;
    let (segment, offset) = disk.find(samples[0].label.owner.name.as_bytes());
    disk.flip(&segment, offset);
    samples[0].remove(&store).await.unwrap();
    drop(store);
    assert_holds(&open(&disk), &samples[1..]).await;
}
