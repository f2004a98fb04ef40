//! A change of a bucket's settings, or of the policy, always ends, and never undoes a later one.

use std::time::Duration;

use keelhaul_client::{BucketChange, Client, ErrorKind, KeepOld, Key, LifecycleRule};
use keelhaul_lab::Cluster;
use keelhaul_lab::farm::{BUCKET, Farm, client_at};
use keelhaul_lab::one_minute::eventually;
use keelhaul_model::cluster::Revocation;
use keelhaul_model::cluster::policy_change::Change;

fn fails(farm: &Farm, arguments: &[&str]) -> String {
    let output = farm.cluster.command().args(arguments).output().unwrap();
    assert!(!output.status.success(), "{arguments:?} succeeded");
    String::from_utf8(output.stderr).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn o_124_a_change_that_is_cut_short_shows_as_pending_and_the_keeper_finishes_it() {
    let cluster = Cluster::builder().gateways(1).storage(3).catalog_shards(2).start();
    let farm = Farm::on(cluster, |_| {}).await;
    (0..3).for_each(|member| farm.cluster.kill(&format!("catalog-1-{member}")));
    let change =
        BucketChange { keep_old: Some(KeepOld::Forever), feed: true, ..Default::default() };
    let hasty = farm.client.with_timeout(Duration::from_secs(10));
    let ended = tokio::time::timeout(Duration::from_secs(60), hasty.change_bucket(BUCKET, change));
    assert!(ended.await.expect("it ends").unwrap_err().is_outcome_unknown());
    farm.cluster.restart("gateway-0");
    let show = || farm.cluster.run(&["bucket", "show", "kh://farm", "--json"]);
    assert!(show().contains(r#""pending":["--keep-old=forever","--feed"]"#), "{}", show());

    farm.cluster.start_all();
    eventually("it is finished", async || show().contains(r#""pending":[]"#)).await;
    assert!(farm.client.bucket_settings(BUCKET).await.unwrap().feed);
    for number in 0..40 {
        farm.put(&(number / 2).to_string(), &"frames".into()).await;
    }
    assert_eq!(farm.cluster.run(&["ls", "kh://farm", "--versions", "--json"]).lines().count(), 40);
}

/// Also a client of `gateway-0`, whose answers wait for a third gateway that is down. The farm's own
/// client is of `gateway-1`.
async fn with_slow_answers() -> (Farm, Client) {
    let cluster = Cluster::builder().gateways(3).storage(3).catalog_shards(1).start();
    let mut farm = Farm::on(cluster, |_| {}).await;
    farm.cluster.kill("gateway-2");
    farm.client = client_at(&farm.cluster, "gateway-1");
    let early = client_at(&farm.cluster, "gateway-0");
    (farm, early)
}

#[tokio::test(flavor = "multi_thread")]
async fn o_120_a_change_whose_answer_is_lost_is_not_made_again_over_a_later_one() {
    let (Farm { client, cluster, .. }, early) = with_slow_answers().await;
    client.create_bucket("audit").await.unwrap();
    let is_logged = async || client.bucket_settings(BUCKET).await.unwrap().log_to.is_some();
    let first = tokio::spawn(async move { early.log_to(BUCKET, Some(("audit", ""))).await });
    eventually("it is committed", is_logged).await;
    cluster.kill("gateway-0");
    assert!(client.log_to(BUCKET, None).await.unwrap_err().is_outcome_unknown());
    cluster.start_node("gateway-0");
    assert!(first.await.unwrap().unwrap_err().is_outcome_unknown());
    assert!(!is_logged().await);
}

#[tokio::test(flavor = "multi_thread")]
async fn o_55_a_change_of_the_policy_is_not_made_again_over_a_later_one() {
    let (Farm { client, cluster, .. }, early) = with_slow_answers().await;
    let entry = Revocation { token_id: "0".repeat(32), ..Revocation::default() };
    let is_revoked = async || !client.admin_policy(None).await.unwrap().revocations.is_empty();
    let revoke = Some(Change::Revoke(entry.clone()));
    let first = tokio::spawn(async move { early.admin_policy(revoke).await });
    eventually("it is committed", is_revoked).await;
    cluster.kill("gateway-0");
    let reinstate = async || client.admin_policy(Some(Change::Reinstate(entry.clone()))).await;
    let revision = reinstate().await.unwrap().revision;
    cluster.start_node("gateway-0");
    assert!(first.await.unwrap().unwrap_err().is_outcome_unknown());
    assert!(!is_revoked().await);
    // One that changes nothing must stop earlier attempts too.
    assert!(reinstate().await.unwrap().revision > revision);
}

#[tokio::test(flavor = "multi_thread")]
async fn o_123_an_operators_rule_and_an_owners_do_not_touch_each_other() {
    let farm = Farm::single().await;
    let (id, prefix) = ("scratch".into(), "tmp/".into());
    let rules = vec![LifecycleRule { id, prefix, after_ms: 1000, ..Default::default() }];
    farm.client.set_lifecycle(BUCKET, rules.clone()).await.unwrap();
    assert!(fails(&farm, &["admin", "expire", "kh://farm/tmp/", "--never"]).contains("lifecycle"));
    farm.admin(&["expire", "kh://farm/tmp/", "--after=30d"]);
    assert_eq!(farm.client.bucket_settings(BUCKET).await.unwrap().lifecycle, rules);
    farm.put("tmp/a", &"frames".into()).await;
    eventually("it expires", async || farm.read("tmp/a").await == Err(ErrorKind::NotFound)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn what_is_probably_mistyped_is_refused_and_changes_nothing() {
    let farm = Farm::single().await;
    farm.admin(&["expire", "kh://farm/masters/", "--after=3min"]);
    farm.cluster.run(&["bucket", "set", "kh://farm", "--keep-old=30d", "--lock"]);
    let state = || (farm.admin(&["policy"]), farm.cluster.run(&["bucket", "show", "kh://farm"]));
    let before = state();
    for (line, cause) in [
        ("admin expire kh://farm/masters --never", "still expires kh://farm/masters/"),
        ("admin expire kh://farm/masters/ --after=6m", "months"),
        ("admin quota kh://farm --space=0", "URL"),
        ("bucket set kh://farm --keep-old=3m", "months"),
        ("bucket set kh://farm --feed --keep-old=1d", "locked"),
    ] {
        let said = fails(&farm, &Vec::from_iter(line.split(' ')));
        assert!(said.contains(cause), "{line}: {said}");
        assert_eq!(state(), before, "{line}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn o_123_a_deleted_buckets_log_does_not_pass_to_its_successor() {
    let (farm, key) = (Farm::single().await, Some(Key::new("once")));
    farm.client.create_bucket("audit").await.unwrap();
    farm.client.log_to(BUCKET, Some(("audit", ""))).await.unwrap();
    farm.client.delete_bucket_with(BUCKET, key.clone()).await.unwrap();
    farm.client.create_bucket(BUCKET).await.unwrap();
    farm.client.keep_old(BUCKET, "30d".parse().unwrap(), false).await.unwrap();
    farm.client.delete_bucket_with(BUCKET, key).await.unwrap();
    let settings = farm.client.bucket_settings(BUCKET).await.unwrap();
    assert_eq!((settings.log_to, settings.pending_log_to), (None, None));
}

#[tokio::test(flavor = "multi_thread")]
async fn o_122_no_bucket_is_made_while_a_front_may_act_on_its_predecessors_documents() {
    let farm = Farm::single().await;
    farm.client.set_document(BUCKET, "acl", b"public".into()).await.unwrap();
    let began = std::time::Instant::now();
    let (deleted, made_after) = tokio::join!(farm.client.delete_bucket(BUCKET), async {
        while let Err(error) = farm.client.create_bucket(BUCKET).await {
            assert_eq!(error.kind(), ErrorKind::BucketExists);
        }
        began.elapsed()
    });
    deleted.unwrap();
    assert!(made_after >= keelhaul_model::limits::SETTINGS_LEASE, "after {made_after:?}");
}
