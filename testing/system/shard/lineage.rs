//! A shard that has lost writes, and a gateway that saw them confirmed.

use std::sync::Arc;
use std::time::{Duration, Instant};

use keelhaul_catalog::Catalog;
use keelhaul_catalog::transport::remote::lineage::Lineage;
use keelhaul_catalog::transport::{Query, Remote, ShardClient, ShardSet};
use keelhaul_lab::one_minute::{eventually, eventually_some};
use keelhaul_model::ShardId;
use keelhaul_node::Role;

use crate::calls::{Swap, get, soon};
use crate::harness::Shard;
use crate::scenes::Disk;

async fn confirm_a_write(shard: &Shard) -> Arc<dyn ShardClient> {
    let (gateway, write) = (shard.connect(Role::Gateway).root(), Swap::set("k", Some("v".into())));
    // A write whose leader is deposed as it answers has no mark, and the second surely has one.
    for _ in 0..2 {
        eventually_some("it is saved", async || write.send(&gateway).await.ok()).await;
    }
    gateway
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_h_an_old_copy_is_refused_however_far_it_has_gone_on() {
    let mut shard = Shard::start(1, "").await;
    shard.copy_disk(0).await;
    let gateway = confirm_a_write(&shard).await;
    shard.kill(&[0]);
    shard.members[0].swap_disk(Disk::Old);
    shard.bring_back(&[0]).await;
    // It gets to the same term as before, and to a later entry.
    crate::ledger::Ledger::new(&shard).save(100).await;

    eventually("the gateway is refused", async || {
        let refusal = get(&gateway, "k").await.expect_err("a saved write is missing");
        refusal.to_string().contains("gone back in time")
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_h_a_loss_that_an_override_has_accepted_does_not_stop_the_shard() {
    let mut shard = Shard::start(3, "").await;
    shard.kill(&[0]);
    let gateway = confirm_a_write(&shard).await;
    shard.kill(&[1, 2]);
    shard.members[1..].iter().for_each(|member| member.swap_disk(Disk::Empty));
    shard.launch(&[0, 1, 2]);
    shard.wait_for_reason(1, "lost their disks").await;
    shard.members[1].override_wait();
    assert_eq!(eventually_some("it serves", async || get(&gateway, "k").await.ok()).await, None);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_h_an_override_is_pardoned_once_and_before_the_first_answer() {
    let mut shard = Shard::start(3, "").await;
    shard.kill(&[0, 1, 2]);
    shard.members[1..].iter().for_each(|member| member.swap_disk(Disk::Empty));
    shard.launch(&[0, 1, 2]);
    shard.wait_for_reason(1, "lost their disks").await;
    shard.members[1].override_wait();
    let client = shard.client();
    let read = async || client.read(Query::keys([Lineage::KEY]), soon()).await.ok();
    let pardons = async || {
        Lineage::read(&eventually_some("it serves", &read).await.values[0]).unwrap().pardons
    };
    assert_eq!(pardons().await, 1, "the shard answers as if it had lost nothing");
    shard.wait_until_healthy().await;
    shard.wait_for_ticks(2).await;
    assert_eq!(pardons().await, 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_h_an_override_is_pardoned_though_all_who_know_of_it_restart_before_the_first_request() {
    let mut shard = Shard::start(3, "").await;
    shard.kill(&[0, 1, 2]);
    shard.members[1..].iter().for_each(|member| member.swap_disk(Disk::Empty));
    shard.launch(&[0, 1, 2]);
    shard.wait_for_reason(1, "lost their disks").await;
    shard.members[1].override_wait();
    // The member asks for the pardon within half a second of catching up, so this looks often.
    let (metrics, began) = (shard.members[1].metrics(), Instant::now());
    while keelhaul_lab::http_get(metrics, "/readyz").is_none() {
        assert!(began.elapsed() < Duration::from_secs(60), "the override has no effect");
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
    shard.kill(&[0, 1, 2]);
    shard.bring_back(&[0, 1, 2]).await;

    let client = shard.client();
    let read = async || client.read(Query::keys([Lineage::KEY]), soon()).await.ok();
    let lineage = Lineage::read(&eventually_some("it serves", read).await.values[0]).unwrap();
    assert_eq!(lineage.pardons, 1, "the shard answers as if it had lost nothing");
}

/// The shard stands for any but the root, which the first gateway cannot reach.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_h_a_gateway_that_has_missed_a_loss_of_the_root_is_refused() {
    let shard = Shard::start(1, "").await;
    let [cut_off, informed] = [0, 1].map(|era| {
        let gateway = shard.connect(Role::Gateway);
        gateway.follow_era(era);
        gateway
    });
    let is_served = async |gateway: &Remote| get(&gateway.root(), "k").await.is_ok();
    eventually("the first is served", async || is_served(&cut_off).await).await;
    eventually("the second is served", async || is_served(&informed).await).await;
    assert!(!is_served(&cut_off).await, "a gateway that may have a lost bucket's id is served");

    // The keeper finds that the root has had no pardon after all.
    let keeper = Catalog::new(Arc::new(shard.connect(Role::Keeper)), Default::default());
    keeper.watermarks().pass_on_era(ShardId(0)).await.unwrap();
    eventually("the first is served again", async || is_served(&cut_off).await).await;
}
