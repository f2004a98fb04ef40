//! A cluster whose catalog was filled directly serves like any other.

#![allow(clippy::unwrap_used)]

use std::fs;
use std::process::Command;

use keelhaul_lab::Cluster;
use serde_json::Value;

const OBJECTS: usize = 20_000;

#[test]
fn every_shard_has_its_share_and_the_workload_finds_them() {
    let cluster = Cluster::builder().gateways(1).storage(3).catalog_shards(3).start();
    // It is to be a cluster that has never run.
    cluster.kill_all();
    for node in cluster.nodes() {
        cluster.wipe(&node.name);
    }
    for member in cluster.names("catalog") {
        let mut fill = Command::new(env!("CARGO_BIN_EXE_keelhaul-fill"));
        fill.current_dir(cluster.dir()).arg(format!("--config=nodes/{member}/config.toml"));
        fill.args(["--roster=roster.json", &format!("--objects={OBJECTS}")]);
        assert!(fill.status().unwrap().success());
    }
    cluster.start_all();
    cluster.wait_healthy();
    assert_eq!(cluster.run(&["ls", "-r", "kh://filled"]).lines().count(), OBJECTS);

    let workload = include_str!("../../workloads/billion.toml");
    let workload = workload.replace("1000000000", &OBJECTS.to_string()).replace("400000", "100");
    let (file, report) = (cluster.dir().join("w.toml"), cluster.dir().join("report.json"));
    fs::write(&file, workload).unwrap();
    let flags = ["--bucket=filled", "--clients=4", "--warmup=0s", "--duration=2s", "--json"];
    let mut bench = cluster.command();
    assert!(bench.arg("bench").arg(file).args(flags).arg(&report).status().unwrap().success());
    let report: Value = serde_json::from_slice(&fs::read(report).unwrap()).unwrap();
    for (name, class) in report["classes"].as_object().unwrap() {
        assert!(class["ops"] != 0 && class["errors"] == 0 && class["not_found"] == 0, "{name}");
    }
}
