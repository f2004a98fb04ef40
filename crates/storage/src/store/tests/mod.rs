//! The store on a simulated disk.

mod crashes;
mod damage;
mod full_disk;
mod scrubbing;
mod sealing;
mod space;
mod spinning;
mod summaries;

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use keelhaul_model::checksum::{BlockPosition, ChunkSum};
use keelhaul_model::chunk::{ChunkId, Holding, Owner, UploadId};
use keelhaul_model::cluster::{ClusterMap, Topology};
use keelhaul_model::{BLOCK_SIZE, BucketId, ColumnId, Epoch, Priority};
use keelhaul_queue::RequestContext;
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};

use super::chunk::SMALL_BYTES;
use super::*;
use crate::disk::simulated::{Fault, SimulatedDisk};

const KIB: usize = 1024;
const SMALL: usize = SMALL_BYTES as usize;

const TINY_FILES: Tuning = Tuning {
    heap_file_slots: 96,
    first_segment_bytes: 32 << 10,
    max_segment_bytes: 512 << 10,
    garbage_slack_bytes: 16 << 10,
};

fn try_open(disk: &SimulatedDisk, capacity_bytes: u64) -> Result<Store, OpenError> {
    Store::open(Arc::new(disk.clone()), &Options { capacity_bytes, ..options(TINY_FILES) })
}

fn options(tuning: Tuning) -> Options<'static> {
    static BUDGET: LazyLock<Budget> = LazyLock::new(|| Budget::new(16 << 30));
    Options {
        cluster_id: "c",
        node_name: "n",
        generation: 0,
        capacity_bytes: u64::MAX,
        budget: &BUDGET,
        tuning,
    }
}

fn open(disk: &SimulatedDisk) -> Store {
    ready(try_open(disk, u64::MAX).unwrap())
}

fn ready(store: Store) -> Store {
    store.learn(&ClusterMap::from(Topology { epoch: Epoch(1), ..Topology::default() }));
    store
}

fn fresh() -> (SimulatedDisk, Store) {
    let disk = SimulatedDisk::new(rand::random());
    let store = open(&disk);
    (disk, store)
}

/// Ends the process without a chance to tidy up.
fn kill(disk: &SimulatedDisk, store: Store) {
    disk.halt();
    drop(store);
    disk.resume();
}

fn cut_power(disk: &SimulatedDisk, store: Store) -> Store {
    kill(disk, store);
    disk.lose_power();
    open(disk)
}

async fn reclaim_all(store: &Store) {
    while store.reclaim().await.unwrap() {}
}

/// Empties the heap's buffer, so that the disk's next step is known to be a sync.
async fn write_out(store: &Store) {
    store.appender.flush();
    until(|| store.core.heap.is_written()).await;
}

async fn until(condition: impl Fn() -> bool) {
    for _ in 0..60_000 {
        if condition() {
            return;
        }
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    panic!("it never came to pass");
}

async fn list(store: &Store, column: ColumnId) -> Vec<Holding> {
    let mut holdings: Vec<Holding> = Vec::new();
    loop {
        let after = holdings.last().map(key_of);
        let page = store.upkeep().inventory(column, after, 7).await.unwrap();
        holdings.extend(page.holdings);
        if !page.more {
            return holdings;
        }
    }
}

fn key_of(holding: &Holding) -> ChunkKey {
    holding.chunk.unwrap().id.try_into().unwrap()
}

impl Blocks for Vec<(Vec<u8>, u32)> {
    fn count(&self) -> usize {
        self.len()
    }

    fn block(&self, index: usize) -> (&[u8], u32) {
        (&self[index].0, self[index].1)
    }
}

/// A chunk of random bytes, and ways to send it.
#[derive(Clone)]
struct Sample {
    label: Label,
    blocks: Vec<(Vec<u8>, u32)>,
}

impl Sample {
    fn new(number: u64, size: usize) -> Self {
        let mut bytes = vec![0; size];
        SmallRng::seed_from_u64(number).fill_bytes(&mut bytes);
        let position = BlockPosition { salt: !number, offset: number << 25 };
        let mut sum = ChunkSum::default();
        let blocks = bytes.chunks(BLOCK_SIZE).zip((0..).step_by(BLOCK_SIZE)).map(|(block, at)| {
            let checksum = position.advance(at).checksum(block);
            sum.update(checksum);
            (block.to_vec(), checksum)
        });
        let blocks = blocks.collect();
        let id = ChunkId { upload: Some(UploadId { started_ms: number, random: 7 }), sequence: 0 };
        let owner = Owner { bucket_id: BucketId(9), name: format!("object number {number}.") };
        let key = Some(id).try_into().unwrap();
        Self {
            label: Label {
                key,
                column: ColumnId(0),
                size: size as u32,
                checksum: sum.0,
                position,
                owner,
                piece: None,
            },
            blocks,
        }
    }

    fn draft(&self) -> Draft {
        Draft::by_writer(self.label.key)
    }

    async fn append(&self, store: &Store, blocks: std::ops::Range<usize>) -> Result<(), Error> {
        let first = blocks.start as u32;
        let priority =
            if self.label.size <= SMALL_BYTES { Priority::Small } else { Priority::Bulk };
        let blocks = self.blocks[blocks].to_vec();
        store.append(self.draft(), self.label.position, first, blocks, &context(priority)).await
    }

    /// Sends every block, a few at a time and the last first.
    async fn append_all(&self, store: &Store) -> Result<(), Error> {
        for start in (0..self.blocks.len()).step_by(5).rev() {
            self.append(store, start..self.blocks.len().min(start + 5)).await?;
        }
        Ok(())
    }

    async fn seal(&self, store: &Store, epoch: Epoch) -> Result<(), Error> {
        store.seal(self.draft(), &self.label, epoch, &context(Priority::Bulk)).await
    }

    /// Writes and seals it by the quickest way.
    async fn put(&self, store: &Store, epoch: Epoch) -> Result<(), Error> {
        let Some(mut staged) = store.stage(self.label.size, &context(Priority::Small)) else {
            self.append_all(store).await?;
            return self.seal(store, epoch).await;
        };
        self.blocks.iter().try_for_each(|(bytes, checksum)| staged.push(bytes, *checksum))?;
        store.seal_staged(self.draft(), &self.label, epoch, staged, &context(Priority::Small)).await
    }

    /// Reads some blocks. An error is passed on, and a wrong byte panics.
    async fn read(&self, store: &Store, blocks: std::ops::Range<usize>) -> Result<(), Error> {
        let Label { column, key, .. } = self.label;
        let buffers = vec![Box::new([0; BLOCK_SIZE]); blocks.len()];
        let read =
            store.read(column, key, blocks.start as u32, buffers, &context(Priority::Bulk)).await?;
        let read: Vec<_> =
            read.map(|(bytes, f)| (bytes[..f.length].to_vec(), f.checksum)).collect();
        assert!(read == self.blocks[blocks], "wrong bytes in {key:?}");
        Ok(())
    }

    async fn read_all(&self, store: &Store) -> Result<(), Error> {
        self.read(store, 0..self.blocks.len()).await
    }

    async fn remove(&self, store: &Store) -> Result<(), Error> {
        store.upkeep().remove(self.label.column, vec![self.label.key]).await
    }
}

fn context(priority: Priority) -> RequestContext {
    RequestContext { priority, ..RequestContext::default() }
}
