//! `healthy` is leave to stop the next node.

use futures::StreamExt;
use keelhaul_lab::farm::Gated;
use keelhaul_lab::harness::{BUCKET, Harness, has_problem};
use keelhaul_lab::{Cluster, KIB, StartJob, random_bytes, wait_until};
use serde_json::Value;

#[test]
fn it_is_never_healthy_just_after_a_node_of_any_role_has_stopped() {
    let cluster = Harness::start(Cluster::builder());
    cluster.fill("objects", 20);
    for node in ["storage-1", "catalog-0-2", "keeper-0"] {
        cluster.wait_healthy();
        cluster.kill(node);
        assert_eq!(cluster.admin_status()["healthy"], false, "{node} is dead");
        cluster.start_node(node);
    }
    for node in ["storage-2", "catalog-0-1", "keeper-1"] {
        cluster.wait_healthy();
        cluster.pause(node);
        assert_eq!(cluster.admin_status()["healthy"], false, "{node} is paused");
        cluster.resume(node);
    }
    cluster.wait_healthy();
}

#[test]
fn it_is_healthy_under_load_but_not_while_a_node_that_is_up_lacks_chunks() {
    let cluster = Harness::start(Cluster::builder().storage(3));
    cluster.fill("objects", 200);
    cluster.under_load(|| (0..5).for_each(|_| cluster.wait_healthy()));

    cluster.names("keeper").iter().for_each(|keeper| cluster.terminate(keeper));
    cluster.wipe("storage-0");
    let dir = cluster.dir().to_str().unwrap();
    cluster.run(&["cluster", "up", dir, "--detach", "--set", "keeper.repair_rate=1B/s"]);
    let status = cluster.admin_status();
    assert_eq!(status["healthy"], false);
    assert!(status["under_replicated_chunks"].as_u64() > Some(150), "{status:#}");
    assert!(
        status["nodes"].as_array().unwrap().iter().all(|node| node["up"] == true),
        "{status:#}"
    );
}

#[test]
fn p1_c_chunks_that_were_open_when_their_groups_began_to_move_do_not_wait_for_the_moves() {
    let cluster = Harness::start(Cluster::builder().storage(4).set("keeper.repair_rate=1MB/s"));
    cluster.fill("objects", 1600);
    cluster.wait_healthy();
    let uploads = Vec::from_iter((0..12).map(|number| {
        let (source, mut gate) = Gated::new(&random_bytes(number, 320 * KIB), false, 304 * KIB);
        let (client, name) = (cluster.client.clone(), format!("open/{number}"));
        let put = async move { client.put(BUCKET, &name, source, Default::default()).await };
        let put = cluster.runtime.spawn(put);
        cluster.runtime.block_on(gate.reached());
        (gate, put)
    }));
    wait_until("their chunks are open", || {
        cluster.metric("storage-0", "keelhaul_storage_open_chunks") > 0.0
    });
    let held = cluster.metric("storage-0", "keelhaul_storage_live_bytes");
    let fetched = |node: &String| cluster.metric(node, "keelhaul_storage_fetched_bytes_total");
    let fetched = || cluster.names("storage").iter().map(fetched).sum::<f64>();
    let before = fetched();
    let drain = ["cluster", "drain", cluster.dir().to_str().unwrap(), "storage-0"];
    let mut drain = cluster.command().args(drain).job();
    cluster.wait_status("the groups move", |status| status["moving_groups"] != 0);
    wait_until("their chunks have been listed", || fetched() - before > held / 20.0);
    drain.kill().and_then(|()| drain.wait()).unwrap();
    for (gate, put) in uploads {
        gate.open();
        cluster.runtime.block_on(put).unwrap().unwrap();
    }
    cluster.wait_status("it is healthy", |status| status["healthy"] == true);
    assert!(fetched() - before < 0.9 * held, "they waited for the moves");
}

/// While a large collection is under way, some nodes have deleted what others still hold. Here that
/// lasts, since one node misses the collection, and then nothing may be deleted or copied.
#[test]
fn p1_h_thousands_of_chunks_that_only_some_nodes_have_are_short_only_if_they_are_not_garbage() {
    const MANY: u64 = 6000;
    let cluster = Harness::start(Cluster::builder().storage(3).set("keeper.grace=1s"));
    let dir = cluster.dir().to_str().unwrap();
    let save = |name: &str| {
        let upload = cluster.client.create_multipart(BUCKET, name, Default::default());
        let upload = cluster.runtime.block_on(upload).unwrap();
        let parts = (1..=MANY).map(|n| upload.put_part(n as u32, random_bytes(n, 10), None));
        let parts = futures::stream::iter(parts).buffered(64).map(Result::unwrap);
        let parts: Vec<_> = cluster.runtime.block_on(parts.collect());
        cluster.runtime.block_on(upload.complete(&parts, Default::default())).unwrap();
    };
    let has_many = |status: &Value| status["chunks"].as_u64() >= Some(MANY);
    save("garbage");
    cluster.wait_healthy();
    cluster.terminate("storage-0");
    cluster.runtime.block_on(cluster.client.delete(BUCKET, "garbage", Default::default())).unwrap();
    cluster.wait_status("the others have deleted it", |status| status["chunks"] == 0);
    cluster.names("keeper").iter().for_each(|keeper| cluster.terminate(keeper));
    let settings = ["--set", "keeper.repair_rate=1B/s", "--set", "keeper.grace=1h"];
    cluster.run(&[&["cluster", "up", dir, "--detach"][..], &settings].concat());
    let status = cluster.wait_status("garbage is no ill health", |it| it["healthy"] == true);
    assert!(has_many(&status) && status["under_replicated_chunks"] == 0, "{status:#}");

    // The nodes now have about as many chunks each, and the garbage comes first in their lists.
    cluster.terminate("storage-0");
    save("kept");
    cluster.start_node("storage-0");
    cluster.wait_status("nothing else is wrong", |status| {
        assert_eq!(status["healthy"], false, "{status:#}");
        status["problems"].as_array().is_some_and(|it| it.len() == 1)
            && has_problem(status, "short of copies")
    });
}

#[test]
fn it_is_not_healthy_when_the_nodes_agree_only_because_every_copy_is_gone() {
    let cluster = Harness::start(Cluster::builder().storage(3));
    cluster.fill("lost", 20);
    cluster.wait_healthy();
    wait_until("the disks are known", || {
        cluster.keeper_metric(r#"passes_total{task="audit"}"#) > 2.0
    });
    let chunks = cluster.admin_status()["chunks"].clone();
    cluster.names("storage").iter().for_each(|node| cluster.wipe(node));
    cluster.names("storage").iter().for_each(|node| cluster.start_node(node));
    cluster.wait_status("the loss is counted", |status| {
        assert_eq!(status["healthy"], false);
        status["lost_chunks"] == chunks && status["under_replicated_chunks"] == chunks
    });

    cluster.fill("lost", 20);
    cluster.wait_healthy();
    cluster.verify();
}

#[test]
fn it_names_each_shards_leader_and_says_when_there_is_none() {
    let cluster = Cluster::builder().gateways(1).storage(3).catalog_shards(2).start();
    let leader = || {
        let mut members = cluster.nodes().into_iter().filter(|it| it.name.starts_with("catalog-1"));
        members.find(|it| it.metric("keelhaul_catalog_is_leader") == Some(1.0))
    };
    for members_up in [3, 2] {
        let status = cluster.wait_status("it names the member that leads", |status| {
            let shard = &status["shards"][1];
            shard["members_up"] == members_up
                && leader().is_some_and(|leader| shard["leader"] == leader.address)
        });
        let nodes = status["nodes"].as_array().unwrap();
        let count = |state: &str| nodes.iter().filter(|node| node["state"] == state).count();
        assert_eq!((count("leader"), count("follower")), (2, members_up + 1), "{status:#}");
        let address = status["shards"][1]["leader"].as_str().unwrap();
        let row = format!("1  {members_up} of 3      {address}");
        wait_until("top shows it too", || cluster.run(&["top", "--once"]).contains(&row));
        cluster.kill(&cluster.nodes().iter().find(|node| node.address == address).unwrap().name);
    }
    cluster.wait_status("it says that no member leads", |status| {
        status["problems"][0] == "shard 1 has no leader that answers"
    });
}

/// With this many nodes, the keeper asks every second one, and that asks the one before it.
#[test]
fn a_node_that_asks_for_another_neither_hides_its_death_nor_takes_it_along() {
    let cluster = Harness::start(Cluster::builder().storage(18));
    cluster.fill("objects", 20);
    let down = |status: &Value| -> Vec<String> {
        let nodes = status["nodes"].as_array().unwrap().iter();
        nodes.filter(|it| it["up"] == false).map(|it| it["name"].as_str().unwrap().into()).collect()
    };
    let mut storage = cluster.names("storage");
    storage.sort();
    for node in &storage[..2] {
        cluster.wait_healthy();
        cluster.pause(node);
        assert!(down(&cluster.admin_status()).contains(node));
        cluster.wait_status("it alone is down", |status| down(status) == [node.clone()]);
        wait_until("the map says so", || cluster.keeper_metric("storage_nodes_down") == 1.0);
        cluster.resume(node);
        wait_until("it is back", || cluster.keeper_metric("storage_nodes_down") == 0.0);
    }
}

/// It has 3,000 objects, and audits so many a second.
fn slowly_audited_cluster(rate: u32) -> Harness {
    const OBJECTS: usize = 3000;
    let builder = Cluster::builder().storage(3).catalog_shards(1);
    let cluster = Harness::start(builder.set(&format!("keeper.audit_rate={rate}")));
    let put = async |n: usize| {
        let name = n.to_string();
        cluster.client.put(BUCKET, &name, random_bytes(0, 0), Default::default()).await.unwrap();
    };
    cluster.runtime.block_on(futures::stream::iter(0..OBJECTS).for_each_concurrent(64, put));
    cluster.wait_healthy();
    cluster
}

#[test]
fn p1_h_the_audit_goes_on_although_each_leader_lasts_for_only_four_rounds() {
    let (cluster, keeper) = (slowly_audited_cluster(20), "keeper-0");
    cluster.kill("keeper-1");
    let metric = |name: &str| cluster.metric(keeper, &format!("keelhaul_keeper_{name}"));
    wait_until("a pass has ended", || {
        cluster.terminate(keeper);
        cluster.start_node(keeper);
        wait_until("its time is up", || metric(r#"passes_total{task="watch"}"#) >= 4.0);
        metric("audits_total") > 0.0
    });
}

#[test]
fn p1_h_a_new_leader_takes_up_the_audit_where_the_last_one_left_it() {
    let cluster = slowly_audited_cluster(100);
    let keepers = cluster.names("keeper");
    let restart = || {
        keepers.iter().for_each(|keeper| cluster.kill(keeper));
        cluster.start_node(&keepers[0]);
    };
    let metric = |name| cluster.metric(&keepers[0], &format!("keelhaul_keeper_{name}_total"));
    // Each leader gets through only two thirds of the catalog.
    for _ in 0..4 {
        restart();
        wait_until("its time is up", || {
            metric("audits") + (metric("audited_chunks") / 2000.0) >= 1.0
        });
        if metric("audits") > 0.0 {
            return;
        }
    }
    panic!("no pass has ended");
}

#[test]
fn p1_h_a_node_that_could_not_start_again_is_named() {
    let cluster = Harness::start(Cluster::builder().storage(3).catalog_shards(1));
    let files =
        ["gateway-0/ca.pem", "storage-0/config.toml", "keeper-1/node.pem", "catalog-0-2/node.key"];
    let paths = files.map(|it| cluster.dir().join("nodes").join(it));
    paths.iter().for_each(|it| std::fs::rename(it, it.with_extension("old")).unwrap());
    cluster
        .wait_status("each file is named", |status| files.iter().all(|it| has_problem(status, it)));
    paths.iter().for_each(|it| std::fs::rename(it.with_extension("old"), it).unwrap());
    cluster.wait_healthy();
}

#[test]
fn p1_h_a_front_that_could_not_start_again_is_named() {
    let cluster = Harness::start(Cluster::builder().storage(3).catalog_shards(1).front());
    let keys = cluster.dir().join("nodes/s3-0/keys.toml");
    std::fs::rename(&keys, keys.with_extension("old")).unwrap();
    cluster.wait_status("it is named", |status| {
        has_problem(status, "s3-0: it could not start") && status["healthy"] == false
    });
    cluster.kill("s3-0");
    cluster.wait_status("its silence is only a warning", |status| {
        status["warnings"][0]["node"] == "s3-0" && status["healthy"] == true
    });
}

#[test]
fn p1_h_a_node_whose_settings_a_start_would_refuse_is_named() {
    let cluster = Harness::start(Cluster::builder().storage(3).catalog_shards(1));
    let edit = |node: &str, edit: fn(&mut toml::Table)| {
        let path = cluster.dir().join("nodes").join(node).join("config.toml");
        let mut config = std::fs::read_to_string(&path).unwrap().parse().unwrap();
        edit(&mut config);
        std::fs::write(path, config.to_string()).unwrap();
    };
    edit("gateway-0", |it| _ = it.insert("max_streams".into(), 0.into()));
    edit("storage-0", |it| it["catalog"]["endpoints"] = toml::Value::Array(Vec::new()));
    edit("storage-1", |it| it["node"]["cluster_id"] = "another".into());
    edit("storage-2", |it| _ = it.insert("require_mount".into(), true.into()));
    edit("catalog-0-0", |it| it["shard"] = 1.into());
    edit("keeper-0", |it| _ = it.insert("forget_keys_after".into(), "0".into()));
    let complaints = [
        "max_streams",
        "catalog.endpoints is empty",
        "`cluster_id`",
        "no disk is mounted",
        "`shard`",
        "`forget_keys_after`",
    ];
    cluster
        .wait_status("all are named", |status| complaints.iter().all(|it| has_problem(status, it)));
    assert_eq!(cluster.metric("storage-1", "keelhaul_could_start"), 0.0);
    assert_eq!(cluster.metric("catalog-0-1", "keelhaul_could_start"), 1.0);
}
