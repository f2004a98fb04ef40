//! A cluster whose owner has only its keys and configs, and restarts the nodes by hand.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use keelhaul_admin::recovery::{self, Plan, Wishes};
use keelhaul_client::{Client, Config, ErrorKind, PutOptions};
use keelhaul_lab::farm::{BUCKET, Farm};
use keelhaul_lab::folders::lose_archive;
use keelhaul_lab::{Cluster, KIB, random_bytes, wait_until};

use crate::{copy, count, members, recover, refusal, run_until, save};

/// A folder as `keelhaul generate` leaves it, from which no node runs.
pub(crate) fn owners_folder(cluster: &Cluster) -> PathBuf {
    let (dir, owners) = (cluster.dir(), cluster.dir().join("owner"));
    fs::create_dir(&owners).unwrap();
    for name in [
        "cluster-id",
        "ca.pem",
        "ca.key",
        "token.pub",
        "token.key",
        "client.toml",
        "roster.json",
        "ledger.json",
    ] {
        fs::copy(dir.join(name), owners.join(name)).unwrap();
    }
    let topology = dir.join("topology.toml");
    cluster.run(&["generate", topology.to_str().unwrap(), owners.to_str().unwrap()]);
    owners
}

/// What the command asks the operator to do, for one node.
pub(crate) fn install(cluster: &Cluster, owners: &Path, name: &str) {
    cluster.kill(name);
    let home = cluster.dir().join("nodes").join(name);
    copy(&owners.join("nodes").join(name), &home);
    if name.starts_with("catalog") {
        // The last thread of a killed process may still be closing its files.
        if let Ok(folder) = fs::File::open(cluster.node(name).data_dir) {
            wait_until("the folder is free", || folder.try_lock().is_ok());
            folder.unlock().unwrap();
        }
        cluster.run(&[
            "catalog",
            "--create",
            "--config",
            home.join("config.toml").to_str().unwrap(),
        ]);
    }
    cluster.start_node(name);
}

fn has_logged(cluster: &Cluster, name: &str, words: &str) -> bool {
    fs::read_to_string(cluster.node(name).log).unwrap().contains(words)
}

/// Shard 1, a gateway and a storage node are out of reach, and come back with their memory.
#[tokio::test(flavor = "multi_thread")]
async fn an_island_must_be_abandoned_and_then_serves_nobody() {
    let cluster = Cluster::builder().gateways(2).storage(3).catalog_shards(2).start();
    let mut farm = Farm::on(cluster, |_| {}).await;
    save(&farm, 0..100, KIB).await;
    let (cluster, old_config) =
        (&farm.cluster, Config::load(farm.cluster.client_config()).unwrap());
    let owners = owners_folder(cluster);
    let island = [members(cluster, 1), vec!["gateway-1".into(), "storage-2".into()]].concat();
    island.iter().for_each(|name| cluster.pause(name));

    let said = refusal(&mut recover(cluster, &owners, &["--yes"]));
    assert!(said.contains("--abandon catalog-1-0,catalog-1-1,catalog-1-2,storage-2\n"), "{said}");
    assert!(cluster.node("catalog-0-0").is_ready(), "a refusal changes nothing");

    // The owner has no machines for a second shard any more.
    let topology = fs::read_to_string(cluster.dir().join("topology.toml")).unwrap();
    let mut topology: toml::Table = topology.parse().unwrap();
    let nodes = topology["nodes"].as_array_mut().unwrap();
    nodes.retain(|node| !node["name"].as_str().unwrap().starts_with("catalog-1"));
    fs::write(owners.join("next.toml"), topology.to_string()).unwrap();
    cluster.run(&[
        "generate",
        owners.join("next.toml").to_str().unwrap(),
        owners.to_str().unwrap(),
        "--new-catalog",
    ]);

    let mut command = recover(cluster, &owners, &["--yes", "--abandon=shard-1,storage-2"]);
    let (began, mut child) = (Instant::now(), run_until(&mut command, "Install the new configs"));
    // Retiring outlasts a restart with the old config.
    for name in ["catalog-0-0", "storage-0"] {
        cluster.kill(name);
        fs::write(cluster.node(name).log, "").unwrap();
        cluster.start_node(name);
        wait_until("it says why it serves nobody", || {
            has_logged(cluster, name, "has been retired")
        });
    }
    let within_reach = cluster.nodes().into_iter().filter(|node| !island.contains(&node.name));
    let within_reach = Vec::from_iter(within_reach.map(|node| node.name));
    std::thread::scope(|scope| {
        within_reach.iter().for_each(|name| drop(scope.spawn(|| install(cluster, &owners, name))));
    });
    let plan = std::io::read_to_string(child.stdout.take().unwrap()).unwrap();
    assert!(
        child.wait().unwrap().success() && began.elapsed() > Duration::from_secs(100),
        "{plan}"
    );
    assert!(plan.contains("shard 1: kept, as the archive") && plan.contains("token key"), "{plan}");

    island.iter().for_each(|name| cluster.resume(name));
    let through = |gateway: &str, config: &Config| {
        let gateways = vec![cluster.node(gateway).address];
        Client::new(Config { gateways, timeout: Duration::from_secs(3), ..config.clone() }).unwrap()
    };
    let put = async |client: Client| {
        let saved = client.put(BUCKET, "late", random_bytes(0, KIB), PutOptions::default()).await;
        saved.map(drop).map_err(|error| error.cause_kind())
    };
    let (new_config, stale) =
        (Config::load(owners.join("client.toml")).unwrap(), through("gateway-1", &old_config));
    let heads = (0..16).map(async |n| stale.head(BUCKET, &n.to_string(), None).await);
    for head in futures::future::join_all(heads).await {
        assert!(head.is_err_and(|error| error.kind() != ErrorKind::NotFound));
    }
    assert!(put(stale).await.is_err());
    wait_until("the new gateway serves", || cluster.node("gateway-0").is_ready());
    assert!(put(through("gateway-0", &old_config)).await.is_err());
    assert_eq!(put(through("gateway-0", &new_config)).await, Ok(()));
    wait_until("the refusal is explained", || has_logged(cluster, "storage-0", "refused a node"));

    // The storage node joins with its chunks once it has the new config.
    ["storage-2", "gateway-1"].iter().for_each(|name| install(cluster, &owners, name));
    fs::copy(owners.join("client.toml"), cluster.client_config()).unwrap();
    cluster.wait_healthy();
    assert_eq!(count(&mut farm, 0..100, KIB).await, 100);
    let plan = refusal(&mut recover(&farm.cluster, &owners, &[]));
    assert!(plan.contains("No confirmed write") && !plan.contains("catalog-1"), "{plan}");
}

#[tokio::test(flavor = "multi_thread")]
async fn storage_nodes_that_are_abandoned_are_not_waited_for() {
    let mut farm = Farm::on(Cluster::builder().gateways(1).storage(5).start(), |_| {}).await;
    save(&farm, 0..20, KIB).await;
    let (cluster, dead) = (&farm.cluster, ["storage-3", "storage-4"]);
    cluster.wait_healthy();
    let owners = owners_folder(cluster);
    dead.iter().for_each(|name| cluster.kill(name));
    let mut command = recover(cluster, &owners, &["--yes", "--abandon", &dead.join(",")]);
    let mut child = run_until(&mut command, "Install the new configs");
    let alive = Vec::from_iter(cluster.nodes().into_iter().filter(|it| !dead.contains(&&*it.name)));
    std::thread::scope(|scope| {
        alive.iter().for_each(|node| drop(scope.spawn(|| install(cluster, &owners, &node.name))));
    });
    wait_until("the recovery has ended", || child.try_wait().unwrap().is_some());
    assert!(child.wait().unwrap().success());
    fs::copy(owners.join("client.toml"), cluster.client_config()).unwrap();
    wait_until("the gateway serves", || cluster.node("gateway-0").is_ready());
    assert_eq!(count(&mut farm, 0..20, KIB).await, 20);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_shard_can_be_given_other_members_until_it_has_keys() {
    let cluster = &Cluster::builder().gateways(1).storage(3).catalog_shards(1).start();
    let config = cluster.dir().join("nodes/catalog-0-0/config.toml");
    let create_among_others = || {
        cluster.kill("catalog-0-0");
        let other = config.with_file_name("other.toml");
        fs::write(&other, fs::read_to_string(&config).unwrap().replace("catalog-0-2", "spare"))
            .unwrap();
        cluster
            .command()
            .args(["catalog", "--create", "--config"])
            .arg(other)
            .status()
            .unwrap()
            .success()
    };
    cluster.wait_healthy();
    assert!(!create_among_others());
    cluster.start_node("catalog-0-0");

    let owners = &owners_folder(cluster);
    let mut child = run_until(&mut recover(cluster, owners, &["--yes"]), "Install the new configs");
    child.kill().unwrap();
    child.wait().unwrap();
    std::thread::scope(|scope| {
        members(cluster, 0)
            .into_iter()
            .for_each(|it| drop(scope.spawn(move || install(cluster, owners, &it))));
    });
    wait_until("the new members have met", || cluster.node("catalog-0-0").is_ready());
    // A start writes its store out, and the next ticks then trim its log.
    cluster.terminate("catalog-0-0");
    cluster.start_node("catalog-0-0");
    wait_until("it is back", || cluster.node("catalog-0-0").is_ready());
    std::thread::sleep(Duration::from_secs(4));
    assert!(create_among_others());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_that_still_has_its_root_stops_once_it_meets_a_later_generation() {
    let farm = Farm::on(Cluster::builder().gateways(1).storage(5).start(), |_| {}).await;
    for name in ["storage-3", "storage-4"] {
        farm.cluster.kill(name);
        let path = farm.cluster.dir().join("nodes").join(name).join("config.toml");
        let mut config: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
        config["node"].as_table_mut().unwrap().insert("generation".into(), 7.into());
        fs::write(path, config.to_string()).unwrap();
        farm.cluster.launch(&[name]);
    }
    wait_until("it has noticed", || has_logged(&farm.cluster, "gateway-0", "has been recovered"));
    let said = refusal(farm.cluster.command().args(["ls", "--timeout=10s"]));
    assert!(said.contains("recovered without this gateway"), "{said}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recovery_stops_if_one_more_write_is_lost_while_its_question_waits() {
    let cluster = &Cluster::builder().gateways(1).storage(3).catalog_shards(1).start();
    cluster.run(&["mb", "kh://farm"]);
    cluster.wait_healthy();
    let (owners, names) = (owners_folder(cluster), members(cluster, 0));
    // The recovery has that folder's lock.
    let second = cluster.dir().join("second");
    copy(&owners, &second);
    let agree = &|plan: &Plan| {
        anyhow::ensure!(!plan.loses_writes(), "a write is on its way");
        let folders =
            Vec::from_iter(names.iter().map(|it| (cluster.node(it).data_dir, owners.join(it))));
        names.iter().for_each(|name| cluster.pause(name));
        folders.iter().for_each(|(data, aside)| copy(data, aside));
        names.iter().for_each(|name| cluster.resume(name));
        cluster.run(&["cp", owners.join("ca.pem").to_str().unwrap(), "kh://farm/film"]);
        names.iter().for_each(|name| cluster.wipe(name));
        folders.iter().for_each(|(data, aside)| copy(aside, data));
        for name in &names {
            let config = cluster.dir().join("nodes").join(name).join("config.toml");
            fs::write(&config, format!("only_recovery = true\n{}", fs::read_to_string(&config)?))?;
        }
        lose_archive(cluster);
        cluster.launch(&names);
        wait_until("they all answer", || {
            !refusal(&mut recover(cluster, &second, &[])).contains("not answer")
        });
        Ok(())
    };
    let said = loop {
        let wishes = Wishes {
            keeping: Default::default(),
            abandon: Vec::new(),
            backup: None,
            generation: None,
            agree,
            is_asked: true,
            replace_token_key: |_| Ok(()),
        };
        let ended =
            tokio::time::timeout(2 * keelhaul_lab::TIMEOUT, recovery::recover(&owners, wishes))
                .await;
        match ended.expect("it has gone ahead").unwrap_err().to_string() {
            said if said == "a write is on its way" => {}
            said => break said,
        }
    };
    assert!(said.contains("more may be lost than was shown"), "{said}");
}
