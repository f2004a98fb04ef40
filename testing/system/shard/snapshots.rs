//! A member that comes back with its memory, as from a snapshot of a virtual machine.
//!
//! A stopped process and its folder are the snapshot. A second process, on a copy of that folder
//! and behind the same listed address, is the life that the machine has until it is put back.

use std::fs;

use keelhaul_lab::one_minute::eventually;
use rustix::process::{Pid, Signal, WaitOptions, waitpid};

use crate::calls::get;
use crate::harness::{Member, Shard};
use crate::ledger::Ledger;
use crate::rollback::{confirm_a_write, wait_for_refusal};
use crate::service::start_relay;

pub(crate) fn freeze(member: &Member) {
    member.signal(Signal::STOP);
    let pid = Pid::from_raw(member.pid() as i32);
    assert!(waitpid(pid, WaitOptions::UNTRACED).unwrap().unwrap().1.stopped());
}

fn lost_links(member: &Member, to: &str) -> usize {
    let log = fs::read_to_string(&member.log).unwrap();
    log.lines().filter(|it| it.contains("no link") && it.contains(to)).count()
}

/// Whether the kernel still has a connection that `member` has made to `to`.
fn has_link(member: &Member, to: &Member) -> bool {
    let files = fs::read_dir(format!("/proc/{}/fd", member.pid())).unwrap().flatten();
    let files = Vec::from_iter(files.filter_map(|it| fs::read_link(it.path()).ok()));
    let port = format!(":{:04X}", to.address.port());
    fs::read_to_string("/proc/net/tcp").unwrap().lines().any(|line| {
        let fields = Vec::from_iter(line.split_whitespace());
        let is_established = fields[2].ends_with(&port) && fields[3] == "01";
        is_established && files.contains(&format!("socket:[{}]", fields[9]).into())
    })
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_b_a_member_that_comes_back_with_its_memory_does_not_vote_with_an_old_log() {
    let mut shard = Shard::plan(3, "");
    let mut other_life =
        Member::new("catalog-0", &shard.members[0].data_dir.with_file_name("life"));
    other_life.listed =
        start_relay(vec![shard.members[0].address, other_life.address], Default::default());
    shard.members[0].listed = other_life.listed;
    shard.write_configs();
    shard.members.iter().for_each(Member::create);
    shard.bring_back(&[0, 1, 2]).await;
    let ledger = Ledger::new(&shard);
    ledger.save(5).await;

    freeze(&shard.members[0]);
    shard.members[0].keep_old_disk();
    fs::rename(shard.members[0].data_dir.with_extension("old"), &other_life.data_dir).unwrap();
    let snapshot = std::mem::replace(&mut shard.members[0], other_life);
    shard.write_configs();
    shard.bring_back(&[0]).await;

    // The next writes are only on members 0 and 1, since no socket holds them for member 2.
    let lost_links = |member| lost_links(member, "catalog-2");
    let before = Vec::from_iter(shard.members[..2].iter().map(lost_links));
    freeze(&shard.members[2]);
    for (member, before) in shard.members.iter().zip(before) {
        eventually("its link has ended", async || lost_links(member) > before).await;
    }
    let ledger = ledger.reconnect(&shard);
    ledger.save(20).await;
    shard.kill(&[0, 1]);
    shard.members[0] = snapshot;
    [0, 2].iter().for_each(|index| shard.members[*index].signal(Signal::CONT));

    let (ledger, client) = (ledger.reconnect(&shard), shard.client());
    eventually("it learns that it has gone back", async || {
        if get(&client, "k").await.is_ok() {
            assert_eq!(ledger.missing().await, 0, "saved writes are missing");
        }
        shard.members[0].has_said(&["than it remembers"])
    })
    .await;
    shard.stay_silent(&[0], "more of the members").await;
    shard.bring_back(&[1]).await;
    ledger.verify(&shard).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_b_a_restored_member_that_nobody_can_correct_waits_for_the_notes() {
    let mut shard = Shard::with_witnesses(3, "").await;
    let [restored, ignorant, holder] = shard.leader_first().await[..] else { unreachable!() };
    // No connection outlasts a snapshot.
    let name = shard.members[restored].name.clone();
    let before = lost_links(&shard.members[ignorant], &name);
    freeze(&shard.members[restored]);
    eventually("its link has ended", async || lost_links(&shard.members[ignorant], &name) > before)
        .await;
    let has_link_back = || has_link(&shard.members[restored], &shard.members[ignorant]);
    eventually("the link the other way has ended", async || !has_link_back()).await;
    freeze(&shard.members[ignorant]);

    shard.members[restored].keep_old_disk();
    let life = Member::new(&name, &shard.members[restored].data_dir.with_file_name("life"));
    fs::rename(shard.members[restored].data_dir.with_extension("old"), &life.data_dir).unwrap();
    let snapshot = std::mem::replace(&mut shard.members[restored], life);
    shard.write_configs();
    shard.launch(&[restored]);
    shard.wait_for_reason(restored, "until 1 more").await;
    shard.members[restored].override_wait();
    confirm_a_write(&shard).await;

    shard.kill(&[restored, holder]);
    shard.kill_storage(&[0, 1, 2]);
    shard.members[restored] = snapshot;
    shard.write_configs();
    [restored, ignorant].iter().for_each(|index| shard.members[*index].signal(Signal::CONT));
    wait_for_refusal(&shard.client(), "waits for the notes").await;
    // A warm leader would have given up by then.
    tokio::time::sleep(std::time::Duration::from_secs(4)).await;
    wait_for_refusal(&shard.client(), "waits for the notes").await;
    shard.storage.iter_mut().for_each(Member::start);
    wait_for_refusal(&shard.client(), "gone back in time").await;
}
