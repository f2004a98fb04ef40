//! What an operator changes is either carried out or refused, and the report says which (P1.h).

use std::fs;

use keelhaul_lab::harness::{Harness, has_problem};
use keelhaul_lab::{Cluster, wait_until};
use serde_json::Value;

/// Puts `storage-N` in `rack-(N % 3)`, in the topology file, and generates the configs again.
fn relabel_as_three_racks(cluster: &Cluster) {
    let file = cluster.dir().join("topology.toml");
    let mut topology = fs::read_to_string(&file).unwrap();
    for n in 0..cluster.names("storage").len() {
        let rack = format!("domain = \"rack-{}\"", n % 3);
        topology = topology.replace(&format!("domain = \"storage-{n}\""), &rack);
    }
    fs::write(&file, topology).unwrap();
    cluster.run(&["generate", file.to_str().unwrap(), cluster.dir().to_str().unwrap()]);
}

/// Reads everything back from `rack-0` alone, which works only if it has a copy of each chunk.
fn verify_from_one_rack(cluster: &Harness) {
    cluster.names("keeper").iter().for_each(|keeper| cluster.kill(keeper));
    for n in (0..cluster.names("storage").len()).filter(|n| n % 3 != 0) {
        cluster.wipe(&format!("storage-{n}"));
    }
    cluster.verify();
}

/// Runs `keelhaul`, which must fail, and gives what it said.
fn refusal(cluster: &Cluster, arguments: &[&str]) -> String {
    let output = cluster.command().args(arguments).output().unwrap();
    assert!(!output.status.success(), "{arguments:?} was accepted");
    String::from_utf8(output.stderr).unwrap()
}

/// Edits `roster.json`, as an operator who does not use a topology file would, and applies it.
fn refusal_of_roster(cluster: &Cluster, edit: impl FnOnce(&mut Value)) -> String {
    let file = cluster.dir().join("roster.json");
    let mut roster: Value = serde_json::from_slice(&fs::read(&file).unwrap()).unwrap();
    edit(&mut roster);
    fs::write(&file, roster.to_string()).unwrap();
    refusal(cluster, &["admin", "apply", cluster.dir().to_str().unwrap(), "--no-wait"])
}

#[test]
fn p1_h_after_domains_change_it_is_unhealthy_until_each_copy_has_its_own() {
    // Only copies can be read from one rack alone. The next test has coded chunks too.
    let copies_only = Cluster::builder().storage(9).set("keeper.erasure_coding=false");
    let cluster = Harness::start(copies_only.set("keeper.repair_rate=4MB/s"));
    cluster.fill("objects", 300);
    cluster.wait_healthy();
    relabel_as_three_racks(&cluster);
    cluster.run(&["admin", "apply", cluster.dir().to_str().unwrap(), "--no-wait"]);
    let status = cluster.admin_status();
    assert!(has_problem(&status, "share a failure domain"), "{status:#}");
    assert!(status["under_replicated_chunks"].as_u64() > Some(0), "{status:#}");

    cluster.wait_healthy();
    verify_from_one_rack(&cluster);
}

#[test]
fn p1_h_after_domains_are_merged_coded_chunks_survive_the_loss_of_any_one() {
    let cluster = Harness::start(Cluster::builder().storage(9).set("keeper.repair_rate=4MB/s"));
    cluster.wait_status("it codes", |status| status["scheme"] == "4+2");
    cluster.fill("objects", 300);
    cluster.wait_status("it has coded chunks", |status| status["coded_bytes"].as_u64() > Some(0));
    relabel_as_three_racks(&cluster);
    cluster.run(&["admin", "apply", cluster.dir().to_str().unwrap(), "--no-wait"]);
    let status = cluster.admin_status();
    assert!(has_problem(&status, "share a failure domain"), "{status:#}");
    cluster.fill("later", 50);

    cluster.wait_healthy();
    cluster.names("keeper").iter().for_each(|keeper| cluster.kill(keeper));
    for rack in 0..3 {
        let nodes = || (rack..9).step_by(3).map(|n| format!("storage-{n}"));
        nodes().for_each(|node| cluster.kill(&node));
        cluster.verify();
        nodes().for_each(|node| cluster.restart(&node));
    }
}

#[test]
fn p1_h_apply_returns_once_copies_are_apart_though_clients_write() {
    let cluster = Harness::start(Cluster::builder().storage(6));
    cluster.fill("objects", 300);
    relabel_as_three_racks(&cluster);
    cluster.under_load(|| cluster.run(&["cluster", "apply", cluster.dir().to_str().unwrap()]));
    let status = cluster.admin_status();
    assert!(!has_problem(&status, "share a failure domain") && status["moving_groups"] == 0);
    cluster.wait_healthy();
    verify_from_one_rack(&cluster);
}

#[test]
fn p1_h_no_rack_is_restarted_before_the_cluster_knows_of_it() {
    let cluster = Harness::start(Cluster::builder().storage(6));
    relabel_as_three_racks(&cluster);
    let topology = cluster.dir().join("topology.toml");
    let said = refusal(&cluster, &["admin", "restart", topology.to_str().unwrap(), "--with=true"]);
    assert!(said.contains("storage-0") && said.contains("apply"), "{said}");
}

#[test]
fn p1_h_a_shard_that_one_domain_could_stop_is_refused_or_reported() {
    let cluster = Harness::start(Cluster::builder());
    let said = refusal_of_roster(&cluster, |roster| {
        roster["revision"] = 2.into();
        let members = roster["shards"][0].as_array().unwrap().iter();
        let domains = members.map(|address| (address.as_str().unwrap().into(), "rack".into()));
        roster["catalog_domains"] = Value::Object(domains.collect());
    });
    assert!(said.contains("shard 0 would lose its majority"), "{said}");

    // A roster in a keeper's config has nobody to be refused to.
    cluster.wait_healthy();
    let config = cluster.dir().join("nodes/keeper-1/config.toml");
    let text = fs::read_to_string(&config).unwrap();
    fs::write(&config, text.replace("= \"catalog-0-1\"", "= \"catalog-0-0\"")).unwrap();
    cluster.restart("keeper-1");
    cluster.wait_status("it is reported", |it| has_problem(it, "shard 0 would lose its majority"));
}

/// The leading keeper would put its own roster of that revision back within a second.
#[test]
fn p1_h_a_changed_roster_needs_a_new_revision() {
    let cluster = Harness::start(Cluster::builder());
    let said = refusal_of_roster(&cluster, |roster| {
        roster["storage"]["storage-0"]["domain"] = "storage-1".into();
    });
    assert!(said.contains("revision 1 is in force, and differs"), "{said}");
}

#[test]
fn p1_h_a_drained_keeper_hands_over() {
    let cluster = Harness::start(Cluster::builder());
    let (leader, standby) = cluster.keepers();
    cluster.run(&["cluster", "drain", cluster.dir().to_str().unwrap(), leader]);
    wait_until("the standby leads", || cluster.metric(standby, "keelhaul_keeper_leading") == 1.0);
    cluster.wait_healthy();
}

#[test]
fn a_drain_that_narrows_the_coding_is_announced_and_then_stays_in_the_report() {
    let cluster = Harness::start(Cluster::builder().storage(11));
    let drain = |node: &str| {
        let arguments = ["cluster", "drain", cluster.dir().to_str().unwrap(), node];
        let output = cluster.command().args(arguments).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stderr).unwrap()
    };
    cluster.wait_status("it codes as 6+3", |status| status["scheme"] == "6+3");
    assert!(!drain("storage-10").contains("warning"));
    assert_eq!(cluster.admin_status()["warnings"][0], Value::Null);

    let said = drain("storage-9");
    assert!(said.starts_with("warning: 6+3 needs 10") && said.contains("kept as 4+2"), "{said}");
    let status = cluster.wait_status("it codes as 4+2", |status| status["scheme"] == "4+2");
    assert_eq!(status["warnings"][0]["kind"], "narrower_coding");
}
