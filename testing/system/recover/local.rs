//! A cluster that runs from its own folder, which `recover` restarts by itself.

use std::fs;

use keelhaul_client::{Condition, ErrorKind};
use keelhaul_lab::farm::{BUCKET, Farm, keyed};
use keelhaul_lab::folders::lose_archive;
use keelhaul_lab::{Cluster, KIB, MIB, files_under, random_bytes, skew_program};

use crate::{count, members, recover, refusal, run_until, save, snapshot};

async fn farm(storage: usize, shards: usize) -> Farm {
    Farm::on(Cluster::builder().gateways(1).storage(storage).catalog_shards(shards).start(), |_| {})
        .await
}

#[tokio::test(flavor = "multi_thread")]
async fn it_shows_the_loss_and_asks_and_survives_a_kill_at_every_step() {
    let mut farm = farm(3, 2).await;
    save(&farm, 0..100, KIB).await;
    let first = farm.client.put(BUCKET, "a", random_bytes(1, 10), keyed("first")).await.unwrap();
    let last = farm.put("a", &random_bytes(2, 10)).await;
    let put_back = snapshot(&farm.cluster, 1);
    save(&farm, 100..200, KIB).await;
    put_back(&farm.cluster);
    lose_archive(&farm.cluster);

    let (cluster, dir) = (&farm.cluster, farm.cluster.dir());
    let plan = refusal(&mut recover(cluster, dir, &[]));
    assert!(plan.contains("shard 0: kept") && plan.contains("lacks confirmed writes"), "{plan}");
    assert!(!files_under(dir).iter().any(|it| it.to_string_lossy().contains("retired")));
    assert!(refusal(&mut recover(cluster, dir, &["--yes", "--abandon=typo"])).contains("typo"));

    for step in ["retiring", "salvaged", "writing the configs", "waiting until", "loaded"] {
        // A kill that comes too late for one step lands in the next. A salvage is written only once.
        if step == "salvaged" && dir.join("recovery.json").exists() {
            continue;
        }
        let mut child =
            cluster.allowing_kills(|| run_until(&mut recover(cluster, dir, &["--yes"]), step));
        child.kill().unwrap();
        child.wait().unwrap();
        if step == "waiting until" {
            cluster.kill_all();
        }
    }
    cluster.recover(&[]);

    assert_eq!(count(&mut farm, 0..100, KIB).await, 100);
    assert!((25..75).contains(&count(&mut farm, 100..200, KIB).await), "shard 0 has about half");
    let repeat = farm.client.put(BUCKET, "a", random_bytes(1, 10), keyed("first")).await.unwrap();
    assert_eq!(repeat.version, first.version);
    farm.assert_holds("a", &random_bytes(2, 10)).await;
    let stale = farm.client.head(BUCKET, "a", Some(Condition::Version(last.version))).await;
    assert_eq!(stale.unwrap_err().kind(), ErrorKind::ConditionFailed);
    farm.cluster.wait_healthy();
    farm.admin(&["resume-collection"]);
    let plan = refusal(&mut recover(&farm.cluster, farm.cluster.dir(), &[]));
    assert!(plan.contains("No confirmed write is known to be lost"), "{plan}");
}

/// The survivor has been killed before its store was flushed, so all its keys are in its log.
#[tokio::test(flavor = "multi_thread")]
async fn one_member_of_three_is_enough_and_a_repeat_loses_nothing() {
    let mut farm = farm(3, 1).await;
    save(&farm, 0..100, KIB).await;
    farm.cluster.wait_healthy();
    farm.cluster.kill_all();
    members(&farm.cluster, 0)[1..].iter().for_each(|name| farm.cluster.wipe(name));
    for round in 1..=2 {
        let plan = farm.cluster.recover(&[]);
        assert!(plan.contains("shard 0: "), "{plan}");
        assert_eq!(count(&mut farm, 0..100 * round, KIB).await as u64, 100 * round);
        save(&farm, 100..200, KIB).await;
    }
}

/// The second time, not even the cluster's folder remembers the first.
#[tokio::test(flavor = "multi_thread")]
async fn a_second_restore_raises_versions_whatever_the_clocks_say() {
    let mut farm = farm(3, 1).await;
    save(&farm, 0..1, KIB).await;
    let (dir, mut versions) = (farm.cluster.dir().to_owned(), Vec::new());
    let (backup, keeper) =
        (format!("{}/backup", farm.dir()), dir.join("nodes/keeper-0/config.toml"));
    farm.cluster.run(&["catalog", "backup", &backup, "--keeper-config", keeper.to_str().unwrap()]);
    let old_folder = [dir.join("ledger.json"), keeper].map(|path| (fs::read(&path).unwrap(), path));
    for ahead_ms in [365 * 86_400_000, 0] {
        farm.cluster.kill_all();
        members(&farm.cluster, 0).iter().for_each(|name| farm.cluster.wipe(name));
        lose_archive(&farm.cluster);
        old_folder.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
        assert!(refusal(&mut recover(&farm.cluster, &dir, &["--yes"])).contains("--backup"));
        let mut command = recover(&farm.cluster, &dir, &["--yes", "--backup", &backup]);
        skew_program(&mut command, dir.join(format!("clock-{ahead_ms}")), ahead_ms);
        assert!(farm.cluster.allowing_kills(|| command.status()).unwrap().success());
        assert_eq!(count(&mut farm, 0..1, KIB).await, 1);
        versions.push(farm.client.head(BUCKET, "0", None).await.unwrap().version);
    }
    assert!(versions[1] > versions[0] + (1 << 40), "{versions:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn coded_groups_and_nodes_that_an_old_root_never_knew_are_found() {
    let mut farm = farm(4, 2).await;
    let put_back = snapshot(&farm.cluster, 0);
    farm.cluster.run(&["cluster", "add", farm.dir(), "storage", "--count=3"]);
    farm.cluster.wait_status("uploads are coded", |status| status["scheme"] == "4+2");
    farm.client = keelhaul_lab::farm::connect(&farm.cluster, |_| {}).0;
    save(&farm, 0..16, 3 * MIB).await;
    farm.cluster.wait_status("some are", |status| status["coded_bytes"].as_u64() > Some(24 << 20));
    put_back(&farm.cluster);
    lose_archive(&farm.cluster);

    let plan = farm.cluster.recover(&[]);
    assert!(plan.contains("shard 0: its best copy") && plan.contains("shard 1: kept"), "{plan}");
    farm.cluster
        .wait_status("all is in place", |it| it["healthy"] == true && it["coded_bytes"] != 0);
    assert!((4..=12).contains(&count(&mut farm, 0..16, 3 * MIB).await), "shard 1 has about half");
}

/// Both schemes have nine pieces. The root has the only record of the groups, and no shard is left to name them.
#[tokio::test(flavor = "multi_thread")]
async fn groups_of_5_plus_4_that_no_record_names_are_not_taken_for_6_plus_3() {
    let cluster = Cluster::builder().gateways(1).storage(12).zones(3).catalog_shards(1);
    let mut farm = Farm::on(cluster.set("keeper.share_domains=false").start(), |_| {}).await;
    let put_back = snapshot(&farm.cluster, 0);
    farm.admin(&["share-domains", "--yes"]);
    farm.cluster.wait_status("uploads are coded", |status| status["scheme"] == "5+4");
    while farm.cluster.admin_status()["coded_bytes"] == 0 {
        save(&farm, 0..4, 3 * MIB).await;
    }
    put_back(&farm.cluster);
    lose_archive(&farm.cluster);

    farm.cluster.recover(&[]);
    let status = farm.cluster.wait_status("all is in place", |it| it["healthy"] == true);
    assert!(status["pieces_share_domains"] == true && status["coded_bytes"] != 0, "{status:#}");
    farm.cluster.wait_status("uploads are coded again", |status| status["scheme"] == "5+4");
    assert_eq!(farm.cluster.admin_status()["warnings"][0], serde_json::Value::Null);
    assert_eq!(count(&mut farm, 0..4, 3 * MIB).await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_single_process_server_is_recovered_too() {
    let mut farm = Farm::single().await;
    save(&farm, 0..10, KIB).await;
    farm.cluster.recover(&[]);
    farm.cluster.start_server(&[]);
    assert_eq!(count(&mut farm, 0..10, KIB).await, 10);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_that_is_regretted_is_undone_with_its_salvage() {
    let mut farm = farm(3, 1).await;
    let (backup, keeper) = (format!("{}/backup", farm.dir()), "nodes/keeper-0/config.toml");
    farm.cluster.run(&[
        "catalog",
        "backup",
        &backup,
        "--keeper-config",
        &format!("{}/{keeper}", farm.dir()),
    ]);
    save(&farm, 0..20, KIB).await;
    let said = farm.cluster.recover(&["--backup", &backup]);
    assert_eq!(count(&mut farm, 0..20, KIB).await, 0);
    let salvage = said.split_whitespace().find(|word| word.contains("salvage-")).unwrap();
    farm.cluster.recover(&["--backup", salvage.trim_end_matches('.')]);
    assert_eq!(count(&mut farm, 0..20, KIB).await, 20);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_plan_promises_nothing_that_the_notes_cannot_show() {
    let farm = farm(3, 1).await;
    let (cluster, mut plans) = (&farm.cluster, Vec::new());
    save(&farm, 0..1, KIB).await;
    cluster.wait_healthy();
    // Without a majority the shard cannot open, and so leaves no new note.
    cluster.kill_all();
    members(cluster, 0)[1..].iter().for_each(|name| cluster.wipe(name));
    for name in ["storage-1", "storage-2"] {
        cluster.wipe(name);
        plans.push(refusal(&mut recover(cluster, cluster.dir(), &[])));
    }
    assert!(plans[0].contains("shard 0: ") && !plans[0].contains("may lack"), "{}", plans[0]);
    assert!(plans[1].contains("may lack") && !plans[1].contains("No confirmed"), "{}", plans[1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_one_member_with_the_last_writes_is_not_overwritten_by_a_shard_that_has_gone_back() {
    let cluster = Cluster::builder().gateways(1).storage(3).catalog_shards(1).catalog_members(5);
    let mut farm = Farm::on(cluster.start(), |_| {}).await;
    let put_back = snapshot(&farm.cluster, 0);
    save(&farm, 0..20, KIB).await;
    let cluster = &farm.cluster;
    cluster.wait_healthy();
    cluster.kill_all();
    let (latest, aside) = (cluster.node("catalog-0-4").data_dir, cluster.dir().join("latest"));
    fs::rename(&latest, &aside).unwrap();
    put_back(cluster);
    cluster.wipe("catalog-0-4");
    fs::rename(aside, latest).unwrap();
    let others = cluster.nodes().into_iter().filter(|node| node.name != "catalog-0-4");
    others.for_each(|node| cluster.start_node(&node.name));
    cluster.wait_status("it has stopped", |it| it["problems"].to_string().contains("gone back"));

    let plan = refusal(&mut recover(cluster, cluster.dir(), &[]));
    assert!(plan.contains("on catalog-0-4") || plan.contains("as catalog-0-4 has it"), "{plan}");
    assert_eq!(cluster.node("catalog-0-4").pid, None);
    cluster.recover(&[]);
    assert_eq!(count(&mut farm, 0..20, KIB).await, 20);
}

/// As an interrupted `cluster remove` leaves it: one shard is to be drained, and one has been deleted.
#[tokio::test(flavor = "multi_thread")]
async fn shards_that_are_being_removed_give_their_keys_and_hold_nothing_up() {
    let mut farm = farm(3, 3).await;
    save(&farm, 0..60, KIB).await;
    farm.cluster.kill_all();
    let path = farm.cluster.dir().join("topology.toml");
    let mut topology: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
    let nodes = topology["nodes"].as_array_mut().unwrap();
    nodes.retain(|node| node.get("shard") != Some(&2.into()));
    for node in nodes.iter_mut().filter(|node| node.get("shard") == Some(&1.into())) {
        node.as_table_mut().unwrap().insert("drain".into(), true.into());
    }
    fs::write(path, topology.to_string()).unwrap();

    farm.cluster.recover(&[]);
    assert_eq!(count(&mut farm, 0..60, KIB).await, 60);
    farm.cluster.wait_status("one shard is left", |it| {
        it["healthy"] == true && it["shards"].as_array().unwrap().len() == 1
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recovery_that_could_not_start_a_node_is_not_taken_for_the_next() {
    let cluster = farm(3, 1).await.cluster;
    let (dir, address) = (cluster.dir(), cluster.node("gateway-0").address);
    cluster.kill("gateway-0");
    let squatter = std::net::TcpListener::bind(address).unwrap();
    let said = cluster.allowing_kills(|| refusal(&mut recover(&cluster, dir, &["--yes"])));
    cluster.wait_stopped("gateway-0");
    assert!(said.contains("the catalog is loaded"), "{said}");

    drop(squatter);
    cluster.start_all();
    let plan = refusal(&mut recover(&cluster, dir, &[]));
    assert!(plan.contains("shard 0: kept"), "{plan}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_plan_has_no_doubt_of_a_shard_that_has_yet_to_get_witnesses() {
    let farm = farm(3, 1).await;
    let (cluster, storage) = (&farm.cluster, farm.cluster.names("storage"));
    storage.iter().for_each(|name| cluster.pause(name));
    cluster.run(&["cluster", "add", farm.dir(), "shard", "--no-wait"]);
    cluster.names("keeper").iter().for_each(|name| cluster.pause(name));
    storage.iter().for_each(|name| cluster.resume(name));
    let plan = refusal(&mut recover(cluster, cluster.dir(), &[]));
    cluster.names("keeper").iter().for_each(|name| cluster.resume(name));
    assert!(plan.contains("shard 1: kept") && plan.contains("No confirmed write"), "{plan}");
}

#[tokio::test(flavor = "multi_thread")]
async fn members_that_have_been_replaced_are_not_looked_for_where_they_were() {
    let farm = farm(3, 1).await;
    for name in &members(&farm.cluster, 0)[1..] {
        farm.cluster.wait_healthy();
        farm.cluster.allowing_kills(|| farm.cluster.run(&["cluster", "replace", farm.dir(), name]));
    }
    farm.cluster.wait_healthy();
    let plan = refusal(&mut recover(&farm.cluster, farm.cluster.dir(), &[]));
    assert!(plan.contains("shard 0: ") && !plan.contains("does not answer"), "{plan}");
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_is_started_unasked_that_an_earlier_version_has_left_nor_for_a_backup_in_a_pipe() {
    let cluster = Cluster::builder().serve();
    cluster.terminate("serve");
    _ = fs::remove_file(cluster.dir().join("protocol"));
    assert!(refusal(&mut recover(&cluster, cluster.dir(), &[])).contains("an earlier version"));
    let mut piped = recover(&cluster, cluster.dir(), &["--yes", "--backup=/dev/stdin"]);
    assert!(refusal(piped.stdin(std::process::Stdio::piped())).contains("a plain file"));
    assert_eq!(cluster.node("serve").pid, None);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_single_process_server_that_cannot_open_its_catalog_is_restored() {
    let mut farm = Farm::single().await;
    save(&farm, 0..10, KIB).await;
    let (dir, backup) = (farm.dir(), format!("{}/backup", farm.dir()));
    let keeper = format!("--keeper-config={dir}/nodes/keeper-0/config.toml");
    farm.cluster.run(&["catalog", "backup", &backup, &keeper]);
    farm.cluster.terminate("serve");
    let mut files = files_under(&farm.cluster.node("serve").data_dir);
    files.retain(|file| file.to_string_lossy().contains("MANIFEST-"));
    files.iter().for_each(|file| fs::remove_file(file).unwrap());
    let said =
        refusal(&mut recover(&farm.cluster, farm.cluster.dir(), &["--yes", "--backup", &backup]));
    assert!(said.contains("--abandon catalog-0-0\n"), "{said}");
    farm.cluster.excuse_exit("catalog-0-0");
    farm.cluster.recover(&["--backup", &backup, "--abandon=catalog-0-0"]);
    farm.cluster.start_server(&[]);
    assert_eq!(count(&mut farm, 0..10, KIB).await, 10);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_single_process_server_that_has_lost_its_catalog_is_recovered_from_its_archive() {
    let mut farm = Farm::single().await;
    save(&farm, 0..10, KIB).await;
    farm.cluster.wait_healthy();
    farm.cluster.terminate("serve");
    fs::remove_dir_all(farm.cluster.node("serve").data_dir.join("catalog")).unwrap();
    let plan = farm.cluster.recover(&[]);
    assert!(plan.contains("kept, as the archive of shard 0 has it"), "{plan}");
    farm.cluster.start_server(&[]);
    assert_eq!(count(&mut farm, 0..10, KIB).await, 10);
}

#[tokio::test(flavor = "multi_thread")]
async fn one_node_that_cannot_start_stops_a_recovery_and_a_restore_before_any_change() {
    let farm = farm(3, 1).await;
    let (cluster, backup) = (&farm.cluster, crate::restores::back_up(&farm));
    let files = ["token.key", "ledger.json", "nodes/keeper-0/config.toml"];
    let contents = || files.map(|it| fs::read(cluster.dir().join(it)).unwrap());
    let before = contents();
    for (name, options) in
        [("storage-1", &["--yes"][..]), ("catalog-0-1", &["--yes", "--backup", &backup])]
    {
        cluster.kill(name);
        let config = cluster.dir().join("nodes").join(name).join("config.toml");
        let sound = fs::read(&config).unwrap();
        fs::write(&config, "no config").unwrap();
        let said = refusal(&mut recover(cluster, cluster.dir(), options));
        assert!(said.contains(&format!("--abandon {name}\n")), "{said}");
        cluster.wait_stopped(name);
        fs::write(&config, sound).unwrap();
        cluster.start_all();
    }
    assert!(contents() == before);
    save(&farm, 0..1, KIB).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn folders_of_an_earlier_generation_are_named_in_the_plan_and_salvaged_if_they_are_chosen() {
    let mut farm = farm(3, 1).await;
    let backup = crate::restores::back_up(&farm);
    save(&farm, 0..20, KIB).await;
    let put_back = snapshot(&farm.cluster, 0);
    farm.cluster.recover(&["--backup", &backup]);
    farm.cluster.wait_healthy();
    put_back(&farm.cluster);
    for name in members(&farm.cluster, 0) {
        let path = farm.cluster.dir().join("nodes").join(name).join("config.toml");
        let mut config: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
        config["node"]["generation"] = 0.into();
        fs::write(path, config.to_string()).unwrap();
    }
    let plan = refusal(&mut recover(&farm.cluster, farm.cluster.dir(), &[]));
    assert!(plan.contains("catalog-0-2") && plan.contains("give --generation 0."), "{plan}");

    // That a later generation has served does not outdate this salvage.
    crate::interrupted::interrupt(&farm.cluster, &["--generation=0"], "waiting until");
    let plan = farm.cluster.recover(&[]);
    assert!(plan.contains("lacks all the confirmed writes since the last recovery"), "{plan}");
    assert_eq!(count(&mut farm, 0..20, KIB).await, 20);
}

#[tokio::test(flavor = "multi_thread")]
async fn cluster_up_says_to_recover_if_every_disk_of_the_root_is_gone() {
    let mut farm = farm(3, 1).await;
    save(&farm, 0..1, KIB).await;
    farm.cluster.wait_healthy();
    farm.cluster.kill_all();
    members(&farm.cluster, 0).iter().for_each(|name| farm.cluster.wipe(name));
    let said = refusal(farm.cluster.command().args(["cluster", "up", farm.dir(), "--detach"]));
    assert!(said.contains("lost their disks") && said.contains("`keelhaul recover`"), "{said}");
    farm.cluster.recover(&[]);
    assert_eq!(count(&mut farm, 0..1, KIB).await, 1);
}
