//! Appends, seals, minimum epochs, and what may wait for what.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;

use futures::future::{join_all, try_join_all};
use futures::poll;
use keelhaul_model::GroupId;
use keelhaul_model::chunk::Health;
use keelhaul_model::cluster::Group;
use keelhaul_model::limits::MAX_CHUNK_BYTES;

use super::*;
use crate::store::heap::HeapSlot;
use crate::store::open::HeapBlock;
use crate::timers::HUNG_AFTER;

#[tokio::test]
async fn p1_g_sizes_around_every_boundary_survive_a_power_cut() {
    let (disk, store) = fresh();
    let edges = [1, BLOCK_SIZE, SMALL, 96 * BLOCK_SIZE];
    let sizes = edges.iter().flat_map(|edge| [edge - 1, *edge, edge + 1]);
    let mut samples = Vec::new();
    for (size, number) in sizes.chain([MAX_CHUNK_BYTES as usize]).zip(0..) {
        let sample = Sample::new(number, size);
        sample.put(&store, Epoch(1)).await.unwrap();
        samples.push(sample);
        if size <= SMALL {
            let in_pieces = Sample::new(number + 100, size);
            in_pieces.append_all(&store).await.unwrap();
            in_pieces.seal(&store, Epoch(1)).await.unwrap();
            samples.push(in_pieces);
        }
    }
    let store = cut_power(&disk, store);
    for sample in samples {
        let count = sample.blocks.len();
        sample.read_all(&store).await.unwrap();
        sample.read(&store, count / 2..count.min(count / 2 + 3)).await.unwrap();
        sample.read(&store, count.saturating_sub(1)..count).await.unwrap();
    }
}

#[tokio::test]
async fn p2_c_only_the_exact_chunk_is_sealed_and_nothing_shows_before() {
    for size in [40 * KIB, 400 * KIB + 5] {
        let (_disk, store) = fresh();
        let sample = Sample::new(1, size);
        let count = sample.blocks.len();
        sample.append(&store, 0..1).await.unwrap();
        sample.append(&store, 2..count).await.unwrap();
        assert!(matches!(sample.seal(&store, Epoch(1)).await, Err(Error::Incomplete)));
        sample.append(&store, 0..2).await.unwrap();

        let seal_as = async |label: Label| {
            store.seal(sample.draft(), &label, Epoch(1), &context(Priority::Bulk)).await
        };
        let Label { size, checksum, .. } = sample.label;
        let shorter = Label { size: size - 1, ..sample.label.clone() };
        assert!(matches!(seal_as(shorter).await, Err(Error::WrongSize)));
        let a_prefix = Label { size: 2 * BLOCK_SIZE as u32, ..sample.label.clone() };
        assert!(matches!(seal_as(a_prefix).await, Err(Error::WrongSize)));
        let other_bytes = Label { checksum: checksum ^ 1, ..sample.label.clone() };
        assert!(matches!(seal_as(other_bytes.clone()).await, Err(Error::WrongChecksum)));
        assert!(matches!(sample.read_all(&store).await, Err(Error::Missing)));
        assert_eq!(store.upkeep().status().chunks, 0);

        sample.seal(&store, Epoch(1)).await.unwrap();
        sample.seal(&store, Epoch(1)).await.unwrap();
        assert!(matches!(seal_as(other_bytes).await, Err(Error::Conflict)));
        store.abandon(sample.draft());
        sample.read_all(&store).await.unwrap();
        assert_eq!((store.upkeep().status().chunks, store.upkeep().status().open_chunks), (1, 0));
    }
}

#[tokio::test]
async fn p4_g_a_block_that_is_damaged_or_out_of_place_is_refused() {
    let (_disk, store) = fresh();
    let mut sample = Sample::new(1, 40 * KIB);
    sample.blocks.swap(0, 1);
    assert!(matches!(sample.append(&store, 0..2).await, Err(Error::BadBlock(0))));
    sample.blocks.swap(0, 1);
    sample.blocks[2].0[5] ^= 1;
    assert!(matches!(sample.append(&store, 1..3).await, Err(Error::BadBlock(2))));
    assert!(matches!(sample.put(&store, Epoch(1)).await, Err(Error::BadBlock(2))));
}

#[tokio::test]
async fn an_idle_or_abandoned_chunk_is_forgotten() {
    let (_disk, store) = fresh();
    let [abandoned, idle] = [1, 2].map(|number| Sample::new(number, 300 * KIB));
    abandoned.append_all(&store).await.unwrap();
    idle.append_all(&store).await.unwrap();
    store.abandon(abandoned.draft());
    store.forget_idle_chunks(Duration::from_secs(3600));
    assert_eq!(store.upkeep().status().open_chunks, 1);
    store.forget_idle_chunks(Duration::ZERO);
    assert!(matches!(abandoned.seal(&store, Epoch(1)).await, Err(Error::Incomplete)));
    assert!(matches!(idle.seal(&store, Epoch(1)).await, Err(Error::Incomplete)));
    assert_eq!(store.core.heap.usage().0, 0);
}

#[tokio::test]
async fn p4_h_a_restarted_node_seals_nothing_before_it_has_a_map() {
    let (disk, store) = fresh();
    let [old, new] = [1, 2].map(|number| Sample::new(number, KIB));
    old.put(&store, Epoch(1)).await.unwrap();
    drop(store);
    let store = try_open(&disk, u64::MAX).unwrap();
    old.read_all(&store).await.unwrap();
    assert!(matches!(new.put(&store, Epoch(1)).await, Err(Error::NoMap)));
    assert!(matches!(store.upkeep().drop_group(ColumnId(0), Epoch(1)).await, Err(Error::NoMap)));

    let groups = [Group { epoch: Epoch(4), ..Group::default() }].into();
    store.learn(&ClusterMap::from(Topology { epoch: Epoch(9), groups, ..Topology::default() }));
    assert!(matches!(
        new.seal(&store, Epoch(3)).await,
        Err(Error::StaleEpoch { known: Epoch(4), .. })
    ));
    // The blocks that came with the refused seal need not be sent again.
    new.seal(&store, Epoch(4)).await.unwrap();
    new.read_all(&store).await.unwrap();
}

#[tokio::test]
async fn raising_an_epoch_waits_for_seals_under_way_and_outlives_a_power_cut() {
    let (disk, store) = fresh();
    let [early, late] = [1, 2].map(|number| Sample::new(number, KIB));
    {
        disk.stall_syncs(Some(".small"));
        let mut sealing = pin!(early.put(&store, Epoch(1)));
        assert!(poll!(&mut sealing).is_pending());
        let mut raising =
            pin!(store.upkeep().raise_min_epochs(BTreeMap::from([(GroupId(0), Epoch(2))])));
        let waited = tokio::time::timeout(Duration::from_millis(100), &mut raising).await;
        disk.stall_syncs(None);
        assert!(waited.is_err());
        raising.await.unwrap();
        assert_eq!(list(&store, ColumnId(0)).await.len(), 1);
    }
    let store = cut_power(&disk, store);
    assert!(matches!(late.put(&store, Epoch(1)).await, Err(Error::StaleEpoch { .. })));
    late.put(&store, Epoch(2)).await.unwrap();
}

#[tokio::test]
async fn p1_c_a_seal_that_a_hung_disk_holds_up_fails_once_it_has_been_disowned() {
    let (disk, store) = fresh();
    let [early, late] = [1, 2].map(|number| Sample::new(number, KIB));
    disk.stall_syncs(Some(".small"));
    let mut sealing = pin!(early.put(&store, Epoch(1)));
    assert!(poll!(&mut sealing).is_pending());
    store.upkeep().disown_seals([(GroupId(0), Epoch(2))]);
    disk.stall_syncs(None);
    assert!(matches!(sealing.await, Err(Error::StaleEpoch { .. })));
    assert!(matches!(late.put(&store, Epoch(1)).await, Err(Error::StaleEpoch { .. })));
    early.put(&store, Epoch(2)).await.unwrap();
}

#[tokio::test]
async fn a_late_order_to_drop_a_group_spares_it() {
    let (disk, store) = fresh();
    let [first, mut elsewhere] = [1, 2].map(|number| Sample::new(number, KIB));
    elsewhere.label.column = ColumnId(1);
    elsewhere.put(&store, Epoch(1)).await.unwrap();
    first.put(&store, Epoch(3)).await.unwrap();
    assert!(matches!(
        store.upkeep().drop_group(ColumnId(0), Epoch(2)).await,
        Err(Error::StaleEpoch { .. })
    ));
    first.read_all(&store).await.unwrap();

    store.upkeep().drop_group(ColumnId(0), Epoch(4)).await.unwrap();
    let store = cut_power(&disk, store);
    assert!(matches!(first.read_all(&store).await, Err(Error::Missing)));
    assert!(matches!(first.put(&store, Epoch(3)).await, Err(Error::StaleEpoch { .. })));
    elsewhere.read_all(&store).await.unwrap();
}

#[tokio::test]
async fn digests_agree_exactly_when_the_chunks_do() {
    let ((_, one), (_, other)) = (fresh(), fresh());
    let digest = async |store: &Store, skipped| {
        store.upkeep().digests(BTreeSet::new(), skipped).await.unwrap()
    };
    let samples: Vec<_> = (0..20).map(|number| Sample::new(number, 100)).collect();
    for (forwards, backwards) in samples.iter().zip(samples.iter().rev()) {
        forwards.put(&one, Epoch(1)).await.unwrap();
        backwards.put(&other, Epoch(1)).await.unwrap();
    }
    assert_eq!(digest(&one, 0..0).await, digest(&other, 0..0).await);

    samples[5].remove(&one).await.unwrap();
    samples[6].remove(&other).await.unwrap();
    for (skipped, agree) in
        [(0..0, false), (5..6, false), (6..7, false), (5..7, true), (0..9, true)]
    {
        assert_eq!(digest(&one, skipped.clone()).await == digest(&other, skipped).await, agree);
    }
    let owners: Vec<_> =
        list(&one, ColumnId(0)).await.into_iter().map(|h| h.owner.unwrap()).collect();
    let expected = samples.iter().enumerate().filter(|&(number, _)| number != 5);
    assert!(owners.iter().eq(expected.map(|(_, sample)| &sample.label.owner)));
}

#[tokio::test]
async fn p5_e_small_chunks_and_reads_pass_a_heap_that_cannot_sync() {
    // The buffer's 8 MiB, behind the sync that ends a tiny file, or the one that 4 MiB bring on.
    pass_a_heap_that_cannot_sync(TINY_FILES, 9 << 20).await;
    pass_a_heap_that_cannot_sync(Tuning::default(), 12 << 20).await;
}

async fn pass_a_heap_that_cannot_sync(tuning: Tuning, full_at: u64) {
    let disk = SimulatedDisk::new(rand::random());
    let options = options(tuning);
    let store = ready(Store::open(Arc::new(disk.clone()), &options).unwrap());
    let [earlier, bulk] = [Sample::new(1, 300 * KIB), Sample::new(2, 24 << 20)];
    earlier.put(&store, Epoch(1)).await.unwrap();
    disk.stall_syncs(Some(".heap"));
    let mut writing = pin!(bulk.put(&store, Epoch(1)));
    let small_work = async {
        until(|| disk.stalled_syncs() > 0 && store.core.heap.usage().0 > full_at).await;
        // The bulk takes whatever room came free before the sync began.
        tokio::task::yield_now().await;
        let [whole, in_pieces] = [3, 4].map(|number| Sample::new(number, SMALL));
        whole.put(&store, Epoch(1)).await.unwrap();
        in_pieces.append_all(&store).await.unwrap();
        in_pieces.seal(&store, Epoch(1)).await.unwrap();
        earlier.read_all(&store).await.unwrap();
        store.core.heap.usage().0
    };
    let written = tokio::select! {
        biased;
        _ = &mut writing => None,
        written = small_work => Some(written),
    };
    disk.stall_syncs(None);
    let written = written.expect("sealed with no sync");
    assert!(written < full_at + (1 << 20), "unsynced bytes are not bounded");
    writing.await.unwrap();
}

#[tokio::test]
async fn p5_e_a_status_passes_removals_and_tells_when_they_are_stuck() {
    let (disk, store) = fresh();
    let samples = Vec::from_iter((0..2 * UPKEEP_THREADS as u64).map(|n| Sample::new(n, KIB)));
    try_join_all(samples.iter().map(|sample| sample.put(&store, Epoch(1)))).await.unwrap();
    disk.stall_syncs(Some(""));
    let mut removals = pin!(try_join_all(samples.iter().map(|sample| sample.remove(&store))));
    let asking = async {
        until(|| disk.stalled_syncs() > 0).await;
        let digests = store.upkeep().digests(BTreeSet::new(), 0..0);
        let is_answered = tokio::time::timeout(2 * HUNG_AFTER / 2, digests).await.is_ok();
        let at_first = store.upkeep().status().health();
        tokio::time::pause();
        tokio::time::advance(2 * HUNG_AFTER).await;
        (is_answered, at_first, store.upkeep().status().health())
    };
    let seen = tokio::select! {
        biased;
        _ = &mut removals => None,
        seen = asking => Some(seen),
    };
    disk.stall_syncs(None);
    assert_eq!(seen, Some((true, Health::Good, Health::Failing)));
    removals.await.unwrap();
    assert_eq!(store.upkeep().status().health(), Health::Good);
}

#[tokio::test]
async fn removals_that_wait_together_share_a_sync_and_are_all_durable() {
    let (disk, store) = fresh();
    let mut samples = Vec::from_iter((0..40).map(|n| Sample::new(n, KIB)));
    samples.iter_mut().zip(0..).for_each(|(sample, n)| sample.label.column = ColumnId(n % 2));
    try_join_all(samples.iter().map(|sample| sample.put(&store, Epoch(1)))).await.unwrap();
    let before = disk.syncs();
    disk.stall_syncs(Some(""));
    // Each chunk is asked for twice.
    let removals = join_all(samples.iter().chain(&samples).map(|sample| sample.remove(&store)));
    let release = async {
        until(|| disk.stalled_syncs() > 0).await;
        disk.stall_syncs(None);
    };
    let (results, ()) = tokio::join!(biased; removals, release);
    assert!(results.iter().all(Result::is_ok));
    assert!(disk.syncs() - before < 10, "{} syncs", disk.syncs() - before);
    let store = cut_power(&disk, store);
    assert!(
        list(&store, ColumnId(0)).await.is_empty() && list(&store, ColumnId(1)).await.is_empty()
    );
}

/// With no small request about, a backlog is written several runs at a time, and across files.
#[tokio::test]
async fn p1_e_a_backlog_that_is_written_in_long_strides_is_whole_or_refused() {
    let [first, backlog] = [Sample::new(1, 300 * KIB), Sample::new(2, 5 << 20)];
    let mut sealed = Vec::new();
    for steps in (0..20).chain([u32::MAX]) {
        let (disk, store) = fresh();
        disk.stall_syncs(Some(".heap"));
        let (_, outcome) = tokio::join!(first.put(&store, Epoch(1)), async {
            until(|| disk.stalled_syncs() == 1).await;
            backlog.append_all(&store).await.unwrap();
            disk.plan(Fault::Error, steps);
            disk.stall_syncs(None);
            backlog.seal(&store, Epoch(1)).await
        });
        let store = cut_power(&disk, store);
        if outcome.is_ok() {
            backlog.read_all(&store).await.unwrap();
        }
        sealed.push(outcome.is_ok());
    }
    assert!(sealed.contains(&false) && sealed.last() == Some(&true), "{sealed:?}");
}

#[tokio::test]
async fn seals_that_wait_together_share_a_sync() {
    let (disk, store) = fresh();
    let samples: Vec<_> = (0..40).map(|number| Sample::new(number, 10)).collect();
    samples[0].put(&store, Epoch(1)).await.unwrap();
    let before = disk.syncs();
    disk.stall_syncs(Some(".small"));
    let mut sealing = pin!(try_join_all(
        samples
            .chunks(20)
            .map(|some| { try_join_all(some.iter().map(|sample| sample.put(&store, Epoch(1)))) })
    ));
    assert!(poll!(&mut sealing).is_pending());
    until(|| disk.stalled_syncs() == 1).await;
    disk.stall_syncs(None);
    sealing.await.unwrap();
    assert!(disk.syncs() - before <= 2);
}

#[tokio::test]
async fn thousands_of_interleaved_uploads_share_a_few_files_and_syncs() {
    let disk = SimulatedDisk::new(0);
    let tuning = Tuning::default();
    let options = options(tuning);
    let store = ready(Store::open(Arc::new(disk.clone()), &options).unwrap());
    let samples: Vec<_> = (0..2000).map(|number| Sample::new(number, BLOCK_SIZE + 1)).collect();
    for block in 0..2 {
        try_join_all(samples.iter().map(|s| s.append(&store, block..block + 1))).await.unwrap();
    }
    assert_eq!(store.upkeep().status().open_chunks, 2000);
    assert_eq!(disk.names().unwrap().len(), 2);
    assert!(disk.syncs() < 40);
    try_join_all(samples.iter().map(|sample| sample.seal(&store, Epoch(1)))).await.unwrap();
    try_join_all(samples.iter().map(|sample| sample.read_all(&store))).await.unwrap();
}

#[tokio::test]
async fn a_lingering_seal_shares_the_next_sync_of_the_heap_or_makes_its_own() {
    let (disk, store) = fresh();
    let [first, second, hurried] = [1, 2, 3].map(|it| Sample::new(it, SMALL_BYTES as usize + 1));
    let linger = async |sample: &Sample, longest| {
        sample.append_all(&store).await.unwrap();
        let lingered = store.linger(longest).await;
        sample.seal(&store, Epoch(1)).await.unwrap();
        lingered
    };
    {
        let mut patient = pin!(linger(&first, Duration::from_secs(3600)));
        let moment = Duration::from_millis(50);
        assert!(tokio::time::timeout(moment, &mut patient).await.is_err());
        assert!(linger(&hurried, moment).await >= moment);
        disk.stall_syncs(Some("heap"));
        patient.await;
        // What comes after a sync is not let go by it.
        second.append_all(&store).await.unwrap();
        assert!(store.linger(moment).await >= moment);
        disk.stall_syncs(None);
    }
    let store = cut_power(&disk, store);
    first.read_all(&store).await.unwrap();
    hurried.read_all(&store).await.unwrap();
}

#[tokio::test]
async fn p1_h_a_seal_whose_sync_hangs_shows_in_the_status() {
    let ((disk, store), sample) = (fresh(), Sample::new(1, KIB));
    disk.stall_syncs(Some(""));
    let asking = async {
        until(|| disk.stalled_syncs() > 0).await;
        tokio::time::pause();
        tokio::time::advance(2 * HUNG_AFTER).await;
        let health = store.upkeep().status().health();
        disk.stall_syncs(None);
        health
    };
    let (put, health) = tokio::join!(sample.put(&store, Epoch(1)), asking);
    assert_eq!((put.is_ok(), health), (true, Health::Failing));
}

#[test]
fn p5_i_a_tenant_that_fills_the_table_of_open_chunks_leaves_room_for_others() {
    let (table, heap) = (OpenChunks::new(&Budget::new(32 << 20)).unwrap(), Heap::default());
    let open = |tenant, number| {
        let (draft, position) =
            (Draft::by_writer(ChunkKey::last_at(number)), BlockPosition { salt: 0, offset: 0 });
        table.add(&heap, draft, keelhaul_queue::Tenant(tenant), position, std::iter::empty())
    };
    let count = (0..).take_while(|&number| open(1, number).is_ok()).count() as u64;
    assert!((count..count + 1000).all(|number| open(2, number).is_ok()));
}

#[test]
fn p5_l_the_table_of_open_chunks_is_charged_to_the_budget() {
    for blocks in [1, 2048] {
        let (budget, heap) = (Budget::new(32 << 20), Heap::default());
        let table = OpenChunks::new(&budget).unwrap();
        let (empty, draft) = (budget.usage(), |it| Draft::by_writer(ChunkKey::last_at(it)));
        let add = |chunk, numbers: std::ops::Range<u16>| {
            let block = |number| HeapBlock { slot: HeapSlot(0), checksum: 0, number, length: 1 };
            let position = BlockPosition { salt: 0, offset: 0 };
            table.add(&heap, draft(chunk), keelhaul_queue::Tenant(1), position, numbers.map(block))
        };
        let fill = |chunk| add(chunk, 0..1).and_then(|()| add(chunk, 1..blocks));
        let count =
            (0..300_000 / u64::from(blocks)).take_while(|&it| fill(it).is_ok()).count() as u64;
        let bytes = count * (200 + 16 * u64::from(blocks));
        assert!(
            bytes <= budget.usage().overhead,
            "{count} chunks take {bytes} bytes of {budget:?}"
        );
        assert!(add(0, blocks..2048).is_ok(), "a chunk that is open cannot go on");
        table.expire(&heap, std::time::Duration::ZERO);
        assert_eq!(budget.usage(), empty);
    }
}
