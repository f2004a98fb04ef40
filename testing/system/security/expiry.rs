//! Expiry rules.

use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::StreamExt;
use futures::future::try_join_all;
use keelhaul_client::{
    ChangeKind, Config, ErrorKind, Key, LifecycleRule, ListOptions, PutOptions, WatchFrom,
};
use keelhaul_lab::eventually;
use keelhaul_lab::farm::{BUCKET, Farm, connect};
use keelhaul_model::cluster::policy_change::Change;

#[tokio::test(flavor = "multi_thread")]
async fn a_rule_deletes_only_what_is_old_and_under_its_tenant_bucket_and_prefix() {
    let (farm, body) = (Farm::single().await, Bytes::from("frames"));
    let guest = farm.client_with(&farm.token(&["--grant=all:*", "--tenant=guest"]));
    let elsewhere = [(&guest, BUCKET), (&farm.client, "other")];
    for (client, bucket) in elsewhere {
        client.create_bucket(bucket).await.unwrap();
        client.put(bucket, "tmp/a", body.clone(), PutOptions::default()).await.unwrap();
    }
    for name in ["tmp", "tmp0", "logs/young", "tmp/a", "tmp/b/c"] {
        farm.put(name, &body).await;
    }
    farm.admin(&["expire", "kh://missing", "--after=1s"]);
    farm.admin(&["expire", "kh://farm/logs/", "--after=1d"]);
    farm.admin(&["expire", "kh://farm/tmp/", "--after=1s"]);
    for name in ["tmp/a", "tmp/b/c"] {
        eventually("it expires", async || farm.read(name).await == Err(ErrorKind::NotFound)).await;
    }
    for name in ["tmp", "tmp0", "logs/young"] {
        farm.assert_holds(name, &body).await;
    }
    for (client, bucket) in elsewhere {
        client.head(bucket, "tmp/a", None).await.unwrap();
    }
    farm.admin(&["expire", "kh://farm/tmp/", "--never"]);
    assert!(!farm.admin(&["policy"]).contains("tmp/"));

    // A URL means the same bucket to this command as to every other.
    let gateways = Config::load(farm.cluster.client_config()).unwrap().gateways;
    let token = farm.token(&["--admin", "--tenant=guest"]);
    let path = farm.cluster.dir().join("guest.toml");
    std::fs::write(&path, format!("gateways = {gateways:?}\nca = 'ca.pem'\ntoken = '{token}'"))
        .unwrap();
    farm.admin(&["expire", "kh://farm/tmp/", "--after=1d", "--config", path.to_str().unwrap()]);
    assert!(farm.admin(&["policy"]).contains("kh://farm/tmp/ of guest"));
}

#[tokio::test(flavor = "multi_thread")]
async fn o_123_a_keeper_that_wakes_deletes_nothing_by_a_rule_that_has_been_removed() {
    let points = tempfile::tempdir().unwrap();
    let cluster = keelhaul_lab::Cluster::builder().gateways(1).storage(3);
    let cluster = cluster.env("KEELHAUL_CRASH_POINTS", points.path().to_str().unwrap()).start();
    let (farm, hold) = (Farm::on(cluster, |_| {}).await, points.path().join("ExpiryListed"));
    for name in ["tmp/again", "tmp/once"] {
        farm.put(name, &"old".into()).await;
    }
    wait_until_all_are_a_millisecond_old(&farm).await;
    let passes = || crate::passes(&farm.cluster, "expiry_rules");

    std::fs::write(&hold, "").unwrap();
    farm.admin(&["expire", "kh://farm/tmp/", "--after=1ms"]);
    eventually("the keeper is held", async || std::fs::read(&hold).unwrap() == b"held").await;
    farm.put("tmp/again", &"new".into()).await;
    farm.admin(&["expire", "kh://farm/tmp/", "--never"]);
    let before = passes();
    std::fs::remove_file(hold).unwrap();
    eventually("the pass has ended", async || passes() > before).await;
    farm.assert_holds("tmp/once", b"old").await;
    farm.assert_holds("tmp/again", b"new").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rule_with_many_objects_does_not_keep_another_waiting() {
    let points = tempfile::tempdir().unwrap();
    let cluster = keelhaul_lab::Cluster::builder().gateways(1).storage(3);
    let cluster = cluster.env("KEELHAUL_CRASH_POINTS", points.path().to_str().unwrap()).start();
    let (farm, hold) = (Farm::on(cluster, |_| {}).await, points.path().join("ExpiryListed"));
    // Eight pages of a list, and two.
    let names =
        (0..8000).map(|n| format!("a/{n:04}")).chain((0..2000).map(|n| format!("b/{n:04}")));
    let put = async |name: String| _ = farm.put(&name, &Bytes::new()).await;
    futures::stream::iter(names).for_each_concurrent(64, put).await;
    wait_until_all_are_a_millisecond_old(&farm).await;

    std::fs::write(&hold, "").unwrap();
    farm.admin(&["expire", "kh://farm/a/", "--after=1ms"]);
    eventually("the keeper is held", async || std::fs::read(&hold).unwrap() == b"held").await;
    farm.admin(&["expire", "kh://farm/b/", "--after=1ms"]);
    std::fs::remove_file(hold).unwrap();
    let are_gone = async |prefix: &str| {
        let options = ListOptions { prefix: prefix.into(), limit: 1, ..ListOptions::default() };
        farm.client.list_page(BUCKET, &options).await.unwrap().entries.is_empty()
    };
    eventually("the first rule is done", async || are_gone("a/").await).await;
    assert!(are_gone("b/").await);
}

/// Ages go by the catalog's clock. Once a younger object has expired, all the others are as old.
async fn wait_until_all_are_a_millisecond_old(farm: &Farm) {
    farm.put("younger", &"old".into()).await;
    farm.admin(&["expire", "kh://farm/younger", "--after=1ms"]);
    eventually("it expires", async || farm.read("younger").await == Err(ErrorKind::NotFound)).await;
    farm.admin(&["expire", "kh://farm/younger", "--never"]);
    let passes = || crate::passes(&farm.cluster, "expiry_rules");
    let before = passes();
    eventually("no pass has that rule", async || passes() > before).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn o_123_an_owners_lifecycle_rule_deletes_unless_it_is_disabled() {
    let (farm, body) = (Farm::single().await, Bytes::from("frames"));
    for name in ["kept/a", "tmp/a"] {
        farm.put(name, &body).await;
    }
    let rule = |prefix: &str, after_ms, disabled| LifecycleRule {
        id: prefix.into(),
        prefix: prefix.into(),
        after_ms,
        disabled,
        ..Default::default()
    };
    let owner = farm.client_with(&farm.token(&["--grant=manage,delete:farm"]));
    let rules = vec![rule("kept/", 1, true), rule("tmp/", 1000, false)];
    owner.set_lifecycle(BUCKET, rules).await.unwrap();
    eventually("it expires", async || farm.read("tmp/a").await == Err(ErrorKind::NotFound)).await;
    farm.assert_holds("kept/a", &body).await;
}

fn lifecycle_rule(prefix: &str, after_ms: u64) -> LifecycleRule {
    LifecycleRule { id: "rule".into(), prefix: prefix.into(), after_ms, ..Default::default() }
}

#[tokio::test(flavor = "multi_thread")]
async fn p3_b_a_resent_delete_of_a_bucket_leaves_the_lifecycle_of_a_later_one() {
    let (farm, key) = (Farm::single().await, Some(Key::new("once")));
    farm.client.delete_bucket_with(BUCKET, key.clone()).await.unwrap();
    farm.client.create_bucket(BUCKET).await.unwrap();
    let rules = vec![lifecycle_rule("tmp/", 1000)];
    farm.client.set_lifecycle(BUCKET, rules.clone()).await.unwrap();
    farm.client.delete_bucket_with(BUCKET, key).await.unwrap();
    assert_eq!(farm.client.bucket_settings(BUCKET).await.unwrap().lifecycle, rules);
}

#[tokio::test(flavor = "multi_thread")]
async fn o_123_a_rule_that_a_dead_gateway_left_in_the_map_spares_a_later_bucket() {
    let (farm, body) = (Farm::single().await, Bytes::from("frames"));
    farm.client.set_lifecycle(BUCKET, vec![lifecycle_rule("kept/", 1)]).await.unwrap();
    let in_map = farm.client.admin_policy(None).await.unwrap().expiry_rules.remove(0);
    farm.client.delete_bucket(BUCKET).await.unwrap();
    // The map is now as a gateway leaves it that dies just after it has deleted the bucket.
    farm.client.admin_policy(Some(Change::Expire(in_map))).await.unwrap();
    farm.client.create_bucket(BUCKET).await.unwrap();
    farm.put("kept/a", &body).await;

    farm.put("tmp/a", &body).await;
    farm.admin(&["expire", "kh://farm/tmp/", "--after=1s"]);
    eventually("it expires", async || farm.read("tmp/a").await == Err(ErrorKind::NotFound)).await;
    farm.assert_holds("kept/a", &body).await;
    assert_eq!(farm.client.bucket_settings(BUCKET).await.unwrap().lifecycle, []);
}

#[tokio::test(flavor = "multi_thread")]
async fn o_123_one_tenants_lifecycle_rules_leave_room_for_anothers() {
    let farm = Farm::single().await;
    let rude = farm.client_with(&farm.token(&["--grant=all:*", "--tenant=rude"]));
    let rules = vec![lifecycle_rule(&"x".repeat(1000), 1000)];
    let fill = async |number| {
        let bucket = format!("bucket-{number}");
        rude.create_bucket(&bucket).await.unwrap();
        rude.set_lifecycle(&bucket, rules.clone()).await.is_ok()
    };
    let accepted = futures::stream::iter(0..140).map(fill).buffer_unordered(32);
    assert!(accepted.collect::<Vec<_>>().await.contains(&false));
    let larger = LifecycleRule { id: "y".repeat(200), ..rules[0].clone() };
    farm.client.set_lifecycle(BUCKET, vec![larger]).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn o_123_all_gateways_together_change_lifecycles_at_most_ten_times_a_second() {
    let farm = Farm::on(keelhaul_lab::Cluster::builder().gateways(4).start(), |_| {}).await;
    let buckets = Vec::from_iter((0..24).map(|number| format!("bucket-{number}")));
    for bucket in &buckets {
        farm.client.create_bucket(bucket).await.unwrap();
    }
    let began = Instant::now();
    let change = |bucket| farm.client.set_lifecycle(bucket, vec![lifecycle_rule("tmp/", 1000)]);
    try_join_all(buckets.iter().map(|bucket| change(bucket))).await.unwrap();
    assert!(began.elapsed() >= Duration::from_millis(2400), "took {:?}", began.elapsed());
    let rules = farm.client.admin_policy(None).await.unwrap().expiry_rules;
    assert_eq!(rules.len(), buckets.len());
}

#[tokio::test(flavor = "multi_thread")]
async fn s_7_a_gateway_that_keeps_changing_lifecycles_lets_another_change_one() {
    let farm = Farm::on(keelhaul_lab::Cluster::builder().gateways(2).start(), |_| {}).await;
    let [busy, other] = ["gateway-0", "gateway-1"].map(|name| {
        let gateways = vec![farm.cluster.node(name).address];
        connect(&farm.cluster, |it| (it.gateways, it.discover) = (gateways, false)).0
    });
    let buckets = Vec::from_iter((0..8).map(|number| format!("bucket-{number}")));
    for bucket in &buckets {
        busy.create_bucket(bucket).await.unwrap();
    }
    let (rules, count) = (
        || vec![lifecycle_rule("tmp/", 1000)],
        async || other.admin_policy(None).await.unwrap().expiry_rules.len(),
    );
    let flood = try_join_all(buckets.iter().map(|bucket| busy.set_lifecycle(bucket, rules())));
    let (flooded, ()) = tokio::join!(flood, async {
        eventually("the flood has begun", async || count().await > 0).await;
        other.set_lifecycle(BUCKET, rules()).await.unwrap();
    });
    flooded.unwrap();
    // The map has the rules in the order in which they were added.
    let added = other.admin_policy(None).await.unwrap().expiry_rules;
    assert_ne!(added.last().unwrap().bucket, BUCKET);

    // Deletes take turns too, and after each the gateway leaves 250 ms to the others.
    let began = Instant::now();
    try_join_all(buckets.iter().map(|bucket| busy.delete_bucket(bucket))).await.unwrap();
    assert!(began.elapsed() >= Duration::from_millis(8 * 350), "took {:?}", began.elapsed());
    assert_eq!(count().await, 1);
}

/// The gateway answers 500 ms after the commit (O-122), so this stands for any lost answer.
#[tokio::test(flavor = "multi_thread")]
async fn p2_e_a_change_of_settings_whose_answer_is_late_is_not_a_definite_failure() {
    let farm = Farm::single().await;
    let hasty = farm.client.with_timeout(Duration::from_millis(400));
    let error = hasty.set_lifecycle(BUCKET, vec![lifecycle_rule("tmp/", 1000)]).await.unwrap_err();
    let rules = farm.client.bucket_settings(BUCKET).await.unwrap().lifecycle;
    assert!(error.is_outcome_unknown() || rules.is_empty(), "{error}, but it has {rules:?}");
}

async fn versions(farm: &Farm) -> usize {
    farm.client.list_versions_page(BUCKET, &Default::default()).await.unwrap().entries.len()
}

#[tokio::test(flavor = "multi_thread")]
async fn o_123_kept_versions_count_and_then_go_with_their_marker_unless_their_time_is_raised() {
    let points = tempfile::tempdir().unwrap();
    let cluster = keelhaul_lab::Cluster::builder().gateways(1).storage(3).set("keeper.grace=1s");
    let cluster = cluster.env("KEELHAUL_CRASH_POINTS", points.path().to_str().unwrap()).start();
    let (farm, hold) = (Farm::on(cluster, |_| {}).await, points.path().join("ExpiryListed"));
    let keep = async |keep_ms| {
        farm.client.set_versioning(BUCKET, |it| it.keep_ms = keep_ms).await.unwrap()
    };
    std::fs::write(&hold, "").unwrap();
    keep(1000).await;
    for body in ["first", "second"] {
        farm.put("a", &body.into()).await;
    }
    farm.client.delete(BUCKET, "a", Default::default()).await.unwrap();
    let held = farm.client.usage().await.unwrap().usage;
    assert_eq!((held.objects, held.count(), held.space_bytes()), (0, 2, 11));

    eventually("the keeper is held", async || std::fs::read(&hold).unwrap() == b"held").await;
    keep(u64::MAX).await;
    let passes = || crate::passes(&farm.cluster, "expiry_rules");
    let before = passes();
    std::fs::remove_file(hold).unwrap();
    eventually("the pass has ended", async || passes() > before).await;
    assert_eq!((versions(&farm).await, &*farm.admin(&["policy"])), (3, ""));

    keep(1000).await;
    eventually("they go", async || versions(&farm).await == 0).await;
    farm.cluster.wait_status("their chunks are freed", |status| status["chunks"] == 0);
    assert!(farm.put("a", &"third".into()).await.version > 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn o_123_a_lifecycle_rule_ends_uploads_and_waits_for_the_lock_on_old_versions() {
    const LOCK: Duration = Duration::from_secs(5);
    let farm = Farm::single().await;
    let lock = farm.client.set_versioning(BUCKET, |it| {
        (it.keep_ms, it.retention_ms) = (u64::MAX, Some(LOCK.as_millis() as u64));
    });
    lock.await.unwrap();
    let rules = vec![LifecycleRule {
        old_after_ms: 1,
        uploads_after_ms: 1,
        lone_markers: true,
        ..lifecycle_rule("tmp/", 0)
    }];
    farm.client.set_lifecycle(BUCKET, rules.clone()).await.unwrap();
    assert_eq!(farm.client.bucket_settings(BUCKET).await.unwrap().lifecycle, rules);
    let began = Instant::now();
    for name in ["kept", "tmp/a"] {
        farm.put(name, &"frames".into()).await;
        farm.client.delete(BUCKET, name, Default::default()).await.unwrap();
        farm.client.create_multipart(BUCKET, name, Default::default()).await.unwrap();
    }
    eventually("one goes", async || versions(&farm).await < 4).await;
    assert!(began.elapsed() >= LOCK, "after {:?}", began.elapsed());
    eventually("its marker goes", async || versions(&farm).await == 2).await;
    let held = farm.client.usage().await.unwrap().usage;
    assert_eq!((held.old_versions, held.uploads), (1, 1));
}

#[tokio::test(flavor = "multi_thread")]
async fn s_7_a_bucket_with_many_rules_does_not_keep_another_waiting() {
    let points = tempfile::tempdir().unwrap();
    let cluster = keelhaul_lab::Cluster::builder().gateways(1).storage(3).catalog_shards(1);
    let cluster = cluster.env("KEELHAUL_CRASH_POINTS", points.path().to_str().unwrap()).start();
    let (farm, hold) = (Farm::on(cluster, |_| {}).await, points.path().join("ExpiryListed"));
    let names = Vec::from_iter((0..200).map(|n| format!("{n:03}")));
    for (bucket, names) in [("many", &names[..]), ("one", &names[..1])] {
        farm.cluster.run(&["mb", "--feed", &format!("kh://{bucket}")]);
        let put = |name| farm.client.put(bucket, name, Bytes::new(), PutOptions::default());
        try_join_all(names.iter().map(|name| put(name))).await.unwrap();
    }
    wait_until_all_are_a_millisecond_old(&farm).await;

    std::fs::write(&hold, "").unwrap();
    let rules = names.iter().map(|name| lifecycle_rule(name, 1)).collect();
    farm.client.set_lifecycle("many", rules).await.unwrap();
    eventually("the keeper is held", async || std::fs::read(&hold).unwrap() == b"held").await;
    farm.admin(&["expire", "kh://one", "--after=1ms"]);
    std::fs::remove_file(hold).unwrap();
    eventually("all expire", async || farm.client.usage().await.unwrap().usage.objects == 0).await;
    let deleted_ms = async |bucket| {
        let page =
            farm.client.changes(bucket, "", &WatchFrom::Start, Duration::ZERO).await.unwrap();
        let deletes = page.changes.into_iter().filter(|it| it.kind() == ChangeKind::Delete);
        Vec::from_iter(deletes.map(|it| it.modified_ms))
    };
    let (many, one) = (deleted_ms("many").await, deleted_ms("one").await[0]);
    let ahead = many.iter().filter(|time| **time < one).count();
    assert!(many.len() == 200 && ahead < 10, "it waited for {ahead} of {} rules", many.len());
}
