//! Fills a real folder with the records of the farm's 6+3 pieces, over heap files that are all holes, and
//! times what a full disk must do. `docs/design/storage.md` says how to run it at 16 TB.

use std::path::{Path, PathBuf};
use std::time::Instant;
use std::{env, fs};

use keelhaul_model::column::Column;
use keelhaul_model::units::{Rate, Size};
use keelhaul_model::{GroupId, chunk::Health, chunk::Scheme};
use rand::Rng;

use super::*;
use crate::disk::{LocalDisk, Throttle, ThrottledDisk};
use crate::store::chunk::PieceLabel;
use crate::store::heap::{FILE_SLOTS, HeapSlot, SLOT_BYTES};
use crate::store::piece_role::PieceRole;
use crate::store::record::{Record, Row};
use crate::store::segment::SegmentWriter;

const GROUPS: u32 = 24;
/// A disk of 16 TB then fills in thirty days.
const PIECE_EVERY_MS: u64 = 34;
const POSITION: BlockPosition = BlockPosition { salt: 1, offset: 0 };

#[tokio::test]
async fn a_full_disk_starts_from_a_tenth_of_its_records_bytes() {
    let pieces = env::var("FULL_DISK_PIECES").map_or(30_000, |it| it.parse().unwrap());
    let scratch = tempfile::tempdir().unwrap();
    let path = &env::var("FULL_DISK_DIR").map_or(scratch.path().into(), PathBuf::from);
    fs::create_dir_all(path).unwrap();
    let (disk, budget) = (Arc::new(LocalDisk::new(path).unwrap()), Budget::new(4 << 30));
    let options = Options { budget: &budget, ..options(Tuning::default()) };
    let open = |name: &str, disk: Arc<dyn Disk>| {
        let (started, read) = (Instant::now(), figure("io", "rchar:"));
        let store = ready(Store::open(disk, &options).unwrap());
        let (took, megabytes) = (started.elapsed(), (figure("io", "rchar:") - read) / 1_000_000);
        println!(
            "{name}: {took:.2?}, {megabytes} MB read, {} MiB at the peak",
            figure("status", "VmHWM:") >> 10
        );
        store
    };
    fill(&ready(Store::open(disk.clone(), &options).unwrap()), path, pieces);

    let store = open("a start with no summaries", disk.clone());
    timed("summarising", reclaim_all(&store)).await;
    assert!(
        10 * bytes_of(path, "summary")
            < store.core.index.read().segments.values().map(|it| it.live).sum()
    );
    delete_some(&store, pieces).await;
    let digests = store.upkeep().digests([].into(), 0..0).await.unwrap();
    let (live_bytes, _) = store.core.heap.usage();
    leave_as_a_crash_would(store, path);

    let throttle = Throttle {
        operations: 120.try_into().unwrap(),
        rate: Rate(200_000_000),
        cache: Size::mib(1),
    };
    drop(open(
        "a cold start on a spinning disk",
        Arc::new(ThrottledDisk::new(disk.clone(), throttle)),
    ));
    let store = open("a start", disk);
    assert_eq!(store.upkeep().digests([].into(), 0..0).await.unwrap(), digests);
    assert_eq!(
        (store.core.heap.usage().0, store.upkeep().status().health()),
        (live_bytes, Health::Good)
    );
    let index_bytes = store.core.index.read().bytes();
    println!(
        "{} GB in {pieces} pieces, with an index of {} MiB",
        live_bytes / 1_000_000_000,
        index_bytes >> 20
    );
    assert!(index_bytes < 30 * pieces);
    list_and_read(&store).await;
    Sample::new(1, 900 * KIB).put(&store, Epoch(1)).await.unwrap();
}

/// At worst, a whole segment has no summary yet, and its spare is all zeros.
fn leave_as_a_crash_would(store: Store, path: &Path) {
    let segments = store.core.index.read().segments.clone();
    let (id, usage) = segments.into_iter().max_by_key(|(_, usage)| usage.live).unwrap();
    fs::remove_file(path.join(id.summary().name())).unwrap();
    let spare = fs::File::create(path.join(store.core.files.next_id(Kind::Large).name()));
    spare.unwrap().set_len(usage.size).unwrap();
}

fn column(group: u32) -> ColumnId {
    Column { group: GroupId(group), position: Some(0) }.id()
}

fn fill(store: &Store, path: &Path, pieces: u64) {
    let (core, random) = (&store.core, &mut SmallRng::seed_from_u64(0));
    // By the page that a block ends with, since sizes are whole pages.
    let sum = |page: usize| {
        POSITION
            .advance(page as u64 / 4 * SLOT_BYTES)
            .checksum(&[0; BLOCK_SIZE][..(page % 4 + 1) * 4096])
    };
    let checksums = Vec::from_iter((0..256).map(sum));
    let heap_files = std::iter::repeat_with(|| core.files.next_id(Kind::Heap));
    let mut slots = heap_files.flat_map(|id| {
        let bytes = u64::from(FILE_SLOTS) * SLOT_BYTES;
        fs::File::create(path.join(id.name())).unwrap().set_len(bytes).unwrap();
        core.space.overdraw(bytes);
        (0..FILE_SLOTS).map(move |index| HeapSlot::new(id.number, index))
    });
    let records = (0..pieces).map(|number| {
        let label = piece(number, random);
        let rows =
            checksums[..label.size as usize / 4096].chunks(4).flat_map(<[_]>::last).zip(&mut slots);
        Record::new(&label, rows.map(|(&checksum, slot)| Row { checksum, slot }), Vec::new())
    });
    let (mut records, mut size) = (records.peekable(), core.tuning.first_segment_bytes);
    while records.peek().is_some() {
        let mut segment =
            SegmentWriter::create(core, core.files.next_id(Kind::Large), size).unwrap();
        loop {
            let mut room = segment.room();
            let mut fits =
                |it: &Record| room.checked_sub(it.sealed.footprint()).map(|it| room = it).is_some();
            let mut batch =
                Vec::from_iter(std::iter::from_fn(|| records.next_if(&mut fits)).take(512));
            if batch.is_empty() {
                break;
            }
            segment.commit(&mut batch).unwrap();
        }
        size = core.max_segment_bytes(Kind::Large).min(2 * size);
    }
}

/// Of a video segment whose size is log-normal, and which was uploaded at 50 KB/s.
fn piece(number: u64, random: &mut SmallRng) -> Label {
    let normal = (0..3).map(|_| random.random_range(-1.0..1.0)).sum::<f64>();
    let chunk_size = (900e3 * (0.8 * normal).exp()).clamp(270e3, 6e6) as u32 / 4096 * 4096 + 4096;
    let role = PieceRole::new(Scheme::Rs6Plus3.into(), random.random_range(0..9)).unwrap();
    let started_ms = (1 << 40) + number * PIECE_EVERY_MS - u64::from(chunk_size) / 50;
    let (chunk_checksum, row_sums) = (random.random(), vec![0; role.row_sums(chunk_size)]);
    Label {
        key: ChunkKey::new(UploadId { started_ms, random: random.random() }, 0),
        column: column(random.random_range(0..GROUPS)),
        size: role.stored_size(chunk_size),
        checksum: 0,
        position: POSITION,
        owner: Owner { bucket_id: BucketId(1), name: format!("output/{number:012}") },
        piece: Some(PieceLabel { role, chunk_size, chunk_checksum, row_sums }),
    }
}

/// Deletes a few chunks from every segment, and then every other of the oldest, and compacts those.
async fn delete_some(store: &Store, pieces: u64) {
    let remove = async |name: &str, (depth, stride): (u64, usize)| {
        let keys = |group| {
            let chunks = store.core.index.read().page(column(group), None, depth as usize);
            (column(group), Vec::from_iter(chunks.iter().step_by(stride).map(|it| it.key)))
        };
        let requests = Vec::from_iter((0..GROUPS).map(keys));
        let name =
            format!("deleting {} {name}", requests.iter().map(|it| it.1.len()).sum::<usize>());
        let removals =
            requests.into_iter().map(|(column, keys)| store.upkeep().remove(column, keys));
        timed(&name, futures::future::try_join_all(removals)).await.unwrap();
    };
    remove("at random", (pieces, 2000)).await;
    remove("of the oldest", ((pieces / 100).min(30_000), 2)).await;
    let (mut longest, mut compacted) = (Duration::ZERO, None);
    while compacted.replace(store.metrics().compacted_bytes.get()) != compacted {
        store.core.space.note_refusal();
        let started = Instant::now();
        store.reclaim().await.unwrap();
        longest = longest.max(started.elapsed());
    }
    assert!(compacted > Some(0));
    println!("the longest step of compaction: {longest:.2?}");
    reclaim_all(store).await;
}

async fn list_and_read(store: &Store) {
    let (mut after, mut times) = (None, Vec::new());
    loop {
        let started = Instant::now();
        let page = store.upkeep().brief_inventory(column(0), after, 1000);
        times.push(started.elapsed());
        let Some(key) = page.holdings.last().map(key_of) else { break };
        let (buffers, context) = (vec![Box::new([1; BLOCK_SIZE])], context(Priority::Bulk));
        let blocks = store.read(column(0), key, 0, buffers, &context).await.unwrap().count();
        assert_eq!(blocks, store.size_of(column(0), key).unwrap().min(1) as usize);
        after = Some(key);
    }
    times.sort();
    println!(
        "listing a page of a group: {:.2?}, and {:.2?} at most",
        times[times.len() / 2],
        times[times.len() - 1]
    );
}

async fn timed<T>(name: &str, work: impl Future<Output = T>) -> T {
    let (started, result) = (Instant::now(), work.await);
    println!("{name}: {:.2?}", started.elapsed());
    result
}

fn bytes_of(path: &Path, extension: &str) -> u64 {
    let files = fs::read_dir(path).unwrap().map(|file| file.unwrap().path());
    files
        .filter(|it| it.extension().is_some_and(|it| it == extension))
        .map(|it| it.metadata().unwrap().len())
        .sum()
}

/// One of the kernel's figures for this process.
fn figure(file: &str, name: &str) -> u64 {
    let text = fs::read_to_string(format!("/proc/self/{file}")).unwrap();
    text.split_whitespace().skip_while(|word| *word != name).nth(1).unwrap().parse().unwrap()
}
