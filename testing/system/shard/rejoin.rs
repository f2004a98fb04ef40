//! Members that come back with a disk that is old, empty or damaged, or do not come back.

use std::time::Duration;

use keelhaul_lab::one_minute::eventually;
use rustix::process::Signal;
use tokio::time::sleep;

use crate::calls::{Swap, get};
use crate::harness::{Member, Shard};
use crate::ledger::Ledger;
use crate::scenes::Disk::{self, Damaged, Empty, Intact, Old};

const NEEDS_MEMBERS: &str = "more of the members answer";
const NEEDS_ELECTION: &str = "waiting for the election";
const NEEDS_OPERATOR: &str = "lost their disks";

/// A shard in which 100 writes are held by dead members only. The *lagging* members were down when
/// they were saved, and the *forgetful* one has lost them. All are stopped, and those two kinds
/// together are a majority.
///
/// An old disk's log ends where the lagging members' logs do. If it were longer, Raft itself would refuse
/// them a vote. If it were shorter, the member would withhold its vote for being behind a majority.
struct Trap {
    shard: Shard,
    ledger: Ledger,
    holders: Vec<usize>,
    lagging: Vec<usize>,
    forgetful: usize,
}

impl Trap {
    async fn set(size: usize, disk: Disk, defect: &str) -> Self {
        let mut shard = Shard::plan(size, "");
        for member in &mut shard.members {
            member.environment.push(("KEELHAUL_DEFECT", defect.into()));
            member.create();
            member.start();
        }
        let mut holders = shard.leader_first().await;
        let forgetful = holders.pop().unwrap();
        let (lagging, ledger) = (holders.split_off(size / 2), Ledger::new(&shard));
        shard.copy_disk_and_kill(forgetful, &lagging);
        ledger.save(100).await;
        shard.kill(&shard.running());
        shard.members[forgetful].swap_disk(disk);
        Self { shard, ledger, holders, lagging, forgetful }
    }

    fn ignorant(&self) -> Vec<usize> {
        [&self.lagging[..], &[self.forgetful]].concat()
    }
}

/// What a member of a [`Trap`] says once it has heard from all but the holders. In a shard of five,
/// it needs only one of those unless it has heard of an empty disk.
fn needs_holders(size: usize, disk: Disk) -> &'static str {
    if size == 5 && matches!(disk, Empty) { "until 2 more" } else { "until 1 more" }
}

/// Only a debug build has the defect.
#[cfg(debug_assertions)]
async fn p1_b_a_member_that_votes_with_a_bad_disk_loses_writes(size: usize, disk: Disk) {
    let mut trap = Trap::set(size, disk, "old-disk-votes").await;
    trap.shard.launch(&trap.ignorant());
    assert_eq!(trap.ledger.missing().await, 100);
}
#[cfg(debug_assertions)]
cases!(p1_b_a_member_that_votes_with_a_bad_disk_loses_writes:
    three_old(3, Old), three_empty(3, Empty), five_old(5, Old), five_empty(5, Empty));

async fn p1_b_the_same_sequence_loses_nothing_without_the_defect(size: usize, disk: Disk) {
    let mut trap = Trap::set(size, disk, "").await;
    let (ignorant, shard) = (trap.ignorant(), &mut trap.shard);
    shard.launch(&ignorant);
    shard.stay_silent(&ignorant, NEEDS_MEMBERS).await;
    let complaint = ["without hearing from", &shard.members[trap.holders[0]].name];
    for index in ignorant {
        eventually("it names a holder", async || shard.members[index].has_said(&complaint)).await;
    }
    shard.bring_back(&trap.holders).await;
    trap.ledger.verify(shard).await;
}
cases!(p1_b_the_same_sequence_loses_nothing_without_the_defect:
    three_old(3, Old), three_empty(3, Empty), five_old(5, Old), five_empty(5, Empty));

/// The forgetful member hears from all the others, so it may vote. Then the holders die. An override
/// lets the lagging members stand for election, so that only its memory of the holders is in their way.
async fn p1_c_no_vote_goes_to_a_log_that_lacks_what_a_dead_witness_had(size: usize, disk: Disk) {
    let Trap { mut shard, ledger, holders, lagging, forgetful } = Trap::set(size, disk, "").await;
    for &index in &holders {
        // Or one of them would be elected, and the others would catch up.
        let mut command = shard.members[index].command();
        command.arg("--set=election_timeout=1h");
        shard.members[index].start_as(command);
    }
    let ignorant = [&lagging[..], &[forgetful]].concat();
    shard.launch(&ignorant);
    shard.wait_for_reason(forgetful, NEEDS_ELECTION).await;
    shard.kill(&[&holders[..], &lagging].concat());
    shard.launch(&lagging);
    for &index in &lagging {
        shard.wait_for_reason(index, needs_holders(size, disk)).await;
    }
    lagging.iter().for_each(|index| shard.members[*index].override_wait());
    shard.stay_silent(&ignorant, NEEDS_ELECTION).await;
    shard.bring_back(&holders).await;
    ledger.verify(&shard).await;
}
cases!(p1_c_no_vote_goes_to_a_log_that_lacks_what_a_dead_witness_had:
    three_old(3, Old), three_empty(3, Empty), five_old(5, Old), five_empty(5, Empty));

/// The same, but the holders die before the forgetful member has moved them to its rejoin term.
async fn p1_c_a_witness_that_died_before_the_rejoin_term_does_not_count(size: usize, disk: Disk) {
    let Trap { mut shard, ledger, holders, lagging, forgetful } = Trap::set(size, disk, "").await;
    shard.launch(&holders);
    shard.launch(&[forgetful]);
    shard.wait_for_reason(forgetful, "until 1 more").await;
    shard.kill(&holders);
    shard.launch(&lagging);
    for &index in &lagging {
        shard.wait_for_reason(index, needs_holders(size, disk)).await;
    }
    lagging.iter().for_each(|index| shard.members[*index].override_wait());
    tokio::join!(
        shard.stay_silent(&lagging, NEEDS_ELECTION),
        shard.stay_silent(std::slice::from_ref(&forgetful), NEEDS_MEMBERS)
    );
    shard.bring_back(&holders).await;
    ledger.verify(&shard).await;
}
cases!(p1_c_a_witness_that_died_before_the_rejoin_term_does_not_count:
    three_old(3, Old), three_empty(3, Empty), five_old(5, Old), five_empty(5, Empty));

async fn p4_h_each_member_in_turn_comes_back_with_a_bad_disk_under_load(size: usize, disk: Disk) {
    let mut shard = Shard::start(size, "").await;
    let ledger = Ledger::new(&shard);
    let load = ledger.load(&shard);
    for index in 0..size {
        shard.copy_disk(index).await;
        ledger.save(20).await;
        shard.kill(&[index]);
        shard.members[index].swap_disk(disk);
        shard.bring_back(&[index]).await;
    }
    load.stop().await;
    ledger.verify(&shard).await;
}
cases!(p4_h_each_member_in_turn_comes_back_with_a_bad_disk_under_load:
    three_old(3, Old), three_empty(3, Empty), three_damaged(3, Damaged),
    five_old(5, Old), five_empty(5, Empty), five_damaged(5, Damaged));

async fn p1_a_all_stop_at_once_and_one_has_a_bad_disk(size: usize, disk: Disk) {
    let mut shard = Shard::start(size, "").await;
    let ledger = Ledger::new(&shard);
    let load = ledger.load(&shard);
    for victim in 0..size {
        shard.copy_disk(victim).await;
        ledger.save(20).await;
        shard.kill(&shard.running());
        shard.members[victim].swap_disk(disk);
        // The victim starts first, then second, and so on. The pauses keep that order.
        let mut order = Vec::from_iter((0..size).filter(|index| *index != victim));
        order.insert(victim, victim);
        for index in order {
            shard.launch(&[index]);
            sleep(Duration::from_millis(100)).await;
        }
        shard.wait_until_healthy().await;
        ledger.verify(&shard).await;
    }
    load.stop().await;
}
cases!(p1_a_all_stop_at_once_and_one_has_a_bad_disk:
    three_intact(3, Intact), three_old(3, Old), three_empty(3, Empty), three_damaged(3, Damaged),
    five_intact(5, Intact), five_old(5, Old), five_empty(5, Empty), five_damaged(5, Damaged));

async fn p1_c_members_crash_at_any_moment_of_a_rejoin(size: usize, disk: Disk) {
    let mut shard = Shard::start(size, "").await;
    let ledger = Ledger::new(&shard);
    let load = ledger.load(&shard);
    for rejoiner in (0..size).cycle().take(6) {
        shard.copy_disk(rejoiner).await;
        ledger.save(10).await;
        shard.kill(&[rejoiner]);
        shard.members[rejoiner].swap_disk(disk);
        shard.launch(&[rejoiner]);
        for _ in 0..3 {
            let (pause, victim) = (rand::random_range(0..250), rand::random_range(0..size));
            println!("member {rejoiner} rejoins, and member {victim} is killed after {pause} ms");
            sleep(Duration::from_millis(pause)).await;
            shard.kill(&[victim]);
            shard.launch(&[victim]);
        }
        shard.wait_until_healthy().await;
    }
    load.stop().await;
    ledger.verify(&shard).await;
}
cases!(p1_c_members_crash_at_any_moment_of_a_rejoin:
    three_old(3, Old), three_empty(3, Empty), five_old(5, Old), five_empty(5, Empty));

async fn a_new_shard_survives_crashes_and_any_order_of_starts(size: usize) {
    let (mut shard, all) = (Shard::plan(size, ""), Vec::from_iter(0..size));
    shard.members.iter().for_each(Member::create);
    for pause in (0..100).step_by(10) {
        shard.launch(&all);
        sleep(Duration::from_millis(pause)).await;
        shard.kill(&all);
    }
    shard.launch(&[size - 1]);
    shard.wait_for_reason(size - 1, NEEDS_MEMBERS).await;
    shard.bring_back(&Vec::from_iter((0..size - 1).rev())).await;
    Ledger::new(&shard).save(1).await;
}
cases!(a_new_shard_survives_crashes_and_any_order_of_starts: three(3), five(5));

async fn a_shard_is_not_created_again_over_lost_disks(size: usize) {
    let (mut shard, all) = (Shard::start(size, "").await, Vec::from_iter(0..size));
    shard.kill(&all);
    shard.members.iter().for_each(|member| member.swap_disk(Empty));
    shard.launch(&all);
    shard.stay_silent(&all, NEEDS_OPERATOR).await;
}
cases!(a_shard_is_not_created_again_over_lost_disks: three(3), five(5));

async fn a_majority_of_lost_disks_waits_for_an_operator(size: usize) {
    let mut shard = Shard::start(size, "").await;
    let (ledger, lost) = (Ledger::new(&shard), shard.leader_first().await.split_off(size / 2));
    ledger.save(20).await;
    // The members that keep their disks must hold the writes, which a bare majority need not.
    ledger.verify(&shard).await;
    shard.kill(&lost);
    lost.iter().for_each(|index| shard.members[*index].swap_disk(Empty));
    shard.launch(&lost);
    shard.stay_silent(&lost, NEEDS_OPERATOR).await;
    lost.iter().for_each(|index| shard.members[*index].override_wait());
    shard.wait_until_healthy().await;
    ledger.verify(&shard).await;
}
cases!(a_majority_of_lost_disks_waits_for_an_operator: three(3), five(5));

async fn one_override_opens_a_shard_that_has_one_disk_left(size: usize, overridden: usize) {
    let (mut shard, all) = (Shard::start(size, "").await, Vec::from_iter(0..size));
    let ledger = Ledger::new(&shard);
    ledger.save(20).await;
    ledger.verify(&shard).await;
    shard.kill(&all);
    shard.members[1..].iter().for_each(|member| member.swap_disk(Empty));
    shard.launch(&all);
    shard.stay_silent(&all, NEEDS_OPERATOR).await;
    shard.members[overridden].override_wait();
    shard.wait_until_healthy().await;
    ledger.verify(&shard).await;
}
cases!(one_override_opens_a_shard_that_has_one_disk_left:
    three_at_the_survivor(3, 0), five_at_the_survivor(5, 0), five_at_an_empty_member(5, 1));

async fn an_override_goes_on_without_dead_members_once(size: usize) {
    let mut shard = Shard::start(size, "").await;
    let (ledger, order) = (Ledger::new(&shard), shard.leader_first().await);
    let (restarted, dead) = (order[1], &order[size / 2 + 1..]);
    shard.kill(dead);
    ledger.save(20).await;
    shard.kill(&[restarted]);
    // This one is made before the wait, so it is no answer to it.
    shard.members[restarted].override_wait();
    shard.launch(&[restarted]);
    shard.stay_silent(&[restarted], NEEDS_MEMBERS).await;
    let (member, dead) = (&shard.members[restarted], &shard.members[dead[0]].name);
    eventually("it names a dead member", async || member.has_said(&["without hearing from", dead]))
        .await;
    member.override_wait();
    ledger.save(20).await;
    ledger.verify(&shard).await;
}
cases!(an_override_goes_on_without_dead_members_once: three(3), five(5));

async fn p4_h_a_machine_that_was_replaced_and_still_runs_is_shut_out(size: usize) {
    let mut shard = Shard::start(size, "").await;
    let (ledger, order) = (Ledger::new(&shard), shard.leader_first().await);
    let (seat, to_replaced) = (order[0], shard.through(order[0]));
    ledger.save(20).await;
    shard.members[seat].signal(Signal::STOP);

    let old = &shard.members[seat];
    let heir = Member::new(&old.name, &old.data_dir.with_file_name("heir"));
    let mut replaced = std::mem::replace(&mut shard.members[seat], heir);
    shard.write_configs();
    shard.bring_back(&[seat]).await;
    let ledger = ledger.reconnect(&shard);
    ledger.save(20).await;

    // The old machine was only asleep. Neither waking nor restarting lets it back in.
    replaced.signal(Signal::CONT);
    let down = &order[size / 2 + 1..];
    shard.kill(down);
    ledger.save(20).await;
    assert!(get(&to_replaced, "k").await.is_err());
    assert!(Swap::set("x", None).send(&to_replaced).await.is_err());
    replaced.stop(Signal::KILL);
    replaced.start();
    eventually("it is told why", async || replaced.has_said(&["is not listed here"])).await;
    shard.bring_back(down).await;
    ledger.verify(&shard).await;
    assert_eq!(replaced.metric("ready"), Some(0.0));
}
cases!(p4_h_a_machine_that_was_replaced_and_still_runs_is_shut_out: three(3), five(5));

/// `rank` 0 is the leader.
async fn p1_a_five_serve_after_all_have_stopped_and_one_stays_down(rank: usize) {
    let mut shard = Shard::start(5, "").await;
    let (ledger, mut order) = (Ledger::new(&shard), shard.leader_first().await);
    let load = ledger.load(&shard);
    ledger.save(20).await;
    shard.kill(&order);
    order.remove(rank);
    shard.bring_back(&order).await;
    ledger.save(20).await;
    load.stop().await;
    ledger.verify(&shard).await;
}
cases!(p1_a_five_serve_after_all_have_stopped_and_one_stays_down: leader(0), follower(4));

async fn p1_c_five_with_one_dead_take_back_each_of_the_others(disk: Disk) {
    let mut shard = Shard::start(5, "").await;
    let (ledger, order) = (Ledger::new(&shard), shard.leader_first().await);
    let load = ledger.load(&shard);
    shard.kill(&order[..1]);
    for &index in &order[1..] {
        shard.copy_disk(index).await;
        ledger.save(20).await;
        shard.kill(&[index]);
        shard.members[index].swap_disk(disk);
        shard.bring_back(&[index]).await;
    }
    load.stop().await;
    ledger.verify(&shard).await;
}
cases!(p1_c_five_with_one_dead_take_back_each_of_the_others:
    intact(Intact), old(Old), empty(Empty));

/// The two that lose their disks leave the writes on one member only.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_b_five_survive_two_empty_disks() {
    let mut shard = Shard::start(5, "").await;
    let (ledger, order) = (Ledger::new(&shard), shard.leader_first().await);
    shard.kill(&order[3..]);
    ledger.save(100).await;
    shard.kill(&order[..3]);
    order[..2].iter().for_each(|index| shard.members[*index].swap_disk(Empty));
    shard.launch(&[&order[..2], &order[3..]].concat());
    shard.stay_silent(&order[..2], NEEDS_MEMBERS).await;
    shard.bring_back(&order[2..3]).await;
    ledger.verify(&shard).await;
}

/// The writes are left on one member, which starts last.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_b_five_survive_an_old_disk_and_an_empty_one() {
    let mut trap = Trap::set(5, Old, "").await;
    let (four, shard) = ([&trap.ignorant(), &trap.holders[1..]].concat(), &mut trap.shard);
    shard.members[trap.holders[1]].swap_disk(Empty);
    shard.launch(&four);
    shard.stay_silent(&four[..3], NEEDS_MEMBERS).await;
    shard.bring_back(&trap.holders[..1]).await;
    trap.ledger.verify(shard).await;
}

/// The member that has the writes replies to the old disk, and dies before the others start.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_b_an_old_disk_beside_an_empty_one_forgets_no_witness() {
    let Trap { mut shard, ledger, holders, lagging, forgetful } = Trap::set(5, Old, "").await;
    shard.members[holders[1]].swap_disk(Empty);
    for index in [holders[0], lagging[0], lagging[1]] {
        // Or one of them would be elected, and the others would catch up.
        let mut command = shard.members[index].command();
        command.arg("--set=election_timeout=1h");
        shard.members[index].start_as(command);
    }
    shard.launch(&[forgetful, holders[1]]);
    shard.wait_for_reason(forgetful, NEEDS_ELECTION).await;
    shard.kill(&[holders[0], lagging[0], lagging[1]]);
    shard.launch(&lagging);
    for &index in &lagging {
        shard.wait_for_reason(index, "until 1 more").await;
    }
    lagging.iter().for_each(|index| shard.members[*index].override_wait());
    shard.stay_silent(&[forgetful], NEEDS_ELECTION).await;
    shard.bring_back(&holders[..1]).await;
    ledger.verify(&shard).await;
}

/// A shard of three whose third member is dead. Gives a follower that runs.
async fn with_one_dead() -> (Shard, Ledger, usize, std::path::PathBuf) {
    let mut shard = Shard::with_witnesses(3, "").await;
    shard.kill(&[1]);
    let trouble = shard.members[1].invite_trouble();
    shard.bring_back(&[1]).await;
    shard.kill(&[2]);
    let ledger = Ledger::new(&shard);
    ledger.save(20).await;
    (shard, ledger, 1, trouble)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_f_three_with_one_dead_ride_out_a_failed_sync() {
    let (shard, ledger, troubled, trouble) = with_one_dead().await;
    std::fs::write(trouble, "fail sync 1").unwrap();
    eventually("a sync fails", async || shard.members[troubled].count("disk_failures") > 0).await;
    ledger.save(20).await;
    ledger.verify(&shard).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_f_three_with_one_dead_ride_out_restarts_and_an_old_disk_beside_a_sound_one() {
    let (mut shard, ledger, ..) = with_one_dead().await;
    shard.members[1].stop(Signal::TERM);
    shard.members[1].keep_old_disk();
    shard.bring_back(&[1]).await;
    for (crashed, disk) in [(&[0][..], Intact), (&[0, 1], Intact), (&[1], Old)] {
        ledger.save(20).await;
        shard.kill(crashed);
        shard.members[crashed[0]].swap_disk(disk);
        shard.bring_back(crashed).await;
    }
    ledger.save(20).await;
    shard.bring_back(&[2]).await;
    ledger.verify(&shard).await;
}

/// `rank` 0 is the leader.
async fn p1_f_a_member_restarts_beside_one_whose_disk_hangs(rank: usize) {
    let mut shard = Shard::with_witnesses(3, "").await;
    shard.kill(&[0, 1, 2]);
    let troubles = Vec::from_iter(shard.members.iter_mut().map(|it| it.invite_trouble()));
    shard.bring_back(&[0, 1, 2]).await;
    let (ledger, order) = (Ledger::new(&shard), shard.leader_first().await);
    std::fs::write(&troubles[order[rank]], "slow sync 600000").unwrap();
    ledger.save(20).await;
    shard.kill(&[order[2]]);
    shard.launch(&[order[2]]);
    ledger.save(20).await;
    assert_eq!(ledger.missing().await, 0);
}
cases!(p1_f_a_member_restarts_beside_one_whose_disk_hangs: leader(0), follower(1));

/// So it is while a shard grows, if one of its new members does not answer.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_f_three_of_five_restart_beside_an_empty_disk_and_a_dead_member() {
    let mut shard = Shard::with_witnesses(5, "").await;
    let ledger = Ledger::new(&shard);
    shard.kill(&[3, 4]);
    ledger.save(20).await;
    shard.kill(&[0, 1, 2]);
    shard.members[3].swap_disk(Empty);
    shard.bring_back(&[3, 0, 1, 2]).await;
    ledger.verify(&shard).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_b_two_of_three_that_lack_writes_wait_for_the_third_and_change_nothing() {
    let mut shard = Shard::with_witnesses(3, "").await;
    let ledger = Ledger::new(&shard);
    shard.copy_disk_and_kill(1, &[0]);
    ledger.save(20).await;
    shard.kill(&[1, 2]);
    shard.members[1].swap_disk(Old);
    shard.launch(&[0, 1]);
    // Together they outlast a leap, and the election after it.
    for _ in 0..2 {
        shard.stay_silent(&[0, 1], NEEDS_MEMBERS).await;
    }
    shard.bring_back(&[2]).await;
    ledger.verify(&shard).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_that_stopped_cleanly_votes_though_its_leader_dies_while_it_catches_up() {
    let mut shard = Shard::with_witnesses(3, "election_timeout = '1s'").await;
    let ledger = Ledger::new(&shard);
    loop {
        let late = shard.leader_first().await[1];
        shard.members[late].stop(Signal::TERM);
        ledger.save(20).await;
        ledger.fill(30).await;
        shard.launch(&[late]);
        while shard.status(late).await.is_none_or(|it| it.leader == 0) {
            sleep(Duration::from_millis(1)).await;
        }
        let others = Vec::from_iter((0..3).filter(|it| *it != late));
        others.iter().for_each(|it| crate::snapshots::freeze(&shard.members[*it]));
        let status = shard.status(late).await.filter(|it| it.waiting.is_some());
        let leader = status.and_then(|it| (it.leader as usize).checked_sub(1));
        shard.kill(leader.as_slice());
        shard.running().iter().for_each(|it| shard.members[*it].signal(Signal::CONT));
        if leader.is_some() {
            break;
        }
    }
    shard.wait_until_healthy().await;
    ledger.verify(&shard).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_is_refilled_by_those_whose_scratch_folders_were_removed() {
    let mut shard = Shard::start(3, "clock_period = '200ms'").await;
    let ledger = Ledger::new(&shard);
    ledger.save(20).await;
    shard.trim_logs().await;
    for member in &shard.members {
        let remove = async || std::fs::remove_dir(member.data_dir.join("scratch")).is_ok();
        eventually("the folder is empty", remove).await;
    }
    shard.kill(&[0]);
    shard.members[0].swap_disk(Empty);
    shard.bring_back(&[0]).await;
    assert_eq!(shard.members[0].count("refills"), 1);
    ledger.verify(&shard).await;
}
