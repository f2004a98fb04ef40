//! The scrubber's place and pace.

use super::*;

/// Ten steps' worth, in many segments.
async fn stock(store: &Store) -> Vec<Sample> {
    let samples = Vec::from_iter((0..100).map(|number| Sample::new(number, 100 * KIB)));
    for sample in &samples {
        sample.put(store, Epoch(1)).await.unwrap();
    }
    samples
}

/// Gives the bytes that it checked.
async fn scrub(store: &Store, steps: usize) -> u64 {
    let (mut pass, before) = (store.begin_scrub(), store.metrics().scrubbed_bytes.get());
    for _ in 0..steps {
        let Some((rest, _)) = store.scrub(pass).await.unwrap() else { break };
        pass = rest;
    }
    store.metrics().scrubbed_bytes.get() - before
}

#[tokio::test]
async fn p4_f_a_pass_checks_each_chunk_once_though_the_node_restarts_and_gains_more_at_every_step()
{
    let (disk, mut store) = fresh();
    stock(&store).await;
    let mut checked = scrub(&store, 1).await;
    for restart in 1.. {
        assert!(restart <= 12, "the pass does not end");
        Sample::new(100 + restart, 1200 * KIB).put(&store, Epoch(1)).await.unwrap();
        store.save_damage().await.unwrap();
        store = cut_power(&disk, store);
        checked += scrub(&store, 1).await;
        if store.metrics().scrub_passes.get() == 1 {
            break;
        }
    }
    assert_eq!(checked, 100 * 100 * KIB as u64);
    assert_eq!(scrub(&store, usize::MAX).await, store.upkeep().status().live_bytes);
}

#[tokio::test]
async fn p4_f_a_chunk_does_not_escape_a_pass_by_being_compacted() {
    let (disk, store) = fresh();
    let samples = stock(&store).await;
    let (name, offset) = disk.find(&samples[81].blocks[0].0[..32]);
    disk.flip(&name, offset);
    let mut pass = store.begin_scrub();
    let keys = samples.iter().step_by(2).map(|sample| sample.label.key);
    store.upkeep().remove(ColumnId(0), keys.collect()).await.unwrap();
    store.core.space.note_refusal();
    reclaim_all(&store).await;
    assert!(!disk.names().unwrap().contains(&name));
    while let Some((rest, _)) = store.scrub(pass).await.unwrap() {
        pass = rest;
    }
    assert_eq!(store.upkeep().status().damaged_chunks, 1);
}

#[tokio::test(start_paused = true)]
async fn a_pass_takes_its_period_unless_the_least_rate_is_quicker() {
    let (disk, store) = fresh();
    stock(&store).await;
    // By this test's clock, a spare segment that is still being made would seem to hang.
    drop(store);
    let store = open(&disk);
    for (least_rate, seconds) in [(1, 1000), (1 << 20, 10)] {
        let started = tokio::time::Instant::now();
        crate::chores::scrub_once(&store, least_rate, Duration::from_secs(1000)).await.unwrap();
        let took = started.elapsed().as_secs();
        assert!((seconds * 85 / 100..=seconds).contains(&took), "{took} s");
    }
}
