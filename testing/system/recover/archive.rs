//! What a recovery brings back from the storage nodes' archive, with no backup.

use std::fs;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use keelhaul_client::ErrorKind;
use keelhaul_lab::farm::{BUCKET, Farm, connect, keyed};
use keelhaul_lab::folders::{change_folders, copy_aside, exchange, lose_archive};
use keelhaul_lab::{Cluster, KIB, files_under, random_bytes, wait_until};

use crate::restores::{back_up, farm};
use crate::{count, members, refusal, save, snapshot};

fn wait_for_snapshots(cluster: &Cluster) {
    cluster.wait_status("the archive is whole", |it| {
        it["healthy"] == true && it["archive"]["awaited"].as_array().is_some_and(Vec::is_empty)
    });
}

fn wait_for_bytes(cluster: &Cluster, bytes: usize) {
    cluster.wait_status("the rest is collected", |it| it["bytes"] == bytes);
}

/// Destroys every member's disk, and recovers. The plan must admit no loss.
fn destroy_and_recover(farm: &mut Farm) {
    farm.cluster.kill_all();
    farm.cluster.names("catalog").iter().for_each(|name| farm.cluster.wipe(name));
    let said = farm.cluster.recover(&[]);
    assert!(said.contains("No confirmed write is known to be lost"), "{said}");
    farm.client = connect(&farm.cluster, |_| {}).0;
}

#[tokio::test(flavor = "multi_thread")]
async fn puts_deletes_locks_receipts_and_revocations_outlast_every_disk_of_the_catalog() {
    let mut farm = farm(2).await;
    save(&farm, 0..200, KIB).await;
    // So that some writes are in a snapshot, and some in the log.
    farm.cluster.wipe("storage-1");
    farm.cluster.start_node("storage-1");
    wait_for_snapshots(&farm.cluster);
    let first = async |farm: &Farm| {
        farm.client.put(BUCKET, "a", random_bytes(1, 10), keyed("first")).await.unwrap().version
    };
    let (version, stolen) = (first(&farm).await, farm.token(&["--grant=all:*"]));
    farm.put("a", &random_bytes(2, 10)).await;
    save(&farm, 100..300, 2 * KIB).await;
    for number in 0..50 {
        farm.client.delete(BUCKET, &number.to_string(), Default::default()).await.unwrap();
    }
    farm.admin(&["revoke", &stolen]);
    farm.client.create_bucket("vault").await.unwrap();
    farm.cluster.run(&["bucket", "set", "kh://vault", "--keep-old=90d", "--lock"]);
    farm.client.put("vault", "0", random_bytes(0, 1), Default::default()).await.unwrap();
    farm.cluster.wipe("storage-0");

    destroy_and_recover(&mut farm);
    assert_eq!(count(&mut farm, 0..50, KIB).await, 0);
    assert_eq!(count(&mut farm, 50..100, KIB).await, 50);
    assert_eq!(count(&mut farm, 100..300, 2 * KIB).await, 200);
    assert_eq!(first(&farm).await, version);
    farm.assert_holds("a", &random_bytes(2, 10)).await;
    let refused = farm.client_with(&stolen).ready().await.unwrap_err();
    assert_eq!(refused.kind(), ErrorKind::Unauthenticated);
    let said = refusal(farm.cluster.command().args(["rm", "kh://vault/0", "--all-versions"]));
    assert!(said.contains("lock"), "{said}");

    // The new generation has an archive from its first write on.
    destroy_and_recover(&mut farm);
    assert_eq!(count(&mut farm, 100..300, 2 * KIB).await, 200);
}

/// Each writer puts a name, puts it again, and deletes every third, until the cluster is gone.
#[tokio::test(flavor = "multi_thread")]
async fn nothing_is_lost_with_every_disk_of_the_catalog_under_load_and_during_a_move() {
    let mut farm = farm(1).await;
    save(&farm, 0..2000, 10).await;
    let points = farm.cluster.dir().join("points");
    fs::create_dir(&points).unwrap();
    fs::write(points.join("Released"), "").unwrap();
    for keeper in farm.cluster.names("keeper") {
        farm.cluster.kill(&keeper);
    }
    farm.cluster.set_env("keeper-0", "KEELHAUL_CRASH_POINTS", points.to_str().unwrap());
    farm.cluster.start_node("keeper-0");

    farm.cluster.excuse_exit("keeper-0");

    let body = |number: u64, step: u64| random_bytes(3 * number + step, 100);
    let (client, is_over) = (farm.client.with_timeout(Duration::from_secs(10)), Default::default());
    let is_over: &std::sync::atomic::AtomicBool = &is_over;
    // For each name, how many of its steps were confirmed.
    let write = async |writer: u64| {
        let mut done = Vec::new();
        for number in (10_000 + writer..).step_by(8) {
            let name = number.to_string();
            for step in 0..2 + u64::from(number % 3 == 0) {
                let is_confirmed = match step {
                    2 => client.delete(BUCKET, &name, Default::default()).await.is_ok(),
                    _ => client
                        .put(BUCKET, &name, body(number, step), Default::default())
                        .await
                        .is_ok(),
                };
                if !is_confirmed || is_over.load(std::sync::atomic::Ordering::SeqCst) {
                    done.push((number, step + u64::from(is_confirmed), !is_confirmed));
                    return done;
                }
            }
            done.push((number, 2 + u64::from(number % 3 == 0), false));
        }
        done
    };
    let cluster = &farm.cluster;
    let done = std::thread::scope(|scope| {
        scope.spawn(|| {
            cluster.run(&["cluster", "add", cluster.dir().to_str().unwrap(), "shard", "--no-wait"]);
            cluster.wait_stopped("keeper-0");
            cluster.names("catalog").iter().for_each(|name| cluster.kill(name));
            is_over.store(true, std::sync::atomic::Ordering::SeqCst);
        });
        let writers = futures::future::join_all((0..8).map(write));
        tokio::task::block_in_place(|| tokio::runtime::Handle::current().block_on(writers)).concat()
    });

    destroy_and_recover(&mut farm);
    assert_eq!(count(&mut farm, 0..2000, 10).await, 2000);
    assert!(done.iter().any(|it| it.1 == 3), "no delete was confirmed");
    for (number, steps, is_next_unknown) in done {
        let after = |steps| {
            (1..=2).contains(&steps).then(|| body(number, steps - 1)).ok_or(ErrorKind::NotFound)
        };
        let found = farm.read(&number.to_string()).await;
        assert!(
            found == after(steps) || is_next_unknown && found == after(steps + 1),
            "{number} after {steps}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_keeper_that_dies_in_a_snapshot_loses_nothing_and_the_next_keeps_the_archive_small() {
    let mut farm = farm(1).await;
    let points = farm.cluster.dir().join("points");
    fs::create_dir(&points).unwrap();
    farm.cluster.set_env("keeper-0", "KEELHAUL_CRASH_POINTS", points.to_str().unwrap());
    for (round, point) in (0..).zip(["snapshot-written", "snapshot-labelled"]) {
        wait_for_snapshots(&farm.cluster);
        save(&farm, 100 * round..100 * (round + 1), 10).await;
        farm.cluster.stop_repair();
        let node = format!("storage-{round}");
        farm.cluster.wipe(&node);
        fs::write(points.join(point), "").unwrap();
        farm.cluster.start_node(&node);
        farm.cluster.excuse_exit("keeper-0");
        farm.cluster.revive("keeper-0");
        wait_until("it has come that far", || !points.join(point).exists());
        farm.cluster.wait_stopped("keeper-0");
        destroy_and_recover(&mut farm);
        assert_eq!(count(&mut farm, 0..200, 10).await, 100 * (round as usize + 1));
    }
    let kinds = |end: &str| {
        let files = files_under(&farm.cluster.node("storage-2").data_dir);
        files.iter().filter(|it| it.to_string_lossy().ends_with(end)).count()
    };
    wait_until("only the last snapshot is left", || kinds(".snapshot") == 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn p1_the_archive_outlasts_an_old_copy_of_each_storage_disk_in_turn() {
    let mut farm = farm(1).await;
    wait_for_snapshots(&farm.cluster);
    let nodes = farm.cluster.names("storage");
    let restart = |cluster: &Cluster, node: &str, change: fn(&std::path::Path)| {
        cluster.kill(node);
        change(&cluster.node(node).data_dir);
        cluster.start_node(node);
        wait_for_snapshots(cluster);
    };
    nodes.iter().for_each(|node| restart(&farm.cluster, node, copy_aside));
    save(&farm, 0..20, 10).await;
    wait_for_snapshots(&farm.cluster);
    nodes.iter().for_each(|node| restart(&farm.cluster, node, exchange));
    destroy_and_recover(&mut farm);
    assert_eq!(count(&mut farm, 0..20, 10).await, 20);
}

#[tokio::test(flavor = "multi_thread")]
async fn damage_to_every_copy_of_a_snapshot_is_found_and_mended() {
    let cluster = Cluster::builder().gateways(1).storage(3).catalog_shards(1);
    let mut farm = Farm::on(cluster.set("storage.scrub_pause=200ms").start(), |_| {}).await;
    wait_for_snapshots(&farm.cluster);
    save(&farm, 0..20, 10).await;
    farm.cluster.stop_repair();
    let folders =
        farm.cluster.names("storage").into_iter().map(|it| farm.cluster.node(&it).data_dir);
    let mut files = Vec::from_iter(folders.flat_map(|folder| files_under(&folder)));
    files.retain(|it| it.to_string_lossy().ends_with(".snapshot"));
    assert!(files.len() >= 2, "{files:?}");
    for file in &files {
        let file = fs::File::options().write(true).open(file).unwrap();
        file.write_all_at(b"damage", 10).unwrap();
    }
    farm.cluster.revive("keeper-0");
    wait_until("they have been replaced", || files.iter().all(|it| !it.exists()));
    destroy_and_recover(&mut farm);
    assert_eq!(count(&mut farm, 0..20, 10).await, 20);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_archive_outlasts_the_replacement_of_every_storage_node() {
    let mut farm = farm(1).await;
    save(&farm, 0..20, 10).await;
    farm.cluster.run(&["cluster", "add", farm.dir(), "storage", "--count=3"]);
    for node in ["storage-0", "storage-1", "storage-2"] {
        farm.cluster.run(&["cluster", "remove", farm.dir(), node]);
    }
    destroy_and_recover(&mut farm);
    assert_eq!(count(&mut farm, 0..20, 10).await, 20);
}

#[tokio::test(flavor = "multi_thread")]
async fn p1_h_a_shard_that_has_neither_a_disk_nor_an_archive_is_named_and_costs_no_other() {
    let mut farm = farm(2).await;
    save(&farm, 0..100, KIB).await;
    farm.cluster.kill_all();
    members(&farm.cluster, 1).iter().for_each(|name| farm.cluster.wipe(name));
    lose_archive(&farm.cluster);
    let plan = farm.cluster.recover(&[]);
    assert!(plan.contains("shard 0: kept") && plan.contains("shard 1: no copy is left"), "{plan}");
    assert!((25..75).contains(&count(&mut farm, 0..100, KIB).await), "shard 0 has about half");
}

#[tokio::test(flavor = "multi_thread")]
async fn p1_a_delete_that_its_shard_has_lost_is_not_undone() {
    let mut farm = farm(1).await;
    save(&farm, 0..2, KIB).await;
    let put_back = snapshot(&farm.cluster, 0);
    farm.client.delete(BUCKET, "0", Default::default()).await.unwrap();
    wait_for_bytes(&farm.cluster, KIB);
    put_back(&farm.cluster);
    farm.cluster.recover(&[]);
    assert_eq!(count(&mut farm, 0..2, KIB).await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn p1_a_restore_finds_an_overwrite_however_many_have_followed_it() {
    let cluster = Cluster::builder().gateways(1).storage(3).catalog_shards(1);
    let cluster = cluster.set("keeper.grace=1s").set("storage.capacity=1GiB");
    // An attempt that was given up keeps its chunk for this long.
    let mut farm = Farm::on(cluster.set("keeper.abandon_after=20s").start(), |_| {}).await;
    save(&farm, 0..1, 1).await;
    let backup = back_up(&farm);
    save(&farm, 0..1, 2).await;
    wait_for_bytes(&farm.cluster, 2);
    let (names, body) =
        (Vec::from_iter((0..1000).map(|it| format!("{it:01000}"))), random_bytes(0, 1));
    for _ in 0..4 {
        for names in names.chunks(50) {
            futures::future::join_all(names.iter().map(|name| farm.put(name, &body))).await;
        }
    }
    farm.cluster.wait_status("most are collected", |it| it["chunks"].as_u64() < Some(2000));
    farm.cluster.recover(&["--backup", &backup]);
    assert_eq!(count(&mut farm, 0..1, 2).await, 1);
}

/// The first attempt commits, and its notes are taken back as if they had never arrived. The old copy
/// collects its bytes before it confirms the retry.
#[tokio::test(flavor = "multi_thread")]
async fn p1_a_retry_that_was_confirmed_after_the_first_attempts_collection_keeps_its_bytes() {
    let cluster = Cluster::builder().storage(3).catalog_shards(1).set("keeper.abandon_after=2s");
    let mut farm = Farm::on(cluster.start(), |_| {}).await;
    let put = async |farm: &Farm| {
        farm.client.put(BUCKET, "a", random_bytes(1, KIB), keyed("put")).await.unwrap()
    };
    let cluster = &farm.cluster;
    wait_for_snapshots(cluster);
    cluster.kill_all();
    let folders = cluster.names("storage").into_iter().map(|it| cluster.node(&it).data_dir);
    let files = folders.flat_map(|folder| ["notes-0", "notes-1"].map(|it| folder.join(it)));
    let notes = Vec::from_iter(files.map(|file| (fs::read(&file).unwrap(), file)));
    change_folders(cluster, 0, copy_aside);
    cluster.start_all();
    put(&farm).await;
    wait_for_bytes(cluster, KIB);

    cluster.kill_all();
    notes.iter().for_each(|(bytes, file)| fs::write(file, bytes).unwrap());
    change_folders(cluster, 0, exchange);
    cluster.start_all();
    cluster.wait_healthy();
    wait_for_bytes(cluster, 0);
    put(&farm).await;

    cluster.kill_all();
    cluster.names("catalog").iter().for_each(|it| exchange(&cluster.node(it).data_dir));
    cluster.recover(&[]);
    farm.client = connect(&farm.cluster, |_| {}).0;
    farm.assert_holds("a", &random_bytes(1, KIB)).await;
}
