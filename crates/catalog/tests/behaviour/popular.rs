//! How many commits' time a put to a popular name takes. On a slow disk that multiple is all that
//! stands between a slow cluster and one that cannot keep up.
//!
//! The engine is a map whose commits take a fixed time on a paused clock, so the machine's speed
//! has no say in the result.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, join_all};
use keelhaul_catalog::engine::{Answer, Cluster, Engine, Fault, Query, Transaction};
use keelhaul_model::cluster::Shard;
use parking_lot::Mutex;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep};

use crate::harness::{Gateway, World, new_key};

const READ: Duration = Duration::from_millis(1);
const PUTS: u32 = 12_000;

#[derive(Clone)]
struct Slow {
    rows: Arc<Mutex<BTreeMap<Bytes, Bytes>>>,
    commit: Duration,
    /// The checks and writes of commits that failed. They cost a member as much as any others.
    wasted: Arc<AtomicU32>,
}

impl Cluster for Slow {
    fn root(&self) -> Arc<dyn Engine> {
        Arc::new(self.clone())
    }

    fn shard(&self, _: &Shard) -> Arc<dyn Engine> {
        self.root()
    }
}

impl Engine for Slow {
    fn read(&self, Query { keys, span }: Query) -> BoxFuture<'_, Result<Answer, Fault>> {
        Box::pin(async move {
            sleep(READ).await;
            let rows = self.rows.lock();
            let values = keys.iter().map(|key| rows.get(key).cloned()).collect();
            let run = span.into_iter().flat_map(|it| rows.range(it.start..it.end).take(it.limit));
            Ok(Answer { values, rows: run.map(|(k, v)| (k.clone(), v.clone())).collect() })
        })
    }

    fn commit(&self, transaction: Transaction) -> BoxFuture<'_, Result<bool, Fault>> {
        Box::pin(async move {
            sleep(self.commit).await;
            let mut rows = self.rows.lock();
            let holds = transaction.checks.iter().all(|(key, it)| rows.get(key) == it.as_ref());
            if !holds {
                let operations = transaction.checks.len() + transaction.writes.len();
                self.wasted.fetch_add(operations as u32, Relaxed);
            }
            for (key, value) in transaction.writes.into_iter().filter(|_| holds) {
                match value {
                    Some(value) => rows.insert(key, value),
                    None => rows.remove(&key),
                };
            }
            Ok(holds)
        })
    }
}

/// The median and the 99th percentile of puts to 2,000 names of Zipf popularity, in commits, and the
/// operations wasted for each put.
async fn waits(gateways: usize, a_second: f64, commit_ms: u64) -> [f64; 3] {
    let commit = Duration::from_millis(commit_ms);
    let engine = Arc::new(Slow { rows: Arc::default(), commit, wasted: Arc::default() });
    let world = World::on_engine(engine.clone()).await;
    let gateways: Vec<_> = (0..gateways).map(|_| world.gateway()).collect();
    let names = WeightedIndex::new((1..=2000).map(|rank| f64::from(rank).powf(-1.05))).unwrap();
    let mut random = StdRng::seed_from_u64(1);
    let mut start = Duration::ZERO;
    let puts = (0..PUTS).map(|_| {
        start += Duration::from_secs_f64(-(1.0 - random.random::<f64>()).ln() / a_second);
        let gateway = gateways[random.random_range(0..gateways.len())].clone();
        let name = random.sample(&names).to_string();
        tokio::spawn(async move {
            sleep(start).await;
            let upload = gateway.upload(&name, new_key(), "bytes").await;
            // Its chunk's sync takes as long as a commit.
            tokio::join!(upload.write.prepare(), sleep(commit));
            let began = Instant::now();
            upload.finish().await.unwrap();
            began.elapsed().div_duration_f64(commit)
        })
    });
    let all = join_all(puts).await.into_iter().map(Result::unwrap);
    let mut waits: Vec<_> = all.skip(4000).collect();
    waits.sort_by(f64::total_cmp);
    let [median, p99] = [50, 99].map(|percent| waits[waits.len() * percent / 100]);
    [median, p99, f64::from(engine.wasted.load(Relaxed)) / f64::from(PUTS)]
}

#[tokio::test(start_paused = true)]
async fn a_put_to_a_popular_name_takes_few_commits_however_slow_they_are() {
    for case @ (gateways, a_second, commit_ms) in
        [(2, 72.0, 300), (8, 720.0, 250), (40, 7200.0, 50)]
    {
        let [median, p99, _] = waits(gateways, a_second, commit_ms).await;
        println!("{case:?}: median {median:.1}, p99 {p99:.1}");
        // When a busy process could pass offers over, this was 35.
        assert!(p99 < 10.0, "{case:?}: {p99}");
    }
}

#[tokio::test(start_paused = true)]
async fn gateways_that_seldom_write_a_hot_name_do_not_race_for_it() {
    let [.., wasted] = waits(40, 1000.0, 100).await;
    // It is 3.6, and was 5.8 when a name was forgotten after half a second.
    assert!(wasted < 4.7, "{wasted}");
}

#[tokio::test(start_paused = true)]
async fn a_name_recovers_when_the_makers_of_forty_offers_give_up() {
    let commit = Duration::from_millis(200);
    let engine = Slow { rows: Arc::default(), commit, wasted: Arc::default() };
    let world = World::on_engine(Arc::new(engine.clone())).await;
    let put = async |gateway: &Gateway| gateway.put("hot", new_key(), "bytes").await;
    let gateways = [(); 41].map(|()| world.gateway_with_patience(Duration::from_secs(8)));

    // The offers of a fight are put back after it, as if their makers had never taken them up.
    let mut left = BTreeMap::new();
    let watch = async {
        loop {
            sleep(commit / 4).await;
            let mut offers = engine.rows.lock().clone();
            // The letter follows the world's namespace.
            offers.retain(|key, _| key[8] == b'q');
            left.append(&mut offers);
        }
    };
    tokio::select! { _ = join_all(gateways.iter().map(put)) => {}, () = watch => {} }
    assert!(left.len() > 30);
    engine.rows.lock().append(&mut left);
    put(&gateways[20]).await.unwrap();
}
