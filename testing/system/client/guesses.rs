//! Gets that ask a storage node by name while they ask the catalog.

use std::time::Duration;

use keelhaul_client::{Condition, ErrorKind, PutOptions};
use keelhaul_lab::farm::{BUCKET, Farm};
use keelhaul_lab::one_minute::eventually;
use keelhaul_lab::{KIB, random_bytes};

fn total(farm: &Farm, metric: &str) -> f64 {
    let gateways = farm.cluster.names("gateway");
    gateways.iter().map(|it| farm.cluster.metric(it, &format!("keelhaul_{metric}_total"))).sum()
}

#[tokio::test(flavor = "multi_thread")]
async fn p4_h_a_guess_is_used_only_if_the_catalog_names_its_chunk() {
    let farm = Farm::replicated(|_| {}).await;
    let (saved, refused) = (random_bytes(1, 40 * KIB), random_bytes(2, 40 * KIB));
    eventually("a guess has been right", async || {
        farm.put("thumb", &saved).await;
        farm.assert_holds("thumb", &saved).await;
        total(&farm, "right_guesses") > 0.0
    })
    .await;

    // Its chunk is sealed, and so is the latest that the storage nodes know.
    let if_absent = PutOptions { condition: Some(Condition::Absent), ..PutOptions::default() };
    eventually("one has been wrong", async || {
        let put = farm.client.put(BUCKET, "thumb", refused.clone(), if_absent.clone()).await;
        assert_eq!(put.unwrap_err().kind(), ErrorKind::ConditionFailed);
        let wrong = || total(&farm, "guesses") - total(&farm, "right_guesses");
        let before = wrong();
        farm.assert_holds("thumb", &saved).await;
        wrong() > before
    })
    .await;

    farm.put("thumb", &saved).await;
    for node in farm.cluster.names("storage") {
        farm.cluster.pause(&node);
        let read = tokio::time::timeout(Duration::from_secs(4), farm.read("thumb")).await;
        assert_eq!(read, Ok(Ok(saved.clone())), "while {node} is paused");
        farm.cluster.resume(&node);
    }

    farm.client.delete(BUCKET, "thumb", Default::default()).await.unwrap();
    assert_eq!(farm.read("thumb").await, Err(ErrorKind::NotFound));
}

/// A node that is late is soon avoided, and its names then leave their homes.
#[tokio::test(flavor = "multi_thread")]
async fn a_third_copy_that_comes_before_the_commit_is_not_late() {
    let (farm, body) = (Farm::replicated(|_| {}).await, random_bytes(1, KIB));
    let (members, pause) = (farm.cluster.names("catalog"), Duration::from_millis(200));
    let missing = || total(&farm, "late_seals") + total(&farm, "short_chunks");
    eventually("a put has had all its copies", async || {
        farm.put("warm", &body).await;
        let before = missing();
        farm.cluster.pause("storage-0");
        members.iter().for_each(|it| farm.cluster.pause(it));
        tokio::join!(farm.put("thumb", &body), async {
            tokio::time::sleep(pause).await;
            farm.cluster.resume("storage-0");
            tokio::time::sleep(pause).await;
            members.iter().for_each(|it| farm.cluster.resume(it));
        });
        missing() == before
    })
    .await;
}
