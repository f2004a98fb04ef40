//! `keelhaul bench` against real servers: what it reports, what it records, and what it catches.

#![allow(clippy::unwrap_used)]

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};

use bytes::Bytes;
use keelhaul_client::{Client, Config, GetOptions, PutOptions};
use keelhaul_lab::{Cluster, Front};
use serde_json::Value;

const CONTENTION: &str = include_str!("../../bench/workloads/contention.toml");

/// Four clients read eight keys in turn.
const READS: &str = r#"
    name = "reads"
    duration = "1s"
    clients = 4

    [[keys]]
    name = "few"
    count = 8
    prefill = true
    popularity = "sequential"
    size = { fixed = "100KB" }

    [[class]]
    name = "get"
    keys = "few"
    op = "get"
    streams = 1
    rate = 10.0
"#;

/// The command that runs in the cluster's folder, where `workload` is `w.toml`.
fn bench(cluster: &Cluster, workload: &str, arguments: &str) -> Command {
    let file = cluster.dir().join("w.toml");
    if std::fs::read_to_string(&file).ok().as_deref() != Some(workload) {
        std::fs::write(file, workload).unwrap();
    }
    let mut command = cluster.command();
    command.current_dir(cluster.dir()).arg("bench").args(arguments.split(' '));
    command.stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

#[track_caller]
fn succeeded(output: Output) {
    let [stdout, stderr] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    assert!(output.status.success(), "{stdout}{stderr}");
}

fn json_lines(path: &Path) -> Vec<Value> {
    let text = std::fs::read_to_string(path).unwrap();
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

fn report(cluster: &Cluster, file: &str) -> Value {
    json_lines(&cluster.dir().join(file)).remove(0)
}

fn count(value: &Value) -> u64 {
    value.as_u64().unwrap()
}

#[test]
fn every_kind_of_operation_is_reported_recorded_and_read_back() {
    let cluster = Cluster::builder().gateways(2).storage(3).catalog_shards(1).start();
    let arguments = "w.toml --duration 6s --json r.json --history h.jsonl --read-back";
    succeeded(bench(&cluster, CONTENTION, arguments).output().unwrap());
    cluster.restart_all();
    let arguments = "--read-back-of h.jsonl --history h.jsonl";
    succeeded(bench(&cluster, CONTENTION, arguments).output().unwrap());

    let report = report(&cluster, "r.json");
    assert_eq!(report["reconnects"][0]["connections"], 4);
    assert!(report["reconnects"][0]["max_s"].as_f64() < Some(11.0), "they never came back");
    for (name, class) in report["classes"].as_object().unwrap() {
        let seconds = class["seconds"].as_array().unwrap();
        let ops: u64 = seconds.iter().map(|second| count(&second["ops"])).sum();
        assert_eq!((seconds.len(), ops), (6, count(&class["ops"])), "{name}");
        assert!(ops > 0 && count(&class["errors"]) == 0, "{name}: {}", class["reasons"]);
    }
    check_history(&json_lines(&cluster.dir().join("h.jsonl")));
}

fn check_history(lines: &[Value]) {
    let text = |value: &Value| value.as_str().unwrap().to_owned();
    let sections: Vec<_> = lines.split_inclusive(|line| line["type"] == "end").collect();
    let keys = |section: &&[Value]| {
        section.iter().filter_map(|line| line.get("key")).map(text).collect::<BTreeSet<_>>()
    };
    assert_eq!(sections.iter().map(keys).collect::<Vec<_>>(), vec![keys(&sections[0]); 3]);

    let statuses: BTreeSet<_> =
        lines.iter().filter_map(|l| l["result"]["status"].as_str()).collect();
    assert!(statuses.is_superset(&["ok", "not_found", "condition_failed", "aborted"].into()));

    let mut ended_puts = BTreeMap::new();
    for put in lines.iter().filter(|line| line["op"] == "put" && line["end_mark_ns"].is_u64()) {
        let first = ended_puts.entry(text(&put["id"])).or_insert(put);
        assert_eq!(put["idempotency_key"], first["idempotency_key"]);
    }
    assert!(lines.iter().any(|line| line["resend"] == true && line["outcome"] == "success"));
    for read in lines.iter().filter(|line| line["result"]["object"]["write"].is_string()) {
        let put = ended_puts[&text(&read["result"]["object"]["write"])];
        assert_eq!(put["key"], read["key"]);
        assert!(count(&put["start_ns"]) < count(&read["end_ns"]));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_flipped_bit_a_swapped_object_and_a_lost_one_are_each_caught() {
    let cluster = Cluster::builder().serve();
    let client = Client::new(Config::load(cluster.client_config()).unwrap()).unwrap();
    let run = |arguments| bench(&cluster, READS, arguments).output().unwrap();
    let caught = |output: Output, complaint: &str| {
        let class = &report(&cluster, "r.json")["classes"]["get"];
        assert!(!output.status.success() && count(&class["wrong"]) > 0, "{class}");
        assert!(class["reasons"].to_string().contains(complaint), "{}", class["reasons"]);
    };
    succeeded(run("w.toml --bucket media"));

    let (name, other) = ("few/0000000000", "few/0000000001");
    for (source, flip, complaint) in [(name, 1, "and 100000"), (other, 0, "offsets 0 and")] {
        let download = client.get("media", source, GetOptions::default()).await.unwrap();
        let metadata = download.info().metadata.clone().unwrap();
        let mut bytes = download.bytes().await.unwrap().to_vec();
        *bytes.last_mut().unwrap() ^= flip;
        let options = PutOptions { metadata, ..PutOptions::default() };
        client.put("media", name, Bytes::from(bytes), options).await.unwrap();
        caught(run("w.toml --bucket media --no-prefill --json r.json"), complaint);
    }

    // Removed again and again, so that it goes some time after the prefill has saved it.
    let arguments = "w.toml --bucket media --duration 4s --json r.json";
    let mut running = bench(&cluster, READS, arguments).spawn().unwrap();
    while running.try_wait().unwrap().is_none() {
        client.delete("media", name, Default::default()).await.unwrap();
        tokio::time::sleep(std::time::Duration::from_millis(20)).await;
    }
    caught(running.wait_with_output().unwrap(), "not found");
}

#[test]
fn an_arrival_that_waits_for_a_stream_is_charged_for_the_wait() {
    let cluster = Cluster::builder().serve();
    // Ten arrive each second, and at most two are served.
    let workload = format!("{READS}stall = {{ chance = 1.0, after = '1KB', for = '500ms' }}");
    let arguments = "w.toml --duration 5s --json r.json";
    succeeded(bench(&cluster, &workload, arguments).output().unwrap());
    let class = &report(&cluster, "r.json")["classes"]["get"];
    assert!(class["p99_ms"].as_f64() > Some(1_500.0), "{}", class["p99_ms"]);
    assert!(count(&class["bytes"]) < count(&class["offered_bytes"]) / 3);
}

#[test]
fn a_download_that_its_gateway_has_finished_is_not_an_open_stream() {
    let cluster = Cluster::builder().serve();
    let open_streams = |size: &str| {
        let stalling = "stall = { chance = 1.0, after = '1KB', for = 'forever' }";
        let workload = READS.replace("rate = 10.0", stalling).replace("100KB", size);
        // Slow streams start over the first five seconds.
        let arguments = "w.toml --duration 8s --json r.json";
        succeeded(bench(&cluster, &workload, arguments).output().unwrap());
        count(&report(&cluster, "r.json")["open_streams"][7])
    };
    assert_eq!([open_streams("20KB"), open_streams("20MB")], [0, 4]);
}

#[test]
fn parts_start_together_and_add_up_to_the_whole() {
    let cluster = Cluster::builder().serve();
    let start = |arguments: &str| bench(&cluster, READS, arguments).spawn().unwrap();
    let finish = |child: Child| succeeded(child.wait_with_output().unwrap());
    // The second time, the first one's messages are still in the bucket.
    for order in [[1, 2, 3], [3, 2, 1]] {
        let parts = order.map(|part| start(&format!("w.toml --part {part}/3 --json {part}.json")));
        parts.into_iter().for_each(finish);
    }
    finish(start("--merge 1.json 2.json 3.json --json merged.json"));
    finish(start("w.toml --no-prefill --json whole.json"));

    let starts = ["1.json", "2.json", "3.json"].map(|file| report(&cluster, file));
    let starts = starts.map(|report| report["start_unix_s"].as_f64().unwrap());
    assert!(starts.iter().all(|start| (start - starts[0]).abs() < 1.0), "{starts:?}");
    let [merged, whole] = ["merged.json", "whole.json"].map(|file| report(&cluster, file));
    for field in ["ops", "offered_bytes", "not_found"] {
        assert_eq!(merged["classes"]["get"][field], whole["classes"]["get"][field], "{field}");
    }
    assert!(count(&whole["classes"]["get"]["offered_bytes"]) > 0);
}

/// The front checks signatures with another library than the one that makes them.
#[test]
fn requests_to_s3_are_signed_with_the_keys_of_the_environment() {
    let cluster = Cluster::builder().gateways(1).storage(3).start();
    let front = Front::start(cluster.command().args(["s3", "--json"]));
    let keys: Value = serde_json::from_str(&front.greeting).unwrap();
    let text = |field: &str| keys[field].as_str().unwrap();
    // A list has a query, which is signed too.
    let workload =
        format!("{READS}\n{}", READS[READS.find("[[class]]").unwrap()..].replace("get", "list"));
    let [right, wrong] = [text("secret_key"), "wrong"].map(|secret| {
        let arguments = format!("w.toml --json r.json --s3 {}", text("endpoint"));
        let mut command = bench(&cluster, &workload, &arguments);
        command.env("AWS_ACCESS_KEY_ID", text("access_key")).env("AWS_SECRET_ACCESS_KEY", secret);
        command.output().unwrap()
    });
    succeeded(right);
    assert!(!wrong.status.success());
    for class in report(&cluster, "r.json")["classes"].as_object().unwrap().values() {
        assert!(count(&class["ops"]) > 0 && count(&class["errors"]) == 0, "{}", class["reasons"]);
    }
}

/// Eight channels compete for six names, and some give up. Some of their followers stall.
const LIVE: &str = r#"
    name = "live"
    duration = "7s"
    clients = 2
    connections_per_client = 2
    keys = [{ name = "few", count = 6, size = { uniform = ["1KB", "90KB"] } }]

    [[class]]
    name = "channel"
    keys = "few"
    op = "put"
    streams = 2
    pace = "200KB/s"
    live = { flush = "30ms" }
    abort = { chance = 0.2 }

    [[class]]
    name = "viewer"
    keys = "few"
    op = "follow"
    streams = 8
    wait = "1s"
    stall = { chance = 0.2, after = "1KB", for = "500ms" }
"#;

#[test]
fn follows_are_timed_and_their_history_passes_the_checker() {
    let cluster = Cluster::builder().gateways(2).storage(3).catalog_shards(1).start();
    let arguments = "w.toml --json r.json --history h.jsonl --read-back";
    succeeded(bench(&cluster, LIVE, arguments).output().unwrap());
    let viewer = &report(&cluster, "r.json")["classes"]["viewer"];
    assert_eq!(viewer["errors"], 0, "{}", viewer["reasons"]);
    assert!(viewer["delay_p50_ms"].as_f64() > Some(0.0));

    let history = cluster.dir().join("h.jsonl");
    let lines = json_lines(&history);
    let whole = |line: &&Value| line["op"] == "follow" && line["result"]["status"] == "ok";
    let result = &lines.iter().find(whole).unwrap()["result"];
    assert!(result["followed"].is_string() && result["followed"] == result["object"]["write"]);
    succeeded(Command::new(keelhaul_lab::checker()).arg(history).output().unwrap());
}
