//! Each recovery begins a generation, which takes nothing from the nodes and disks of another.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{LocalBoxFuture, join_all, maybe_done};
use futures::{FutureExt, StreamExt};
use keelhaul_admin::recovery::{Plan, Wishes, recover};
use keelhaul_catalog::transport::Remote;
use keelhaul_catalog::{Body, BucketName, Catalog, Error, Options, WriteKey, WriteRequest};
use keelhaul_client::{ErrorKind, PutOptions};
use keelhaul_lab::folders::{change_folders, copy_aside, exchange, lose_archive};
use keelhaul_lab::harness::{BUCKET, Harness};
use keelhaul_lab::{Cluster, skew_program, wait_until};
use keelhaul_model::chunk::UploadId;
use keelhaul_model::cluster::policy_change::Change;
use keelhaul_model::now_ms;
use keelhaul_model::object::{CreateMultipart, IdempotencyKey};

use crate::by_hand::Deployment;
use crate::scene::{
    OTHER, PATIENCE, REFUSAL, ROOT, back_up, connect, dir, expect_stop, keeper_config, kill,
    restart_on_other_folders, serves, set_a_copy_aside, wait_settled, with_shards,
};

const LOST: BucketName<'static> = BucketName { tenant: "farm", name: "lost" };

fn new_key() -> WriteKey {
    let id = rand::random::<[u8; 16]>().into();
    WriteKey::new(&[], &IdempotencyKey { id, issued_ms: now_ms(), ..Default::default() }).unwrap()
}

fn new_upload() -> UploadId {
    UploadId { started_ms: now_ms(), random: rand::random() }
}

async fn put(catalog: &Catalog, name: &str) -> Result<(), Error> {
    let request = WriteRequest {
        bucket: LOST,
        name,
        key: new_key(),
        condition: None,
        metadata: None,
        source: None,
        based_on: None,
        retention: None,
        upload: new_upload(),
    };
    catalog.objects().begin(request).await?.commit(Body::default()).await.map(drop)
}

/// A request of each kind. Each gives its kind if it succeeds.
fn requests<'a>(catalog: &'a Catalog, name: &'a str) -> [LocalBoxFuture<'a, Option<&'a str>>; 4] {
    let objects = catalog.objects();
    let create = async move {
        let request =
            CreateMultipart { bucket: LOST.name.into(), name: name.into(), ..Default::default() };
        catalog.multiparts().create(LOST.tenant, &request, new_key(), new_upload()).await
    };
    [
        put(catalog, name).map(|it| it.ok().map(|()| "put")).boxed_local(),
        objects.get(LOST, name).map(|it| it.ok().map(|_| "get")).boxed_local(),
        objects
            .delete(LOST, name, new_key(), None)
            .map(|it| it.ok().map(|_| "delete"))
            .boxed_local(),
        create.map(|it| it.ok().map(|_| "multipart")).boxed_local(),
    ]
}

#[test]
fn p1_h_a_request_that_waits_to_be_sent_while_its_bucket_is_lost_is_refused() {
    let cluster = Harness::start(with_shards(2));
    let (runtime, keeper) = (&cluster.runtime, keeper_config(&cluster));
    let (node, other) = connect(&cluster, keeper.clone());
    let gateway = runtime.block_on(async {
        let shards = Remote::new(keeper.catalog.endpoints, &node.client_tls());
        let options = Options { timeout: Duration::from_secs(300), ..Options::default() };
        Catalog::new(Arc::new(shards), options)
    });
    // Some of these are on the other shard, which loses nothing.
    let names = Vec::from_iter((0..20).map(|n| n.to_string()));
    set_a_copy_aside(&cluster, 0);
    runtime.block_on(async {
        other.map().await;
        other.buckets().create(LOST, new_key()).await.unwrap();
        join_all(names.iter().map(async |name| put(&gateway, name).await.unwrap())).await;
    });

    // The tasks that are to send these belong to a runtime that stands still for now. So the
    // requests wait in their queues, as they do while no member of their shard can be reached.
    let still = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let all = names.iter().flat_map(|name| requests(&gateway, name));
    let mut waiting = Vec::from_iter(all.map(maybe_done));
    for request in &mut waiting {
        let _inside = still.enter();
        assert!(request.now_or_never().is_none());
    }

    change_folders(&cluster, 0, exchange);
    expect_stop(&cluster, 0);
    lose_archive(&cluster);
    cluster.recover(&[]);
    let (_node, later) = connect(&cluster, keeper_config(&cluster));
    runtime.block_on(later.map());
    runtime.block_on(later.buckets().create(LOST, new_key())).unwrap();

    still.block_on(async { tokio::time::timeout(REFUSAL, join_all(&mut waiting)).await.ok() });
    let served = waiting.iter_mut().filter_map(|it| std::pin::Pin::new(it).take_output()?);
    let served = BTreeSet::from_iter(served);
    assert!(served.is_empty(), "these are served from the bucket that was lost: {served:?}");
    runtime.block_on(put(&later, "later")).unwrap();
    assert!(runtime.block_on(later.objects().get(LOST, &names[0])).unwrap().is_none());
}

/// The operator is slow to answer, and a shard goes back meanwhile.
#[test]
fn p1_h_an_agreement_that_comes_late_does_not_cover_a_later_loss() {
    let cluster = Harness::start(with_shards(2));
    set_a_copy_aside(&cluster, 1);
    cluster.fill("newer", 40);
    let ask = |change| cluster.runtime.block_on(cluster.client.admin_policy(Some(change)));
    let seen = ask(Change::PrepareResumption(Default::default())).unwrap().resumption.unwrap();
    let deployment = Deployment::of(&cluster);
    let agree = &|plan: &Plan| {
        assert!(plan.to_string().contains("shard 1: kept"), "{plan}");
        change_folders(&cluster, 1, exchange);
        expect_stop(&cluster, 1);
        lose_archive(&cluster);
        Ok(())
    };
    let wishes = Wishes {
        keeping: Default::default(),
        abandon: Vec::new(),
        backup: None,
        generation: None,
        agree,
        is_asked: false,
        replace_token_key: |_| Ok(()),
    };
    let ended = async { tokio::time::timeout(PATIENCE, recover(&deployment.dir, wishes)).await };
    let error = cluster.runtime.block_on(ended).expect("it has gone ahead").unwrap_err();
    assert!(error.to_string().contains("more may be lost than was shown"), "{error:#}");

    // It has given nothing up.
    change_folders(&cluster, 1, exchange);
    deployment.recover(&[], &[]);
    cluster.renew_token();
    cluster.verify();

    // Nor does a resumption from before the recovery let its orphans go.
    for request in [seen, Default::default()] {
        let error = ask(Change::ResumeCollection(request)).expect_err("collection is resumed");
        assert!(error.to_string().contains("run the command again"), "{error}");
    }
    cluster.wait_status("collection is held", |it| it["collection_held"] == true);
}

/// Whether a keeper with this config is given the cluster map.
fn is_served(cluster: &Harness, keeper: keelhaul_keeper::Config) -> bool {
    let (_node, catalog) = connect(cluster, keeper);
    let read = async { tokio::time::timeout(REFUSAL, catalog.refresh_map()).await };
    cluster.runtime.block_on(read).is_ok_and(|map| map.is_ok())
}

/// Restores a backup on a machine whose clock is wrong. So are those of the nodes that it starts.
fn restore_with_skew(cluster: &Cluster, backup: &str, milliseconds: i64) {
    let mut command = cluster.command();
    skew_program(&mut command, cluster.dir().join(format!("clock{milliseconds}")), milliseconds);
    command.args(["recover", dir(cluster), "--yes", backup]);
    let output = cluster.allowing_kills(|| command.output().unwrap());
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[test]
fn p1_h_a_second_restore_raises_versions_and_shuts_out_the_first_whatever_the_clocks_say() {
    let cluster = Harness::start(with_shards(2));
    cluster.fill("kept", 1);
    let backup = back_up(&cluster, "backup");
    let restore = |skew| {
        restore_with_skew(&cluster, &backup, skew);
        let head = cluster.runtime.block_on(cluster.client.head(BUCKET, "kept/0", None));
        (head.unwrap().version, keeper_config(&cluster))
    };
    let (first, earlier) = restore(3_600_000);
    let (second, present) = restore(0);
    assert!(second > first, "a name's version has gone from {first} to {second}");
    assert!(!is_served(&cluster, earlier), "a node that may have a lost bucket's id is served");

    // Nor does a node of a generation that never came about do any harm.
    let mut stray = present.clone();
    stray.node.generation = u64::MAX;
    assert!(!is_served(&cluster, stray) && is_served(&cluster, present) && serves(&cluster));
}

#[test]
fn o_73_a_retry_is_not_applied_again_after_a_restore_with_a_slow_clock() {
    let cluster = Harness::start(with_shards(1));
    let (client, runtime) = (&cluster.client, &cluster.runtime);
    let key = Some(runtime.block_on(client.new_key()).unwrap());
    let put = |body: &'static str, key| {
        let options = PutOptions { key, ..PutOptions::default() };
        runtime.block_on(client.put(BUCKET, "name", Bytes::from(body), options))
    };
    put("first", key.clone()).unwrap();
    put("second", None).unwrap();
    // The same slow clock dates the backup, so the two agree.
    let (file, mut backup) = (format!("{}/backup", dir(&cluster)), cluster.command());
    skew_program(&mut backup, cluster.dir().join("clock-of-the-backup"), -300_000);
    backup.args(["catalog", "backup", &file, "--keeper-config"]);
    assert!(
        backup.arg(cluster.dir().join("nodes/keeper-0/config.toml")).status().unwrap().success()
    );
    restore_with_skew(&cluster, &format!("--backup={file}"), -300_000);
    assert_eq!(put("first", key).unwrap_err().cause_kind(), ErrorKind::KeyExpired);
    assert_eq!(cluster.run(&["cat", "kh://media/name"]), "second");
}

#[test]
fn p1_h_the_folders_from_before_a_restore_serve_nobody_and_a_later_backup_brings_all_back() {
    let cluster = Harness::start(with_shards(1));
    cluster.fill("before the backup", 40);
    let first = back_up(&cluster, "first");
    cluster.fill("after the backup", 40);
    let second = back_up(&cluster, "second");
    set_a_copy_aside(&cluster, 0);
    cluster.recover(&[&first]);
    // Every group moves, and so gets an epoch far above any that the later backup knows.
    cluster.run(&["cluster", "add", dir(&cluster), "storage", "--no-wait"]);
    cluster.run(&["cluster", "drain", dir(&cluster), "storage-0"]);

    restart_on_other_folders(&cluster, 0);
    assert!(!serves(&cluster), "the folders of an earlier generation serve");
    cluster.recover(&[&second]);
    wait_settled(&cluster);
    cluster.fill("afterwards", 40);
    cluster.verify();
}

/// Its log has later terms than a new shard's, so it would win an election. Its store has been
/// flushed, so it would then send the others that, and not its log.
fn age(cluster: &Harness, members: &[String]) {
    cluster.fill("before", 40);
    cluster.run(&["mb", "kh://heavy"]);
    let mut options = PutOptions::default();
    options.metadata.attributes.insert("weight", &"x".repeat(3800));
    let put = async |number: u32| {
        let name = number.to_string();
        cluster.client.put("heavy", &name, Bytes::new(), options.clone()).await.unwrap();
    };
    cluster.runtime.block_on(futures::stream::iter(0..6000).for_each_concurrent(64, put));
    for member in members.iter().chain(members) {
        cluster.restart(member);
        wait_until("it is ready", || cluster.node(member).is_ready());
    }
}

#[test]
fn p1_h_one_disk_from_before_a_restore_overwrites_nothing() {
    let cluster = Harness::start(with_shards(1));
    age(&cluster, &cluster.names("catalog"));
    let backup = back_up(&cluster, "backup");
    set_a_copy_aside(&cluster, 0);
    cluster.recover(&[&backup]);
    cluster.fill("after", 100);
    for member in ROOT {
        cluster.kill(member);
        exchange(&cluster.node(member).data_dir);
        cluster.start_all();
        cluster.wait_healthy();
    }
    cluster.restart_all();
    cluster.verify();
}

#[test]
fn p1_h_a_member_of_five_that_was_down_for_a_restore_overwrites_nothing() {
    let cluster = Harness::start(with_shards(1).catalog_members(5));
    let members = cluster.names("catalog");
    age(&cluster, &members[..2]);
    let (backup, absent) = (back_up(&cluster, "backup"), &*members[4]);
    cluster.kill(absent);
    copy_aside(&cluster.node(absent).data_dir);
    let deployment = Deployment::of(&cluster);
    deployment.recover(&[&backup, "--abandon", absent], &[absent]);
    cluster.fill("after", 100);

    // All five start after a power cut, that one with its old config. Then it gets the new one.
    cluster.kill_all();
    cluster.start_down_nodes();
    cluster.verify();
    deployment.install(&[absent]);
    cluster.kill(absent);
    exchange(&cluster.node(absent).data_dir);
    cluster.restart_all();
    cluster.wait_healthy();
    cluster.verify();
}

#[test]
fn p1_h_a_bucket_that_comes_and_goes_during_a_backup_leaves_no_record_behind() {
    let cluster = Harness::start(with_shards(3).set("keeper.grace=1s"));
    let third = ["catalog-2-0", "catalog-2-1", "catalog-2-2"];
    let signal = |backup: &std::process::Child, name: &str| {
        let mut kill = std::process::Command::new("kill");
        assert!(kill.args([name, &backup.id().to_string()]).status().unwrap().success());
    };
    // It is stopped when it has read the shards before these members'.
    let hold_at = |backup: &std::process::Child, members: [&str; 3]| {
        std::thread::sleep(Duration::from_secs(2));
        signal(backup, "-STOP");
        cluster.launch(&members);
    };
    cluster.fill("old", 40);
    let (file, config) =
        (cluster.dir().join("backup"), cluster.dir().join("nodes/keeper-0/config.toml"));
    kill(&cluster, &OTHER);
    let mut backup = cluster.command();
    backup.args(["catalog", "backup"]).arg(&file).arg("--keeper-config").arg(&config);
    let mut backup = scopeguard::guard(backup.spawn().unwrap(), |mut it| drop(it.kill()));
    hold_at(&backup, OTHER);
    cluster.run(&["mb", "kh://scratch"]);
    for number in 0..20 {
        cluster.run(&["cp", config.to_str().unwrap(), &format!("kh://scratch/tmp/{number}")]);
    }
    kill(&cluster, &third);
    signal(&backup, "-CONT");
    hold_at(&backup, third);
    cluster.run(&["rm", "-r", "kh://scratch/tmp"]);
    cluster.run(&["rb", "kh://scratch"]);
    signal(&backup, "-CONT");
    assert!(backup.wait().unwrap().success());
    cluster.wait_exact();

    cluster.recover(&["--backup", file.to_str().unwrap()]);
    cluster.wait_healthy();
    cluster.verify();
}
