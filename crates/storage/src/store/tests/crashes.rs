//! Failed syncs, kills and power cuts at every turn, against a model of what was promised.

use std::collections::BTreeMap;

use futures::future::join_all;
use keelhaul_model::chunk::Health;
use keelhaul_model::{Epoch, GroupId};
use proptest::prelude::*;

use super::*;

#[tokio::test]
async fn p1_e_a_failed_write_or_sync_is_no_success_and_the_store_carries_on() {
    for size in [KIB, 300 * KIB] {
        for step in 0.. {
            let (disk, store) = fresh();
            let [before, struck, after] = [1, 2, 3].map(|number| Sample::new(number, size));
            before.put(&store, Epoch(1)).await.unwrap();
            disk.plan(Fault::Error, step);
            if struck.put(&store, Epoch(1)).await.is_ok() {
                assert!(step >= 3, "two writes and a sync must each be able to fail it");
                break;
            }
            assert_eq!(store.upkeep().status().health(), Health::Failing);
            assert!(matches!(struck.read_all(&store).await, Err(Error::Missing)));
            after.put(&store, Epoch(1)).await.unwrap();
            struck.put(&store, Epoch(1)).await.unwrap();
            kill(&disk, store);
            let store = cut_power(&disk, open(&disk));
            for sample in [before, struck, after] {
                sample.read_all(&store).await.unwrap();
            }
        }
    }
}

#[tokio::test]
async fn p1_e_a_failed_sync_dooms_every_open_chunk_that_it_covered() {
    let (disk, store) = fresh();
    let [first, bystander] = [1, 2].map(|number| Sample::new(number, 300 * KIB));
    bystander.append_all(&store).await.unwrap();
    first.append_all(&store).await.unwrap();
    write_out(&store).await;
    disk.plan(Fault::Error, 0);
    assert!(matches!(first.seal(&store, Epoch(1)).await, Err(Error::Unsynced)));
    Sample::new(3, 300 * KIB).put(&store, Epoch(1)).await.unwrap();
    assert!(matches!(bystander.seal(&store, Epoch(1)).await, Err(Error::Unsynced)));
}

#[tokio::test]
async fn p1_e_a_write_that_fails_after_its_append_was_answered_fails_the_seal() {
    for size in [40 * KIB, 300 * KIB] {
        let (disk, store) = fresh();
        let [earlier, struck, later] = [1, 2, 3].map(|number| Sample::new(number, size));
        earlier.append_all(&store).await.unwrap();
        write_out(&store).await;
        struck.append_all(&store).await.unwrap();
        disk.plan(Fault::Error, 0);
        write_out(&store).await;
        assert!(matches!(struck.seal(&store, Epoch(1)).await, Err(Error::Unsynced)));
        earlier.seal(&store, Epoch(1)).await.unwrap();
        later.append_all(&store).await.unwrap();
        later.seal(&store, Epoch(1)).await.unwrap();
        let store = cut_power(&disk, store);
        earlier.read_all(&store).await.unwrap();
        later.read_all(&store).await.unwrap();
    }
}

#[tokio::test]
async fn p1_e_a_failed_seal_that_a_restart_finds_is_whole_and_stays() {
    let mut found = 0;
    // The step is that of the record's sync.
    for (neighbour, size, step) in [(KIB, 6 * KIB, 2), (SMALL + 1, SMALL + 1, 3)] {
        for seed in 0..60 {
            let disk = SimulatedDisk::new(seed);
            let store = open(&disk);
            let [neighbour, struck] = [Sample::new(1, neighbour), Sample::new(2, size)];
            neighbour.put(&store, Epoch(1)).await.unwrap();
            struck.append_all(&store).await.unwrap();
            write_out(&store).await;
            disk.plan(Fault::Error, step);
            assert!(struck.seal(&store, Epoch(1)).await.is_err());
            // Punch out every free slot, but keep compaction from removing the failed record.
            store.core.space.note_refusal();
            store.core.index.write().segments.values_mut().for_each(|usage| usage.pinned = true);
            reclaim_all(&store).await;

            kill(&disk, store);
            let store = open(&disk);
            if list(&store, ColumnId(0)).await.len() == 2 {
                struck.read_all(&cut_power(&disk, store)).await.unwrap();
                found += 1;
            }
        }
    }
    assert!(found > 10);
}

#[tokio::test]
async fn p2_f_a_failed_seal_and_its_retry_leave_one_set_of_blocks() {
    for seed in 0..20 {
        let disk = SimulatedDisk::new(seed);
        let store = open(&disk);
        let [neighbour, struck] = [1, 2].map(|number| Sample::new(number, 17 * BLOCK_SIZE));
        neighbour.put(&store, Epoch(1)).await.unwrap();
        struck.append_all(&store).await.unwrap();
        write_out(&store).await;
        disk.plan(Fault::Error, 3);
        assert!(struck.seal(&store, Epoch(1)).await.is_err());
        struck.put(&store, Epoch(1)).await.unwrap();

        let store = cut_power(&disk, store);
        assert_eq!(store.core.heap.usage().0, 2 * 17 * BLOCK_SIZE as u64);
        reclaim_all(&store).await;
        struck.read_all(&cut_power(&disk, store)).await.unwrap();
    }
}

#[tokio::test]
async fn a_compaction_cut_short_at_any_step_loses_nothing_and_revives_nothing() {
    for (fault, restarts) in [(Fault::Halt, true), (Fault::Error, true), (Fault::Error, false)] {
        for step in 0..=16 {
            let disk = SimulatedDisk::new(step.into());
            let mut store = open(&disk);
            let samples: Vec<_> = (0..36).map(|number| Sample::new(number, 5 * KIB)).collect();
            for sample in &samples {
                sample.put(&store, Epoch(1)).await.unwrap();
            }
            let every_third = |first| samples.iter().skip(first).step_by(3);
            let keys = |first| every_third(first).map(|sample| sample.label.key).collect();
            store.upkeep().remove(ColumnId(0), keys(0)).await.unwrap();
            store = cut_power(&disk, store);
            // A spare may or may not have been begun, and removing it would shift the steps.
            store.core.remove_empty_segments().unwrap();

            disk.plan(fault, step);
            let was_cut_short = store.reclaim().await.is_err();
            disk.resume();
            if restarts {
                kill(&disk, store);
                store = open(&disk);
            }
            store.upkeep().remove(ColumnId(0), keys(1)).await.unwrap();
            let store = cut_power(&disk, store);
            assert!(list(&store, ColumnId(0)).await.iter().map(key_of).eq::<Vec<_>>(keys(2)));
            for sample in every_third(2) {
                sample.read_all(&store).await.unwrap();
            }
            assert!(
                was_cut_short || step > 8 || step == 5,
                "only the closing entry may fail unseen"
            );
            assert!(!was_cut_short || step < 16, "the last steps were not reached");
        }
    }
}

#[derive(Clone, Debug)]
enum Step {
    /// Writes chunks of these sizes at once, the small ones in pieces if `true`.
    Put(Vec<(usize, bool)>),
    /// Writes again every chunk whose seal failed.
    Retry,
    /// Removes the chunks whose numbers' bits are set in this mask, while reclaiming.
    Remove(u64),
    Reclaim,
    RaiseMinEpoch,
    Plan(Fault, u32),
    /// `fault` may strike during recovery, which is then tried again.
    Restart {
        loses_power: bool,
        fault: u32,
    },
}

fn steps() -> impl Strategy<Value = Vec<Step>> {
    let size = prop_oneof![4 => 0..3 * KIB, 3 => 0..40 * KIB, 1 => SMALL - 1..SMALL + 40 * KIB];
    let fault = prop_oneof![Just(Fault::Halt), Just(Fault::Error), Just(Fault::Error)];
    let step = prop_oneof![
        6 => prop::collection::vec((size, any::<bool>()), 1..8).prop_map(Step::Put),
        2 => Just(Step::Retry),
        3 => any::<u64>().prop_map(Step::Remove),
        3 => Just(Step::Reclaim),
        1 => Just(Step::RaiseMinEpoch),
        5 => (fault, 0..14u32).prop_map(|(fault, after)| Step::Plan(fault, after)),
        4 => (any::<bool>(), 0..20u32).prop_map(|(loses_power, fault)| Step::Restart { loses_power, fault }),
    ];
    prop::collection::vec(step, 1..50)
}

struct Tracked {
    sample: Sample,
    /// Whether the store has promised that it is there, or that it is not.
    promise: Option<bool>,
    /// A seal of it has failed since the last restart, so a restart may find it even if removed.
    may_return: bool,
}

#[derive(Default)]
struct Model {
    chunks: Vec<Tracked>,
    epoch: Epoch,
    min_epoch: u64,
}

impl Model {
    async fn put(&mut self, store: &Store, chunks: Vec<(usize, bool)>) {
        let puts = chunks.iter().map(async |&(number, in_pieces)| {
            let sample = &self.chunks[number].sample;
            if !in_pieces {
                return sample.put(store, self.epoch).await;
            }
            sample.append_all(store).await?;
            sample.seal(store, self.epoch).await
        });
        for (outcome, (number, _)) in join_all(puts).await.into_iter().zip(&chunks) {
            let chunk = &mut self.chunks[*number];
            chunk.promise = outcome.is_ok().then_some(true);
            chunk.may_return |= outcome.is_err();
        }
    }

    async fn remove(&mut self, store: &Store, mask: u64) {
        let chosen = self.chunks.iter_mut().enumerate().filter(|(n, _)| mask >> (n % 64) & 1 == 1);
        let chosen: Vec<_> = chosen.map(|(_, chunk)| chunk).collect();
        let keys = chosen.iter().map(|chunk| chunk.sample.label.key).collect();
        let (outcome, _) = tokio::join!(store.upkeep().remove(ColumnId(0), keys), store.reclaim());
        for chunk in chosen.into_iter().filter(|chunk| chunk.promise != Some(false)) {
            chunk.promise = (outcome.is_ok() && !chunk.may_return).then_some(false);
        }
    }

    /// Whatever a restarted store shows must be whole, and is a promise from then on.
    async fn check(&mut self, store: &Store) {
        for Tracked { sample, promise, may_return } in &mut self.chunks {
            let is_there = match sample.read_all(store).await {
                Err(Error::Missing) => false,
                outcome => outcome.map(|()| true).unwrap(),
            };
            assert_eq!(is_there, promise.unwrap_or(is_there), "{:?}", sample.label);
            (*promise, *may_return) = (Some(is_there), false);
        }
        let present = self.chunks.iter().filter(|chunk| chunk.promise == Some(true));
        let listed = list(store, ColumnId(0)).await;
        assert!(listed.iter().map(key_of).eq(present.map(|chunk| chunk.sample.label.key)));
        assert_eq!(store.upkeep().status().damaged_chunks, 0);
        assert!(
            self.min_epoch == 0
                || store.core.epochs.check(GroupId(0), Epoch(self.min_epoch - 1)).is_err()
        );
    }
}

fn restart(disk: &SimulatedDisk, store: Store, loses_power: bool, fault: u32) -> Store {
    kill(disk, store);
    if loses_power {
        disk.lose_power();
    }
    disk.plan(Fault::Halt, fault);
    let recovered = try_open(disk, u64::MAX);
    disk.resume();
    recovered.map(ready).unwrap_or_else(|_| {
        disk.lose_power();
        open(disk)
    })
}

async fn play(seed: u64, steps: Vec<Step>) {
    let disk = SimulatedDisk::new(seed);
    let mut store = open(&disk);
    let mut model = Model::default();
    let last = Step::Restart { loses_power: true, fault: u32::MAX };
    for step in steps.into_iter().chain([last]) {
        match step {
            Step::Put(chunks) => {
                let numbered = chunks.into_iter().map(|(size, in_pieces)| {
                    let sample = Sample::new(model.chunks.len() as u64, size);
                    model.chunks.push(Tracked { sample, promise: None, may_return: false });
                    (model.chunks.len() - 1, in_pieces)
                });
                let numbered = numbered.collect();
                model.put(&store, numbered).await;
            }
            Step::Retry => {
                let failed = model.chunks.iter().enumerate().filter(|(_, c)| c.promise.is_none());
                model.put(&store, failed.map(|(number, _)| (number, false)).collect()).await;
            }
            Step::Remove(mask) => model.remove(&store, mask).await,
            Step::Reclaim => while matches!(store.reclaim().await, Ok(true)) {},
            Step::RaiseMinEpoch => {
                model.epoch = model.epoch.next();
                if store
                    .upkeep()
                    .raise_min_epochs(BTreeMap::from([(GroupId(0), model.epoch)]))
                    .await
                    .is_ok()
                {
                    model.min_epoch = model.epoch.0;
                }
            }
            Step::Plan(fault, after) => disk.plan(fault, after),
            Step::Restart { loses_power, fault } => {
                store = restart(&disk, store, loses_power, fault);
                model.check(&store).await;
            }
        }
    }
    store.upkeep().drop_group(ColumnId(0), model.epoch).await.unwrap();
    reclaim_all(&store).await;
    assert_eq!(store.upkeep().status().used_bytes, 0);
    assert!(disk.names().unwrap().iter().all(|name| name.starts_with(superblock::NAME)));
}

/// The random test below once failed on this.
#[tokio::test]
async fn p1_a_an_empty_chunk_alone_is_kept() {
    play(0, vec![Step::Put(vec![(0, false)])]).await;
}

proptest! {
    #[test]
    fn p1_a_every_answer_holds_through_any_mix_of_faults(seed: u64, steps in steps()) {
        tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(play(seed, steps));
    }
}
