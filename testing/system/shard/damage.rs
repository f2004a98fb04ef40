//! Flipped bits in a member's files.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::Bytes;
use keelhaul_catalog::transport::Query;
use keelhaul_lab::one_minute::{eventually, eventually_some};

use crate::calls::{Swap, get, noise, soon};
use crate::harness::{Member, Shard};
use crate::ledger::Ledger;

/// What a bit is flipped in.
#[derive(Clone, Copy)]
enum Place {
    Key,
    Value,
    Tombstone,
    /// The store's record of how far it has got in the log.
    Applied,
    /// Every table's last block before its footer, which says where its other blocks are.
    TableIndex,
    TableFooter,
    /// The middle of the files whose names contain this.
    File(&'static str),
    /// An entry that the store has not flushed, and so must read again.
    LogEntry,
    /// The length of the log's first batch.
    LogLength,
    LogOwner,
}

fn flip_at(path: &Path, offset: usize) {
    let (file, mut byte) = (File::options().read(true).write(true).open(path).unwrap(), [0]);
    file.read_exact_at(&mut byte, offset as u64).unwrap();
    file.write_all_at(&[byte[0] ^ 1], offset as u64).unwrap();
}

impl Member {
    /// Flips a bit so far into each `needle` in the files whose names contain `part`.
    pub(crate) fn flip(&self, part: &str, needle: &[u8], distance: usize) {
        let mut flipped = 0;
        for path in self.files_named(part) {
            let bytes = fs::read(&path).unwrap();
            let places = bytes.windows(needle.len()).enumerate().filter(|(_, it)| *it == needle);
            flipped += places.map(|(offset, _)| flip_at(&path, offset + distance)).count();
        }
        assert!(flipped > 0, "{needle:?} is in no {part} file");
    }

    /// Flips a bit in each file whose name contains `part`. `offset` is given the file's length.
    fn flip_in_each(&self, part: &str, offset: fn(usize) -> usize) {
        let files = self.files_named(part);
        assert!(!files.is_empty(), "there is no {part} file");
        files.iter().for_each(|it| flip_at(it, offset(it.metadata().unwrap().len() as usize)));
    }

    pub(crate) fn most_memory_kib(&self) -> u64 {
        let status = fs::read_to_string(format!("/proc/{}/status", self.pid())).unwrap();
        let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
        line.trim_end_matches("kB").trim().parse().unwrap()
    }
}

/// Waits until the member has found the damage by itself, and has caught up in the same process.
async fn wait_until_mended(shard: &Shard, index: usize) {
    let member = &shard.members[index];
    eventually("it notices", async || member.has_said(&["set the damaged files aside"])).await;
    shard.wait_until_healthy().await;
    eventually("it removes the damaged files", async || !member.data_dir.join("damaged").exists())
        .await;
}

fn unique_key() -> Bytes {
    [&b"k-"[..], &noise(24)].concat().into()
}

/// Unless `is_noticed`, the member may do without what was damaged.
async fn p4_f_a_bit_is_flipped_while_a_member_is_stopped(place: Place, is_noticed: bool) {
    let mut shard = Shard::start(3, "").await;
    let (ledger, victim) = (Ledger::new(&shard), shard.leader_first().await[1]);
    let (key, value, deleted, unflushed) = (unique_key(), noise(32), unique_key(), noise(32));
    ledger.save(200).await;
    ledger.commit(Swap::set(key.clone(), Some(value.clone()))).await;
    ledger.commit(Swap::set(deleted.clone(), Some(noise(32)))).await;
    shard.flush().await;
    let with_the_row = shard.members[victim].files_named(".sst");
    ledger.commit(Swap::set(deleted.clone(), None)).await;
    // A table that is mostly tombstones would be compacted at once.
    ledger.save(20).await;
    shard.flush().await;
    let guarded = Swap::set("k-only-in-the-log", Some(unflushed.clone()));
    ledger.commit(guarded.only_if(key.clone(), Some(value.clone()))).await;
    ledger.save(5).await;
    let applied = Some(shard.applied().await as f64);
    eventually("it has them", async || {
        shard.members[victim].metric("catalog_applied_entries") >= applied
    })
    .await;
    shard.kill(&[victim]);

    let member = &shard.members[victim];
    match place {
        Place::Key => member.flip(".sst", &key[4..], 5),
        Place::Value => member.flip(".sst", &value, 3),
        Place::Tombstone => {
            let newer =
                member.files_named(".sst").into_iter().find(|it| !with_the_row.contains(it));
            member.flip(newer.unwrap().file_name().unwrap().to_str().unwrap(), &deleted[4..], 5);
        }
        Place::Applied => member.flip(".sst", b"\xffapplied", 21),
        Place::TableIndex => member.flip_in_each(".sst", |length| length - 70),
        Place::TableFooter => member.flip_in_each(".sst", |length| length - 38),
        Place::File(part) => member.flip_in_each(part, |length| length / 2),
        Place::LogEntry => member.flip(".raftlog", &unflushed, 3),
        Place::LogLength => member.flip_in_each(".raftlog", |_| 42),
        Place::LogOwner => member.flip(".raftlog", member.name.as_bytes(), 3),
    }
    ledger.save(300).await;
    shard.launch(&[victim]);
    if is_noticed {
        wait_until_mended(&shard, victim).await;
    }
    shard.wait_until_healthy().await;
    ledger.verify(&shard).await;
    assert!(shard.members[victim].is_alive());
    assert!(shard.members[victim].most_memory_kib() < 1 << 20);
}
cases!(p4_f_a_bit_is_flipped_while_a_member_is_stopped:
    key(Place::Key, true), value(Place::Value, true), tombstone(Place::Tombstone, true),
    applied(Place::Applied, true), table_index(Place::TableIndex, true),
    table_footer(Place::TableFooter, true), manifest(Place::File("MANIFEST"), true),
    current(Place::File("CURRENT"), true), options(Place::File("OPTIONS"), false),
    identity(Place::File("IDENTITY"), false), log_entry(Place::LogEntry, true),
    log_length(Place::LogLength, true), log_owner(Place::LogOwner, true));

/// Nobody else has the writes that follow the damage, so going on would lose them without a word.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_a_a_lone_member_whose_log_is_damaged_stops_and_says_so() {
    let mut shard = Shard::start(1, "").await;
    let (ledger, last) = (Ledger::new(&shard), noise(32));
    ledger.commit(Swap::set("k-last", Some(last.clone()))).await;
    ledger.save(5).await;
    shard.kill(&[0]);
    let member = &mut shard.members[0];
    // The batch after that write's begins with its length, whose first bytes are zeros.
    let log = member.files_named(".raftlog").remove(0);
    let bytes = fs::read(&log).unwrap();
    let entry = bytes.windows(last.len()).position(|it| it == last).unwrap();
    let next = entry + bytes[entry..].windows(5).position(|it| it == [0; 5]).unwrap();
    flip_at(&log, next + 1);

    let flipped = fs::read(&log).unwrap();
    for _ in 0..2 {
        member.start();
        eventually("it stops or serves", async || {
            !member.is_alive() || member.metric("ready") == Some(1.0)
        })
        .await;
        assert!(!member.is_alive() && !member.wait().success());
        assert!(member.has_said(&["the data is damaged", "that were synced"]));
        assert!(fs::read(&log).unwrap() == flipped, "the log has been cut");
    }
}

/// A shard in which the member of this rank has a damaged newer value for `k-row`, above an older
/// one that is whole. Also gives that member's index, and the newer value.
async fn with_a_damaged_row(rank: usize) -> (Shard, Ledger, usize, Bytes) {
    let shard = Shard::start(3, "").await;
    let (ledger, newer) = (Ledger::new(&shard), noise(32));
    for value in [noise(32), newer.clone()] {
        // Large neighbours keep it out of the blocks that the member reads for other reasons.
        for (key, value) in [("k-a", noise(16 << 10)), ("k-row", value), ("k-z", noise(16 << 10))] {
            ledger.commit(Swap::set(key, Some(value))).await;
        }
        shard.flush().await;
    }
    let victim = shard.leader_first().await[rank];
    shard.members[victim].flip(".sst", &newer, 3);
    (shard, ledger, victim, newer)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p4_f_a_leader_does_not_compare_with_a_damaged_row() {
    let (shard, ledger, leader, newer) = with_a_damaged_row(0).await;
    ledger.commit(Swap::set("k-guarded", Some(noise(8))).only_if("k-row", Some(newer))).await;
    wait_until_mended(&shard, leader).await;
    ledger.verify(&shard).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p4_f_a_damaged_row_brings_back_no_older_value() {
    let (shard, ledger, leader, newer) = with_a_damaged_row(0).await;
    let client = shard.client();
    let found =
        eventually_some("the shard answers", async || get(&client, "k-row").await.ok()).await;
    assert_eq!(found, Some(newer));
    wait_until_mended(&shard, leader).await;
    ledger.verify(&shard).await;
}

async fn p4_f_damage_that_nothing_reads_is_found_and_mended(rank: usize) {
    let (shard, ledger, victim, _) = with_a_damaged_row(rank).await;
    wait_until_mended(&shard, victim).await;
    ledger.verify(&shard).await;
}
cases!(p4_f_damage_that_nothing_reads_is_found_and_mended: leader(0), follower(1));

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p4_f_a_damaged_file_is_refused_and_harms_no_member() {
    let shard = Shard::start(3, "").await;
    let (ledger, client) = (Ledger::new(&shard), shard.client());
    ledger.fill(1).await;
    let export = async || client.read(Query::span("k".into(), "l".into(), None), soon()).await.ok();
    let mut file = eventually_some("the keys are exported", export).await.file.to_vec();
    file[100_000] ^= 1;
    let swap = Swap { files: vec![file.into()], ..Swap::default() };
    let refusal = async || {
        let fault = swap.send(&client).await.expect_err("the file was ingested");
        fault.to_string().contains("is damaged").then_some(())
    };
    eventually_some("the file is refused", refusal).await;
    ledger.verify(&shard).await;
    assert!(shard.members.iter().all(|member| member.count("disk_failures") == 0));
}

/// The count of a log's writes is put back, as a power cut leaves it in a shard of three.
async fn p1_a_damage_ahead_of_a_whole_write_is_not_taken_for_a_torn_write(size: usize) {
    let mut shard = Shard::start(size, "").await;
    let (ledger, value) = (Ledger::new(&shard), noise(32));
    let tally = shard.members[0].files_named("tally").remove(0);
    let earlier = fs::read(&tally).unwrap();
    ledger.commit(Swap::set("k-before-the-damage", Some(value.clone()))).await;
    for _ in 0..3 {
        ledger.save(1).await;
        shard.wait_until_healthy().await;
    }
    shard.kill(&[0]);
    fs::write(tally, earlier).unwrap();
    let member = &mut shard.members[0];
    let log = member.files_named(".raftlog").remove(0);
    let bytes = fs::read(&log).unwrap();
    let entry = bytes.windows(value.len()).position(|it| it == value).unwrap();
    flip_at(&log, entry + bytes[entry..].windows(5).position(|it| it == b"count").unwrap());

    member.start();
    let is_noticed = || member.has_said(&["the data is damaged"]);
    eventually("it notices or serves", async || {
        is_noticed() || member.metric("ready") == Some(1.0)
    })
    .await;
    assert!(is_noticed(), "it serves without the end of its log");
    if size == 1 {
        member.wait();
    }
}
cases!(p1_a_damage_ahead_of_a_whole_write_is_not_taken_for_a_torn_write: alone(1), five(5));

/// Something that a running member would not notice by reading keys.
#[derive(Clone, Copy)]
enum Harm {
    Remove(&'static str),
    Halve(&'static str),
    /// Another file of that name and content takes its place.
    Replace(&'static str),
    /// A bit is flipped so far from the start of a file, or from its end.
    Flip(&'static str, fn(usize) -> usize),
}

impl Member {
    fn suffer(&self, harm: Harm) {
        match harm {
            Harm::Remove(part) => fs::remove_file(&self.files_named(part)[0]).unwrap(),
            Harm::Halve(part) => {
                let file = File::options().write(true).open(&self.files_named(part)[0]).unwrap();
                file.set_len(file.metadata().unwrap().len() / 2).unwrap();
            }
            Harm::Replace(part) => {
                let (file, copy) = (&self.files_named(part)[0], self.log.with_extension("copy"));
                fs::copy(file, &copy).unwrap();
                fs::rename(copy, file).unwrap();
            }
            Harm::Flip(part, offset) => self.flip_in_each(part, offset),
        }
    }
}

async fn p1_h_a_running_member_notices_what_its_next_start_would(harm: Harm) {
    let shard = Shard::start(3, "").await;
    let ledger = Ledger::new(&shard);
    ledger.save(20).await;
    shard.flush().await;
    // It looks at its files each time that it measures them, and so has by the next flush.
    ledger.save(1).await;
    shard.flush().await;
    shard.members[0].suffer(harm);
    wait_until_mended(&shard, 0).await;
    ledger.verify(&shard).await;
}
cases!(p1_h_a_running_member_notices_what_its_next_start_would:
    removed_log(Harm::Remove(".raftlog")), replaced_log(Harm::Replace(".raftlog")),
    removed_table(Harm::Remove(".sst")), removed_manifest(Harm::Remove("MANIFEST")),
    removed_current(Harm::Remove("CURRENT")), flipped_log(Harm::Flip(".raftlog", |_| 300)),
    short_manifest(Harm::Halve("MANIFEST")), flipped_footer(Harm::Flip(".sst", |length| length - 3)),
    flipped_manifest(Harm::Flip("MANIFEST", |length| length / 2)));

async fn p1_a_a_lone_member_replaces_a_log_that_is_harmed_while_it_runs(harm: Harm) {
    let mut shard = Shard::start(1, "").await;
    let ledger = Ledger::new(&shard);
    ledger.save(20).await;
    shard.members[0].suffer(harm);
    eventually("it notices", async || shard.members[0].has_said(&["log has been replaced"])).await;
    ledger.save(20).await;
    shard.kill(&[0]);
    shard.bring_back(&[0]).await;
    assert_eq!(ledger.missing().await, 0);
}
cases!(p1_a_a_lone_member_replaces_a_log_that_is_harmed_while_it_runs:
    removed(Harm::Remove(".raftlog")), flipped(Harm::Flip(".raftlog", |_| 300)));
