//! Writes to a shard, and remembers which of them the shard acknowledged.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use keelhaul_catalog::transport::{Query, ShardClient};
use keelhaul_lab::one_minute::eventually_some;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::calls::{Entry, Rows, Swap, get, noise, soon};
use crate::harness::Shard;

/// Clones share the record. All its keys begin with `k`.
#[derive(Clone)]
pub(crate) struct Ledger {
    client: Arc<dyn ShardClient>,
    next: Arc<AtomicU64>,
    /// In the order of their acknowledgements. A later one for a key replaces the earlier.
    saved: Arc<Mutex<Vec<Entry>>>,
}

/// Writers and readers that run until they are [stopped](Self::stop).
pub(crate) struct Load {
    tasks: JoinSet<()>,
    is_stopped: Arc<AtomicBool>,
}

impl Ledger {
    pub(crate) fn new(shard: &Shard) -> Self {
        Self { client: shard.client(), next: Arc::default(), saved: Arc::default() }
    }

    /// The same record, through a new client, which knows where the members are now.
    pub(crate) fn reconnect(&self, shard: &Shard) -> Self {
        Self { client: shard.client(), ..self.clone() }
    }

    fn new_write(&self, bytes: usize) -> Swap {
        Swap::set(format!("k{:08}", self.next.fetch_add(1, Relaxed)), Some(noise(bytes)))
    }

    /// Sends `swap` until it is acknowledged. Its checks must hold.
    pub(crate) async fn commit(&self, swap: Swap) {
        eventually_some("a write is saved", async || swap.send(&self.client).await.ok()).await;
        self.saved.lock().extend(swap.writes);
    }

    pub(crate) async fn save(&self, count: usize) {
        for _ in 0..count {
            self.commit(self.new_write(16)).await;
        }
    }

    /// Makes the store so much larger.
    pub(crate) async fn fill(&self, mebibytes: usize) {
        for _ in 0..mebibytes * 4 {
            self.commit(self.new_write(256 << 10)).await;
        }
    }

    /// How many of the saved writes a client does not see.
    pub(crate) async fn missing(&self) -> usize {
        let (saved, mut rows) = (self.saved.lock().clone(), Rows::new());
        loop {
            let last = rows.last_key_value().map_or(&b"k"[..], |(key, _)| key);
            let start = Bytes::from([last, b"\0"].concat());
            let query = Query::span(start, "l".into(), Some(100_000));
            let read = async || self.client.read(query.clone(), soon()).await.ok();
            let answer = eventually_some("the shard answers a read", read).await;
            rows.extend(answer.rows);
            if answer.next.is_none() {
                return count_missing(saved, &rows);
            }
        }
    }

    /// Checks that clients see every saved write, and that each running member's own store has it.
    pub(crate) async fn verify(&self, shard: &Shard) {
        let saved = self.saved.lock().clone();
        assert_eq!(self.missing().await, 0, "of {} saved writes", saved.len());
        let applied = shard.applied().await;
        for index in shard.running() {
            let own = async || shard.own_rows(index, applied).await;
            let rows = eventually_some("a member's store can be read", own).await;
            assert_eq!(count_missing(saved.clone(), &rows), 0, "in the store of member {index}");
        }
    }

    /// Writes, and reads the latest saved write, through each member and through a client that
    /// knows them all. Errors are allowed, and a stale answer is not.
    pub(crate) fn load(&self, shard: &Shard) -> Load {
        let mut load = Load { tasks: JoinSet::new(), is_stopped: Arc::default() };
        let each = (0..shard.members.len()).map(|index| shard.through(index));
        for client in each.chain([shard.client()]) {
            let ledger = Self { client, ..self.clone() };
            load.tasks.spawn(ledger.clone().keep_writing(load.is_stopped.clone()));
            load.tasks.spawn(ledger.keep_reading(load.is_stopped.clone()));
        }
        load
    }

    async fn keep_writing(self, is_stopped: Arc<AtomicBool>) {
        while !is_stopped.load(Relaxed) {
            let swap = self.new_write(16);
            if swap.send(&self.client).await.is_ok() {
                self.saved.lock().extend(swap.writes);
            }
            sleep(Duration::from_millis(2)).await;
        }
    }

    async fn keep_reading(self, is_stopped: Arc<AtomicBool>) {
        while !is_stopped.load(Relaxed) {
            let latest = self.saved.lock().last().cloned();
            if let Some(Entry { key, value }) = latest
                && let Ok(found) = get(&self.client, key.clone()).await
            {
                assert!(found == value, "a stale answer for {key:?}");
            }
            sleep(Duration::from_millis(rand::random_range(0..4))).await;
        }
    }
}

impl Load {
    /// Fails if any answer was stale.
    pub(crate) async fn stop(self) {
        self.is_stopped.store(true, Relaxed);
        self.tasks.join_all().await;
    }
}

fn count_missing(saved: Vec<Entry>, rows: &Rows) -> usize {
    let latest = saved.into_iter().map(|Entry { key, value }| (key, value));
    let latest: std::collections::BTreeMap<_, _> = latest.collect();
    latest.iter().filter(|(key, value)| rows.get(*key) != value.as_ref()).count()
}
