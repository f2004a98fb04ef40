//! The shard's clock, and its members' own.

use std::io::Cursor;
use std::time::{Duration, Instant};

use keelhaul_catalog::transport::Query;
use keelhaul_lab::one_minute::{eventually, eventually_some};
use tokio::time::sleep;

use crate::calls::soon;
use crate::harness::Shard;
use crate::scenes::Disk;

async fn clock_ms(shard: &Shard) -> u64 {
    let client = shard.client();
    let read = async || client.read(Query::default(), soon()).await.ok();
    eventually_some("the shard answers", read).await.clock.now_ms
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p3_b_a_leader_whose_clock_is_fast_does_not_hurry_the_shards() {
    let mut shard = Shard::start(3, "").await;
    shard.kill(&[0]);
    shard.members[0].invite_trouble();
    shard.members[0].environment.push(("CLOCK_SPEED", "4".into()));
    shard.bring_back(&[0]).await;
    // It is the first to miss a leader.
    for _ in 0..10 {
        let leader @ 1.. = shard.wait_until_healthy().await else { break };
        shard.kill(&[leader]);
        shard.bring_back(&[]).await;
        shard.bring_back(&[leader]).await;
    }
    let (began, first_ms) = (Instant::now(), clock_ms(&shard).await);
    sleep(Duration::from_secs(5)).await;
    let passed = Duration::from_millis(clock_ms(&shard).await - first_ms);
    assert!(passed < began.elapsed() + Duration::from_secs(5), "{passed:?} have passed");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p2_f_a_member_that_keeps_restarting_does_not_stop_the_clock() {
    let mut shard = Shard::start(3, "clock_period = '5s'").await;
    let first_ms = clock_ms(&shard).await;
    eventually("the clock ticks", async || {
        let follower = shard.leader_first().await[1];
        shard.kill(&[follower]);
        shard.bring_back(&[follower]).await;
        clock_ms(&shard).await > first_ms + 5000
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p3_a_a_machine_whose_clock_is_behind_the_members_restores_nothing() {
    let (mut shard, mut backup) = (Shard::start(1, "").await, Vec::new());
    shard.catalog().back_up(&mut backup).await.unwrap();
    shard.kill(&[0]);
    let member = &mut shard.members[0];
    member.swap_disk(Disk::Empty);
    member.create();
    let mut command = member.command();
    keelhaul_lab::skew_program(&mut command, member.log.with_extension("clock"), 300_000);
    member.start_as(command);
    shard.wait_until_healthy().await;
    let backup = keelhaul_catalog::Backup::inspect(Cursor::new(backup)).unwrap();
    let restored = shard.catalog().restore(backup, 1 << 50, &Default::default()).await;
    assert!(restored.as_ref().is_err_and(|it| it.to_string().contains("clock")), "{restored:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p3_b_the_shards_clock_keeps_to_the_wall_clock_if_every_members_own_is_fast() {
    let mut shard = Shard::start(1, "").await;
    shard.kill(&[0]);
    shard.members[0].invite_trouble();
    shard.members[0].environment.push(("CLOCK_SPEED", "4".into()));
    shard.bring_back(&[0]).await;
    let (began, first_ms) = (Instant::now(), clock_ms(&shard).await);
    sleep(Duration::from_secs(5)).await;
    let passed = Duration::from_millis(clock_ms(&shard).await - first_ms);
    assert!(passed < began.elapsed() + Duration::from_secs(5), "{passed:?} have passed");
}
