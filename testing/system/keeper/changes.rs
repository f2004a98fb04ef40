//! No change of the cluster's nodes loses an object, unless the operator says that it may (P1.b).

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Stdio;

use keelhaul_lab::harness::Harness;
use keelhaul_lab::{Cluster, StartJob};

const OLD: [&str; 3] = ["storage-0", "storage-1", "storage-2"];

/// It has only the [`OLD`] storage nodes.
fn filled_cluster() -> Harness {
    let builder = Cluster::builder().storage(3).set("keeper.dead_after=3s");
    let cluster = Harness::start(builder);
    cluster.fill("kept", 60);
    cluster.wait_healthy();
    cluster
}

pub(crate) fn edit_nodes(cluster: &Cluster, edit: impl FnOnce(&mut Vec<toml::Value>)) {
    let file = cluster.dir().join("topology.toml");
    let mut topology: toml::Table = fs::read_to_string(&file).unwrap().parse().unwrap();
    edit(topology["nodes"].as_array_mut().unwrap());
    fs::write(file, topology.to_string()).unwrap();
}

pub(crate) fn is_among(node: &toml::Value, names: &[&str]) -> bool {
    names.contains(&node["name"].as_str().unwrap())
}

/// Runs `keelhaul cluster VERB DIR ARGUMENTS`. Gives what it said, as an error if it failed.
fn change(cluster: &Cluster, verb: &str, arguments: &[&str]) -> Result<String, String> {
    let mut command = cluster.command();
    let output = command.args(["cluster", verb]).arg(cluster.dir()).args(arguments).output();
    let output = output.unwrap();
    match output.status.success() {
        true => Ok(String::from_utf8(output.stdout).unwrap()),
        false => Err(String::from_utf8(output.stderr).unwrap()),
    }
}

/// Kills the old nodes, and puts three new ones in their place in the topology.
fn replace_silent_nodes(cluster: &Cluster) {
    OLD.iter().for_each(|node| cluster.kill(node));
    change(cluster, "add", &["storage", "--count=3", "--no-wait"]).unwrap();
    edit_nodes(cluster, |nodes| nodes.retain(|node| !is_among(node, &OLD)));
}

#[test]
fn p1_b_a_new_node_never_takes_the_folder_of_one_that_has_left_the_topology() {
    let cluster = Harness::start(Cluster::builder().storage(4).catalog_shards(2));
    cluster.fill("kept", 60);
    let going = ["storage-3", "catalog-1-0", "catalog-1-1", "catalog-1-2"];
    edit_nodes(&cluster, |nodes| nodes.retain(|node| !is_among(node, &going)));
    let said = change(&cluster, "add", &["shard", "--no-wait"]).unwrap_err();
    assert!(said.contains("catalog-1-0") && said.contains("may hold data"), "{said}");
    assert_eq!(change(&cluster, "add", &["storage"]).unwrap(), "storage-4\n");
    cluster.wait_healthy();
    cluster.verify();
}

#[test]
fn p1_b_silent_nodes_with_the_only_copies_are_not_given_up_and_start_again_with_their_machine() {
    let cluster = filled_cluster();
    replace_silent_nodes(&cluster);
    let said = change(&cluster, "apply", &[]).unwrap_err();
    assert!(OLD.iter().all(|node| said.contains(node)) && said.contains("kept/"), "{said}");

    // The power comes back. The topology no longer lists the old nodes, and at first their disks are
    // not mounted.
    let disks = OLD.map(|node| cluster.dir().join("nodes").join(node).join("data"));
    cluster.kill_all();
    disks.iter().for_each(|it| fs::rename(it, it.with_extension("aside")).unwrap());
    let said = change(&cluster, "up", &["--detach"]).unwrap_err();
    assert!(said.contains("waits for the notes") && said.contains("catalog open"), "{said}");
    assert!(!change(&cluster, "status", &[]).unwrap().contains("still runs"));
    disks.iter().for_each(|it| fs::rename(it.with_extension("aside"), it).unwrap());
    change(&cluster, "up", &["--detach"]).unwrap();
    cluster.wait_status("they are back", |status| status["unreachable_chunks"] == 0);
    change(&cluster, "apply", &[]).unwrap();

    // Now that they are empty, they stay down.
    cluster.kill_all();
    change(&cluster, "up", &["--detach"]).unwrap();
    assert!(!change(&cluster, "status", &[]).unwrap().contains("still runs"));
    cluster.wait_healthy();
    cluster.verify();
}

/// Replaces two dead nodes of so many, and gives what `apply` says.
fn replace_two_dead_nodes_of(count: usize) -> (Harness, Result<String, String>) {
    let cluster = Harness::start(Cluster::builder().storage(count).set("keeper.dead_after=3s"));
    cluster.fill("kept", 60);
    cluster.wait_healthy();
    OLD[..2].iter().for_each(|node| cluster.kill(node));
    change(&cluster, "add", &["storage", "--count=2", "--no-wait"]).unwrap();
    edit_nodes(&cluster, |nodes| nodes.retain(|node| !is_among(node, &OLD[..2])));
    let said = change(&cluster, "apply", &[]);
    (cluster, said)
}

#[test]
fn p1_c_dead_nodes_that_hold_nothing_which_is_needed_are_removed_with_no_flag() {
    let (cluster, said) = replace_two_dead_nodes_of(4);
    said.unwrap();
    // A cold start hears only the nodes that are left.
    cluster.restart_all();
    cluster.wait_healthy();
    cluster.verify();
}

#[test]
fn p1_h_a_shard_does_without_two_witnesses_of_three_only_if_they_are_given_up() {
    let (cluster, said) = replace_two_dead_nodes_of(3);
    let said = said.unwrap_err();
    assert!(
        said.contains("no chunk that is needed") && said.contains("storage-0,storage-1"),
        "{said}"
    );
    change(&cluster, "apply", &["--give-up=storage-0,storage-1"]).unwrap();
    cluster.fill("later", 5);
    cluster.restart_all();
    cluster.wait_healthy();
    cluster.verify();
}

#[test]
fn p1_b_a_storage_node_gets_another_address_only_with_its_disk() {
    let cluster = filled_cluster();
    let data = OLD.map(|node| cluster.node(node).data_dir);
    OLD.iter().for_each(|node| cluster.terminate(node));
    // Each takes the port of the next.
    edit_nodes(&cluster, |nodes| {
        let mut old = Vec::from_iter(nodes.iter_mut().filter(|node| is_among(node, &OLD)));
        let ports = Vec::from_iter(old.iter().map(|node| node["port"].clone()));
        (0..3).for_each(|n| old[n]["port"] = ports[(n + 1) % 3].clone());
    });
    data.iter().for_each(|disk| fs::rename(disk, disk.with_extension("aside")).unwrap());
    let dir = cluster.dir().to_str().unwrap();
    cluster.run(&["generate", &format!("{dir}/topology.toml"), dir]);
    OLD.iter().for_each(|node| cluster.start_node(node));
    let said = change(&cluster, "apply", &[]).unwrap_err();
    assert!(said.contains("storage-0") && said.contains("another disk"), "{said}");

    for (node, disk) in OLD.iter().zip(&data) {
        cluster.wipe(node);
        fs::rename(disk.with_extension("aside"), disk).unwrap();
        cluster.start_node(node);
    }
    change(&cluster, "apply", &[]).unwrap();
    cluster.verify();
}

#[test]
fn p1_b_apply_fails_however_often_it_is_run_while_nodes_lack_their_disks() {
    let cluster = filled_cluster();
    OLD.iter().for_each(|node| cluster.wipe(node));
    cluster.start_all();
    for _ in 0..2 {
        let said = change(&cluster, "apply", &[]).unwrap_err();
        assert!(said.contains("keep every disk") && said.contains("kept/"), "{said}");
    }
    assert!(change(&cluster, "apply", &["--give-up=typo"]).unwrap_err().contains("no node"));
    change(&cluster, "add", &["storage"]).unwrap();
    change(&cluster, "apply", &["--give-up", &OLD.join(",")]).unwrap();
}

#[test]
fn p1_b_giving_up_one_node_does_not_cover_what_others_were_removed_with() {
    let cluster = filled_cluster();
    // As if their disks had not been mounted. They answer, and so are drained.
    OLD.iter().for_each(|node| cluster.wipe(node));
    cluster.start_all();
    change(&cluster, "add", &["storage", "--count=3", "--no-wait"]).unwrap();
    edit_nodes(&cluster, |nodes| nodes.retain(|node| !is_among(node, &OLD)));
    for _ in 0..2 {
        let said = change(&cluster, "apply", &["--give-up=storage-0"]).unwrap_err();
        assert!(said.contains("storage-1, storage-2, which were left out"), "{said}");
    }
    change(&cluster, "apply", &["--give-up", &OLD.join(",")]).unwrap();
}

#[test]
fn p1_b_giving_up_does_not_cover_a_loss_that_has_grown_since_it_was_reported() {
    let cluster = filled_cluster();
    let lose_all = || {
        OLD.iter().for_each(|node| cluster.wipe(node));
        cluster.start_all();
    };
    lose_all();
    assert!(change(&cluster, "apply", &[]).unwrap_err().contains("keep every disk"));
    cluster.fill("later", 10);
    lose_all();
    let said = change(&cluster, "apply", &["--give-up", &OLD.join(",")]).unwrap_err();
    assert!(said.contains("that were reported before"), "{said}");
    change(&cluster, "apply", &["--give-up", &OLD.join(",")]).unwrap();
}

#[test]
fn dead_nodes_are_let_go_while_a_gateway_is_silent() {
    let cluster = Cluster::builder().gateways(2).storage(5).set("keeper.dead_after=3s").start();
    let (dir, dead) = (cluster.dir().to_str().unwrap(), &OLD[..2]);
    cluster.wait_healthy();
    cluster.pause("gateway-1");
    dead.iter().for_each(|node| cluster.kill(node));
    edit_nodes(&cluster, |nodes| nodes.retain(|node| !is_among(node, dead)));
    cluster.run(&["generate", &format!("{dir}/topology.toml"), dir]);
    cluster.run(&["admin", "apply", dir, "--no-wait"]);
    cluster.wait_status("they have gone", |status| {
        status["changes"] == serde_json::json!([]) && !status["nodes"].to_string().contains(dead[0])
    });
    cluster.resume("gateway-1");
}

#[test]
fn a_change_is_waited_for_though_a_request_for_the_status_times_out() {
    let cluster = Cluster::builder().gateways(1).storage(4).set("keeper.dead_after=1h").start();
    let dir = cluster.dir().to_str().unwrap();
    cluster.wait_healthy();
    // The change cannot end until this node is back.
    cluster.kill("storage-3");
    edit_nodes(&cluster, |nodes| {
        let node = nodes.iter_mut().find(|node| is_among(node, &["storage-3"])).unwrap();
        node.as_table_mut().unwrap().insert("drain".into(), true.into());
    });
    cluster.run(&["generate", &format!("{dir}/topology.toml"), dir]);
    let mut apply = cluster.command();
    apply.args(["admin", "apply", dir, "--timeout=10s"]).stderr(Stdio::piped());
    let mut apply = apply.job();
    let mut lines = BufReader::new(apply.stderr.take().unwrap()).lines().map(Result::unwrap);
    lines.find(|line| line.starts_with("waiting: ")).expect("it waits");

    cluster.pause("gateway-0");
    let complaint = lines.find(|line| line.contains("no status") || line.starts_with("keelhaul: "));
    cluster.resume("gateway-0");
    cluster.start_node("storage-3");
    let rest = Vec::from_iter(lines);
    assert!(apply.wait().unwrap().success(), "{complaint:?}, and then {rest:?}");
    assert!(complaint.is_some(), "it ended before the status was late");
}

#[test]
fn p1_b_a_removal_that_is_called_off_fails_and_deletes_nothing() {
    let cluster = Harness::start(Cluster::builder().storage(3).catalog_shards(2));
    cluster.fill("kept", 60);
    let (dir, file) = (cluster.dir().to_str().unwrap(), cluster.dir().join("topology.toml"));
    let (before, members) = (fs::read(&file).unwrap(), ["catalog-1-0", "catalog-1-1"]);
    // No key can leave the shard meanwhile.
    members.iter().for_each(|name| cluster.pause(name));
    let mut remove = cluster.command();
    remove.args(["cluster", "remove", dir, "shard-1"]).stderr(Stdio::piped());
    let mut remove = remove.job();
    let mut lines = BufReader::new(remove.stderr.take().unwrap()).lines().map(Result::unwrap);
    lines.find(|line| line.starts_with("waiting: ")).expect("it waits");

    fs::write(&file, before).unwrap();
    cluster.run(&["generate", file.to_str().unwrap(), dir]);
    cluster.run(&["admin", "apply", dir, "--no-wait"]);
    members.iter().for_each(|name| cluster.resume(name));
    let said = Vec::from_iter(lines).join("\n");
    assert!(!remove.wait().unwrap().success() && said.contains("has taken its place"), "{said}");
    cluster.wait_healthy();
    cluster.verify();
}

#[test]
fn p1_b_a_node_is_not_given_another_folder_at_the_same_address() {
    let cluster = Cluster::builder().gateways(1).storage(3).start();
    let file = cluster.dir().join("topology.toml");
    let before = fs::read(&file).unwrap();
    for name in ["storage-0", "catalog-0-0"] {
        edit_nodes(&cluster, |nodes| {
            let node = nodes.iter_mut().find(|node| is_among(node, &[name])).unwrap();
            node.as_table_mut().unwrap().insert("data_dir".into(), "new-disk".into());
        });
        let said = change(&cluster, "apply", &[]);
        fs::write(&file, &before).unwrap();
        assert!(said.unwrap_err().contains(&format!("{name} has its data in")));
    }
}

#[test]
fn p1_b_giving_up_does_not_cover_the_former_disks_of_other_nodes() {
    let cluster = filled_cluster();
    OLD.iter().for_each(|node| cluster.wipe(node));
    cluster.start_all();
    assert!(change(&cluster, "apply", &["--give-up=gateway-0"]).unwrap_err().contains("no node"));
    cluster.wait_status("it has seen the new disks", |it| it["left_out"][2].is_string());
    let said = change(&cluster, "apply", &["--give-up=storage-0"]).unwrap_err();
    assert!(said.contains("storage-1") && said.contains("which were left out"), "{said}");
}

#[test]
fn a_change_has_not_ended_while_a_new_node_has_never_answered() {
    let cluster = Cluster::builder().gateways(1).storage(3).start();
    let dir = cluster.dir().to_str().unwrap();
    edit_nodes(&cluster, |nodes| {
        let mut node = nodes.iter().find(|node| is_among(node, &OLD)).unwrap().clone();
        (node["name"], node["domain"], node["port"]) = ("new".into(), "new".into(), 3.into());
        nodes.push(node);
    });
    cluster.run(&["generate", &format!("{dir}/topology.toml"), dir]);
    cluster.run(&["admin", "apply", dir, "--no-wait"]);
    cluster.wait_status("it waits", |it| it["changes"].to_string().contains("has yet to answer"));
}

#[test]
fn a_roster_with_wrong_addresses_for_all_keepers_can_be_undone() {
    let cluster = Cluster::builder().gateways(1).storage(3).start();
    let (dir, file) = (cluster.dir().to_str().unwrap(), cluster.dir().join("topology.toml"));
    let right = fs::read(&file).unwrap();
    let apply = || {
        cluster.run(&["generate", file.to_str().unwrap(), dir]);
        cluster.run(&["admin", "apply", dir, "--no-wait"]);
    };
    edit_nodes(&cluster, |nodes| {
        let keepers = nodes.iter_mut().filter(|node| is_among(node, &["keeper-0", "keeper-1"]));
        keepers.zip([3, 5]).for_each(|(node, port)| node["port"] = port.into());
    });
    apply();
    cluster.wait_status("none is found", |it| it.to_string().contains("no keeper answers"));
    fs::write(&file, right).unwrap();
    apply();
    cluster.wait_healthy();
}

#[test]
fn p1_b_a_member_with_a_new_folder_is_waited_for_and_cannot_take_its_old_port_back() {
    let cluster = Cluster::builder().gateways(2).storage(3).start();
    let (dir, file) = (cluster.dir().to_str().unwrap(), cluster.dir().join("topology.toml"));
    let before = fs::read(&file).unwrap();
    change(&cluster, "remove", &["gateway-1", "--give-up"]).unwrap_err();
    assert!(fs::read(&file).unwrap() == before, "a refusal has left its edit");

    let generate = |fields: toml::Table| {
        edit_nodes(&cluster, |nodes| {
            let node = nodes.iter_mut().find(|node| is_among(node, &["catalog-0-2"])).unwrap();
            node.as_table_mut().unwrap().extend(fields);
        });
        let output = cluster.command().arg("generate").arg(&file).arg(dir).output().unwrap();
        fs::write(&file, &before).unwrap();
        output.status.success()
    };
    assert!(generate(toml::toml! { data_dir = "new" port = 3 }));
    assert!(!generate(toml::toml! { data_dir = "new" }));
    let mut apply = cluster.command();
    let mut apply = apply.args(["admin", "apply", dir]).stderr(Stdio::piped()).job();
    let mut lines = BufReader::new(apply.stderr.take().unwrap()).lines().map(Result::unwrap);
    let waits = lines.any(|line| line.contains("catalog-0-2 has yet to catch up"));
    _ = (apply.kill(), apply.wait());
    assert!(waits);
}

#[test]
fn p1_b_giving_up_a_sound_node_does_not_cover_what_old_copies_of_other_disks_lack() {
    let cluster = Harness::start_unhedged(Cluster::builder().storage(4));
    let copies = OLD.map(|node| keelhaul_lab::folders::copy_disk(&cluster, node));
    // For a moment, gateways pass over the groups of a node that has just restarted.
    for round in 0.. {
        cluster.fill(&format!("kept/{round}"), 200);
        let status = cluster.wait_status("it is healthy", |it| it["healthy"] == true);
        let sound = status["nodes"].as_array().unwrap().iter().find(|it| it["name"] == "storage-3");
        if sound.unwrap()["chunks"].as_u64().unwrap() + 10 < status["chunks"].as_u64().unwrap() {
            break;
        }
        assert!(round < 20, "every chunk has a copy on storage-3");
    }
    OLD.iter()
        .zip(copies)
        .for_each(|(node, it)| keelhaul_lab::folders::put_back(&cluster, node, it));
    cluster.start_all();
    cluster.wait_status("some are lost", |it| it["lost_chunks"].as_u64() > Some(0));
    let said = change(&cluster, "apply", &["--give-up=storage-3"]).unwrap_err();
    assert!(said.contains("keep every disk"), "{said}");

    // Nor does it once that node is gone.
    cluster.kill("storage-3");
    edit_nodes(&cluster, |nodes| nodes.retain(|node| !is_among(node, &["storage-3"])));
    let [_, said] =
        [(); 2].map(|()| change(&cluster, "apply", &["--give-up=storage-3"]).unwrap_err());
    assert!(said.contains(&format!("--give-up {}`", OLD.join(","))), "{said}");
    change(&cluster, "apply", &["--give-up=storage-3", "--give-up", &OLD.join(",")]).unwrap();
}

#[test]
fn a_standby_that_is_cut_off_from_the_root_does_not_answer_for_the_cluster() {
    keelhaul_lab::Lab::run(Cluster::builder().gateways(1).storage(3).catalog_shards(1), |lab| {
        lab.wait_healthy();
        lab.network().partition(&["keeper-0"], &["catalog-0-0", "catalog-0-1", "catalog-0-2"]);
        lab.wait_status("the other keeper reports", |status| {
            let mut nodes = status["nodes"].as_array().into_iter().flatten();
            nodes.any(|it| it["name"] == "keeper-1" && it["leads"] == true)
                && status["shards"][0]["serves"] == true
        });
    });
}
