//! How long a call goes on, when its shard is slow.

use std::time::Duration;

use keelhaul_catalog::Error;

use crate::harness::{World, new_key};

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
    let _slow = gateway.tap.pause_after(0);
    assert_eq!(gateway.put("a", new_key(), "slow").await.unwrap().version, first.version + 1);
}
