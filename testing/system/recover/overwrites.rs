//! A catalog that goes back to before an overwrite, after the old bytes have been collected.

use std::fs;

use futures::future::join_all;
use keelhaul_client::{Condition, ErrorKind, Key, PutOptions, SetOptions};
use keelhaul_lab::farm::{BUCKET, Farm, connect, keyed};
use keelhaul_lab::folders::{change_folders, copy_aside, exchange};
use keelhaul_lab::{Cluster, KIB, MIB, random_bytes};

use crate::restores::{back_up, farm};
use crate::{count, members, save, snapshot};

fn wait_for_bytes(farm: &Farm, bytes: usize) {
    farm.cluster
        .wait_status("the rest is collected", |it| it["bytes"] == bytes && it["healthy"] == true);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_overwrite_is_found_again_and_a_refused_one_is_not() {
    let mut farm = farm(1).await;
    let first = async |farm: &Farm| {
        farm.client.put(BUCKET, "a", random_bytes(1, KIB), keyed("first")).await.unwrap()
    };
    first(&farm).await;
    farm.put("b", &random_bytes(2, KIB)).await;
    save(&farm, 0..300, 10).await;
    let put_back = snapshot(&farm.cluster, 0);

    save(&farm, 0..300, 20).await;
    farm.put("a", &random_bytes(3, KIB)).await;
    wait_for_bytes(&farm, 6000 + 2 * KIB);
    let last = async |farm: &Farm| {
        farm.client.put(BUCKET, "a", random_bytes(4, MIB), keyed("last")).await.unwrap()
    };
    // So that the record which the keeper finds no longer holds that key's result.
    let keepers = farm.cluster.names("keeper");
    keepers.iter().for_each(|it| farm.cluster.pause(it));
    let written = last(&farm).await;
    let typed = SetOptions { content_type: Some("a/b".into()), ..Default::default() };
    farm.client.set(BUCKET, "a", typed).await.unwrap();
    keepers.iter().for_each(|it| farm.cluster.resume(it));
    for name in ["a", "b"] {
        let options = PutOptions { condition: Some(Condition::Absent), ..Default::default() };
        let refused = farm.client.put(BUCKET, name, random_bytes(5, KIB), options).await;
        assert_eq!(refused.unwrap_err().kind(), ErrorKind::ConditionFailed);
    }
    wait_for_bytes(&farm, 6000 + MIB + KIB);
    put_back(&farm.cluster);
    farm.cluster.wipe("storage-0");

    farm.cluster.recover(&[]);
    farm.client = connect(&farm.cluster, |_| {}).0;
    first(&farm).await;
    assert_eq!(last(&farm).await.version, written.version, "it was applied again");
    farm.assert_holds("a", &random_bytes(4, MIB)).await;
    farm.assert_holds("b", &random_bytes(2, KIB)).await;
    assert_eq!(count(&mut farm, 0..300, 20).await, 300);
    farm.cluster.wait_healthy();
}

/// In the backup, an old version owns the chunks that the successor has come to have too.
#[tokio::test(flavor = "multi_thread")]
async fn a_restore_takes_a_successor_only_where_bytes_are_gone_and_it_may_share_an_old_versions() {
    let mut farm = farm(1).await;
    farm.client.set_versioning(BUCKET, |it| it.keep_ms = u64::MAX).await.unwrap();
    let (names, mut ids) = (["undone", "uncovered", "kept"], Vec::new());
    let [old, new] = [1, 2].map(|n| random_bytes(n, KIB));
    for name in names {
        ids.push([farm.put(name, &old).await.version, farm.put(name, &new).await.version]);
    }
    let backup = back_up(&farm);

    let undo = SetOptions { version_id: Some(ids[0][0]), ..Default::default() };
    farm.client.set(BUCKET, "undone", undo).await.unwrap();
    let passing = farm.put("kept", &old).await.version;
    farm.put("kept", &old).await;
    for (name, id) in names.into_iter().zip([ids[0][1], ids[1][1], passing]) {
        farm.client.remove_version(BUCKET, name, id, None).await.unwrap();
    }
    wait_for_bytes(&farm, 5 * KIB);
    farm.cluster.kill_all();
    members(&farm.cluster, 0).iter().for_each(|name| farm.cluster.wipe(name));

    farm.cluster.recover(&["--backup", &backup]);
    farm.client = connect(&farm.cluster, |_| {}).0;
    farm.assert_holds("undone", &old).await;
    farm.cluster.wait_healthy();
    farm.admin(&["resume-collection"]);
    farm.client.remove_version(BUCKET, "undone", ids[0][0], None).await.unwrap();
    farm.client.remove_version(BUCKET, "kept", ids[2][0], None).await.unwrap();
    wait_for_bytes(&farm, 4 * KIB);
    for (name, body) in names.into_iter().zip([&old, &old, &new]) {
        farm.assert_holds(name, body).await;
    }
}

/// Each receipt repeats its name, so these names' successions fill more than a storage node takes at once.
#[tokio::test(flavor = "multi_thread")]
async fn long_names_with_many_receipts_are_collected_and_their_overwrites_found_again() {
    let mut farm = farm(1).await;
    farm.client.set_versioning(BUCKET, |it| it.keep_ms = u64::MAX).await.unwrap();
    let names = Vec::from_iter((0..100).map(|number| format!("{number:01024}")));
    let (old, new) = (random_bytes(1, 10), random_bytes(2, 20));
    let firsts = join_all(names.iter().map(|name| farm.put(name, &old))).await;
    let backup = back_up(&farm);

    let replace = async |name: &String| {
        farm.client.put(BUCKET, name, new.clone(), keyed("put")).await.unwrap();
        for number in 0..32 {
            let (key, content_type) = (Some(Key::new(number.to_string())), Some("a/b".into()));
            let options = SetOptions { key, content_type, ..Default::default() };
            farm.client.set(BUCKET, name, options).await.unwrap();
        }
    };
    join_all(names.iter().map(replace)).await;
    // So that one pass finds them all.
    farm.cluster.names("keeper").iter().for_each(|it| farm.cluster.kill(it));
    for (name, first) in names.iter().zip(firsts) {
        farm.client.remove_version(BUCKET, name, first.version, None).await.unwrap();
    }
    farm.cluster.start_all();
    wait_for_bytes(&farm, names.len() * new.len());

    farm.cluster.recover(&["--backup", &backup]);
    farm.client = connect(&farm.cluster, |_| {}).0;
    for name in &names {
        farm.assert_holds(name, &new).await;
    }
}

/// The first attempt commits. Its notes are taken back, as if they had never arrived.
#[tokio::test(flavor = "multi_thread")]
async fn p1_a_retry_that_an_old_copy_has_confirmed_keeps_its_bytes_if_the_first_attempt_is_salvaged()
 {
    let cluster = Cluster::builder().storage(3).catalog_shards(1).set("keeper.abandon_after=2s");
    let mut farm = Farm::on(cluster.start(), |_| {}).await;
    let put = async |farm: &Farm| {
        farm.client.put(BUCKET, "a", random_bytes(1, KIB), keyed("put")).await.unwrap()
    };
    let cluster = &farm.cluster;
    cluster.kill_all();
    let storage = cluster.names("storage");
    let files = storage
        .iter()
        .flat_map(|node| ["notes-0", "notes-1"].map(|it| cluster.node(node).data_dir.join(it)));
    let notes = Vec::from_iter(files.map(|file| (fs::read(&file).unwrap(), file)));
    change_folders(cluster, 0, copy_aside);
    cluster.start_all();
    put(&farm).await;

    cluster.kill_all();
    notes.iter().for_each(|(bytes, file)| fs::write(file, bytes).unwrap());
    change_folders(cluster, 0, exchange);
    cluster.launch(&[storage, cluster.names("gateway")].concat());
    put(&farm).await;
    farm.put("later", &random_bytes(2, 10)).await;
    cluster.start_all();
    wait_for_bytes(&farm, KIB + 10);

    change_folders(cluster, 0, exchange);
    cluster.recover(&[]);
    farm.client = connect(&farm.cluster, |_| {}).0;
    farm.assert_holds("a", &random_bytes(1, KIB)).await;
    farm.put("a", &random_bytes(3, KIB)).await;
    put(&farm).await;
    farm.assert_holds("a", &random_bytes(3, KIB)).await;
    farm.cluster.wait_healthy();
}

#[tokio::test(flavor = "multi_thread")]
async fn successors_are_found_though_every_storage_node_has_been_replaced_since() {
    let cluster =
        Cluster::builder().gateways(1).storage(3).catalog_shards(1).set("keeper.grace=1s");
    // The old nodes, which are all that the backup's map has, must not be waited for.
    let mut farm = Farm::on(cluster.set("keeper.dead_after=1h").start(), |_| {}).await;
    save(&farm, 0..20, 10).await;
    let backup = back_up(&farm);
    save(&farm, 0..20, 20).await;
    wait_for_bytes(&farm, 400);
    farm.cluster.run(&["cluster", "add", farm.dir(), "storage", "--count=3"]);
    for node in ["storage-0", "storage-1", "storage-2"] {
        farm.cluster.run(&["cluster", "remove", farm.dir(), node]);
    }
    farm.cluster.recover(&["--backup", &backup]);
    farm.cluster.wait_healthy();
    assert_eq!(count(&mut farm, 0..20, 20).await, 20);
}

#[tokio::test(flavor = "multi_thread")]
async fn successors_are_found_though_every_disk_has_been_emptied_in_turn() {
    let mut farm = farm(1).await;
    save(&farm, 0..20, 10).await;
    let backup = back_up(&farm);
    save(&farm, 0..20, 20).await;
    wait_for_bytes(&farm, 400);
    for node in farm.cluster.names("storage") {
        farm.cluster.wipe(&node);
        farm.cluster.start_node(&node);
        farm.cluster.wait_healthy();
    }
    farm.cluster.recover(&["--backup", &backup]);
    farm.client = connect(&farm.cluster, |_| {}).0;
    assert_eq!(count(&mut farm, 0..20, 20).await, 20);
}

/// Each object has so many parts that its record names little but a manifest.
#[tokio::test(flavor = "multi_thread")]
async fn a_manifest_on_a_node_that_missed_its_collection_does_not_pass_for_its_object() {
    let cluster =
        Cluster::builder().gateways(1).storage(6).catalog_shards(1).set("keeper.grace=1s");
    let mut farm = Farm::on(cluster.start(), |_| {}).await;
    let (part, new) = (random_bytes(1, 300 * KIB), random_bytes(2, 10));
    let names = Vec::from_iter((0..10).map(|it| format!("film-{it}")));
    for name in &names {
        let upload = farm.client.create_multipart(BUCKET, name, Default::default()).await.unwrap();
        let parts = (1..=65).map(async |n| upload.put_part(n, part.clone(), None).await.unwrap());
        upload.complete(&join_all(parts).await, Default::default()).await.unwrap();
    }
    farm.cluster.wait_healthy();
    let backup = back_up(&farm);

    farm.cluster.kill("storage-3");
    let (kept, collected) = names.split_last().unwrap();
    join_all(collected.iter().map(|name| farm.put(name, &new))).await;
    farm.cluster.wait_status("the other nodes have only the last film", |status| {
        let nodes = status["nodes"].as_array().unwrap().iter().filter(|it| it["up"] == true);
        nodes.filter_map(|it| it["live_bytes"].as_u64()).sum::<u64>() < 3 * 66 * part.len() as u64
    });
    farm.cluster.stop_repair();
    farm.put(kept, &new).await;

    farm.cluster.recover(&["--backup", &backup]);
    farm.client = connect(&farm.cluster, |_| {}).0;
    let old = part.repeat(65);
    for name in collected {
        let body = farm.read(name).await.unwrap();
        assert!(body == new || body == old, "{name}");
    }
    farm.assert_holds(kept, &old).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_from_before_a_cluster_grew_gives_no_group_another_scheme() {
    let cluster = Cluster::builder().gateways(1).storage(4).catalog_shards(1);
    // The objects that the first restore undoes keep their chunks for this long.
    let cluster = cluster.set("keeper.abandon_after=20s");
    let mut farm = Farm::on(cluster.set("keeper.grace=1s").start(), |_| {}).await;
    save(&farm, 0..60, 10).await;
    let first = format!("{}/first", farm.dir());
    fs::rename(back_up(&farm), &first).unwrap();
    farm.cluster.run(&["cluster", "add", farm.dir(), "storage", "--count=3"]);
    farm.cluster.wait_status("it has grown", |it| it["scheme"] == "4+2" && it["healthy"] == true);
    save(&farm, 60..120, 10).await;
    let second = back_up(&farm);

    farm.cluster.recover(&["--backup", &first]);
    farm.cluster.wait_healthy();
    farm.admin(&["resume-collection"]);
    farm.client = connect(&farm.cluster, |_| {}).0;
    save(&farm, 0..60, 20).await;
    wait_for_bytes(&farm, 60 * 20);
    farm.cluster.recover(&["--backup", &second]);
    assert_eq!(count(&mut farm, 0..60, 20).await, 60);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_leaves_no_version_that_nothing_would_free() {
    let mut farm = farm(1).await;
    farm.client.create_bucket("vault").await.unwrap();
    save(&farm, 0..1, 10).await;
    let backup = back_up(&farm);
    save(&farm, 0..1, 20).await;
    wait_for_bytes(&farm, 20);
    farm.cluster.run(&["bucket", "set", "kh://farm", "--keep-old=1d"]);
    farm.cluster.run(&["bucket", "set", "kh://vault", "--keep-old=1s", "--lock"]);
    save(&farm, 0..1, 30).await;

    farm.cluster.recover(&["--backup", &backup]);
    assert_eq!(count(&mut farm, 0..1, 30).await, 1);
    farm.cluster.run(&["rm", "kh://farm/0"]);
    assert_eq!(farm.cluster.run(&["ls", "--versions", "kh://farm"]), "");
    farm.cluster.wait_healthy();
    farm.admin(&["resume-collection"]);
    for take in 0..2 {
        farm.client.put("vault", "film", random_bytes(take, 1), Default::default()).await.unwrap();
    }
    keelhaul_lab::wait_until("the old take has gone", || {
        farm.cluster.run(&["ls", "--versions", "kh://vault"]).lines().count() == 1
    });
}
