//! A salvage that stays in the members' stores, and a load whose folders vanish.

use std::fs;
use std::path::PathBuf;

use keelhaul_client::WatchFrom;
use keelhaul_lab::farm::{BUCKET, Farm, keyed};
use keelhaul_lab::folders::lose_archive;
use keelhaul_lab::{Cluster, files_under, random_bytes};

use crate::interrupted::interrupt;
use crate::restores::farm;
use crate::{count, members, recover, refusal, run_until, save};

const IN_STORES: &str = "--salvage=stores";

fn salvage_file(cluster: &Cluster) -> PathBuf {
    let is_it = |path: &PathBuf| path.extension().is_some_and(|it| it == "backup");
    files_under(cluster.dir()).into_iter().find(is_it).expect("a salvage")
}

/// One shard is taken from its members, and one is rebuilt from the archive. There are enough rows for table files.
#[tokio::test(flavor = "multi_thread")]
async fn records_versions_receipts_counts_and_feeds_are_loaded_from_stores_into_other_ranges() {
    const OBJECTS: u64 = 3000;
    let mut farm = farm(3).await;
    farm.cluster.run(&["bucket", "set", &format!("kh://{BUCKET}"), "--feed", "--keep-old=1d"]);
    save(&farm, 0..OBJECTS, 1).await;
    let first = async |farm: &Farm| {
        farm.client.put(BUCKET, "a", random_bytes(1, 10), keyed("first")).await.unwrap().version
    };
    let version = first(&farm).await;
    farm.put("a", &random_bytes(2, 10)).await;
    let is_counted = |status: &serde_json::Value| {
        let holding = &status["usage"]["holdings"][0];
        holding["objects"] == OBJECTS + 2 && holding["bytes"] == OBJECTS + 20
    };
    farm.cluster.wait_status("they are counted, with the old version", is_counted);
    farm.cluster.wait_healthy();
    farm.cluster.kill_all();
    members(&farm.cluster, 1).iter().for_each(|name| farm.cluster.wipe(name));
    let path = farm.cluster.dir().join("topology.toml");
    let mut topology: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
    topology["nodes"].as_array_mut().unwrap().retain(|node| node.get("shard") != Some(&2.into()));
    fs::write(path, topology.to_string()).unwrap();

    let said = farm.cluster.recover(&[IN_STORES]);
    assert!(said.contains("No confirmed write is known") && said.contains("`kept`"), "{said}");
    assert!(farm.cluster.dir().join("kept").exists(), "the rebuilt shard is not set aside");
    assert_eq!(count(&mut farm, 0..OBJECTS, 1).await as u64, OBJECTS);
    assert_eq!(first(&farm).await, version);
    farm.assert_holds("a", &random_bytes(2, 10)).await;
    let versions = farm.cluster.run(&["ls", "--versions", &format!("kh://{BUCKET}/a")]);
    assert_eq!(versions.lines().count(), 2, "{versions}");
    farm.cluster.wait_status("they are counted as before", is_counted);

    farm.put("last", &random_bytes(3, 1)).await;
    let (mut from, mut names) = (WatchFrom::Start, Vec::new());
    while (names.len() as u64) < OBJECTS + 2 {
        let page = farm.client.changes(BUCKET, "", &from, Default::default()).await.unwrap();
        assert!(!page.changes.is_empty(), "the feed ends after {}", names.len());
        names.extend(page.changes.into_iter().map(|it| it.name));
        from = WatchFrom::Cursor(page.cursor);
    }
    let distinct = std::collections::BTreeSet::from_iter(&names).len();
    assert_eq!([names.len() as u64, distinct as u64], [OBJECTS + 2; 2]);

    let file = salvage_file(&farm.cluster);
    let options = ["--yes", "--backup", file.to_str().unwrap()];
    assert!(
        refusal(&mut recover(&farm.cluster, farm.cluster.dir(), &options)).contains("is no backup")
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn any_one_member_that_still_has_the_salvage_loads_it_and_with_none_the_load_is_refused() {
    let mut farm = farm(1).await;
    save(&farm, 0..600, 1).await;
    farm.cluster.wait_healthy();
    // So that all three have the last write.
    farm.cluster.run(&["cluster", "down", farm.dir()]);
    interrupt(&farm.cluster, &[IN_STORES], "waiting until");
    assert!(salvage_file(&farm.cluster).metadata().unwrap().len() < 8 << 10, "it has the records");
    let names = members(&farm.cluster, 0);
    let kept = names.iter().map(|name| farm.cluster.node(name).data_dir.join("kept"));
    let salvages = kept.flat_map(|it| fs::read_dir(it).unwrap()).map(|it| it.unwrap().path());
    let salvages = Vec::from_iter(salvages.filter(|it| it.to_string_lossy().contains("salvage-")));
    let (last, aside) = (salvages.last().unwrap(), farm.cluster.dir().join("aside"));
    fs::rename(last, &aside).unwrap();
    salvages.iter().for_each(|path| _ = fs::remove_dir_all(path));

    let said = refusal(&mut recover(&farm.cluster, farm.cluster.dir(), &["--yes"]));
    assert!(said.contains("its folder has no kept/salvage-"), "{said}");
    fs::rename(aside, last).unwrap();
    farm.cluster.recover(&[]);
    assert_eq!(count(&mut farm, 0..600, 1).await, 600);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_load_whose_members_lose_their_folders_says_so_and_the_next_run_ends_it() {
    let mut farm = farm(2).await;
    save(&farm, 0..50, 1).await;
    let cluster = &farm.cluster;
    cluster.allowing_kills(|| {
        let mut child =
            run_until(&mut recover(cluster, cluster.dir(), &["--yes"]), "waiting until");
        // It might otherwise have loaded them by the time that they go.
        let pid = rustix::process::Pid::from_child(&child);
        rustix::process::kill_process(pid, rustix::process::Signal::STOP).unwrap();
        members(cluster, 0).iter().for_each(|name| cluster.wipe(name));
        rustix::process::kill_process(pid, rustix::process::Signal::CONT).unwrap();
        assert_eq!(child.wait().unwrap().code(), Some(1));
    });
    cluster.recover(&[]);
    assert_eq!(count(&mut farm, 0..50, 1).await, 50);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_shard_that_only_one_member_has_is_not_left_on_that_disk() {
    let mut farm = farm(1).await;
    save(&farm, 0..50, 1).await;
    farm.cluster.wait_healthy();
    farm.cluster.run(&["cluster", "down", farm.dir()]);
    let names = members(&farm.cluster, 0);
    names[1..].iter().for_each(|name| farm.cluster.wipe(name));
    lose_archive(&farm.cluster);
    interrupt(&farm.cluster, &[IN_STORES], "waiting until");
    farm.cluster.wipe(&names[0]);
    farm.cluster.recover(&[]);
    assert_eq!(count(&mut farm, 0..50, 1).await, 50);
}

#[tokio::test(flavor = "multi_thread")]
async fn members_that_leave_the_topology_between_two_runs_still_load_their_salvage() {
    let mut farm = farm(2).await;
    save(&farm, 0..50, 1).await;
    farm.cluster.wait_healthy();
    farm.cluster.run(&["cluster", "down", farm.dir()]);
    interrupt(&farm.cluster, &[IN_STORES], "waiting until");
    farm.cluster.kill_all();
    let path = farm.cluster.dir().join("topology.toml");
    let mut topology: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
    topology["nodes"].as_array_mut().unwrap().retain(|node| node.get("shard") != Some(&1.into()));
    fs::write(path, topology.to_string()).unwrap();
    farm.cluster.recover(&[]);
    assert_eq!(count(&mut farm, 0..50, 1).await, 50);
}
