//! A write of one mirror's that arrives after another mirror has gone past it.

use keelhaul_client::DeleteOptions;
use keelhaul_lab::{KIB, MIB, eventually};

use crate::link::{Link, State};
use crate::sites::{BUCKET, Running, Site, mirror};

/// The name has `before`, then a version whose copy is held up, and then each of `after`. A size is a
/// put, and `None` a delete. The held copy then arrives, from a mirror that can no longer mend anything.
async fn late_copy_has_no_effect(before: Option<usize>, after: &[Option<usize>]) {
    late_copy_meets(before, after, false).await;
}

/// The same, beside another mirror. If that `is_forgetful`, it learns nothing from the feed.
async fn late_copy_meets(before: Option<usize>, after: &[Option<usize>], is_forgetful: bool) {
    let [east, west] = Site::pair();
    let change = async |size| {
        match size {
            Some(size) => east.put("a", size).await,
            None => east.delete("a").await,
        }
        if is_forgetful {
            assert!(
                mirror(&east.config(), &west.config(), BUCKET, "--forget")
                    .status()
                    .unwrap()
                    .success()
            );
        }
        east.mirror_once(&west, "--delete");
    };
    change(before).await;
    let (to_east, to_west) = (Link::to(&east).await, Link::to(&west).await);
    let _slow = Running::start(mirror(
        &to_east.config,
        &to_west.config,
        BUCKET,
        "--delete --connections 1 --timeout 2m",
    ));
    to_west.set(State::HeldAfter(100 * KIB));
    east.put("a", 200 * KIB).await;
    eventually("the copy is on its way", async || to_west.is_holding()).await;
    to_east.set(State::Cut);
    for size in after {
        change(*size).await;
    }

    let_arrive(&to_west, &west).await;
    assert_eq!(west.contents(BUCKET).await, east.contents(BUCKET).await);
}

async fn let_arrive(to_west: &Link, west: &Site) {
    let puts = |outcome| {
        let series = format!(r#"keelhaul_requests_total{{operation="put",outcome="{outcome}"}}"#);
        west.cluster.metric("serve", &series)
    };
    let earlier = puts("done") + puts("failed");
    to_west.set(State::Up);
    eventually("the copy has arrived", async || puts("done") + puts("failed") > earlier).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_that_is_sent_again_does_not_bring_back_a_name_that_both_sites_have_deleted() {
    let [east, west] = Site::pair();
    let has_caught_up = async || {
        let now = Some(keelhaul_model::now_ms());
        eventually("it has caught up", async || {
            west.reports(BUCKET).await.iter().any(|it| it.complete_ms > now)
        })
        .await;
    };
    east.put("a", 200 * KIB).await;
    let (to_east, to_west) = (Link::to(&east).await, Link::to(&west).await);
    let options = "--delete --connections 1 --timeout 2m";
    let _slow = Running::start(mirror(&to_east.config, &to_west.config, BUCKET, options));
    has_caught_up().await;
    to_west.set(State::HeldAfter(100 * KIB));
    west.delete("a").await;
    eventually("the copy is on its way", async || to_west.is_holding()).await;
    to_east.set(State::Cut);
    east.delete("a").await;
    // Not `--once`, whose comparison would stop every late write.
    let next = Running::start(mirror(&east.config(), &west.config(), BUCKET, "--delete"));
    has_caught_up().await;
    drop(next);
    let_arrive(&to_west, &west).await;
    assert!(west.names().await.is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_copy_replaces_no_newer_version() {
    late_copy_has_no_effect(Some(1), &[Some(2)]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_copy_does_not_bring_back_a_name_that_was_copied_and_deleted() {
    late_copy_has_no_effect(None, &[Some(2), None]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_copy_does_not_bring_back_a_name_that_was_deleted_before_any_copy() {
    late_copy_has_no_effect(None, &[None]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_copy_does_not_bring_back_a_name_that_a_comparison_has_found_at_neither_end() {
    late_copy_meets(None, &[None], true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_copy_does_not_redo_what_the_source_has_undone() {
    late_copy_has_no_effect(Some(1), &[Some(1)]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_object_is_not_sent_again_when_its_names_number_has_risen() {
    let [east, west] = Site::pair();
    let to_west = Link::to(&west).await;
    to_west.set(State::HeldAfter(MIB));
    east.put("master", 80 * MIB).await;
    let _mirror = Running::start(mirror(&east.config(), &to_west.config, BUCKET, ""));
    eventually("the copy is on its way", async || to_west.is_holding()).await;
    let condition = Some(west.client.probe(BUCKET, "master").await.unwrap().1);
    west.client
        .delete(BUCKET, "master", DeleteOptions { condition, ..Default::default() })
        .await
        .unwrap();
    to_west.set(State::Up);
    east.await_equal(&west).await;
    let sent = west.cluster.metric("serve", "keelhaul_uploaded_bytes_total") as usize;
    assert!((80 * MIB..160 * MIB).contains(&sent), "{sent}");
}
