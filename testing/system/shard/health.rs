//! Members that serve, but on which their shard could not count if another stopped.

use keelhaul_catalog::Error;
use keelhaul_lab::one_minute::{eventually, eventually_some};

use crate::calls::{Swap, get, noise};
use crate::harness::{Shard, free_address, put};
use crate::ledger::Ledger;

async fn wait_for_flaw(shard: &Shard, index: usize, words: &str) {
    let client = shard.client();
    let flaw = async || client.members().await.remove(index).flaw.filter(|it| it.contains(words));
    eventually_some(&format!("member {index} has the flaw {words:?}"), flaw).await;
}

async fn wait_until_flawless(shard: &Shard) {
    let client = shard.client();
    eventually("no member has a flaw", async || {
        client.members().await.iter().all(|it| it.state.is_ok() && it.flaw.is_none())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_h_two_followers_that_cannot_reach_each_other_are_reported() {
    let shard = Shard::start(3, "election_timeout = '2s'").await;
    let order = shard.leader_first().await;
    let (one, other) = (&shard.members[order[1]], &shard.members[order[2]]);
    let config = std::fs::read_to_string(&one.config).unwrap();
    let elsewhere = config.replace(&other.listed.to_string(), &free_address().to_string());
    std::fs::write(&one.config, elsewhere).unwrap();
    wait_for_flaw(&shard, order[1], &format!("cannot reach {}", other.address)).await;
    shard.write_configs();
    wait_until_flawless(&shard).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_h_a_member_that_is_too_slow_to_vote_is_reported() {
    let mut shard = Shard::start(3, "").await;
    shard.kill(&[0]);
    let trouble = shard.members[0].invite_trouble();
    shard.bring_back(&[0]).await;
    std::fs::write(&trouble, "slow sync 600").unwrap();
    wait_for_flaw(&shard, 0, "too slow").await;
    std::fs::remove_file(trouble).unwrap();
    wait_until_flawless(&shard).await;
}

/// It commits without its own disk, so it is never behind.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_h_a_leader_whose_sync_never_ends_is_reported() {
    let mut shard = Shard::start(3, "").await;
    shard.kill(&[0, 1, 2]);
    let troubles = Vec::from_iter(shard.members.iter_mut().map(|it| it.invite_trouble()));
    shard.bring_back(&[0, 1, 2]).await;
    let (leader, client) = (shard.wait_until_healthy().await, shard.client());
    std::fs::write(&troubles[leader], "slow sync 600000").unwrap();
    eventually("it is reported", async || {
        let member = client.members().await.remove(leader);
        // It is behind instead, if an election has come first.
        member.state.is_err() || member.flaw.is_some_and(|it| it.contains("too slow"))
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_h_a_member_whose_disk_hangs_gives_no_leave_to_stop_another() {
    let mut shard = Shard::start(3, "").await;
    shard.kill(&[0, 1, 2]);
    let troubles = Vec::from_iter(shard.members.iter_mut().map(|it| it.invite_trouble()));
    shard.bring_back(&[0, 1, 2]).await;
    let (leader, catalog) = (shard.wait_until_healthy().await, shard.catalog());
    let answers = |path| keelhaul_lab::http_get(shard.members[leader].metrics(), path).is_some();
    eventually("it is ready", async || answers("/readyz")).await;
    std::fs::write(&troubles[leader], "slow sync 600000").unwrap();
    eventually("it serves, but is not ready", async || {
        put(&catalog, "a").await.ok();
        !answers("/readyz") && answers("/servez")
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_f_a_leader_whose_reads_hang_hands_over() {
    let mut shard = Shard::start(3, "").await;
    let (ledger, cold) = (Ledger::new(&shard), noise(32));
    shard.kill(&[0, 1, 2]);
    let troubles = Vec::from_iter(shard.members.iter_mut().map(|it| it.invite_trouble()));
    shard.bring_back(&[0, 1, 2]).await;
    // Large neighbours keep it out of the blocks that the member reads for other reasons.
    for (key, value) in [("k-a", noise(16 << 10)), ("k-b", cold.clone()), ("k-c", noise(16 << 10))]
    {
        ledger.commit(Swap::set(key, Some(value))).await;
    }
    shard.flush().await;
    std::fs::write(&troubles[shard.wait_until_healthy().await], "slow table 600000").unwrap();
    let client = shard.client();
    let read = eventually_some("the key is read", async || get(&client, "k-b").await.ok()).await;
    assert_eq!(read, Some(cold));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_e_a_member_that_is_silent_does_not_count_as_having_room() {
    let mut shard = Shard::start(3, "").await;
    shard.kill(&[0]);
    let mut command = shard.members[0].command();
    command.arg("--set=quota=1B");
    shard.members[0].start_as(command);
    shard.wait_until_healthy().await;
    shard.kill(&[1]);
    let catalog = shard.catalog();
    eventually("a put is refused", async || put(&catalog, "a").await == Err(Error::Full)).await;
}

/// An election takes the candidate's sync and then the voter's, which are together longer than its timeout.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_h_members_that_are_not_reported_as_slow_can_elect_a_leader() {
    let mut shard = Shard::start(3, "election_timeout = '2s'").await;
    shard.kill(&[0, 1, 2]);
    let troubles = Vec::from_iter(shard.members.iter_mut().map(|it| it.invite_trouble()));
    shard.bring_back(&[0, 1, 2]).await;
    let leader = shard.wait_until_healthy().await;
    troubles.iter().for_each(|it| std::fs::write(it, "slow sync 1400").unwrap());
    shard.kill(&[leader]);
    shard.wait_until_healthy().await;
}
