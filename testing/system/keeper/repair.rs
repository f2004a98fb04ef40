//! Back to three copies, whatever took one away.

use std::fs;
use std::os::unix::fs::FileExt;

use keelhaul_lab::harness::{BUCKET, Harness, is_whole};
use keelhaul_lab::{Cluster, MIB, files_under, random_bytes, wait_until};
use serde_json::Value;

#[test]
fn p1_b_every_storage_node_can_be_wiped_in_turn_under_load() {
    let cluster = Harness::start(Cluster::builder());
    cluster.fill("before", 200);
    cluster.under_load(|| {
        for node in cluster.names("storage") {
            cluster.wipe(&node);
            cluster.start_node(&node);
            cluster.wait_healthy();
        }
    });
    cluster.verify();
}

#[test]
fn p1_c_a_write_accepted_while_a_node_is_down_gets_its_third_copy() {
    let cluster = Harness::start(Cluster::builder().storage(3));
    cluster.kill("storage-0");
    cluster.fill("two-copies", 100);
    // An upload that finds a node dead goes on in a new chunk, so there may be more than 100.
    let status = cluster.admin_status();
    assert!(status["chunks"].as_u64() >= Some(100), "{status:#}");
    assert_eq!(status["under_replicated_chunks"], status["chunks"]);

    cluster.start_node("storage-0");
    cluster.wait_healthy();
    cluster.wipe("storage-1");
    cluster.wipe("storage-2");
    cluster.verify();
}

#[test]
fn p1_c_a_dead_nodes_groups_move_although_the_keeper_dies_halfway() {
    let builder = Cluster::builder().set("keeper.dead_after=3s").set("keeper.repair_rate=4MB/s");
    let cluster = Harness::start_unhedged(builder);
    cluster.fill("before", 500);
    let (leader, _) = cluster.keepers();
    cluster.wipe("storage-0");
    wait_until("copying has begun", || cluster.keeper_metric("repaired_chunks_total") > 0.0);
    cluster.kill(leader);
    assert!(!is_whole(&cluster.admin_status()), "the moves were meant to be cut short");

    cluster.fill("during", 100);
    cluster.wait_status("the moves have ended", is_whole);
    // Three nodes are left, so each must now have everything.
    cluster.wipe("storage-1");
    cluster.wipe("storage-2");
    cluster.verify();
}

#[test]
fn a_node_that_takes_longer_than_dead_after_to_start_holds_up_no_repair() {
    let cluster = Harness::start(Cluster::builder().set("keeper.dead_after=6s"));
    cluster.fill("before", 100);
    cluster.wait_healthy();
    // So slow a disk needs minutes to read its segments, though each read is soon over.
    let config = cluster.dir().join("nodes/storage-0/config.toml");
    let usual = fs::read_to_string(&config).unwrap();
    fs::write(&config, format!("throttle.operations = 4\n{usual}")).unwrap();
    let data_dir = cluster.node("storage-0").data_dir;
    for number in 1000..1300 {
        fs::write(data_dir.join(format!("{number:010}.small")), [0; 4096]).unwrap();
    }
    cluster.kill("storage-0");
    cluster.launch(&["storage-0"]);
    cluster.wait_status("it is repaired while it says that it is starting", |status| {
        is_whole(status) && status["problems"].to_string().contains("this node is starting")
    });
    assert!(!cluster.node("storage-0").is_ready());

    fs::write(&config, usual).unwrap();
    cluster.kill("storage-0");
    cluster.start_node("storage-0");
    cluster.wait_healthy();
    cluster.verify();
}

#[test]
fn p1_b_a_node_that_was_given_up_for_dead_gets_its_share_back() {
    let builder = Cluster::builder().set("keeper.dead_after=3s").set("keeper.abandon_after=20s");
    let cluster = Harness::start_unhedged(builder);
    cluster.fill("before", 300);
    cluster.under_load(|| {
        cluster.pause("storage-0");
        wait_until("moves have begun", || cluster.keeper_metric("repaired_chunks_total") > 0.0);
        cluster.wait_status("they have ended", |status| status["moving_groups"] == 0);
        cluster.resume("storage-0");
    });
    cluster.wait_status("every node holds a fair share", |status| {
        let nodes = status["nodes"].as_array().into_iter().flatten();
        let counts: Vec<_> = nodes.filter_map(|node| node["chunks"].as_u64()).collect();
        let all = status["chunks"].as_u64().unwrap_or(0);
        // Each is in three quarters of the groups, and has dropped what it had of the others.
        status["healthy"] == true
            && is_whole(status)
            && counts.iter().sum::<u64>() == 3 * all
            && counts.iter().all(|&count| count > all / 2 && count < all)
    });
    cluster.wipe("storage-2");
    cluster.wipe("storage-3");
    cluster.verify();
}

#[test]
fn a_drained_node_hands_everything_over_while_clients_write() {
    let cluster = Harness::start(Cluster::builder());
    cluster.fill("before", 200);
    cluster.under_load(|| {
        cluster.names("keeper").iter().for_each(|keeper| cluster.terminate(keeper));
        let drain = "--set=keeper.roster.storage.storage-0.drain=true";
        cluster.run(&["cluster", "up", cluster.dir().to_str().unwrap(), "--detach", drain]);
        cluster.wait_status("it is empty", |it| is_whole(it) && is_empty(it, "storage-0"));
    });
    cluster.wait_healthy();
    ["storage-0", "storage-1", "storage-2"].iter().for_each(|node| cluster.wipe(node));
    cluster.verify();
}

#[test]
fn p4_h_a_paused_leader_that_wakes_in_mid_move_does_no_harm() {
    let settings = ["keeper.dead_after=3s", "keeper.repair_rate=4MB/s", "keeper.grace=1s"];
    let cluster =
        Harness::start_unhedged(settings.iter().fold(Cluster::builder(), |b, s| b.set(s)));
    cluster.fill("kept", 300);
    cluster.fill("deleted", 100);
    let (leader, standby) = cluster.keepers();
    cluster.kill("storage-0");
    wait_until("copying has begun", || cluster.keeper_metric("repaired_chunks_total") > 0.0);
    cluster.pause(leader);

    // Meanwhile the world moves on: the node that it is emptying becomes a member again, and the
    // chunks that it is copying become garbage.
    wait_until("the standby leads", || cluster.metric(standby, "keelhaul_keeper_leading") == 1.0);
    cluster.delete("deleted");
    cluster.start_node("storage-0");
    cluster.fill("later", 100);
    cluster.wait_status("the moves have ended", is_whole);

    cluster.resume(leader);
    wait_until("it steps down", || cluster.metric(leader, "keelhaul_keeper_leading") == 0.0);
    cluster.wait_healthy();
    cluster.wipe("storage-1");
    cluster.wipe("storage-2");
    cluster.verify();
}

#[test]
fn p4_f_damaged_copies_are_mended_even_when_no_copy_is_whole() {
    let cluster = Harness::start(Cluster::builder().storage(3).set("storage.scrub_pause=1s"));
    let bytes = random_bytes(7, MIB);
    let put = cluster.client.put(BUCKET, "master", bytes.clone(), Default::default());
    cluster.runtime.block_on(put).unwrap();
    cluster.record("master", 7, MIB);
    cluster.wait_healthy();

    // A different block on each node, while it is down and so has nothing cached.
    for (n, node) in cluster.names("storage").iter().enumerate() {
        cluster.terminate(node);
        let target = &bytes[(n + 1) * 200_000..][..32];
        let found = files_under(&cluster.node(node).data_dir).into_iter().find_map(|path| {
            let at = fs::read(&path).unwrap().windows(32).position(|bytes| bytes == target)?;
            Some((fs::File::options().write(true).open(path).unwrap(), at))
        });
        let (file, at) = found.expect("the bytes are on the disk");
        file.write_at(&[!target[0]], at as u64).unwrap();
    }
    cluster.names("storage").iter().for_each(|node| cluster.start_node(node));

    wait_until("all three are mended", || {
        cluster.verify();
        cluster.keeper_metric("repaired_chunks_total") >= 3.0
    });
    cluster.wait_healthy();
    cluster.kill("storage-1");
    cluster.kill("storage-2");
    cluster.verify();
}

#[test]
fn p1_b_a_leaver_is_not_emptied_while_it_has_the_only_copies() {
    let cluster = Harness::start(Cluster::builder());
    cluster.fill("before", 200);
    cluster.wait_healthy();
    cluster.names("keeper").iter().for_each(|keeper| cluster.terminate(keeper));
    cluster.wipe("storage-1");
    cluster.wipe("storage-2");
    let drain = "--set=keeper.roster.storage.storage-0.drain=true";
    cluster.run(&["cluster", "up", cluster.dir().to_str().unwrap(), "--detach", drain]);
    cluster.wait_status("it is empty", |status| is_whole(status) && is_empty(status, "storage-0"));
    cluster.verify();
}

fn is_empty(status: &Value, name: &str) -> bool {
    let mut nodes = status["nodes"].as_array().into_iter().flatten();
    nodes.any(|node| node["name"] == name && node["chunks"] == 0)
}

/// Repair asks the catalog whether a last copy is garbage. At one timeout for each 64 names, that would take minutes.
#[test]
fn p1_c_last_copies_are_repaired_while_a_shard_is_down() {
    const OBJECTS: usize = 70_000;
    let cluster = Harness::start(Cluster::builder().storage(3).catalog_shards(2));
    cluster.fill_with_bytes("tiny", OBJECTS);
    cluster.wait_healthy();
    ["catalog-1-1", "catalog-1-2"].iter().for_each(|member| cluster.kill(member));
    let emptied = ["storage-1", "storage-2"];
    emptied.iter().for_each(|node| cluster.wipe(node));
    emptied.iter().for_each(|node| cluster.start_node(node));
    wait_until("both have every chunk again", || {
        emptied.iter().all(|node| cluster.metric(node, "keelhaul_storage_chunks") >= OBJECTS as f64)
    });
}
