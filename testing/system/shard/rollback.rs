//! A shard that may have lost writes, and the storage nodes and gateways that saw them confirmed.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use keelhaul_catalog::transport::remote::protocol::Status;
use keelhaul_catalog::transport::{AttemptContext, Fault, Proof, Query, ShardClient, ShardSet};
use keelhaul_catalog::{Catalog, Waiter};
use keelhaul_lab::one_minute::{eventually, eventually_some};
use keelhaul_model::chunk::Owner;
use keelhaul_model::cluster::ClusterMap;
use keelhaul_model::note::{HISTORY_KEY, Order, Phase};
use keelhaul_model::object::MirrorPlace;
use keelhaul_node::Role;
use rustix::process::Signal;

use crate::calls::{Swap, get, noise, soon};
use crate::harness::{BUCKET, Member, Shard, new_key, put, request};
use crate::scenes::Disk;
use crate::snapshots::freeze;

const SAVED: Option<Bytes> = Some(Bytes::from_static(b"v"));

/// The write before the last is beyond the reach of a tail.
pub(crate) async fn confirm_a_write(shard: &Shard) -> Arc<dyn ShardClient> {
    let gateway = shard.connect(Role::Gateway).root();
    for key in ["k", "l"] {
        let write = Swap::set(key, SAVED);
        eventually_some("it is saved", async || write.confirm(&gateway).await.ok()).await;
    }
    gateway
}

pub(crate) async fn wait_for_refusal(client: &Arc<dyn ShardClient>, reason: &str) {
    eventually(&format!("it refuses, saying {reason:?}"), async || {
        let refusal = get(client, "k").await.expect_err("the shard answers");
        refusal.to_string().contains(reason)
    })
    .await;
}

async fn read(shard: &Shard, key: &'static str) -> Option<Bytes> {
    let client = shard.client();
    eventually_some("it serves", async || get(&client, key).await.ok()).await
}

/// Leaves the members stopped, on copies from before a confirmed write.
async fn roll_back(shard: &mut Shard) {
    let all = shard.running();
    shard.kill(&all);
    shard.members.iter().for_each(Member::keep_old_disk);
    shard.bring_back(&all).await;
    confirm_a_write(shard).await;
    shard.kill(&all);
    shard.members.iter().for_each(Member::exchange_disks);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_h_an_old_copy_is_refused_however_far_it_has_gone_on() {
    let mut shard = Shard::start(1, "").await;
    shard.copy_disk(0).await;
    let gateway = confirm_a_write(&shard).await;
    shard.kill(&[0]);
    shard.members[0].swap_disk(Disk::Old);
    shard.bring_back(&[0]).await;
    // It has no witnesses, so it gets to the same term as before, and to a later entry.
    crate::ledger::Ledger::new(&shard).save(100).await;
    wait_for_refusal(&gateway, "gone back in time").await;
}

async fn p1_h_old_copies_serve_nobody_and_the_latest_need_no_command(size: usize) {
    let mut shard = Shard::with_witnesses(size, "").await;
    let all = shard.running();
    roll_back(&mut shard).await;
    shard.kill_storage(&[0]);
    shard.launch(&all);
    wait_for_refusal(&shard.client(), "gone back in time").await;

    // It remembers that without its witnesses.
    shard.wait_for_phase(Phase::Stopped).await;
    shard.kill(&all);
    shard.kill_storage(&[1, 2]);
    shard.launch(&all);
    wait_for_refusal(&shard.client(), "gone back in time").await;

    shard.kill(&all);
    shard.members.iter().for_each(Member::exchange_disks);
    shard.storage.iter_mut().for_each(Member::start);
    shard.launch(&all);
    assert_eq!(read(&shard, "k").await, SAVED);
}

cases!(p1_h_old_copies_serve_nobody_and_the_latest_need_no_command: alone(1), of_three(3));

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_that_has_opened_and_written_nothing_does_not_stop_the_latest_folders() {
    let mut shard = Shard::with_witnesses(1, "").await;
    let gateway = confirm_a_write(&shard).await;
    shard.kill(&[0]);
    shard.members[0].keep_old_disk();
    for _ in 0..2 {
        shard.launch(&[0]);
        eventually("it serves", async || get(&gateway, "k").await.is_ok()).await;
        shard.order_until(Order::default(), |it| it.silent.is_empty()).await;
        shard.kill(&[0]);
    }
    shard.members[0].exchange_disks();
    shard.launch(&[0]);
    assert_eq!(eventually_some("it serves", async || get(&gateway, "k").await.ok()).await, SAVED);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_h_a_cold_leader_waits_for_nodes_that_are_down_or_empty_until_an_operator_gives_them_up()
{
    let mut shard = Shard::with_witnesses(1, "").await;
    confirm_a_write(&shard).await;
    shard.kill(&[0]);
    shard.kill_storage(&[0, 1]);
    shard.storage[1].swap_disk(Disk::Empty);
    shard.storage[1].start();
    shard.launch(&[0]);
    let (client, reason) = (shard.client(), "storage nodes storage-0, storage-1");
    wait_for_refusal(&client, reason).await;
    // A warm leader would have given up by then.
    tokio::time::sleep(std::time::Duration::from_millis(3500)).await;
    wait_for_refusal(&client, reason).await;
    assert!(shard.members[0].has_said(&["WARN", reason]));

    let open = |without| {
        let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_keelhaul"));
        command.args(["catalog", "open", "--without", without, "--config"]);
        command.arg(&shard.members[0].config).output().unwrap()
    };
    assert!(String::from_utf8_lossy(&open("storage-1,typo").stderr).contains("typo is no storage"));
    wait_for_refusal(&client, reason).await;
    assert!(open("storage-1").status.success());
    assert_eq!(read(&shard, "k").await, SAVED);
}

/// Has the leader propose a write that only these storage nodes ever get, and stops every member.
async fn leave_only_a_tail(shard: &mut Shard, holders: &[usize]) -> Bytes {
    let (gateway, value) = (confirm_a_write(shard).await, noise(32));
    let order = shard.leader_first().await;
    shard.order_until(Order::default(), |it| it.silent.is_empty()).await;
    let others = Vec::from_iter((0..3).filter(|index| !holders.contains(index)));
    others.iter().for_each(|index| freeze(&shard.storage[*index]));
    shard.kill(&order[1..]);
    let write = Swap::set("tail", Some(value.clone()));
    let has_left = async || holders.iter().all(|index| shard.storage[*index].has_noted(&value));
    let (answer, ()) = tokio::join!(write.confirm(&gateway), eventually("a note leaves", has_left));
    assert!(matches!(answer, Err(Fault::Unknown(_))), "{answer:?}");
    shard.kill(&order[..1]);
    shard.members[order[0]].swap_disk(Disk::Empty);
    shard.kill_storage(&[0, 1, 2]);
    value
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_h_a_note_leaves_before_the_commit_and_its_tail_is_replayed() {
    let mut shard = Shard::with_witnesses(3, "election_timeout = '1s'").await;
    let value = leave_only_a_tail(&mut shard, &[0, 1]).await;
    shard.storage[1..].iter_mut().for_each(Member::start);
    shard.launch(&[0, 1, 2]);
    assert_eq!(read(&shard, "tail").await, Some(value));

    shard.storage[0].start();
    let standing = shard.order_until(Order::default(), |it| it.silent.is_empty()).await;
    assert_eq!(standing.doubts, []);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_h_a_tail_that_comes_after_a_cold_opening_is_reported_until_it_is_dismissed() {
    let mut shard = Shard::with_witnesses(3, "election_timeout = '1s'").await;
    leave_only_a_tail(&mut shard, &[2]).await;
    shard.storage[..2].iter_mut().for_each(Member::start);
    shard.launch(&[0, 1, 2]);
    assert_eq!(read(&shard, "tail").await, None);

    shard.storage[2].start();
    shard.order_until(Order::default(), |it| it.silent.is_empty()).await;
    // The node's note has been replaced by now.
    shard.kill(&[0, 1, 2]);
    shard.launch(&[0, 1, 2]);
    let doubts = shard.wait_for_phase(Phase::Open).await.doubts;
    assert_eq!(Vec::from_iter(doubts.iter().map(|it| &*it.node)), ["storage-2"]);
    assert_eq!(read(&shard, "tail").await, None, "a write appears after a read has missed it");
    let dismissal = Order { dismiss_doubts_ms: doubts[0].found_ms, ..Order::default() };
    shard.order_until(dismissal, |it| it.doubts.is_empty()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_h_with_two_domains_down_a_warm_leader_serves_reads_and_the_map_and_confirms_nothing() {
    let mut shard = Shard::with_witnesses(3, "").await;
    let gateway = confirm_a_write(&shard).await;
    shard.storage[..2].iter().for_each(freeze);
    let write = Swap::set("unconfirmed", SAVED);
    write.confirm(&gateway).await.expect_err("one note is taken for enough");
    shard.kill_storage(&[0, 1]);
    let dead = shard.wait_until_healthy().await;
    shard.kill(&[dead]);

    assert_eq!(read(&shard, "k").await, SAVED);
    let map = Swap::set("map", SAVED);
    map.send(&gateway).await.expect_err("one old disk could undo it");
    shard.launch(&[dead]);
    eventually_some("the map changes", async || map.send(&gateway).await.ok()).await;
    let refusal = write.confirm(&gateway).await;
    assert!(matches!(refusal, Err(Fault::Unavailable(_))), "{refusal:?}");
    let confirmed = || AttemptContext { proof: Proof::Confirmed, ..soon() };
    gateway.read(Query::default(), confirmed()).await.expect_err("it rests on no note");

    shard.storage[0].start();
    eventually_some("it is confirmed", async || {
        gateway.read(Query::default(), confirmed()).await.ok()
    })
    .await;
}

/// The shard's clock stands still, since a read goes back only to before the writes of the present period.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p4_b_a_read_may_precede_a_write_until_that_is_confirmed() {
    let shard = Shard::with_witnesses(3, "clock_period = '10m'\nelection_timeout = '5s'").await;
    let gateway = confirm_a_write(&shard).await;
    let read = async |may_precede| {
        let query = Query { may_precede, ..Query::keys(["k".into()]) };
        let answer = gateway.read(query, AttemptContext { proof: Proof::Usual, ..soon() }).await;
        answer.map(|mut it| it.values.remove(0))
    };
    shard.storage[..2].iter().for_each(freeze);
    let write = Swap::set("k", None).only_if("k", SAVED);
    write.confirm(&gateway).await.expect_err("one note is taken for enough");
    eventually("it has committed", async || matches!(get(&gateway, "k").await, Ok(None))).await;

    assert_eq!(eventually_some("it is read", async || read(true).await.ok()).await, SAVED);
    read(false).await.expect_err("a caller that waits for a change would miss it");
    shard.storage[0].signal(Signal::CONT);
    assert_eq!(eventually_some("it is confirmed", async || read(false).await.ok()).await, None);
    assert_eq!(eventually_some("it is read", async || read(true).await.ok()).await, None);
}

/// The long timeout has the leader count on the dead member for long enough to take the write.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p4_b_a_write_that_is_not_secured_hides_only_its_own_keys() {
    let mut shard = Shard::with_witnesses(3, "election_timeout = '5s'").await;
    let client = shard.client();
    eventually_some("the map is set", async || Swap::set("map", SAVED).send(&client).await.ok())
        .await;
    shard.kill_storage(&[0, 1]);
    let follower = (shard.wait_until_healthy().await + 1) % 3;
    shard.kill(&[follower]);
    let lease = Swap::set("lease", SAVED).send(&client).await;
    assert!(matches!(lease, Err(Fault::Unknown(_))), "{lease:?}");

    get(&client, "lease").await.expect_err("one old disk could undo it");
    assert_eq!(
        eventually_some("the map is read", async || get(&client, "map").await.ok()).await,
        SAVED
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_h_a_copy_from_before_a_change_of_witnesses_is_stopped_by_the_former_ones() {
    let mut shard = Shard::with_witnesses(1, "").await;
    shard.add_storage(3);
    freeze(&shard.members[0]);
    shard.members[0].keep_old_disk();
    shard.members[0].signal(Signal::CONT);
    shard.list_witnesses(&[3, 4, 5], 2).await;
    shard.kill_storage(&[0, 1, 2]);
    confirm_a_write(&shard).await;

    shard.kill(&[0]);
    shard.members[0].swap_disk(Disk::Old);
    shard.storage[..2].iter_mut().for_each(Member::start);
    shard.launch(&[0]);
    wait_for_refusal(&shard.client(), "gone back in time").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_h_dead_witnesses_are_replaced_only_when_they_are_given_up() {
    let mut shard = Shard::with_witnesses(1, "").await;
    shard.add_storage(2);
    shard.kill_storage(&[0, 1]);
    let order = Order { witnesses: Some(shard.list_of(&[2, 3, 4], 2)), ..Order::default() };
    let standing = shard.order_until(order.clone(), |it| it.witnesses == order.witnesses).await;
    assert!(standing.is_changing);
    Swap::set("k", SAVED).confirm(&shard.client()).await.expect_err("an old copy would not notice");

    shard.order_until(Order { give_up: true, ..order }, |it| !it.is_changing).await;
    confirm_a_write(&shard).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_h_a_cold_leader_is_told_where_its_witnesses_have_moved() {
    let mut shard = Shard::plan(1, "");
    shard.members[0].create();
    shard.launch(&[0]);
    shard.add_storage(1);
    shard.list_witnesses(&[0], 1).await;
    shard.kill(&[0]);
    shard.kill_storage(&[0]);
    let node = &mut shard.storage[0];
    node.listed = crate::harness::free_address();
    let mut command = node.command();
    command.arg(format!("--set=node.listen={}", node.listed));
    node.start_as(command);
    shard.launch(&[0]);
    let order = Order { witnesses: Some(shard.list_of(&[0], 0)), ..Order::default() };
    shard.order_until(order, |it| it.phase() == Phase::Open).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_h_a_leader_that_comes_back_with_its_memory_does_not_serve_what_it_had() {
    let mut shard = Shard::with_witnesses(1, "").await;
    freeze(&shard.members[0]);
    shard.members[0].keep_old_disk();
    let life = Member::new("catalog-0", &shard.members[0].data_dir.with_file_name("life"));
    std::fs::rename(shard.members[0].data_dir.with_extension("old"), &life.data_dir).unwrap();
    let snapshot = std::mem::replace(&mut shard.members[0], life);
    shard.write_configs();
    // No connection outlasts a snapshot.
    shard.kill_storage(&[0, 1, 2]);
    shard.storage.iter_mut().for_each(Member::start);
    shard.bring_back(&[0]).await;
    confirm_a_write(&shard).await;

    shard.kill(&[0]);
    shard.members[0] = snapshot;
    // It must not serve in the time that its witnesses take to answer.
    shard.storage.iter().for_each(freeze);
    shard.members[0].signal(Signal::CONT);
    let client = shard.client();
    wait_for_refusal(&client, "waits for the notes").await;
    shard.storage.iter().for_each(|node| node.signal(Signal::CONT));
    wait_for_refusal(&client, "gone back in time").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_witness_that_has_restarted_lets_new_callers_in_while_the_others_are_paused() {
    let mut shard = Shard::with_witnesses(1, "").await;
    shard.kill_storage(&[0]);
    shard.order_until(Order::default(), |it| !it.silent.is_empty()).await;
    shard.storage[0].start();
    shard.order_until(Order::default(), |it| it.silent.is_empty()).await;
    confirm_a_write(&shard).await;

    shard.storage[1..].iter().for_each(freeze);
    Swap::set("map", SAVED).send(&shard.client()).await.unwrap();
}

/// Only member 0 keeps its disk, and an operator overrides the wait for the others.
async fn go_on_with_one_disk(shard: &mut Shard) {
    shard.kill(&shard.running());
    shard.members[1..].iter().for_each(|member| member.swap_disk(Disk::Empty));
    shard.launch(&[0, 1, 2]);
    shard.wait_for_reason(1, "lost their disks").await;
    shard.members[1].override_wait();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_h_after_an_override_a_survivor_with_every_write_serves() {
    let mut shard = Shard::with_witnesses(3, "").await;
    let gateway = confirm_a_write(&shard).await;
    shard.wait_until_healthy().await;
    go_on_with_one_disk(&mut shard).await;
    assert_eq!(eventually_some("it serves", async || get(&gateway, "k").await.ok()).await, SAVED);
}

async fn p1_h_an_override_pardons_no_loss(all_restart: bool) {
    let mut shard = Shard::with_witnesses(3, "").await;
    shard.wait_until_healthy().await;
    shard.kill(&[0]);
    confirm_a_write(&shard).await;
    shard.kill_storage(if all_restart { &[0, 1, 2] } else { &[] });
    go_on_with_one_disk(&mut shard).await;
    if all_restart {
        shard.wait_until_healthy().await;
        shard.kill(&[0, 1, 2]);
        shard.storage.iter_mut().for_each(Member::start);
        shard.launch(&[0, 1, 2]);
    }
    wait_for_refusal(&shard.client(), "gone back in time").await;
}

cases!(p1_h_an_override_pardons_no_loss: at_once(false), though_all_who_know_of_it_restart(true));

async fn p1_h_old_copies_do_not_overwrite_the_member_that_has_their_lost_writes(
    phase: Phase,
    is_needed: bool,
) {
    let mut shard = Shard::with_witnesses(3, "").await;
    shard.wait_until_healthy().await;
    shard.kill(&[0]);
    confirm_a_write(&shard).await;
    shard.wait_until_healthy().await;
    shard.kill(&[1, 2]);
    let silent: &[usize] = if phase == Phase::Opening { &[0, 1, 2] } else { &[] };
    shard.kill_storage(silent);
    shard.members[1].swap_disk(Disk::Empty);
    shard.launch(&[0, 1]);
    for index in [0, 1] {
        shard.wait_for_reason(index, "more of the members").await;
        shard.members[index].override_wait();
    }
    shard.wait_for_phase(phase).await;

    if is_needed {
        shard.wait_until_healthy().await;
        shard.kill(&[0, 1]);
        branch(&mut shard, [0, 2], "", 0).await;
        shard.wait_for_phase(phase).await;
    } else {
        shard.launch(&[2]);
    }
    let has_leader = async || shard.status(2).await.is_some_and(|it| it.leader != 0);
    eventually("it has heard the leader", has_leader).await;
    // Long enough for the leader to find where their logs part, and to lose any patience.
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    shard.kill(&shard.running());
    silent.iter().for_each(|index| shard.storage[*index].start());
    shard.members[..2].iter().for_each(|member| member.swap_disk(Disk::Empty));
    shard.launch(&[0, 1, 2]);
    shard.wait_for_reason(1, "lost their disks").await;
    shard.members[1].override_wait();
    assert_eq!(read(&shard, "k").await, SAVED);
}

cases!(p1_h_old_copies_do_not_overwrite_the_member_that_has_their_lost_writes:
    once_stopped(Phase::Stopped, false), while_they_wait_for_notes(Phase::Opening, false),
    once_stopped_though_they_need_it(Phase::Stopped, true),
    while_they_wait_though_they_need_it(Phase::Opening, true));

/// Starts two members without the third, and makes `writes` writes of `key`. Gives their term.
async fn branch(shard: &mut Shard, pair: [usize; 2], key: &'static str, writes: usize) -> u64 {
    shard.launch(&pair);
    for index in pair {
        shard.wait_for_reason(index, "more of the members").await;
        shard.members[index].override_wait();
        let waits = |it: Status| it.waiting.is_some_and(|it| it.contains("more of the members"));
        eventually("it goes on", async || !shard.status(index).await.is_none_or(waits)).await;
    }
    let (client, write) = (shard.client(), Swap::set(key, SAVED));
    for _ in 0..writes {
        eventually_some("it is saved", async || write.send(&client).await.ok()).await;
    }
    eventually_some("it answers", async || shard.status(pair[0]).await).await.term.0
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_h_a_member_that_wakes_on_another_branch_of_the_same_term_is_refilled() {
    let (shard, sleeper) = loop {
        let mut shard = Shard::start(3, "").await;
        shard.kill(&[0, 1, 2]);
        shard.members.iter().for_each(Member::keep_old_disk);
        let term = branch(&mut shard, [0, 1], "overruled", 5).await;
        let [leader, sleeper] = shard.leader_first().await[..] else { unreachable!() };
        freeze(&shard.members[sleeper]);
        shard.kill(&[leader]);
        shard.members[leader].swap_disk(Disk::Old);
        // After a split vote the terms differ, and Raft itself tells the branches apart.
        if branch(&mut shard, [leader, 2], "kept", 50).await == term {
            break (shard, sleeper);
        }
    };
    shard.members[sleeper].signal(Signal::CONT);
    let applied = shard.applied().await;
    let rows = eventually_some("it follows", async || shard.own_rows(sleeper, applied).await).await;
    assert!(rows.contains_key(&b"kept"[..]) && !rows.contains_key(&b"overruled"[..]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cold_leader_overwrites_a_log_that_it_needs_once_its_witnesses_have_cleared_it() {
    let mut shard = Shard::with_witnesses(3, "election_timeout = '1s'").await;
    let [leader, first, second] = shard.leader_first().await[..] else { unreachable!() };
    let client = confirm_a_write(&shard).await;
    shard.kill(&[first, second]);
    // It is too large for a tail.
    let write = Swap::set("uncommitted", Some(noise(100 << 10)));
    write.send(&client).await.expect_err("it has no majority");
    shard.kill(&[leader]);
    branch(&mut shard, [first, second], "m", 1).await;
    shard.kill(&[first, second]);
    branch(&mut shard, [first, leader], "n", 1).await;
    assert_eq!((read(&shard, "m").await, read(&shard, "uncommitted").await), (SAVED, None));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cold_leader_opens_though_it_needs_a_member_whose_log_differs() {
    let mut shard = Shard::start(3, "").await;
    let [leader, first, second] = shard.leader_first().await[..] else { unreachable!() };
    let client = shard.through(leader);
    shard.kill(&[first, second]);
    Swap::set("uncommitted", SAVED).send(&client).await.expect_err("it has no majority");
    shard.kill(&[leader]);
    branch(&mut shard, [first, second], "k", 1).await;
    shard.kill(&[first, second]);
    branch(&mut shard, [first, leader], "l", 1).await;
    assert_eq!((read(&shard, "k").await, read(&shard, "uncommitted").await), (SAVED, None));
}

/// A catalog with a map, and a shard with witnesses.
async fn with_catalog() -> (Shard, Catalog) {
    let shard = Shard::with_witnesses(1, "").await;
    let catalog = shard.catalog();
    catalog.create_map(ClusterMap::default()).await.unwrap();
    (shard, catalog)
}

async fn expect_wait<T, E>(call: impl Future<Output = Result<T, E>>, complaint: &str) {
    let answer = tokio::time::timeout(Duration::from_millis(500), call).await;
    assert!(!matches!(answer, Ok(Ok(_))), "{complaint}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_h_the_collector_proves_nothing_by_a_write_that_is_unconfirmed() {
    let (shard, catalog) = with_catalog().await;
    let (collector, owner) = (catalog.collector(), Owner::default());
    collector.fence(&owner, &[]).await.unwrap();
    shard.storage[..2].iter().for_each(freeze);
    Swap::set("unconfirmed", SAVED).send(&shard.client()).await.unwrap();

    collector.references(&owner, &[]).await.unwrap();
    expect_wait(collector.fence(&owner, &[]), "chunks may go on the word of one note").await;
    expect_wait(collector.confirm_reads(), "one note is taken for enough").await;
    shard.storage[0].signal(Signal::CONT);
    eventually_some("it proves", async || collector.fence(&owner, &[]).await.ok()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_h_a_bucket_that_is_unconfirmed_is_neither_read_nor_cached_nor_written() {
    let (shard, gateway) = with_catalog().await;
    // Only a keeper is shown such a record.
    let catalog = Catalog::new(Arc::new(shard.connect(Role::Keeper)), Default::default());
    shard.storage[..2].iter().for_each(freeze);
    let read = async || catalog.objects().get(BUCKET, "name").await.is_ok();
    tokio::select! {
        made = gateway.buckets().create(BUCKET, new_key()) => panic!("it is answered: {made:?}"),
        () = eventually("a read finds the bucket", read) => {}
    }
    expect_wait(gateway.objects().get(BUCKET, "name"), "a client sees the bucket").await;
    let begin = async || catalog.objects().begin(request("name")).await;
    expect_wait(begin(), "a write has an id that the root may give to another bucket").await;
    shard.storage[0].signal(Signal::CONT);
    eventually_some("a write begins", async || begin().await.ok()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p4_b_no_leader_shows_a_version_before_its_note_and_each_shows_the_other_names() {
    let mut shard = Shard::with_witnesses(3, "").await;
    let gateway = shard.catalog();
    let keeper = Catalog::new(Arc::new(shard.connect(Role::Keeper)), Default::default());
    gateway.create_map(ClusterMap::default()).await.unwrap();
    // With a feed, each put changes a key that every get reads.
    gateway.buckets().create_with_feed(BUCKET, new_key()).await.unwrap();
    put(&gateway, "other").await.unwrap();
    shard.storage[..2].iter().for_each(freeze);
    let has = async |catalog: &Catalog, name| {
        catalog.objects().get(BUCKET, name).await.is_ok_and(|it| it.is_some())
    };
    tokio::select! {
        saved = put(&gateway, "name") => panic!("it is answered: {saved:?}"),
        () = eventually("it commits", async || has(&keeper, "name").await) => {}
    }
    for has_failed_over in [false, true] {
        if has_failed_over {
            shard.kill(&[shard.wait_until_healthy().await]);
        }
        eventually("another name is read", async || has(&gateway, "other").await).await;
        let (objects, waiter) = (gateway.objects(), &mut Waiter::default());
        let why = "a rollback could undo a read";
        if has_failed_over {
            // For all that this leader knows, the last one has answered the put.
            expect_wait(objects.get(BUCKET, "name"), why).await;
        } else {
            let read = tokio::time::timeout(Duration::from_secs(1), objects.get(BUCKET, "name"));
            assert!(!matches!(read.await, Ok(Ok(Some(_)))), "{why}");
        }
        expect_wait(objects.get_or_follow(BUCKET, "name", waiter), why).await;
    }
    shard.storage[0].signal(Signal::CONT);
    eventually("it is read", async || has(&gateway, "name").await).await;
}

/// A shard whose bucket has an ACL, and another `document` or a place that is committed and not confirmed.
async fn with_unconfirmed(document: Option<&str>) -> (Shard, Catalog) {
    let (shard, gateway) = with_catalog().await;
    let keeper = Catalog::new(Arc::new(shard.connect(Role::Keeper)), Default::default());
    gateway.buckets().create(BUCKET, new_key()).await.unwrap();
    let save = async |name: &str| {
        let mut settings = gateway.buckets().settings(BUCKET).await?;
        settings.documents.insert(name.into(), b"content".into());
        gateway.buckets().replace_settings(BUCKET, settings).await
    };
    save("s3:acl").await.unwrap();
    shard.storage[..2].iter().for_each(freeze);
    let place = MirrorPlace { route: "route".into(), content: b"content".into() };
    let change = async {
        match document {
            Some(name) => save(name).await,
            None => gateway.buckets().save_place(BUCKET, place, &[]).await.map(drop),
        }
    };
    let is_in = async || match document {
        Some(name) => {
            keeper.buckets().settings(BUCKET).await.is_ok_and(|it| it.documents.contains_key(name))
        }
        None => keeper.buckets().places(BUCKET, "").await.is_ok_and(|it| !it.places.is_empty()),
    };
    tokio::select! {
        saved = change => panic!("it is answered: {saved:?}"),
        () = eventually("it commits", is_in) => {}
    }
    (shard, gateway)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p4_b_a_mirrors_unconfirmed_place_hides_no_other_setting() {
    let (_shard, gateway) = with_unconfirmed(None).await;
    let read = async || gateway.buckets().settings(BUCKET).await.ok();
    let shown = eventually_some("the rest is read", read).await;
    assert_eq!(
        (shown.revision, Vec::from_iter(shown.documents.into_keys())),
        (1, vec!["s3:acl".into()])
    );
    expect_wait(gateway.buckets().places(BUCKET, ""), "a rollback could undo the place").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p4_b_a_read_shows_no_unconfirmed_setting() {
    let (shard, gateway) = with_unconfirmed(Some("s3:policy")).await;
    let read = || gateway.buckets().settings(BUCKET);
    expect_wait(read(), "a rollback could undo the policy").await;
    shard.storage[0].signal(Signal::CONT);
    let has_policy = async || read().await.is_ok_and(|it| it.documents.contains_key("s3:policy"));
    eventually("it is read", has_policy).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_storage_node_cannot_read_the_key_of_the_tails_or_give_orders() {
    let shard = Shard::start(1, "").await;
    let node = shard.connect(Role::Storage).root();
    eventually("it reads other keys", async || get(&node, "k").await.is_ok()).await;
    assert!(get(&node, HISTORY_KEY).await.is_err());
    assert!(node.order(Order::default(), soon()).await.is_err());
    assert!(get(&shard.client(), HISTORY_KEY).await.unwrap().is_some());
}

/// The write commits on the leader and on a follower, which then forgets it and leaps with the third member.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_b_a_gateway_stops_no_shard_that_has_leapt_past_a_write_which_was_never_answered() {
    let mut shard = Shard::with_witnesses(3, "").await;
    let [leader, forgetful, lagging] = shard.leader_first().await[..] else { unreachable!() };
    shard.kill(&[lagging]);
    let gateway = confirm_a_write(&shard).await;
    freeze(&shard.members[forgetful]);
    shard.members[forgetful].keep_old_disk();
    shard.members[forgetful].signal(Signal::CONT);
    let read = async || get(&gateway, "k").await.ok();
    eventually_some("it is read", read).await;
    shard.storage.iter().for_each(freeze);
    Swap::set("unanswered", SAVED).confirm(&gateway).await.expect_err("it has no note");
    // An answer carries a mark.
    _ = get(&gateway, "k").await;

    shard.kill(&[leader, forgetful]);
    shard.kill_storage(&[0, 1, 2]);
    shard.members[forgetful].swap_disk(Disk::Old);
    shard.storage.iter_mut().for_each(Member::start);
    shard.launch(&[forgetful, lagging]);
    assert_eq!(eventually_some("it serves that gateway", read).await, SAVED);
}
