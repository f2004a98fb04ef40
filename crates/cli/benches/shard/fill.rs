//! Fills a shard's stores directly, which is a hundred times as fast as committing each object.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use keelhaul_catalog::Sample;
use keelhaul_model::cluster::ClusterMap;
use keelhaul_shard::RocksStore;

use crate::harness::{BUCKET, Member, Shard};
use crate::load::name;

/// Each of the 16 partitions gets one file from so many names, of about the size that compaction makes.
const NAMES_AT_ONCE: u64 = 6_000_000;
const THREADS: usize = 12;

/// A shard that serves, and holds the objects from 0 up to `objects`.
pub(crate) async fn start_filled(size: usize, settings: &str, objects: u64) -> Shard {
    let (mut shard, began) = (Shard::plan(size, settings), Instant::now());
    let config = keelhaul_node::config::load(&shard.members[0].config, &[]).unwrap();
    fill(&keelhaul_shard::create(&config).unwrap(), objects);
    println!("filled a store with {objects} objects in {:.0?}", began.elapsed());

    // The members share their table files, so that the disk need hold them only once.
    let filled = store_of(&shard.members[0].data_dir);
    for member in &shard.members[1..] {
        member.create();
        let store = store_of(&member.data_dir);
        fs::remove_dir_all(&store).unwrap();
        fs::create_dir(&store).unwrap();
        for file in files(&filled) {
            let copy = store.join(file.file_name().unwrap());
            match file.extension() {
                Some(kind) if kind == "sst" => fs::hard_link(file, copy).unwrap(),
                _ => drop(fs::copy(file, copy).unwrap()),
            }
        }
    }
    shard.members.iter_mut().for_each(Member::start);
    shard.wait_until_healthy().await;
    shard
}

fn fill(store: &RocksStore, objects: u64) {
    let (sample, next) = (Sample::new(ClusterMap::default(), BUCKET), AtomicU64::new(0));
    store.load(BTreeMap::from_iter(sample.base_rows())).unwrap();
    let work = || {
        let starts = std::iter::repeat_with(|| next.fetch_add(NAMES_AT_ONCE, Relaxed));
        for start in starts.take_while(|start| *start < objects) {
            let mut partitions = BTreeMap::<u8, Vec<_>>::new();
            for number in start..objects.min(start + NAMES_AT_ONCE) {
                let (key, value) = sample.object_row(&name(number));
                partitions.entry(key[1]).or_default().push((key, value));
            }
            partitions.into_values().for_each(|rows| store.load(rows).unwrap());
        }
    };
    let threads = THREADS.min(keelhaul_node::machine::cores());
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
}

/// How long it takes to copy and sync the files of a member's store, one after another.
pub(crate) fn time_copy(data_dir: &Path) -> Duration {
    let (target, began) = (tempfile::tempdir().unwrap(), Instant::now());
    for file in files(&store_of(data_dir)) {
        let copy = target.path().join(file.file_name().unwrap());
        // Compaction may have removed it.
        if fs::copy(&file, &copy).is_ok() {
            File::open(copy).unwrap().sync_all().unwrap();
        }
    }
    began.elapsed()
}

fn store_of(data_dir: &Path) -> PathBuf {
    let is_store =
        |path: &PathBuf| path.file_name().unwrap().to_string_lossy().starts_with("store");
    files(data_dir).find(is_store).unwrap()
}

fn files(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path())
}
