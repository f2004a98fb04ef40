//! The loss of the whole catalog, and its return from a backup.

use std::process::Command;

use futures::StreamExt;
use keelhaul_client::{Condition, DeleteOptions, ErrorKind, PutOptions, RevokedUrl};
use keelhaul_lab::farm::{BUCKET, Farm, connect, keyed};
use keelhaul_lab::{Cluster, KIB, keelhaul, random_bytes, skew_node, wait_until};

/// More than one batch.
const OBJECTS: u64 = 600;

fn catalog(farm: &Farm, verb: &str) -> Result<(), String> {
    let (dir, mut command) = (farm.dir(), farm.cluster.command());
    command.args(["catalog", verb, &format!("{dir}/backup")]);
    let output =
        command.arg(format!("--keeper-config={dir}/nodes/keeper-0/config.toml")).output().unwrap();
    output.status.success().then_some(()).ok_or(String::from_utf8(output.stderr).unwrap())
}

fn lose_the_catalog_and_restore_it(farm: &Farm) {
    farm.cluster.kill_all();
    let members = farm.cluster.names("catalog");
    for name in &members {
        farm.cluster.wipe(name);
        let config = format!("{}/nodes/{name}/config.toml", farm.dir());
        let create =
            Command::new(keelhaul()).args(["catalog", "--config", &config, "--create"]).output();
        assert!(create.unwrap().status.success());
    }
    members.iter().for_each(|name| farm.cluster.start_node(name));
    catalog(farm, "restore").unwrap();
    farm.cluster.start_all();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_repeats_no_version_counts_its_losses_and_destroys_nothing_until_told() {
    let cluster = Cluster::builder().gateways(1).storage(4).catalog_shards(2);
    let mut farm =
        Farm::on(cluster.set("keeper.grace=1s").set("keeper.abandon_after=10s").start(), |_| {})
            .await;
    let body = |seed| random_bytes(seed, KIB);
    let kept = || futures::stream::iter(0..OBJECTS).map(|n| (format!("kept/{n}"), body(n)));
    kept().for_each_concurrent(32, async |(name, body)| _ = farm.put(&name, &body).await).await;
    farm.put("deleted", &body(0)).await;
    catalog(&farm, "backup").unwrap();
    assert!(catalog(&farm, "restore").unwrap_err().contains("not empty"));

    // The cluster goes on: a chunk is collected, another is written, and groups move.
    farm.client.delete(BUCKET, "deleted", DeleteOptions::default()).await.unwrap();
    farm.cluster.wait_status("it is collected", |status| status["chunks"] == OBJECTS);
    let key = Some(farm.client.new_key().await.unwrap());
    let keyed = || PutOptions { key: key.clone(), ..PutOptions::default() };
    let later = farm.client.put(BUCKET, "later", body(1), keyed()).await.unwrap();
    farm.cluster.run(&["cluster", "drain", farm.dir(), "storage-0"]);

    lose_the_catalog_and_restore_it(&farm);
    farm.client = connect(&farm.cluster, |_| {}).0;
    let status =
        farm.cluster.wait_status("the audit has ended", |status| status["lost_chunks"] == 1);
    assert_eq!((&status["healthy"], &status["collection_held"]), (&false.into(), &true.into()));
    farm.cluster.wait_status("groups are repaired", |it| it["under_replicated_chunks"] == 1);
    kept()
        .for_each_concurrent(32, async |(name, body)| farm.assert_holds(&name, &body).await)
        .await;
    assert_eq!(farm.read("later").await, Err(ErrorKind::NotFound));

    // Neither a retry nor a condition from before the restore can take effect.
    let retry = farm.client.put(BUCKET, "later", body(1), keyed()).await;
    assert_eq!(retry.unwrap_err().cause_kind(), ErrorKind::KeyExpired);
    let old = Some(Condition::Version(1));
    let head = farm.client.head(BUCKET, "kept/0", old).await;
    assert_eq!(head.unwrap_err().kind(), ErrorKind::ConditionFailed);

    let before = crate::passes(&farm.cluster, "sweep");
    wait_until("the sweep has been round twice", || {
        crate::passes(&farm.cluster, "sweep") >= before + 3.0
    });
    assert!(farm.cluster.admin_status()["chunks"].as_u64().unwrap() > OBJECTS);
    farm.client.delete(BUCKET, "deleted", DeleteOptions::default()).await.unwrap();
    farm.admin(&["resume-collection"]);
    farm.cluster
        .wait_status("orphans are gone", |it| it["chunks"] == OBJECTS && it["healthy"] == true);
    assert!(farm.put("later", &body(2)).await.version > later.version);
}

#[tokio::test(flavor = "multi_thread")]
async fn o_120_changes_to_a_buckets_settings_that_race_are_all_kept_and_restored() {
    let mut farm = Farm::on(Cluster::builder().gateways(2).storage(3).start(), |_| {}).await;
    let url = |id| RevokedUrl { id, expires: u64::MAX };
    let revocations = (0..8).map(|id| farm.client.revoke_url(BUCKET, url(id)));
    let document = farm.client.set_document(BUCKET, "name", b"content".into());
    tokio::try_join!(futures::future::try_join_all(revocations), document).unwrap();
    let settings = farm.client.bucket_settings(BUCKET).await.unwrap();
    assert_eq!((settings.revoked_urls.len(), settings.documents.len()), (8, 1));

    catalog(&farm, "backup").unwrap();
    lose_the_catalog_and_restore_it(&farm);
    farm.client = connect(&farm.cluster, |_| {}).0;
    assert_eq!(farm.client.bucket_settings(BUCKET).await.unwrap(), settings);
}

#[tokio::test(flavor = "multi_thread")]
async fn o_73_a_gateway_whose_clock_is_behind_takes_writes_after_a_restore() {
    let mut farm = Farm::on(Cluster::builder().gateways(1).storage(3).start(), |_| {}).await;
    catalog(&farm, "backup").unwrap();
    let (key, body) = (Some(farm.client.new_key().await.unwrap()), random_bytes(1, KIB));
    skew_node(&farm.cluster, "gateway-0", -1_800_000);
    lose_the_catalog_and_restore_it(&farm);
    farm.client = connect(&farm.cluster, |_| {}).0;

    let put = async |options| farm.client.put(BUCKET, "a", body.clone(), options).await;
    put(keyed("chosen")).await.unwrap();
    put(PutOptions::default()).await.unwrap();
    farm.client.create_bucket("other").await.unwrap();
    let retry = put(PutOptions { key, ..PutOptions::default() }).await;
    assert_eq!(retry.unwrap_err().cause_kind(), ErrorKind::KeyExpired);
}
