//! Lost data is never reported as healthy, and the report names it (P1.h).

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::Child;
use std::time::Duration;

use futures::StreamExt;
use keelhaul_client::{CompleteOptions, Key};
use keelhaul_lab::folders::{copy_disk, put_back};
use keelhaul_lab::harness::{BUCKET, Harness, has_problem};
use keelhaul_lab::{Builder, Cluster, MIB, damage_every, files_under, random_bytes, wait_until};
use serde_json::Value;

/// Three storage nodes with some objects that have all their copies, and are not to be lost.
fn healthy_cluster(builder: Builder) -> Harness {
    let cluster = Harness::start(builder.storage(3));
    cluster.fill("kept", 100);
    cluster.wait_healthy();
    // The keeper has had time to note which disks there are.
    wait_until("the audit has run", || {
        cluster.keeper_metric(r#"passes_total{task="audit"}"#) > 2.0
    });
    cluster
}

/// Waits until the status names exactly these objects as lost. It may not be healthy meanwhile.
pub(crate) fn wait_lost(cluster: &Cluster, names: impl IntoIterator<Item = String>) {
    let expected: BTreeSet<_> = names.into_iter().collect();
    cluster.wait_status("the lost objects are named", |status| {
        assert_ne!(status["healthy"], true, "{status:#}");
        names_in(&status["lost_objects"]) == expected
    });
}

fn names_in(objects: &Value) -> BTreeSet<String> {
    let name = |object: &Value| {
        assert!(object["tenant"] == "default" && object["bucket"] == BUCKET, "{object}");
        object["name"].as_str().unwrap().to_owned()
    };
    objects.as_array().into_iter().flatten().map(name).collect()
}

fn numbered(prefix: &str, count: usize) -> impl Iterator<Item = String> {
    (0..count).map(move |n| format!("{prefix}/{n}"))
}

#[test]
fn p1_h_objects_lost_to_a_wiped_disk_and_an_old_one_are_named() {
    let cluster = healthy_cluster(Cluster::builder());
    let old = copy_disk(&cluster, "storage-1");
    cluster.kill("storage-0");
    cluster.fill("lost", 200);
    cluster.wipe("storage-2");
    put_back(&cluster, "storage-1", old);
    cluster.start_all();
    wait_lost(&cluster, numbered("lost", 200));

    // The finding outlives the keepers that made it, and ends with the objects.
    cluster.names("keeper").iter().for_each(|keeper| cluster.restart(keeper));
    wait_lost(&cluster, numbered("lost", 200));
    cluster.delete("lost");
    cluster.wait_healthy();
    cluster.verify();
}

/// Only some groups have all their members among the three, and the pass leaves out some others.
#[test]
fn p1_h_a_pass_over_the_groups_concerned_names_just_what_cannot_be_read() {
    let cluster = Harness::start(Cluster::builder().storage(6).catalog_shards(1));
    cluster.fill_with_bytes("some", 400);
    cluster.wait_healthy();
    let nodes = ["storage-0", "storage-1", "storage-2"];
    nodes.iter().for_each(|node| cluster.wipe(node));
    nodes.iter().for_each(|node| cluster.start_node(node));
    let status = cluster.wait_status("the audit has ended", |it| {
        it["audit_is_due"] == false
            && it["nodes"].as_array().is_some_and(|all| all.iter().all(|it| it["up"] == true))
    });
    let lost = names_in(&status["lost_objects"]);
    assert_eq!(status["lost_chunks"], lost.len());
    lost.iter().for_each(|name| cluster.forget(name));
    cluster.verify();
}

#[test]
fn p1_h_a_bucket_whose_losses_do_not_fit_in_the_list_is_not_said_to_have_none() {
    let cluster = healthy_cluster(Cluster::builder());
    let (client, runtime) = (&cluster.client, &cluster.runtime);
    runtime.block_on(client.create_bucket("later")).unwrap();
    let old = copy_disk(&cluster, "storage-1");
    cluster.kill("storage-0");
    cluster.fill_with_bytes(&"long".repeat(250), 100);
    runtime.block_on(client.put("later", "a", random_bytes(0, 1), Default::default())).unwrap();
    cluster.wipe("storage-2");
    put_back(&cluster, "storage-1", old);
    cluster.start_all();
    cluster.wait_status("all are lost", |it| it["lost_chunks"] == 101);
    assert!(runtime.block_on(client.bucket_standing("later", &[])).unwrap().lost_objects > 0);
}

#[test]
fn p1_h_a_lost_kept_version_is_not_blamed_on_the_current_one() {
    let cluster = Harness::start(Cluster::builder().storage(3));
    cluster.run(&["bucket", "set", &format!("kh://{BUCKET}"), "--keep-old=30d"]);
    cluster.wait_healthy();
    let old = copy_disk(&cluster, "storage-1");
    cluster.kill("storage-0");
    let file = cluster.dir().join("film");
    fs::write(&file, "a take").unwrap();
    let put = || cluster.run(&["cp", file.to_str().unwrap(), &format!("kh://{BUCKET}/film")]);
    put();
    cluster.wipe("storage-2");
    put_back(&cluster, "storage-1", old);
    cluster.start_all();
    let status = cluster.wait_status("it is lost", |it| it["lost_objects"][0]["name"] == "film");
    assert_eq!(status["lost_objects"][0]["spares_current"], Value::Null);
    put();
    cluster
        .wait_status("only the old one is", |it| it["lost_objects"][0]["spares_current"] == true);
}

#[test]
fn p1_h_objects_lost_to_a_wiped_disk_and_a_removed_node_are_named() {
    let cluster = healthy_cluster(Cluster::builder().set("keeper.dead_after=3s"));
    let dir = cluster.dir().to_str().unwrap();
    cluster.kill("storage-0");
    cluster.fill("lost", 200);
    cluster.wipe("storage-1");
    cluster.wipe("storage-2");
    cluster.start_node("storage-0");
    cluster.start_node("storage-1");
    cluster.run(&["cluster", "add", dir, "storage", "--no-wait"]);
    let remove = ["cluster", "remove", dir, "storage-2", "--give-up"];
    let said = String::from_utf8(cluster.command().args(remove).output().unwrap().stderr).unwrap();
    assert!(said.contains("on the disks of storage-0, storage-1,"), "{said}");
    cluster.run(&["cluster", "apply", dir, "--give-up=storage-0,storage-1"]);
    cluster.run(&remove);
    wait_lost(&cluster, numbered("lost", 200));
}

/// The silent node has the last copies, and its groups have moved on without it.
#[test]
fn p1_h_objects_that_a_silent_node_may_have_are_unreachable_and_not_lost() {
    let cluster = healthy_cluster(Cluster::builder().set("keeper.dead_after=3s"));
    cluster.kill("storage-0");
    cluster.fill("away", 50);
    cluster.kill("storage-1");
    cluster.wipe("storage-2");
    cluster.start_node("storage-0");
    cluster.start_node("storage-2");
    cluster.run(&["cluster", "add", cluster.dir().to_str().unwrap(), "storage", "--no-wait"]);
    let chunks_on = |node| cluster.metric(node, "keelhaul_storage_chunks");
    wait_until("its groups have moved", || {
        chunks_on("storage-2") >= 100.0 && chunks_on("storage-3") >= 100.0
    });
    let status = cluster.wait_status("the objects are named", |status| {
        assert!(status["healthy"] == false && status["lost_chunks"] == 0, "{status:#}");
        status["moving_groups"] == 0 && status["unreachable_chunks"] == 50
    });
    assert_eq!(names_in(&status["unreachable_objects"]), numbered("away", 50).collect());
    let audits = cluster.keeper_metric("audits_total");
    wait_until("a whole audit has followed", || {
        cluster.keeper_metric("audits_total") > audits + 1.0
    });
    assert_eq!(cluster.admin_status()["lost_chunks"], 0);

    cluster.start_node("storage-1");
    cluster.wait_healthy();
    cluster.verify();
}

/// Removes storage-1, which answers at first, and dies before any of its groups has moved.
/// The other two old nodes are down until then. Gives the command, which is still running.
fn remove_a_node_that_dies_in_mid_drain(cluster: &Harness) -> Child {
    cluster.run(&["cluster", "add", cluster.dir().to_str().unwrap(), "storage", "--no-wait"]);
    let mut command = cluster.command();
    let removal = command.args(["cluster", "remove"]).arg(cluster.dir()).arg("storage-1").spawn();
    cluster.wait_status("it drains", |status| status.to_string().contains("storage-1 drains"));
    let rounds = || cluster.keeper_metric(r#"passes_total{task="place"}"#);
    let before = rounds();
    wait_until("it has answered since, and so is not given up", || rounds() > before + 3.0);
    cluster.kill("storage-1");
    cluster.start_node("storage-0");
    cluster.start_node("storage-2");
    removal.unwrap()
}

fn wait_removed(cluster: &Harness, mut removal: Child) {
    wait_until("the removal has ended", || removal.try_wait().unwrap().is_some());
    assert!(removal.wait().unwrap().success());
    cluster.wait_healthy();
    cluster.verify();
}

#[test]
fn p1_c_a_node_that_dies_in_mid_drain_with_the_last_copies_is_not_removed() {
    let cluster = healthy_cluster(Cluster::builder().set("keeper.dead_after=3s"));
    cluster.kill("storage-0");
    cluster.fill("away", 50);
    cluster.wipe("storage-2");
    let mut removal = remove_a_node_that_dies_in_mid_drain(&cluster);
    let mut wait_for_it = |what, condition: &dyn Fn(&Value) -> bool| {
        cluster.wait_status(what, |status| {
            assert!(removal.try_wait().unwrap().is_none(), "it was removed: {status:#}");
            condition(status)
        })
    };
    wait_for_it("its groups have moved on without it", &|status| {
        // A keeper that loses the lead does not count the copies that were under way.
        let nodes = status["nodes"].as_array().into_iter().flatten();
        let has_copied = nodes.filter_map(|it| it["chunks"].as_u64()).sum::<u64>() >= 300;
        has_copied && status["moving_groups"] == 0 && status["unreachable_chunks"] == 50
    });
    let audits = cluster.keeper_metric("audits_total");
    wait_for_it("a whole audit has followed", &|_| {
        cluster.keeper_metric("audits_total") > audits + 1.0
    });

    // The removal may stop it again before it has caught up.
    cluster.try_start_node("storage-1");
    wait_removed(&cluster, removal);
}

#[test]
fn p1_c_a_node_that_dies_in_mid_drain_with_nothing_that_is_needed_is_removed() {
    let cluster = healthy_cluster(Cluster::builder().set("keeper.dead_after=3s"));
    cluster.kill("storage-0");
    cluster.kill("storage-2");
    wait_removed(&cluster, remove_a_node_that_dies_in_mid_drain(&cluster));
}

/// The upload can still be completed, and its object then has a manifest that is not lost.
#[test]
fn p1_h_a_lost_part_is_named_before_and_after_its_upload_is_completed() {
    let cluster = healthy_cluster(Cluster::builder());
    let upload = cluster.client.create_multipart(BUCKET, "film", Default::default());
    let upload = cluster.runtime.block_on(upload).unwrap();
    let send = |numbers: std::ops::RangeInclusive<u32>| -> Vec<_> {
        let parts = numbers.map(|n| upload.put_part(n, random_bytes(n.into(), 100), None));
        let parts = futures::stream::iter(parts).buffered(16).map(Result::unwrap);
        cluster.runtime.block_on(parts.collect())
    };
    cluster.kill("storage-0");
    let mut parts = send(1..=1);
    cluster.wipe("storage-1");
    cluster.wipe("storage-2");
    cluster.start_all();
    wait_lost(&cluster, ["film".to_owned()]);

    parts.extend(send(2..=200));
    send(1..=1);
    cluster.wait_healthy();

    // Only a loss that is not known yet can be completed.
    cluster.stop_repair();
    cluster.kill("storage-0");
    send(1..=1);
    cluster.wipe("storage-1");
    cluster.wipe("storage-2");
    cluster.launch(&cluster.names("storage"));
    wait_until("it is completed", || {
        let options = CompleteOptions { key: Some(Key::new("film")), ..Default::default() };
        cluster.runtime.block_on(upload.complete(&parts, options)).is_ok()
    });
    cluster.start_all();
    let passes = || cluster.keeper_metric("audits_total");
    let before = passes();
    wait_until("a whole audit has seen the object", || passes() >= before + 2.0);
    wait_lost(&cluster, ["film".to_owned()]);
}

#[test]
fn p1_h_a_loss_is_found_though_no_node_has_restarted() {
    let cluster = healthy_cluster(Cluster::builder().set("storage.scrub_pause=1s"));
    let bytes = random_bytes(7, MIB);
    let put = cluster.client.put(BUCKET, "master", bytes.clone(), Default::default());
    cluster.runtime.block_on(put).unwrap();
    cluster.wait_healthy();

    // The same block on each node, with no chance for repair in between.
    let (nodes, target) = (cluster.names("storage"), &bytes[200_000..][..32]);
    let find = |node: &String| {
        files_under(&cluster.node(node).data_dir).into_iter().find_map(|path| {
            let at = fs::read(&path)
                .unwrap_or_default()
                .windows(32)
                .position(|bytes| bytes == target)?;
            Some((fs::File::options().write(true).open(path).unwrap(), at))
        })
    };
    let places: Vec<_> = nodes.iter().map(|node| find(node).expect("the bytes")).collect();
    for (file, at) in &places {
        file.write_at(&[!target[0]], *at as u64).unwrap();
    }
    cluster.wait_status("the scrubber has found it", |status| status["healthy"] == false);
    wait_lost(&cluster, ["master".to_owned()]);
}

/// Saves an object, and gives what damages all its copies.
pub(crate) fn save_master(cluster: &Harness) -> impl FnOnce() {
    let bytes = random_bytes(7, 5000);
    let put = cluster.client.put(BUCKET, "master", bytes.clone(), Default::default());
    cluster.runtime.block_on(put).unwrap();
    cluster.wait_healthy();
    move || {
        let (nodes, target) = (cluster.names("storage"), &bytes[1000..][..32]);
        for path in nodes.iter().flat_map(|node| files_under(&cluster.node(node).data_dir)) {
            if let Some(at) =
                fs::read(&path).unwrap_or_default().windows(32).position(|it| it == target)
            {
                let file = fs::File::options().write(true).open(path).unwrap();
                file.write_at(&[!target[0]], at as u64).unwrap();
            }
        }
    }
}

#[test]
fn p1_h_disks_that_have_lain_unread_for_a_scrub_period_are_read_before_they_are_healthy() {
    let builder = Cluster::builder().set("storage.scrub_period=2s");
    let cluster = healthy_cluster(builder.set("storage.scrub_pause=1s"));
    let damage = save_master(&cluster);
    cluster.wait_status("each disk has been scrubbed", |status| {
        let mut nodes = status["nodes"].as_array().into_iter().flatten();
        nodes.all(|it| it["role"] != "storage" || it["scrubbed_ms"].is_u64())
    });
    let dir = &cluster.dir().to_string_lossy();
    cluster.run(&["cluster", "down", dir]);
    damage();
    std::thread::sleep(std::time::Duration::from_secs(3));
    cluster.run(&["cluster", "up", dir, "--detach", "--set", "storage.scrub_pause=1h"]);
    cluster.wait_status("the loss is found", |status| {
        assert_eq!(status["healthy"], false);
        status["lost_objects"].to_string().contains("master")
    });
}

#[test]
fn p1_h_a_lost_object_that_shared_its_bytes_is_not_listed_once_it_is_deleted() {
    let cluster = Harness::start(
        Cluster::builder().storage(3).set("keeper.grace=1h").set("storage.scrub_pause=1s"),
    );
    let (damage, url) = (save_master(&cluster), &format!("kh://{BUCKET}/master"));
    cluster.run(&["set", url, "--content-type=a/b"]);
    damage();
    cluster.wait_status("it is lost", |it| it["lost_objects"][0]["name"] == "master");
    cluster.run(&["rm", url]);
    cluster.wait_status("nothing is lost", |it| it["lost_chunks"] == 0);
}

#[test]
fn p1_h_a_known_loss_outlasts_a_restart_of_the_storage_nodes() {
    let cluster = healthy_cluster(Cluster::builder().set("storage.scrub_rate=0B/s"));
    let (nodes, damage) = (cluster.names("storage"), save_master(&cluster));
    damage();
    let mut read = cluster.command();
    read.args(["cat", &format!("kh://{BUCKET}/master"), "--timeout=2s"]);
    assert!(!read.output().unwrap().status.success());
    wait_lost(&cluster, ["master".to_owned()]);

    nodes.iter().for_each(|node| cluster.terminate(node));
    cluster.start_all();
    let status = cluster.wait_status("the new processes have been audited", |status| {
        status["unreachable_chunks"] == 0 && !has_problem(status, "the audit")
    });
    assert_eq!(names_in(&status["lost_objects"]), ["master".to_owned()].into(), "{status:#}");
}

/// The comparison of copies must show it, since a large store's audit takes days to come by.
#[test]
fn p1_h_damage_to_an_only_copy_counts_as_soon_as_it_is_found() {
    let server = Cluster::builder().set("storage.scrub_pause=1s").serve();
    let file = server.dir().join("master");
    let bytes = random_bytes(7, MIB);
    fs::write(&file, &bytes).unwrap();
    server.run(&["mb", "kh://media"]);
    server.run(&["cp", file.to_str().unwrap(), "kh://media/master"]);
    fs::remove_file(file).unwrap();
    server.wait_healthy();

    let target = &bytes[200_000..][..32];
    let find = |path: PathBuf| {
        let at = fs::read(&path).ok()?.windows(32).position(|bytes| bytes == target)?;
        Some((fs::File::options().write(true).open(path).unwrap(), at))
    };
    let (file, at) = files_under(server.dir()).into_iter().find_map(find).expect("the bytes");
    file.write_at(&[!target[0]], at as u64).unwrap();
    let status = server.wait_status("the scrubber has found it", |status| {
        status["nodes"].as_array().into_iter().flatten().any(|node| node["damaged_chunks"] == 1)
    });
    assert!(has_problem(&status, "short of copies"), "{status:#}");
}

#[test]
fn p1_h_it_is_not_healthy_after_a_restart_until_the_audit_ends_nor_when_audits_stall() {
    let points = tempfile::tempdir().unwrap();
    let builder = Cluster::builder().env("KEELHAUL_CRASH_POINTS", points.path().to_str().unwrap());
    let cluster = healthy_cluster(builder);
    let hold = points.path().join("AuditBegun");
    fs::write(&hold, "").unwrap();
    cluster.wait_status("the audit is overdue", |status| has_problem(status, "audit is stuck"));
    cluster.restart("storage-1");
    let status = cluster.admin_status();
    assert!(has_problem(&status, "storage-1 has started"), "{status:#}");
    fs::remove_file(hold).unwrap();
    cluster.wait_healthy();
}

#[test]
fn p1_h_it_is_not_healthy_while_no_keeper_leads() {
    let cluster = healthy_cluster(Cluster::builder());
    // A killed leader has not resigned, so for some seconds every node is up and none leads.
    cluster.restart(cluster.keepers().0);
    cluster.wait_healthy();
    assert_eq!(cluster.keeper_metric("leading"), 1.0);
}

#[test]
fn p1_h_admin_status_fails_when_it_is_not_healthy_and_still_prints_the_report() {
    let cluster = healthy_cluster(Cluster::builder());
    cluster.run(&["admin", "status"]);
    cluster.kill("storage-0");
    for arguments in [&["admin", "status"][..], &["admin", "status", "--json"]] {
        let output = cluster.command().args(arguments).output().unwrap();
        assert_eq!(output.status.code(), Some(1));
        assert!(String::from_utf8(output.stdout).unwrap().contains("storage-0: "));
    }
}

/// The keepers are what frees a full shard, so they must be able to take office in one.
#[test]
fn p1_h_a_keeper_takes_office_and_collects_while_the_root_shard_is_full() {
    let builder = Cluster::builder().catalog_shards(1).set("keeper.grace=1s");
    let cluster = healthy_cluster(builder);
    let (dir, members) = (cluster.dir().to_str().unwrap(), cluster.names("catalog"));
    cluster.names("keeper").iter().chain(&members).for_each(|node| cluster.kill(node));
    cluster.run(&["cluster", "up", dir, "--detach", "--set", "catalog.quota=1B"]);
    let impatient = cluster.client.with_timeout(Duration::from_secs(1));
    wait_until("the shard refuses new objects", || {
        let put = impatient.put(BUCKET, "kept/empty", random_bytes(0, 0), Default::default());
        cluster.runtime.block_on(put).is_err_and(|error| error.to_string().contains("nearly full"))
    });
    let status = cluster.wait_status("it says so", |status| has_problem(status, "shard 0 is full"));
    assert!(status["shards"][0]["members_full"].as_u64() >= Some(2), "{status:#}");

    cluster.kill(cluster.keepers().0);
    wait_until("the other keeper leads", || cluster.keeper_metric("leading") == 1.0);
    cluster.start_all();
    cluster.delete("kept");
    cluster.wait_exact();
}

/// Deletes the first storage nodes from the topology, and gives them up.
fn begin_to_remove(cluster: &Harness, count: usize) {
    let path = cluster.dir().join("roster.json");
    let mut roster: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    roster["revision"] = 2.into();
    let names = Vec::from_iter((0..count).map(|n| format!("storage-{n}")));
    roster["storage"].as_object_mut().unwrap().retain(|name, _| !names.contains(name));
    fs::write(path, roster.to_string()).unwrap();
    let dir = cluster.dir().to_str().unwrap();
    cluster.run(&["admin", "apply", dir, "--no-wait", "--give-up", &names.join(",")]);
}

fn is_settled(status: &Value) -> bool {
    status["changes"].as_array().is_some_and(Vec::is_empty)
}

#[test]
fn damaged_last_copies_do_not_keep_nodes_that_were_given_up() {
    let cluster = Harness::start(Cluster::builder().storage(5).set("keeper.dead_after=3s"));
    let body = random_bytes(7, 2000);
    for name in numbered("lost", 60) {
        let put = cluster.client.put(BUCKET, &name, body.clone(), Default::default());
        cluster.runtime.block_on(put).unwrap();
    }
    cluster.wait_healthy();
    for node in cluster.names("storage") {
        damage_every(&cluster.node(&node).data_dir, &body[1000..1032]);
    }
    (0..2).for_each(|n| cluster.kill(&format!("storage-{n}")));
    begin_to_remove(&cluster, 2);
    cluster.wait_status("they have gone", |it| is_settled(it) && it["lost_chunks"] != 0);
}

#[test]
fn p1_c_several_dead_nodes_can_be_removed_and_what_only_they_had_is_named() {
    let cluster =
        Harness::start_unhedged(Cluster::builder().storage(6).set("keeper.dead_after=3s"));
    cluster.fill("objects", 200);
    cluster.wait_healthy();
    // Each object is one chunk, and a put that was tried twice leaves one more.
    let chunks = || cluster.admin_status()["chunks"].as_u64().unwrap() as usize;
    let all = chunks();
    (0..3).for_each(|n| cluster.kill(&format!("storage-{n}")));
    let left = chunks();
    begin_to_remove(&cluster, 3);
    let status = cluster.wait_status("they have gone, and the rest is audited", |status| {
        is_settled(status) && status["unreachable_chunks"] == 0 && !has_problem(status, "the audit")
    });
    let lost = names_in(&status["lost_objects"]);
    assert!((200usize.saturating_sub(left)..=all - left).contains(&lost.len()), "{status:#}");
    lost.iter().for_each(|name| cluster.forget(name));
    cluster.wait_healthy();
    cluster.verify();
}
