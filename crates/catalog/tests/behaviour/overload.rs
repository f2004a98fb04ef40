//! How long a call goes on, when its shard is slow.

use std::time::Duration;

use keelhaul_catalog::{Error, Retention};

use crate::harness::{BUCKET, TIMEOUT, World, new_key};

#[tokio::test]
async fn p6_d_a_commit_ends_with_its_request_and_is_unknown_only_if_it_was_sent() {
    let world = World::start().await;
    let gateway = world.gateway();
    gateway.put("a", new_key(), "first").await.unwrap();
    gateway.tap.counts();

    let unsent = gateway.with_time_left(Duration::ZERO).put("a", new_key(), "late").await;
    assert!(matches!(unsent, Err(Error::Unavailable(_))), "{unsent:?}");
    assert_eq!(gateway.tap.counts().commits, 0);

    let _slow = gateway.tap.pause_after(0);
    let sent = gateway.with_time_left(Duration::from_secs(1)).put("a", new_key(), "slow").await;
    assert!(matches!(sent, Err(Error::Unknown(_))), "{sent:?}");
}

/// If it gave up, its client would have to send the bytes again.
#[tokio::test]
async fn p6_d_a_commit_outlasts_the_usual_timeout_while_the_leader_answers() {
    let world = World::start().await;
    let gateway = world.gateway_with_timeout(Duration::from_secs(3));
    let first = gateway.put("a", new_key(), "first").await.unwrap();
    gateway.tap.lose_next_commit_after(Duration::from_secs(3));
    assert_eq!(gateway.put("a", new_key(), "slow").await.unwrap().version, first.version + 1);
}

/// A second attempt would be as slow as the first, and would find that its key has expired.
#[tokio::test]
async fn p6_d_a_write_that_is_slow_to_be_confirmed_is_sent_once_though_its_receipt_goes() {
    let world = World::start().await;
    let (gateway, keeper) = (world.gateway_with_timeout(Duration::from_secs(3)), world.gateway());
    let first = gateway.put("a", new_key(), "first").await.unwrap();
    gateway.put("b", new_key(), "first").await.unwrap();
    let request = gateway.with_time_left(TIMEOUT);
    *gateway.tap.confirms_in.lock() = Some(Duration::from_secs(4));
    gateway.tap.counts();

    let purge = async {
        while keeper.version("a").await.is_some() || keeper.version("b").await == Some(1) {}
        world.pass(Duration::from_millis(1)).await;
        keeper.purge(Retention { brief: Duration::ZERO, lasting: TIMEOUT }).await.unwrap()
    };
    let delete = request.objects().delete(BUCKET, "a", new_key(), None);
    let (deleted, put, purged) = tokio::join!(delete, request.put("b", new_key(), "slow"), purge);
    assert_eq!(deleted.unwrap().version, Some(first.version));
    assert_eq!((put.unwrap().version, gateway.tap.counts().commits), (2, 2));
    assert!(purged.receipts >= 3, "{purged:?}");
}
