//! The behaviours of raft-engine and RocksDB that a member relies on.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use keelhaul_catalog::evaluate::Effect;
use keelhaul_catalog::transport::remote::protocol::{Query, Span};
use keelhaul_model::Term;
use raft::eraftpb::Entry;
use tempfile::TempDir;

use super::{DiskLog, Folder, Memory, RocksStore};
use crate::engine::{Database, Engine, Log, ReadError, Tier};
use crate::member::{Applied, DiskError, LogPosition, LogReader, LogState, LogWrite, Store};

fn new_folder() -> (TempDir, Arc<Folder>) {
    let path = TempDir::new().unwrap();
    let folder = Arc::new(Folder::open(path.path()).unwrap());
    (path, folder)
}

fn open_store(folder: &Arc<Folder>) -> Result<RocksStore, DiskError> {
    RocksStore::open_current(folder, Memory::UNSERVED, false)
}

fn new_log(folder: &Arc<Folder>) -> DiskLog {
    let log = DiskLog::open(folder).unwrap();
    log.claim("owner", true).unwrap();
    log
}

fn key(number: u32) -> Bytes {
    format!("o{number:06}").into()
}

fn noise(length: usize) -> Bytes {
    let mut bytes = vec![0; length];
    rand::fill(&mut bytes[..]);
    bytes.into()
}

fn at(index: u64) -> Applied {
    Applied { position: LogPosition { term: Term(1), index }, ..Applied::default() }
}

fn read_all(store: &RocksStore, limit: Option<u32>) -> Result<(usize, Bytes), DiskError> {
    let span = Some(Span { start: "o".into(), end: "p".into(), limit, max_bytes: None });
    match store.query(Tier::Disk, &[Query { span, ..Query::default() }]) {
        Ok(found) => Ok((found[0].rows.len(), found[0].file.clone())),
        Err(ReadError::Disk(error)) => Err(error),
        Err(ReadError::NotInMemory) => unreachable!(),
    }
}

/// Appends entries of term 1, each with a write of its own.
fn append(log: &DiskLog, indexes: std::ops::RangeInclusive<u64>, data: &Bytes) {
    for index in indexes {
        let term_starts = vec![LogPosition { term: Term(1), index: 1 }];
        let state =
            (index == 1).then(|| LogState { term: Term(1), term_starts, ..LogState::default() });
        let entries = vec![Entry { term: 1, index, data: data.clone(), ..Entry::default() }];
        log.write(&[LogWrite { state, entries, ..LogWrite::default() }]).unwrap();
    }
}

fn trim(log: &DiskLog, trimmed: LogPosition, clear: bool) {
    let state = Some(LogState { term: trimmed.term, trimmed, ..LogState::default() });
    log.write(&[LogWrite { clear, state, ..LogWrite::default() }]).unwrap();
}

fn files(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}

/// Calls `check` with copies of `original`, each of which has one file cut short or one bit flipped.
fn with_each_damage(original: &Path, stride: usize, check: impl Fn(&Arc<Folder>, &str) + Sync) {
    let relative = |path: PathBuf| path.strip_prefix(original).unwrap().to_owned();
    let read = |path: PathBuf| (fs::read(&path).unwrap(), relative(path));
    let all: Vec<_> = files(original).into_iter().map(read).collect();
    let try_one = |victim: &Path, damaged: &[u8], what: String| {
        let copy = TempDir::new_in("/dev/shm").or_else(|_| TempDir::new()).unwrap();
        for (bytes, name) in &all {
            let path = copy.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, if name == victim { damaged } else { bytes }).unwrap();
        }
        check(&Arc::new(Folder::open(copy.path()).unwrap()), &format!("{victim:?}: {what}"));
    };
    std::thread::scope(|scope| {
        for (bytes, name) in &all {
            let try_one = &try_one;
            scope.spawn(move || {
                // The end of a table is where its index, its filter and its footer are.
                let (step, tail) = (stride.max(bytes.len() / 40), bytes.len().saturating_sub(1500));
                let is_table = name.extension().is_some_and(|it| it == "sst");
                let dense = (tail..bytes.len()).step_by(stride).filter(|_| is_table);
                for offset in (0..bytes.len()).step_by(step).chain(dense) {
                    let mut flipped = bytes.clone();
                    flipped[offset] ^= 1 << (offset % 8);
                    try_one(name, &flipped, format!("a bit of byte {offset} is flipped"));
                }
                for length in (0..bytes.len()).step_by(step * 3) {
                    try_one(name, &bytes[..length], format!("it is cut to {length} bytes"));
                }
            });
        }
    });
}

#[test]
fn p4_a_a_key_that_is_only_on_the_disk_is_neither_absent_nor_empty() {
    let (_path, folder) = new_folder();
    let store = open_store(&folder).unwrap();
    store.load((0..10_000).map(|number| (key(number), Bytes::from("value")))).unwrap();

    let query = [Query::keys([key(5000), key(5001)])];
    assert!(matches!(store.query(Tier::Memory, &query), Err(ReadError::NotInMemory)));
    for tier in [Tier::Disk, Tier::Memory] {
        let Ok(found) = store.query(tier, &query) else { panic!("the read failed") };
        assert!(found[0].values.iter().all(|it| it.bytes.as_deref() == Some(b"value")));
    }
}

#[test]
fn p5_l_the_stores_index_and_filters_keep_to_its_cache_and_hide_no_key() {
    const KEYS: u32 = 999_999;
    let (_path, folder) = new_folder();
    let memory = Memory { cache_bytes: 256 << 10, ..Memory::UNSERVED };
    let store = RocksStore::open_current(&folder, memory, false).unwrap();
    store.load((0..KEYS).map(|number| (key(number), Bytes::from("value")))).unwrap();
    for number in (0..KEYS).step_by(97) {
        for tier in [Tier::Memory, Tier::Disk] {
            match store.get_from(tier, &key(number)) {
                Ok(value) => assert_eq!(value.as_deref(), Some(&b"value"[..])),
                Err(error) => {
                    assert!(matches!(error, ReadError::NotInMemory) && tier == Tier::Memory)
                }
            }
        }
    }
    let bytes = store.reading_bytes();
    assert!(bytes <= memory.cache_bytes * 5 / 4, "its files take {bytes} bytes of memory");
}

#[test]
fn p1_a_only_what_is_in_the_stores_files_counts_as_flushed() {
    let (_path, folder) = new_folder();
    let mut store = open_store(&folder).unwrap();
    store.apply(vec![Effect::Put(key(1), noise(10))], at(1)).unwrap();
    assert_eq!(store.flushed().unwrap(), 0);
    store.checkpoint(&folder.scratch().unwrap()).unwrap();
    store.apply(vec![Effect::Put(key(2), noise(10))], at(2)).unwrap();
    assert_eq!(store.flushed().unwrap(), 1);
}

#[test]
fn p1_a_a_row_that_is_removed_and_put_back_in_one_entry_survives() {
    let (_path, folder) = new_folder();
    let mut store = open_store(&folder).unwrap();
    let put = |number| Effect::Put(key(number), "value".into());
    // Each round makes a table, and a few tables start a compaction.
    for index in 1.. {
        let effects =
            vec![Effect::Delete(key(1)), put(1), Effect::DeleteSpan(key(2), key(3)), put(2)];
        store.apply(effects, at(index)).unwrap();
        store.checkpoint(&folder.scratch().unwrap()).unwrap();
        let is_table = |path: &&PathBuf| path.extension().is_some_and(|it| it == "sst");
        if files(&store.path()).iter().filter(is_table).count() < index as usize {
            break;
        }
    }
    drop(store);
    assert_eq!(read_all(&open_store(&folder).unwrap(), Some(10)).unwrap().0, 2);
}

#[test]
fn a_store_that_only_ingests_is_flushed_so_that_its_log_can_be_trimmed() {
    let [(_from, source), (_to, target)] = [(); 2].map(|()| new_folder());
    let (source, mut target) = (open_store(&source).unwrap(), open_store(&target).unwrap());
    source.load((0..1000).map(|number| (key(number), noise(4000)))).unwrap();
    let (_, file) = read_all(&source, None).unwrap();
    for index in 1..=10 {
        target.apply(vec![Effect::Ingest(file.clone())], at(index)).unwrap();
    }
    let began = Instant::now();
    while target.flushed().unwrap() == 0 {
        assert!(began.elapsed() < Duration::from_secs(30), "the store is never flushed");
        std::thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn p4_f_a_damaged_file_is_not_fit_to_be_ingested() {
    let (_path, folder) = new_folder();
    let store = open_store(&folder).unwrap();
    store.load((0..1000).map(|number| (key(number), noise(100)))).unwrap();
    let (_, file) = read_all(&store, None).unwrap();
    assert!(store.can_ingest(&file).unwrap());
    let mut flipped = file.to_vec();
    flipped[file.len() / 2] ^= 1;
    for bad in [&flipped, &file[..file.len() / 2], b"not a table"] {
        assert!(!store.can_ingest(bad).unwrap());
    }
}

#[test]
fn p4_f_a_damaged_store_is_noticed_or_is_as_it_was_after_an_earlier_entry() {
    let (path, folder) = new_folder();
    let mut store = open_store(&folder).unwrap();
    let value = |number| Bytes::from(format!("the value of {number}"));
    let put = |number| Effect::Put(key(number), value(number));
    store.apply((0..100).map(put).collect(), at(1)).unwrap();
    store.checkpoint(&folder.scratch().unwrap()).unwrap();
    let second = vec![Effect::DeleteSpan(key(0), key(40)), Effect::Delete(key(40)), put(100)];
    store.apply(second, at(2)).unwrap();
    drop(store);
    folder.store(true).unwrap();

    with_each_damage(path.path(), 11, |folder, what| {
        let check = |store: RocksStore| {
            let held = [0..0, 0..100, 41..101][store.applied().position.index as usize].clone();
            for number in 0..=100 {
                let expected = held.contains(&number).then(|| value(number));
                assert_eq!(store.get(&key(number))?, expected, "{what}");
            }
            assert_eq!(read_all(&store, Some(1000))?.0, held.len(), "{what}");
            Ok(())
        };
        let result = open_store(folder).and_then(check);
        assert!(matches!(result, Ok(()) | Err(DiskError::Damaged(_))), "{what}: {result:?}");
    });
}

#[test]
fn p1_a_damage_to_a_log_is_noticed_or_costs_no_entry() {
    let ((path, folder), data) = (new_folder(), noise(50));
    append(&new_log(&folder), 1..=5, &data);
    with_each_damage(path.path(), 1, |folder, what| {
        let check = |log: DiskLog| {
            assert_eq!(log.stored()?.last_index, 5, "{what}");
            for index in 1..=5 {
                let entry = log.read(index, index + 1, u64::MAX)?.remove(0);
                assert_eq!((entry.term, entry.index, &entry.data), (1, index, &data), "{what}");
            }
            Ok(())
        };
        // raft-engine keeps the last block that each thread read, whichever log that was in.
        let run = || DiskLog::open(folder).and_then(check);
        let result = std::thread::scope(|scope| scope.spawn(run).join().unwrap());
        assert!(matches!(result, Ok(()) | Err(DiskError::Damaged(_))), "{what}: {result:?}");
    });
}

#[test]
fn p1_a_a_write_that_a_power_cut_tore_is_not_taken_for_damage() {
    let ((path, folder), torn) = (new_folder(), noise(50));
    let log = new_log(&folder);
    append(&log, 1..=4, &noise(50));
    let is_log = |file: &PathBuf| file.extension().is_some_and(|it| it == "raftlog");
    let (logs, others): (Vec<_>, Vec<_>) = files(path.path()).into_iter().partition(is_log);
    let before = Vec::from_iter(others.into_iter().map(|file| (fs::read(&file).unwrap(), file)));
    append(&log, 5..=5, &torn);
    drop(log);

    // The last write's sync never ended, so nothing that follows a sync has happened.
    before.into_iter().for_each(|(bytes, file)| fs::write(file, bytes).unwrap());
    let bytes = fs::read(&logs[0]).unwrap();
    let middle = bytes.windows(torn.len()).position(|it| it == torn).unwrap();
    fs::write(&logs[0], &bytes[..middle]).unwrap();
    assert_eq!(DiskLog::open(&folder).unwrap().stored().unwrap().last_index, 4);
}

#[test]
fn p1_c_entries_that_were_cleared_do_not_come_back_at_the_next_start() {
    let (_path, folder) = new_folder();
    let log = new_log(&folder);
    // The entries fill the first file, so the write that clears them is in the second.
    append(&log, 1..=8, &noise(1 << 20));
    trim(&log, LogPosition { term: Term(2), index: 4 }, true);
    drop(log);
    let stored = DiskLog::open(&folder).unwrap().stored().unwrap();
    assert!(stored.last_index <= 4, "{stored:?}");
}

#[test]
fn p1_c_a_log_that_was_kept_for_long_survives_recycling_and_restarts() {
    let ((path, folder), data) = (new_folder(), noise(1 << 20));
    let mut log = new_log(&folder);
    append(&log, 1..=100, &data);
    (0..12).for_each(|_| log.recycle().unwrap());
    let is_rewritten = |file: &PathBuf| file.to_string_lossy().ends_with("2.rewrite");
    assert!(files(path.path()).iter().any(is_rewritten));

    // The clear falls among the entries that were rewritten.
    for (term, index, clear, last) in [(1, 10, false, 100), (2, 30, true, 30), (3, 500, true, 500)]
    {
        trim(&log, LogPosition { term: Term(term), index }, clear);
        log.recycle().unwrap();
        drop(log);
        log = DiskLog::open(&folder).unwrap();
        assert_eq!(log.stored().unwrap().last_index, last);
        assert_eq!(log.owner().unwrap(), "owner");
        for index in index + 1..=last {
            assert!(log.read(index, index + 1, u64::MAX).unwrap()[0].data == data);
        }
    }
}

#[test]
fn a_log_frees_the_entries_that_it_has_moved_in_its_first_run_too() {
    let (_path, folder) = new_folder();
    drop(new_log(&folder));
    let log = DiskLog::open(&folder).unwrap();
    append(&log, 1..=100, &noise(1 << 20));
    (0..12).for_each(|_| log.recycle().unwrap());
    trim(&log, LogPosition { term: Term(1), index: 99 }, false);
    log.recycle().unwrap();
    assert!(log.bytes() <= 64 << 20, "it keeps {} MiB for one entry", log.bytes() >> 20);
}

#[test]
fn a_log_or_a_store_that_is_still_open_is_not_taken_for_damaged() {
    let (_path, folder) = new_folder();
    let _open = (new_log(&folder), open_store(&folder).unwrap());
    assert!(matches!(DiskLog::open(&folder), Err(DiskError::Failed(_))));
    assert!(matches!(open_store(&folder), Err(DiskError::Failed(_))));
}

#[test]
fn p1_a_what_a_tenant_stores_never_passes_for_a_later_write() {
    let (path, folder) = new_folder();
    let index = b"count";
    let header = [25u64 << 8, 16].map(u64::to_be_bytes).concat();
    let forged = [&header[..], index, &crc32fast::hash(index).to_le_bytes()].concat();
    append(&new_log(&folder), 1..=4, &noise(50));
    let log = files(path.path()).into_iter().find(|it| it.to_string_lossy().ends_with(".raftlog"));
    // A recycled file ends with whatever entries it had before.
    let (log, stale) = (log.unwrap(), [&[0xff; 20], &forged[..], &[0; 20]].concat());
    fs::write(&log, [fs::read(&log).unwrap(), stale].concat()).unwrap();
    assert_eq!(DiskLog::open(&folder).unwrap().stored().unwrap().last_index, 4);
}

#[test]
fn a_second_copy_of_one_disk_is_kept_beside_the_first() {
    let path = TempDir::new().unwrap();
    for copy in ["first", "second"] {
        for name in ["log-1", "store-2", "marks"] {
            fs::create_dir(path.path().join(name)).unwrap();
            fs::write(path.path().join(name).join(copy), copy).unwrap();
        }
        Folder::open(path.path()).unwrap().set_aside_for_good().unwrap();
    }
    assert_eq!(fs::read_dir(path.path().join("kept")).unwrap().count(), 6);
}

/// So a full shard's count rises with each entry, even one whose commands were all refused.
#[test]
fn the_count_of_keys_includes_every_rewriting_until_a_flush() {
    let (_path, folder) = new_folder();
    let mut store = open_store(&folder).unwrap();
    (1..=100).for_each(|index| store.apply(Vec::new(), at(index)).unwrap());
    assert_eq!(store.figures().unwrap().keys, 100);
    store.flush().unwrap();
    assert_eq!(store.figures().unwrap().keys, 1);
}

/// A folder of marks that was replaced would be missing for a moment, in which a crash may come.
#[test]
fn p1_a_growth_never_takes_the_marks_of_a_members_creation_away() {
    let path = TempDir::new().unwrap();
    let config = |size: usize| {
        let member = |it| format!("[[members]]\nname = 'm{it}'\naddress = '127.0.0.1:{it}'\n");
        let text = format!(
            "shard = 0\ndata_dir = {:?}\n[node]\nname = 'm1'\ncluster_id = 'c'\nlisten = '127.0.0.1:1'\n\
             ca = 'ca'\ncertificate = 'pem'\nkey = 'key'\n{}",
            path.path(),
            String::from_iter((1..=size).map(member))
        );
        crate::Config {
            may_grow: true,
            ..keelhaul_node::config::parse(&text, path.path(), &[]).unwrap()
        }
    };
    drop(crate::create(&config(3)).unwrap());
    let (folder, marks) = (Arc::new(Folder::open(path.path()).unwrap()), path.path().join("marks"));
    let (before, held) = (folder.marks().unwrap(), fs::File::open(&marks).unwrap());
    drop(folder.open_files(&config(5)).unwrap());
    assert_eq!(folder.marks().unwrap(), before.with_newcomers(5));
    let inodes = [held.metadata(), fs::metadata(marks)].map(|it| it.unwrap().ino());
    assert_eq!(inodes[0], inodes[1]);
}
