//! What a restore keeps of the catalog that it replaces.

use std::fs;
use std::time::Duration;

use keelhaul_client::{ErrorKind, RevokedUrl, SetOptions};
use keelhaul_lab::farm::{BUCKET, Farm, connect, keyed};
use keelhaul_lab::folders::lose_archive;
use keelhaul_lab::{Cluster, KIB, random_bytes, wait_until};

use crate::{count, members, recover, refusal, run_until, save, snapshot};

pub(crate) async fn farm(shards: usize) -> Farm {
    let cluster = Cluster::builder().gateways(1).storage(3).catalog_shards(shards);
    Farm::on(cluster.set("keeper.grace=1s").start(), |_| {}).await
}

fn catalog(farm: &Farm, verb: &str) -> std::process::Command {
    let (dir, mut command) = (farm.dir(), farm.cluster.command());
    let keeper = format!("--keeper-config={dir}/nodes/keeper-0/config.toml");
    command.args(["catalog", verb, &format!("{dir}/backup"), &keeper]);
    command
}

/// Gives the file's path.
pub(crate) fn back_up(farm: &Farm) -> String {
    assert!(catalog(farm, "backup").status().unwrap().success());
    format!("{}/backup", farm.dir())
}

/// Gives the path of the salvage.
fn restore(farm: &mut Farm, backup: &str) -> String {
    let said = farm.cluster.recover(&["--backup", backup]);
    farm.client = connect(&farm.cluster, |_| {}).0;
    let salvage =
        said.split_whitespace().find(|word| word.contains("salvage-")).expect("a salvage");
    salvage.trim_end_matches('.').into()
}

async fn publish(farm: &Farm, bucket: &str, acl: &str) {
    farm.client.set_document(bucket, "s3:acl", acl.into()).await.unwrap();
}

async fn is_public(farm: &Farm, bucket: &str) -> bool {
    farm.client.bucket_settings(bucket).await.unwrap().documents.contains_key("s3:acl")
}

async fn assert_refused(farm: &Farm, token: &str) {
    assert_eq!(
        farm.client_with(token).ready().await.unwrap_err().kind(),
        ErrorKind::Unauthenticated
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn what_is_overwritten_or_deleted_after_a_restore_is_back_when_that_is_undone() {
    let mut farm = farm(1).await;
    save(&farm, 0..2, KIB).await;
    let backup = back_up(&farm);
    let salvage = restore(&mut farm, &backup);
    farm.put("0", &random_bytes(9, KIB)).await;
    farm.client.delete(BUCKET, "1", Default::default()).await.unwrap();
    tokio::time::sleep(Duration::from_secs(12)).await;
    restore(&mut farm, &salvage);
    assert_eq!(count(&mut farm, 0..2, KIB).await, 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_shard_that_outlives_the_root_is_not_replaced_unasked_and_is_saved_first() {
    let mut farm = farm(2).await;
    let backup = back_up(&farm);
    save(&farm, 0..100, KIB).await;
    farm.cluster.kill_all();
    lose_archive(&farm.cluster);
    members(&farm.cluster, 0).iter().for_each(|name| farm.cluster.wipe(name));
    assert!(refusal(&mut catalog(&farm, "restore")).contains("not empty"));
    assert!(farm.cluster.nodes().iter().all(|node| node.pid.is_none()), "a refusal starts nothing");
    let salvage = restore(&mut farm, &backup);
    restore(&mut farm, &salvage);
    assert!((20..80).contains(&count(&mut farm, 0..100, KIB).await), "shard 1 has about half");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_is_not_taken_for_the_rest_of_one_whose_file_had_the_same_path() {
    let mut farm = farm(1).await;
    let backup = back_up(&farm);
    let earlier = fs::read(&backup).unwrap();
    save(&farm, 0..2, KIB).await;
    let later = fs::read(back_up(&farm)).unwrap();
    fs::write(&backup, earlier).unwrap();
    let mut command = recover(&farm.cluster, farm.cluster.dir(), &["--yes", "--backup", &backup]);
    let mut child = farm.cluster.allowing_kills(|| run_until(&mut command, "waiting until"));
    let record = farm.cluster.dir().join("recovery.json");
    let pending = fs::read(&record).unwrap();
    assert!(child.wait().unwrap().success());

    // As if it had been killed just after its load.
    fs::write(record, pending).unwrap();
    fs::write(&backup, later).unwrap();
    restore(&mut farm, &backup);
    assert_eq!(count(&mut farm, 0..2, KIB).await, 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_widens_no_access_and_shortens_no_lock() {
    let mut farm = farm(1).await;
    for bucket in ["open", "vault"] {
        farm.client.create_bucket(bucket).await.unwrap();
        publish(&farm, bucket, "public-read").await;
    }
    farm.client.set_versioning("vault", |it| it.keep_ms = u64::MAX).await.unwrap();
    farm.client.put("vault", "0", random_bytes(0, 1), Default::default()).await.unwrap();
    save(&farm, 0..1, KIB).await;
    let (backup, stolen) = (back_up(&farm), farm.token(&["--grant=all:*"]));

    farm.admin(&["revoke", &stolen]);
    let url = RevokedUrl { id: 7, expires: u64::MAX };
    farm.client.revoke_url(BUCKET, url).await.unwrap();
    publish(&farm, "vault", "").await;
    farm.cluster.run(&["bucket", "set", "kh://farm", "--keep-old=90d", "--lock"]);
    farm.client.set_versioning("vault", |it| it.retention_ms = Some(0)).await.unwrap();
    let retention_ms = Some(86_400_000);
    let retain = SetOptions { in_place: true, retention_ms, ..SetOptions::default() };
    farm.client.set("vault", "0", retain).await.unwrap();

    restore(&mut farm, &backup);
    assert_refused(&farm, &stolen).await;
    assert_eq!(farm.client.bucket_settings(BUCKET).await.unwrap().revoked_urls, [url]);
    assert!(is_public(&farm, "open").await && !is_public(&farm, "vault").await);
    for url in ["kh://farm/0", "kh://vault/0"] {
        let said = refusal(farm.cluster.command().args(["rm", url, "--all-versions"]));
        assert!(said.contains("lock"), "{said}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_root_that_has_lost_writes_begins_closed() {
    let mut farm = farm(1).await;
    publish(&farm, BUCKET, "public-read").await;
    let (put_back, stolen) = (snapshot(&farm.cluster, 0), farm.token(&["--grant=all:*"]));
    farm.admin(&["revoke", &stolen]);
    publish(&farm, BUCKET, "").await;
    farm.cluster.run(&["cluster", "add", farm.dir(), "s3"]);
    let keys = farm.cluster.dir().join("nodes/s3-0/keys.toml");
    let portal = format!("[[key]]\naccess_key = 'portal'\nsecret_key = '{}'\n", "s".repeat(40));
    fs::write(&keys, fs::read_to_string(&keys).unwrap() + &portal).unwrap();
    put_back(&farm.cluster);
    lose_archive(&farm.cluster);
    assert!(farm.cluster.recover(&[]).contains("every bucket will be made private"));
    let portal = keelhaul_s3::AccessKey::load(&keys).unwrap().pop().unwrap();
    assert_refused(&farm, &portal.token.expect("it has the front's new token")).await;
    farm.client = connect(&farm.cluster, |_| {}).0;
    assert_refused(&farm, &stolen).await;
    assert!(!is_public(&farm, BUCKET).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn keys_outlast_a_restore_and_a_recovery_though_their_objects_or_buckets_have_not() {
    let mut farm = farm(2).await;
    let job = async |farm: &Farm, bucket| {
        farm.client
            .put(bucket, "film", random_bytes(0, KIB), keyed("job"))
            .await
            .map(|it| it.version)
    };
    farm.client.create_bucket("gone").await.unwrap();
    let first = [job(&farm, BUCKET).await.unwrap(), job(&farm, "gone").await.unwrap()];
    farm.cluster.run(&["set", "kh://farm/film", "--attribute=qc=passed"]);
    farm.cluster.run(&["rm", "kh://gone/film"]);
    farm.cluster.run(&["rb", "kh://gone"]);
    let backup = back_up(&farm);
    restore(&mut farm, &backup);
    farm.cluster.recover(&[]);
    farm.client = connect(&farm.cluster, |_| {}).0;

    assert_eq!([job(&farm, BUCKET).await.unwrap(), job(&farm, "gone").await.unwrap()], first);
    let put =
        async || farm.client.put("gone", "film", random_bytes(1, 1), Default::default()).await;
    assert_eq!(put().await.unwrap_err().kind(), ErrorKind::BucketNotFound);
    farm.client.create_bucket("gone").await.unwrap();
    put().await.unwrap();
    assert_eq!(job(&farm, "gone").await.unwrap(), first[1]);
    assert_eq!(farm.client.head("gone", "film", None).await.unwrap().size, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_that_the_backup_never_knew_and_that_still_drain_are_found() {
    let mut farm = farm(1).await;
    save(&farm, 0..60, KIB).await;
    let (backup, cluster) = (back_up(&farm), &farm.cluster);
    let file = cluster.dir().join("topology.toml");
    let original = fs::read(&file).unwrap();
    cluster.run(&["cluster", "add", farm.dir(), "storage", "--count=3"]);
    (0..3).for_each(|n| {
        drop(cluster.run(&["cluster", "drain", farm.dir(), &format!("storage-{n}")]))
    });
    wait_until("only the new nodes have chunks", || {
        let status = cluster.admin_status();
        let mut nodes = status["nodes"].as_array().into_iter().flatten();
        nodes.by_ref().filter(|it| it["chunks"].as_u64() == Some(0)).count() == 3
    });
    cluster.kill_all();
    fs::write(&file, original).unwrap();
    cluster.run(&["generate", file.to_str().unwrap(), farm.dir()]);

    restore(&mut farm, &backup);
    farm.cluster
        .wait_status("they have drained", |it| it["healthy"] == true && it["changes"][0].is_null());
    assert_eq!(count(&mut farm, 0..60, KIB).await, 60);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lock_outlasts_the_restore_of_a_file_that_lacks_its_bucket() {
    let mut farm = farm(1).await;
    let too_old = format!("{}/too-old", farm.dir());
    fs::rename(back_up(&farm), &too_old).unwrap();
    farm.client.create_bucket("vault").await.unwrap();
    let backup = back_up(&farm);
    farm.cluster.run(&["bucket", "set", "kh://vault", "--keep-old=90d", "--lock"]);
    restore(&mut farm, &too_old);
    restore(&mut farm, &backup);
    assert!(farm.client.bucket_settings("vault").await.unwrap().versioning.unwrap().locked);
}
