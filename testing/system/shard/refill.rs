//! Members that are filled with the files of another member's store.

use keelhaul_lab::one_minute::{eventually, eventually_some};

use crate::calls::{Swap, noise};
use crate::harness::{Member, Shard};
use crate::ledger::Ledger;
use crate::scenes::Disk;

/// Whether a copy has begun to arrive, and is not yet complete.
fn is_copying(member: &Member) -> bool {
    let tables = member.files_named(".sst");
    tables.iter().any(|table| !table.with_file_name("complete").exists())
}

/// Until then, the others keep their logs for a member that has stopped.
async fn wait_until_missed(shard: &Shard) {
    for index in shard.running() {
        let misses = async || shard.status(index).await.is_some_and(|it| it.unheard != 0);
        eventually("a member is missed", misses).await;
    }
}

async fn p1_c_a_refilled_member_rides_out_the_next_fault(size: usize) {
    let mut shard = Shard::start(size, "").await;
    let (ledger, order) = (Ledger::new(&shard), shard.leader_first().await);
    ledger.save(20).await;
    shard.trim_logs().await;
    let refilled = order[size - 1];
    shard.kill(&[refilled]);
    shard.members[refilled].swap_disk(Disk::Empty);
    shard.bring_back(&[refilled]).await;
    assert_eq!(shard.members[refilled].count("refills"), 1);

    // No write can be saved now without the member that was refilled.
    shard.kill(&order[..size / 2]);
    ledger.save(20).await;
    ledger.verify(&shard).await;
}
cases!(p1_c_a_refilled_member_rides_out_the_next_fault: three(3), five(5));

async fn p1_c_a_refill_under_load_survives_a_crash_at_either_end(size: usize) {
    let mut shard = Shard::start(size, "refill_rate = '4MB/s'").await;
    let ledger = Ledger::new(&shard);
    ledger.fill(6).await;
    shard.trim_logs().await;
    let (load, refilled) = (ledger.load(&shard), shard.leader_first().await[1]);
    shard.kill(&[refilled]);
    shard.members[refilled].swap_disk(Disk::Empty);
    shard.launch(&[refilled]);

    eventually("the copy is under way", async || is_copying(&shard.members[refilled])).await;
    shard.kill(&[refilled]);
    assert!(is_copying(&shard.members[refilled]));
    shard.launch(&[refilled]);

    let is_source = |index: &usize| {
        let member = &shard.members[refilled];
        member.has_said(&["copying another", &shard.members[*index].name]) && is_copying(member)
    };
    let source = eventually_some("it copies again", async || (0..size).find(is_source)).await;
    shard.kill(&[source]);
    eventually("the copy fails", async || shard.members[refilled].has_said(&["could not copy"]))
        .await;
    shard.bring_back(&[source]).await;
    assert_eq!(shard.members[refilled].count("refills"), 1);

    // The store that was installed is the one that the next start opens.
    shard.kill(&[refilled]);
    shard.bring_back(&[refilled]).await;
    assert_eq!(shard.members[refilled].count("refills"), 0);
    load.stop().await;
    ledger.verify(&shard).await;
}
cases!(p1_c_a_refill_under_load_survives_a_crash_at_either_end: three(3), five(5));

/// The others' logs outgrow their limit, so raft-engine moves entries and recycles files.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_c_a_member_that_was_away_for_long_is_refilled_and_all_restart() {
    let mut shard = Shard::start(3, "clock_period = '200ms'").await;
    let (ledger, order) = (Ledger::new(&shard), shard.leader_first().await);
    ledger.save(20).await;
    shard.kill(&order[2..]);
    wait_until_missed(&shard).await;
    for _ in 0..100 {
        ledger.commit(Swap::set("k-large", Some(noise(1 << 20)))).await;
    }
    shard.trim_logs().await;
    for &index in &order[..2] {
        let rewritten = || shard.members[index].files_named("2.rewrite");
        eventually("entries are moved", async || !rewritten().is_empty()).await;
    }
    shard.kill(&order[..2]);
    shard.bring_back(&order).await;
    assert_eq!(shard.members[order[2]].count("refills"), 1);
    ledger.verify(&shard).await;
    assert!(shard.members.iter().all(|member| member.count("disk_failures") == 0));
}

/// The log stays far under its limit in bytes, but 64 MiB have room for the index of only 7,281 entries.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p5_l_the_log_is_kept_for_a_member_that_is_away_only_while_its_index_fits() {
    let mut shard = Shard::plan(3, "clock_period = '200ms'");
    for member in &mut shard.members {
        member.create();
        let mut command = member.command();
        command.arg("--set=node.memory=64MiB");
        member.start_as(command);
    }
    let (ledger, order) = (Ledger::new(&shard), shard.leader_first().await);
    shard.kill(&order[2..]);
    ledger.save(7400).await;
    shard.trim_logs().await;
    shard.bring_back(&order[2..]).await;
    assert_eq!(shard.members[order[2]].count("refills"), 1);
}

/// Five members, since two have bad disks.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p4_f_a_damaged_store_is_not_copied() {
    let mut shard = Shard::start(5, "clock_period = '200ms'").await;
    let (ledger, cold) = (Ledger::new(&shard), noise(32));
    // Large neighbours keep it out of the blocks that the member reads for other reasons.
    for (key, value) in [("k-a", noise(16 << 10)), ("k-b", cold.clone()), ("k-c", noise(16 << 10))]
    {
        ledger.commit(Swap::set(key, Some(value))).await;
    }
    // The leader's scrub may find the damage before the copy is made, and then this is repeated.
    for attempt in 0.. {
        assert!(attempt < 10, "no member was ever sent the damage");
        shard.trim_logs().await;
        let order = shard.leader_first().await;
        let (source, refilled) = (order[0], order[1]);
        shard.kill(&[refilled]);
        shard.members[refilled].swap_disk(Disk::Empty);
        let failures = shard.members[source].count("disk_failures");
        shard.members[source].flip(".sst", &cold, 3);
        shard.bring_back(&[refilled]).await;
        eventually("it is found", async || shard.members[source].count("disk_failures") > failures)
            .await;
        shard.wait_until_healthy().await;

        ledger.verify(&shard).await;
        assert_eq!(shard.members[refilled].count("disk_failures"), 0);
        if shard.members[refilled].has_said(&["could not copy", "Corruption"]) {
            break;
        }
    }
}

/// Takes the logs past their limit, and the shard's clock past the next trim.
async fn outgrow_the_logs(shard: &Shard, ledger: &Ledger) {
    for _ in 0..100 {
        ledger.commit(Swap::set("k-large", Some(noise(1 << 20)))).await;
    }
    shard.wait_for_ticks(5).await;
}

/// The long timeout keeps a busy machine from making the member seem to be away.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_b_the_log_is_kept_for_a_member_that_is_copying_a_store() {
    let settings = "refill_rate = '400KB/s'\nclock_period = '200ms'\nelection_timeout = '4s'";
    let mut shard = Shard::start(3, settings).await;
    let (ledger, refilled) = (Ledger::new(&shard), shard.leader_first().await[1]);
    ledger.fill(4).await;
    shard.trim_logs().await;
    shard.kill(&[refilled]);
    shard.members[refilled].swap_disk(Disk::Empty);
    shard.launch(&[refilled]);
    eventually("the copy is under way", async || is_copying(&shard.members[refilled])).await;
    // By now it has answered a ping.
    shard.wait_for_ticks(15).await;
    outgrow_the_logs(&shard, &ledger).await;
    shard.wait_until_healthy().await;
    assert_eq!(shard.members[refilled].count("refills"), 1);
}

/// The quota makes both other members full, and the copy is too slow ever to end.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_b_the_log_is_not_kept_at_the_cost_of_a_member_that_is_full() {
    let settings = "refill_rate = '10KB/s'\nclock_period = '200ms'\nquota = '2MiB'";
    let mut shard = Shard::start(3, settings).await;
    let (ledger, order) = (Ledger::new(&shard), shard.leader_first().await);
    ledger.fill(20).await;
    let flushed = || shard.members[order[0]].metric("catalog_flushed_entries");
    eventually("the store is flushed", async || flushed() > Some(0.0)).await;
    shard.wait_for_ticks(10).await;
    shard.kill(&order[2..]);
    shard.members[order[2]].swap_disk(Disk::Empty);
    shard.launch(&order[2..]);
    eventually("the copy is under way", async || is_copying(&shard.members[order[2]])).await;
    outgrow_the_logs(&shard, &ledger).await;
    outgrow_the_logs(&shard, &ledger).await;
    let log_bytes = || shard.members[order[1]].metric("catalog_log_bytes").unwrap_or(f64::MAX);
    eventually("the log is trimmed", async || log_bytes() < 150e6).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_b_a_member_with_no_room_for_two_stores_gives_up_its_old_one() {
    let mut shard = Shard::start(3, "clock_period = '200ms'").await;
    let (ledger, away) = (Ledger::new(&shard), shard.leader_first().await[1]);
    ledger.save(20).await;
    shard.flush().await;
    shard.kill(&[away]);
    wait_until_missed(&shard).await;
    outgrow_the_logs(&shard, &ledger).await;
    shard.trim_logs().await;
    let store = shard.members[away].files_named("complete").remove(0);
    let store = store.parent().unwrap().file_name().unwrap().display();
    std::fs::write(shard.members[away].invite_trouble(), format!("full {store} 0")).unwrap();
    shard.bring_back(&[away]).await;
    ledger.verify(&shard).await;
    assert!(shard.members[away].has_said(&["No space left"]));
}
