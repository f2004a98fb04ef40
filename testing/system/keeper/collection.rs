//! What is no longer needed goes, and nothing else does.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant, SystemTime};

use futures::StreamExt;
use keelhaul_client::{ErrorKind, GetOptions, Key, PutOptions};
use keelhaul_lab::harness::{BUCKET, Harness, held_bytes};
use keelhaul_lab::{Builder, Cluster, MIB, TIMEOUT, files_under, random_bytes, wait_until};
use serde_json::Value;

/// More than one chunk, so that an upload of it has sealed one before it ends.
const LONG: usize = 40 * MIB;
const ABANDON_AFTER: Duration = Duration::from_secs(12);

#[test]
fn an_expiry_rule_deletes_no_sooner_if_every_member_has_a_fast_monotonic_clock() {
    const AFTER: Duration = Duration::from_secs(15);
    let builder = Cluster::builder().storage(3).catalog_shards(1);
    let cluster = Harness::start(builder.set("catalog.election_timeout=2s"));
    let [source, library] = ["clock.c", "clock.so"].map(|name| cluster.dir().join(name));
    fs::write(&source, include_str!("../shard/errors.c")).unwrap();
    let mut compiler = Command::new("cc");
    compiler.args(["-D_GNU_SOURCE", "-shared", "-fPIC", "-o"]).args([&library, &source]);
    assert!(compiler.arg("-ldl").status().unwrap().success());
    for member in cluster.names("catalog") {
        cluster.set_env(&member, "LD_PRELOAD", library.to_str().unwrap());
        // The first two ask for no other trouble.
        for (name, value) in [("DATA_DIR", ""), ("TROUBLE", ""), ("CLOCK_SPEED", "3")] {
            cluster.set_env(&member, name, value);
        }
        cluster.kill(&member);
    }
    cluster.names("catalog").iter().for_each(|member| cluster.revive(member));
    let expire = ["admin", "expire", "kh://media/", &format!("--after={}s", AFTER.as_secs())];
    wait_until("the rule is set", || {
        cluster.command().args(expire).output().unwrap().status.success()
    });
    let began = SystemTime::now();
    cluster.fill("young", 1);
    wait_until("it has expired", || {
        let head = cluster.runtime.block_on(cluster.client.head(BUCKET, "young/0", None));
        head.is_err_and(|error| error.kind() == ErrorKind::NotFound)
    });
    let age = began.elapsed().unwrap();
    assert!(age >= AFTER, "an object is deleted after {age:?}");
}

#[test]
fn p4_d_a_replaced_version_lasts_for_the_grace_time_and_then_its_space_is_free() {
    let cluster = Harness::start_unhedged(Cluster::builder().set("keeper.grace=1h"));
    let pinned = || {
        let options = GetOptions { version: Some(1), ..GetOptions::default() };
        let read = async { cluster.client.get(BUCKET, "hot/0", options).await?.bytes().await };
        cluster.runtime.block_on(read).map_err(|error| error.kind())
    };
    cluster.fill("hot", 50);
    let first = pinned().unwrap();
    (0..4).for_each(|_| cluster.fill("hot", 50));
    cluster.fill("deleted", 50);
    cluster.delete("deleted");

    // A new leader begins with a pass.
    let (leader, _) = cluster.keepers();
    cluster.terminate(leader);
    wait_until("it has", || cluster.keeper_metric(r#"passes_total{task="collect"}"#) > 0.0);
    assert!(pinned().unwrap() == first);

    cluster.names("keeper").iter().for_each(|keeper| cluster.terminate(keeper));
    let dir = cluster.dir().to_str().unwrap();
    cluster.run(&["cluster", "up", dir, "--detach", "--set", "keeper.grace=1s"]);
    cluster.wait_exact();
    assert_eq!(pinned().err(), Some(ErrorKind::VersionGone));
    cluster.verify();
}

#[test]
fn p4_d_a_paused_download_keeps_its_version_within_its_tenants_limit() {
    let builder = Cluster::builder().storage(3).set("keeper.grace=4s");
    let cluster = Harness::start(builder.set("gateway.max_pinned=25MiB"));
    let (client, runtime) = (&cluster.client, &cluster.runtime);
    // Both are longer than what a client reads ahead.
    let [within, beyond] = [("within", 24), ("beyond", 26)].map(|(name, mib)| {
        runtime.block_on(async {
            let body = random_bytes(1, mib * MIB);
            client.put(BUCKET, name, body, PutOptions::default()).await.unwrap();
            let download = client.get(BUCKET, name, GetOptions::default()).await.unwrap();
            client.delete(BUCKET, name, Default::default()).await.unwrap();
            download
        })
    });
    cluster.wait_status("the later version has gone", |it| held_bytes(it) <= 3 * 24 * MIB as u64);

    assert!(runtime.block_on(within.bytes()).unwrap() == random_bytes(1, 24 * MIB));
    assert_eq!(runtime.block_on(beyond.bytes()).unwrap_err().kind(), ErrorKind::VersionGone);
    cluster.wait_status("a version that nobody reads has gone", |it| held_bytes(it) == 0);
}

#[test]
fn p4_d_a_download_keeps_its_version_though_it_often_loses_its_connection() {
    let cluster = Harness::start(Cluster::builder().storage(3).set("keeper.grace=8s"));
    let (client, body) = (&cluster.client, random_bytes(1, 96 * MIB));
    cluster.runtime.block_on(async {
        client.put(BUCKET, "film", body.clone(), PutOptions::default()).await.unwrap();
        client.put(BUCKET, "unread", random_bytes(2, MIB), PutOptions::default()).await.unwrap();
        let download = client.get(BUCKET, "film", GetOptions::default()).await.unwrap();
        let (mut pieces, mut read) = (download.into_stream(), Vec::new());
        for name in ["film", "unread"] {
            client.delete(BUCKET, name, Default::default()).await.unwrap();
        }
        // No attempt lasts for a quarter of `grace`, and each reads more than the last had read ahead.
        let deleted = || GetOptions { version: Some(1), ..GetOptions::default() };
        while client.get(BUCKET, "unread", deleted()).await.is_ok() {
            client.drop_connections();
            let enough = read.len() + 4 * MIB;
            while read.len() < enough {
                read.extend(pieces.next().await.expect("nothing has been collected").unwrap());
            }
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        client.drop_connections();
        while let Some(piece) = pieces.next().await {
            read.extend(piece.unwrap());
        }
        assert!(read == body);
    });
}

#[test]
fn p2_f_an_upload_whose_parts_were_all_sent_twice_does_not_stop_collection() {
    const PARTS: u32 = 10_000;
    let cluster = Harness::start(Cluster::builder().storage(3).set("keeper.grace=1s"));
    // With no keeper meanwhile, the worst backlog is there when collection begins.
    cluster.names("keeper").iter().for_each(|keeper| cluster.terminate(keeper));
    let upload = cluster.runtime.block_on(async {
        let upload = cluster.client.create_multipart(BUCKET, "twice", Default::default());
        let upload = upload.await.unwrap();
        for _ in 0..2 {
            let send =
                async |number| _ = upload.put_part(number, random_bytes(1, 1), None).await.unwrap();
            futures::stream::iter(1..=PARTS).for_each_concurrent(64, send).await;
        }
        upload
    });
    (0..2).for_each(|_| cluster.fill("neighbour", 50));
    cluster.start_node("keeper-0");
    wait_until("the replaced parts and versions are collected", || {
        cluster.keeper_metric("collected_chunks_total") >= f64::from(PARTS + 50)
    });
    // The parts that took their place are still there.
    cluster.record("twice", 0, PARTS as usize);
    cluster.wait_exact();
    drop(upload);
}

#[test]
fn garbage_is_collected_though_no_keeper_lasts_for_the_grace_time() {
    let cluster = Harness::start(Cluster::builder().storage(3).set("keeper.grace=10s"));
    (0..2).for_each(|_| cluster.fill("hot", 5));
    wait_until("the old versions are gone", || {
        let options = GetOptions { version: Some(1), ..GetOptions::default() };
        // A download that stayed open would keep the version.
        let pinned =
            cluster.runtime.block_on(cluster.client.get(BUCKET, "hot/0", options)).map(drop);
        std::thread::sleep(Duration::from_secs(2));
        cluster.restart(cluster.keepers().0);
        pinned.is_err_and(|error| error.kind() == ErrorKind::VersionGone)
    });
    cluster.verify();
}

/// Goes on restarting the keepers, so that none lasts for half of [`ABANDON_AFTER`], until the nodes hold
/// nothing but what was saved. That must take all of that time, counted from `since`.
fn reclaim_with_restarts(cluster: &Harness, since: Instant) {
    wait_until("only what was saved is left", || {
        ["keeper-0", "keeper-1"].iter().for_each(|keeper| cluster.terminate(keeper));
        ["keeper-0", "keeper-1"].iter().for_each(|keeper| cluster.start_node(keeper));
        std::thread::sleep(ABANDON_AFTER / 3);
        cluster.is_exact(&cluster.admin_status())
    });
    assert!(since.elapsed() >= ABANDON_AFTER, "it went after {:?}", since.elapsed());
    cluster.verify();
}

/// A cluster whose keepers wait only [`ABANDON_AFTER`] for anything that is abandoned.
fn impatient() -> Harness {
    let set = |builder: Builder, field| builder.set(&format!("keeper.{field}={ABANDON_AFTER:?}"));
    let builder = Cluster::builder().storage(3).set("keeper.grace=1s");
    let cluster =
        Harness::start(["abandon_after", "multipart_expiry"].into_iter().fold(builder, set));
    cluster.fill("kept", 5);
    cluster
}

#[test]
fn p2_f_a_checkpoint_is_reclaimed_though_no_keeper_lasts() {
    let (cluster, since) = (impatient(), Instant::now());
    cluster.runtime.block_on(async {
        let mut attempt = cluster.client.upload(BUCKET, "abandoned", None, PutOptions::default());
        attempt.write(random_bytes(1, LONG)).await.unwrap();
        let checkpoints = || cluster.metric("gateway-0", "keelhaul_checkpoints_total");
        wait_until("it has a checkpoint", || checkpoints() > 0.0);
        cluster.kill("gateway-0");
    });
    cluster.start_node("gateway-0");
    reclaim_with_restarts(&cluster, since);
}

#[test]
fn p2_f_a_multipart_upload_is_reclaimed_though_no_keeper_lasts() {
    let (cluster, since) = (impatient(), Instant::now());
    cluster.runtime.block_on(async {
        let upload = cluster.client.create_multipart(BUCKET, "abandoned", Default::default()).await;
        upload.unwrap().put_part(1, random_bytes(1, 100), None).await.unwrap();
    });
    reclaim_with_restarts(&cluster, since);
}

#[test]
fn p2_f_orphans_are_reclaimed_though_no_keeper_lasts() {
    let cluster = impatient();
    let nodes = cluster.names("storage");
    let backup = |node: &String| cluster.dir().join(format!("{node}.backup"));
    cluster.fill("deleted", 20);
    cluster.wait_exact();
    for node in &nodes {
        cluster.terminate(node);
        copy_folder(&cluster.node(node).data_dir, &backup(node));
        cluster.start_node(node);
    }
    cluster.delete("deleted");
    cluster.wait_exact();

    // With all three copies back, repair sees nothing wrong, and only the sweep can find them.
    nodes.iter().for_each(|node| cluster.wipe(node));
    let since = Instant::now();
    for node in &nodes {
        std::fs::rename(backup(node), cluster.node(node).data_dir).unwrap();
    }
    ["keeper-0", "keeper-1"].iter().for_each(|keeper| cluster.terminate(keeper));
    nodes.iter().for_each(|node| cluster.start_node(node));
    reclaim_with_restarts(&cluster, since);
}

#[test]
fn p2_f_orphans_are_reclaimed_while_their_shard_is_full() {
    let builder = Cluster::builder().storage(3).catalog_shards(1).set("keeper.abandon_after=5s");
    let cluster = Harness::start(builder);
    let (keepers, members) = (cluster.names("keeper"), cluster.names("catalog"));
    keepers.iter().for_each(|node| cluster.kill(node));
    let chunks = || {
        let nodes = cluster.names("storage");
        nodes.iter().map(|node| cluster.metric(node, "keelhaul_storage_chunks")).sum::<f64>()
    };
    cluster.runtime.block_on(async {
        let mut attempt = cluster.client.upload(BUCKET, "abandoned", None, PutOptions::default());
        attempt.write(random_bytes(1, MIB)).await.unwrap();
        let uploaded = || cluster.metric("gateway-0", "keelhaul_uploaded_bytes_total");
        wait_until("it is under way", || uploaded() > 0.0);
        // So that the catalog never hears of its chunk.
        members.iter().for_each(|node| cluster.kill(node));
        let ending = tokio::spawn(attempt.finish());
        wait_until("its chunk is sealed", || chunks() >= 3.0);
        cluster.kill("gateway-0");
        ending.abort();
    });
    let dir = cluster.dir().to_str().unwrap();
    cluster.run(&["cluster", "up", dir, "--detach", "--set", "catalog.quota=1B"]);
    cluster.wait_status("the shard is full", |it| it["problems"].to_string().contains("0 is full"));
    assert!(chunks() > 0.0, "it went before the shard was full");
    wait_until("its chunk is reclaimed", || chunks() == 0.0);
}

fn copy_folder(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-a").arg(from).arg(to).status().expect("cp").success());
}

#[test]
fn p2_f_a_dead_attempt_is_cleaned_up_and_its_successful_retry_is_not() {
    let cluster = Harness::start_unhedged(Cluster::builder().set("keeper.abandon_after=15s"));
    let keyed = |resume| PutOptions { key: Some(Key::new("job-1")), resume, ..Default::default() };
    cluster.runtime.block_on(async {
        let mut attempts = Vec::new();
        for name in ["abandoned", "resumed", "begun-again"] {
            let mut attempt = cluster.client.upload(BUCKET, name, None, keyed(false));
            attempt.write(random_bytes(1, LONG)).await.unwrap();
            attempts.push(attempt);
        }
        cluster
            .wait_status("each has sealed a chunk", |status| status["chunks"].as_u64() >= Some(3));
        // So that the gateway has no chance to tidy up.
        cluster.kill("gateway-0");
    });
    cluster.start_node("gateway-0");
    for (name, resume) in [("resumed", true), ("begun-again", false)] {
        cluster
            .runtime
            .block_on(cluster.client.put(BUCKET, name, random_bytes(1, LONG), keyed(resume)))
            .unwrap();
        cluster.record(name, 1, LONG);
    }
    cluster.wait_exact();
    cluster.verify();
}

#[test]
fn p2_f_chunks_that_a_retry_inherited_are_kept_although_their_upload_is_fenced() {
    let cluster = Harness::start(Cluster::builder().storage(3));
    let keyed = |resume| PutOptions { key: Some(Key::new("job-1")), resume, ..Default::default() };
    cluster.runtime.block_on(async {
        let mut attempt = cluster.client.upload(BUCKET, "resumed", None, keyed(false));
        attempt.write(random_bytes(1, LONG)).await.unwrap();
        let checkpoints = || cluster.metric("gateway-0", "keelhaul_checkpoints_total");
        wait_until("it has a checkpoint", || checkpoints() > 0.0);
        cluster.kill("gateway-0");
    });
    cluster.start_node("gateway-0");
    let retry = cluster.client.put(BUCKET, "resumed", random_bytes(1, LONG), keyed(true));
    cluster.runtime.block_on(retry).unwrap();
    cluster.record("resumed", 1, LONG);
    cluster.wait_healthy();

    // A lone copy from a fenced upload is just what collected garbage looks like.
    ["storage-1", "storage-2"].iter().for_each(|node| cluster.wipe(node));
    ["storage-1", "storage-2"].iter().for_each(|node| cluster.start_node(node));
    cluster.wait_healthy();
    cluster.verify();
}

#[test]
fn p1_d_an_upload_that_outlives_the_collectors_timeout_fails_or_is_whole() {
    let builder = Cluster::builder().env("KEELHAUL_DEFECT", "rare-renewal");
    let cluster = Harness::start_unhedged(builder.set("keeper.abandon_after=2s"));
    let ending = cluster.runtime.block_on(async {
        let bytes = random_bytes(1, LONG + MIB);
        let mut upload = cluster.client.upload(BUCKET, "slow", None, PutOptions::default());
        upload.write(bytes.slice(..LONG)).await?;
        let reclaimed = || ["collected", "orphan"].map(|how| format!("{how}_chunks_total"));
        wait_until("its first chunk is reclaimed", || {
            reclaimed().iter().any(|metric| cluster.keeper_metric(metric) > 0.0)
        });
        upload.write(bytes.slice(LONG..)).await?;
        upload.finish().await
    });
    if ending.is_ok() {
        cluster.record("slow", 1, LONG + MIB);
    } else {
        let head = cluster.runtime.block_on(cluster.client.head(BUCKET, "slow", None));
        assert_eq!(head.unwrap_err().kind(), ErrorKind::NotFound);
    }
    cluster.verify();
    cluster.wait_exact();
}

#[test]
fn p2_f_what_an_old_disk_brings_back_is_deleted_and_not_copied() {
    let cluster = Harness::start(Cluster::builder().storage(3).set("keeper.grace=1s"));
    cluster.fill("kept", 50);
    cluster.fill("deleted", 200);
    cluster.wait_healthy();
    cluster.terminate("storage-0");
    let (disk, backup) = (cluster.node("storage-0").data_dir, cluster.dir().join("backup"));
    copy_folder(&disk, &backup);
    cluster.start_node("storage-0");
    cluster.wait_healthy();

    cluster.delete("deleted");
    cluster.wait_exact();
    let chunks = || cluster.admin_status()["chunks"].as_f64().unwrap();
    let older = chunks();
    cluster.fill("newer", 30);
    cluster.wait_exact();
    let held = held_bytes(&cluster.admin_status());
    let newer = chunks() - older;
    let copies_due = cluster.keeper_metric("repaired_chunks_total") + newer;

    cluster.wipe("storage-0");
    std::fs::rename(backup, disk).unwrap();
    cluster.start_node("storage-0");
    cluster.wait_healthy();
    // Health promises that the newer chunks are back, but garbage is no ill health.
    assert!(cluster.metric("storage-0", "keelhaul_storage_sealed_chunks_total") >= newer);
    assert!(held_bytes(&cluster.admin_status()) >= held);
    let healthy_at = Instant::now();
    wait_until("the garbage has gone", || held_bytes(&cluster.admin_status()) == held);
    assert!(healthy_at.elapsed() < Duration::from_secs(5));
    wait_until("only the newer chunks were copied", || {
        cluster.keeper_metric("repaired_chunks_total") == copies_due
    });
    cluster.wipe("storage-1");
    cluster.wipe("storage-2");
    cluster.verify();
}

#[test]
fn p3_g_a_retry_whose_receipt_was_purged_is_refused_and_not_applied_again() {
    let cluster = Harness::start(Cluster::builder().storage(3).set("keeper.retention=5s"));
    cluster.runtime.block_on(async {
        let client = &cluster.client;
        let key = client.new_key().await.unwrap();
        let put = async || {
            let options = PutOptions { key: Some(key.clone()), ..PutOptions::default() };
            client.put(BUCKET, "once", random_bytes(1, 100), options).await
        };
        put().await.unwrap();
        client.delete(BUCKET, "once", Default::default()).await.unwrap();
        // The receipts of the bucket, the put and the delete, and the tombstone.
        wait_until("all are purged", || cluster.keeper_metric("purged_records_total") >= 4.0);
        let error = put().await.unwrap_err();
        assert!(error.cause_kind() == ErrorKind::KeyExpired && error.is_outcome_unknown());
        assert_eq!(
            client.head(BUCKET, "once", None).await.unwrap_err().kind(),
            ErrorKind::NotFound
        );
    });
}

#[test]
fn p1_d_an_idle_upload_that_a_purged_fence_refuses_is_sent_again() {
    let builder = Cluster::builder().storage(3).catalog_shards(1);
    let cluster = Harness::start(builder.set("keeper.retry_window=2s"));
    let refusals = || {
        cluster.metric("gateway-0", r#"keelhaul_requests_total{operation="put",outcome="refused"}"#)
    };
    cluster.runtime.block_on(async {
        let (client, bytes) = (&cluster.client, random_bytes(1, MIB));
        let options = PutOptions { key: Some(Key::new("job-1")), ..PutOptions::default() };
        let mut idle = client.upload(BUCKET, "idle", None, options);
        idle.write(bytes.slice(..MIB / 2)).await.unwrap();
        wait_until("it has begun", || {
            cluster.metric("gateway-0", "keelhaul_uploaded_bytes_total") > 0.0
        });

        // An aborted upload leaves a fence, and the deletes take the horizon past it.
        let aborted = client.create_multipart(BUCKET, "other", Default::default()).await.unwrap();
        aborted.abort(None).await.unwrap();
        let started = Instant::now();
        while cluster.keeper_metric("purged_records_total") < 10.0 {
            assert!(started.elapsed() < TIMEOUT, "nothing is purged");
            client.delete(BUCKET, "other", Default::default()).await.ok();
            tokio::time::sleep(Duration::from_millis(300)).await;
        }
        idle.write(bytes.slice(MIB / 2..)).await.unwrap();
        idle.finish().await.unwrap();
    });
    assert!(refusals() > 0.0);
    cluster.record("idle", 1, MIB);
    cluster.verify();
}

/// A copy's record begins with its owner's name, which is how the catalog is asked about it.
#[test]
fn garbage_too_damaged_to_name_its_owner_goes_and_a_saved_chunk_so_damaged_stays() {
    let settings = Cluster::builder().set("keeper.grace=1s").set("keeper.abandon_after=4s");
    let cluster = Harness::start(settings.storage(3).set("storage.scrub_pause=1s"));
    let damage_name = |node: &str, name: &str| {
        let files = files_under(&cluster.node(node).data_dir);
        let find = |path| {
            let at = fs::read(path)
                .unwrap_or_default()
                .windows(name.len())
                .position(|it| it == name.as_bytes());
            Some((fs::File::options().write(true).open(path).unwrap(), at?))
        };
        let (file, at) = files.iter().find_map(find).expect("the name");
        file.write_at(b"?", at as u64).unwrap();
    };
    cluster.fill("unwanted", 1);
    cluster.fill("precious", 1);
    cluster.wait_healthy();
    cluster.terminate("storage-0");
    cluster.delete("unwanted");
    cluster.wait_status("the others have deleted it", |status| status["chunks"] == 1);
    cluster.terminate("storage-1");
    cluster.terminate("storage-2");
    damage_name("storage-0", "unwanted/0");
    cluster.names("storage").iter().for_each(|node| damage_name(node, "precious/0"));
    cluster.start_all();

    let held = |status: &Value, field: &str| -> u64 {
        status["nodes"].as_array().into_iter().flatten().filter_map(|it| it[field].as_u64()).sum()
    };
    let only_the_saved_one_is_left = |status: &Value| {
        status["lost_chunks"] == 1
            && (held(status, "chunks"), held(status, "damaged_chunks")) == (0, 3)
    };
    cluster.wait_status("only the saved one is left", only_the_saved_one_is_left);
    let sweeps = || cluster.keeper_metric(r#"passes_total{task="sweep"}"#);
    let before = sweeps();
    wait_until("a whole sweep has followed", || sweeps() >= before + 2.0);
    assert!(only_the_saved_one_is_left(&cluster.admin_status()));
}
