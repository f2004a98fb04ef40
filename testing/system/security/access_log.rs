//! A bucket's access log: what it holds, and how it shows what it has lost.

use std::collections::BTreeMap;
use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use keelhaul_client::{ErrorKind, GetOptions, Proxied, ReportRefusal, Via};
use keelhaul_lab::farm::{BUCKET, Farm};
use keelhaul_lab::{Cluster, Front, MIB, random_bytes, wait_until};
use keelhaul_model::log_batch::{LogBatch, timestamp};
use keelhaul_model::now_ms;
use serde_json::{Value, json};

fn turn_on(cluster: &Cluster, bucket: &str) {
    cluster.run(&["mb", "kh://audit"]);
    cluster.run(&["bucket", "set", &format!("kh://{bucket}"), "--log-to", "kh://audit/logs"]);
}

fn json_lines(text: &str) -> Vec<Value> {
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

/// The records of the names under `prefix`, once they are as `is_whole` wants.
fn await_log(cluster: &Cluster, prefix: &str, is_whole: impl Fn(&[Value]) -> bool) -> Vec<Value> {
    let read = || json_lines(&cluster.run(&["log", &format!("kh://{BUCKET}/{prefix}"), "--json"]));
    wait_until("the log has its records", || is_whole(&read()));
    read()
}

fn pick(records: &[Value], fields: &[&str]) -> Value {
    records.iter().map(|it| Value::from_iter(fields.iter().map(|name| it[name].clone()))).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn o_181_each_request_leaves_one_record_and_a_lock_keeps_it() {
    let farm = Farm::single().await;
    let (cluster, name) = (&farm.cluster, "a\"}\n{\"name\":\"\u{1b}[2Jforged");
    turn_on(cluster, BUCKET);
    cluster.run(&["bucket", "set", "kh://audit", "--keep-old", "1d", "--lock"]);
    let version = farm.put(name, &random_bytes(1, MIB)).await.version;
    farm.read(name).await.unwrap();
    let token = farm.token(&["--grant=all:other", "--subject=intern"]);
    let refused = farm.client_with(&token).get(BUCKET, name, GetOptions::default()).await;
    assert_eq!(refused.map(drop).unwrap_err().kind(), ErrorKind::Forbidden);
    farm.client.copy(BUCKET, name, "audit", "taken", Default::default()).await.unwrap();
    farm.client.delete(BUCKET, name, Default::default()).await.unwrap();
    assert_eq!(farm.read(name).await, Err(ErrorKind::NotFound));

    let records = await_log(cluster, "a", |it| it.len() >= 6);
    let expected = json!([
        ["put", "ok", version, MIB],
        ["get", "ok", version, MIB],
        ["get", "forbidden", null, 0],
        ["copy_from", "ok", version, MIB],
        ["delete", "ok", version, 0],
        ["get", "not_found", null, 0],
    ]);
    assert_eq!(pick(&records, &["operation", "result", "version", "bytes"]), expected);
    assert!(records.iter().all(|it| it["name"] == name));
    assert_eq!(records[2]["subject"], "intern");
    assert!(records[2]["address"].as_str().unwrap().starts_with("127."));
    assert!(!json!(records).to_string().contains(token.rsplit('.').next().unwrap()));
    let url = format!("kh://{BUCKET}");
    let text = cluster.run(&["log", &url, "--subject", "intern", "--since", "10m"]);
    assert!(text.lines().count() == 1 && !text.contains('\u{1b}'), "{text}");
    assert_eq!(cluster.run(&["log", &url, "--until", "10m"]), "");

    cluster.run(&["rm", "-r", "kh://audit"]);
    let mut kept = await_log(cluster, "a", |_| true);
    kept.retain(|it| it["operation"] != "gap");
    assert_eq!(kept, records);
}

#[tokio::test(flavor = "multi_thread")]
async fn o_180_a_log_takes_rights_in_both_buckets_and_records_its_own_end() {
    let farm = Farm::single().await;
    let (cluster, url) = (&farm.cluster, format!("kh://{BUCKET}"));
    turn_on(cluster, BUCKET);
    let owner = farm.client_with(&farm.token(&[&format!("--grant=all:{BUCKET}")]));
    let writer = farm.client_with(&farm.token(&["--grant=read,write,list:*"]));
    for (client, to, refusal) in [
        (&owner, Some(("audit", "")), ErrorKind::Forbidden),
        (&writer, None, ErrorKind::Forbidden),
        (&farm.client, Some((BUCKET, "logs/")), ErrorKind::Invalid),
        (&farm.client, Some(("nowhere", "")), ErrorKind::BucketNotFound),
    ] {
        assert_eq!(client.log_to(BUCKET, to).await.unwrap_err().kind(), refusal);
    }
    cluster.run(&["bucket", "set", &url, "--log-to", "off"]);
    farm.put("later", &random_bytes(1, 10)).await;
    cluster.terminate("serve");
    cluster.start_node("serve");

    let mut records = json_lines(&cluster.run(&["log", &url, "--from=kh://audit/logs", "--json"]));
    records.retain(|it| it["operation"] != "read_settings");
    let expected = json!([["forbidden"], ["forbidden"], ["invalid"], ["bucket_not_found"], ["ok"]]);
    assert_eq!(pick(&records, &["result"]), expected);
}

#[test]
fn o_181_without_faults_the_log_has_exactly_the_loads_own_history() {
    const WORKLOAD: &str = r#"
        name = "logged"
        duration = "3s"
        clients = 4
        keys = [{ name = "k", count = 500, popularity = "uniform", size = { fixed = "3KB" } }]
        class = [
            { name = "get", keys = "k", op = "get", streams = 4, rate = 400.0 },
            { name = "put", keys = "k", op = "put", streams = 4, rate = 100.0 },
            { name = "delete", keys = "k", op = "delete", streams = 1, rate = 20.0 },
        ]
    "#;
    let cluster = Cluster::builder().gateways(2).storage(3).catalog_shards(1).start();
    cluster.run(&["mb", &format!("kh://{BUCKET}")]);
    turn_on(&cluster, BUCKET);
    let [workload, history] =
        ["w.toml", "h.jsonl"].map(|it| cluster.dir().join(it).display().to_string());
    fs::write(&workload, WORKLOAD).unwrap();
    cluster.run(&["bench", &workload, "--bucket", BUCKET, "--history", &history]);

    // The generator also lists its keys before it begins its history.
    let count = |lines: &[Value], [operation, name]: [&str; 2]| {
        let mut counts = BTreeMap::<_, u32>::new();
        for line in
            lines.iter().filter(|it| it[name].as_str().is_some_and(|it| it.starts_with("k/0")))
        {
            *counts.entry(format!("{} {}", line[operation], line[name])).or_default() += 1;
        }
        counts
    };
    let mut attempts = json_lines(&fs::read_to_string(history).unwrap());
    // On slow disks, some are still waiting for their turn when the run ends.
    attempts.retain(|it| it["error"] != "NotSent");
    let sent = count(&attempts, ["op", "key"]);
    assert!(sent.len() > 500, "{}", sent.len());
    cluster.names("gateway").iter().for_each(|name| cluster.terminate(name));
    cluster.start_down_nodes();
    let records = await_log(&cluster, "", |_| true);
    assert_eq!(count(&records, ["operation", "name"]), sent);
    assert!(records.iter().all(|it| it["operation"] != "gap" || it["result"] == "stopped"));
}

#[tokio::test(flavor = "multi_thread")]
async fn o_184_a_full_buffer_a_crash_and_a_deleted_batch_each_show_as_a_gap() {
    let cluster =
        Cluster::builder().gateways(1).storage(3).catalog_shards(1).gateway_memory("32MiB");
    let farm = Farm::on(cluster.start(), |_| {}).await;
    let cluster = &farm.cluster;
    turn_on(cluster, BUCKET);
    wait_until("it has a batch", || !cluster.run(&["ls", "-r", "kh://audit"]).is_empty());
    let failed_saves = || cluster.metric("gateway-0", "keelhaul_access_log_failed_saves_total");
    let stop_saving = || {
        let before = failed_saves();
        cluster.names("storage")[1..].iter().for_each(|name| cluster.kill(name));
        wait_until("a save fails", || {
            cluster.run(&["bucket", "show", &format!("kh://{BUCKET}")]);
            failed_saves() > before
        });
    };
    let allow_saving = || cluster.start_all();
    let gaps = |records: &[Value], result: &str| {
        Vec::from_iter(
            records.iter().filter(|it| it["operation"] == "gap" && it["result"] == result).cloned(),
        )
    };

    stop_saving();
    let name = "flood".repeat(150);
    let of_gets =
        |it| cluster.metric("gateway-0", &format!("keelhaul_{it}{{operation=\"get\"}}")) as u64;
    let before = of_gets("requests_total");
    stream::iter(0..3000).for_each_concurrent(8, async |_| drop(farm.read(&name).await)).await;
    wait_until("they have ended", || of_gets("open_requests") == 0);
    // A read that is tried again is two requests.
    let requests = of_gets("requests_total") - before;
    assert!(requests >= 3000, "{requests}");
    let counted =
        || cluster.metric("gateway-0", "keelhaul_access_log_dropped_records_total") as u64;
    let of_flood = counted();
    allow_saving();
    let dropped = |log: &[Value]| log.iter().filter_map(|it| it["records"].as_u64()).sum::<u64>();
    let records = await_log(cluster, "flood", |it| dropped(it) == counted());
    let kept = records.iter().filter(|it| it["name"] == name).count() as u64;
    assert!(kept > 100 && of_flood > 100, "{kept} and {of_flood}");
    assert_eq!(kept + of_flood, requests);
    assert_eq!(gaps(&records, "missing"), [Value::Null; 0]);

    stop_saving();
    assert_eq!(farm.read("unsaved").await, Err(ErrorKind::NotFound));
    cluster.kill("gateway-0");
    allow_saving();
    let records = await_log(cluster, "unsaved", |it| gaps(it, "missing").len() == 1);
    assert!(records.iter().all(|it| it["operation"] == "gap"));

    let earlier = cluster.run(&["log", &format!("kh://{BUCKET}"), "--json", "--until=1h"]);
    assert_eq!(
        gaps(&json_lines(&earlier), "missing").len(),
        1,
        "a long request may have ended in it"
    );

    let batches = json_lines(&cluster.run(&["ls", "-r", "--json", "kh://audit"]));
    cluster.run(&["rm", &format!("kh://audit/{}", batches[0]["name"].as_str().unwrap())]);
    await_log(cluster, "unsaved", |it| gaps(it, "missing").len() == 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn o_182_an_s3_request_is_logged_with_its_sender_even_if_the_front_refuses_it() {
    let farm = Farm::single().await;
    let cluster = &farm.cluster;
    farm.put("a b", &random_bytes(1, 10)).await;
    turn_on(cluster, BUCKET);
    let front = Front::start(cluster.command().args(["s3", "--json"]));
    let keys: Value = serde_json::from_str(&front.greeting).unwrap();
    let endpoint = keys["endpoint"].as_str().unwrap();
    let get = |target: &str| {
        let host = endpoint.trim_start_matches("http://");
        let mut socket = TcpStream::connect(host).unwrap();
        write!(socket, "GET {target} HTTP/1.1\r\nhost: {host}\r\nconnection: close\r\n\r\n")
            .unwrap();
        socket.read_exact(&mut [0; 12]).unwrap();
        socket.local_addr().unwrap().to_string()
    };
    let presign = |words: &[&str]| {
        let url = cluster.run(&[&["presign", "--endpoint", endpoint], words].concat());
        url.trim()[endpoint.len()..].to_owned()
    };
    let signed = presign(&["--latest", &format!("kh://{BUCKET}/a b")]);
    let (target, signature) = signed.rsplit_once('=').unwrap();
    let for_prefix = presign(&["--prefix", &format!("kh://{BUCKET}")]);
    let key = keys["access_key"].as_str().unwrap();
    let sent = [
        (get(&signed), "get", "ok", key),
        (get(&format!("{for_prefix}a%20b")), "get", "ok", key),
        (
            get(&format!("{target}={}", "0".repeat(64))),
            "s3_refusal",
            "signature_does_not_match",
            key,
        ),
        (get(&format!("/{BUCKET}/a%20b")), "s3_refusal", "access_denied", ""),
    ];

    let records = await_log(cluster, "a b", |it| it.len() >= sent.len());
    assert_eq!(records.len(), sent.len());
    for (address, operation, result, key) in sent {
        let it = records.iter().find(|it| it["via"]["address"] == address).unwrap();
        assert_eq!(
            json!([it["operation"], it["result"], it["via"]["access_key"]]),
            json!([operation, result, key])
        );
    }
    assert_eq!(records.iter().filter(|it| it["via"]["url_id"].is_string()).count(), 1);
    for secret in
        [signature, for_prefix.split('/').nth(2).unwrap(), keys["secret_key"].as_str().unwrap()]
    {
        assert!(!json!(records).to_string().contains(secret));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn o_184_a_time_for_which_the_log_was_off_shows_as_a_gap() {
    let farm = Farm::single().await;
    let (cluster, url) = (&farm.cluster, format!("kh://{BUCKET}"));
    turn_on(cluster, BUCKET);
    cluster.run(&["bucket", "set", &url, "--log-to", "off"]);
    wait_until("it has ended", || cluster.run(&["ls", "-r", "kh://audit"]).contains("ms-last"));
    cluster.run(&["bucket", "set", &url, "--log-to", "kh://audit/logs"]);
    farm.put("a", &random_bytes(1, 10)).await;
    let records = await_log(cluster, "a", |log| log.iter().any(|it| it["result"] == "ok"));
    assert_eq!(pick(&records[..1], &["operation", "result"]), json!([["gap", "stopped"]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_place_that_has_no_log_does_not_pass_for_an_empty_one() {
    let farm = Farm::single().await;
    turn_on(&farm.cluster, BUCKET);
    let search = ["log", &format!("kh://{BUCKET}"), "--from=kh://audit"];
    let output = farm.cluster.command().args(search).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("has no log of"), "{output:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn o_183_a_quota_that_is_only_reached_does_not_stop_the_log() {
    let farm = Farm::single().await;
    turn_on(&farm.cluster, BUCKET);
    farm.admin(&["quota", "default", "--space=0"]);
    let put = async || farm.client.put(BUCKET, "a", random_bytes(1, 1), Default::default()).await;
    keelhaul_lab::eventually("it is reached", async || put().await.is_err()).await;
    farm.client.delete(BUCKET, "hidden", Default::default()).await.unwrap();
    await_log(&farm.cluster, "hidden", |it| it.iter().any(|it| it["operation"] == "delete"));
}

#[tokio::test(flavor = "multi_thread")]
async fn o_184_an_open_download_does_not_hide_that_the_log_was_off() {
    let (farm, url) = (Farm::single().await, format!("kh://{BUCKET}"));
    let cluster = &farm.cluster;
    farm.put("film", &random_bytes(1, 32 * MIB)).await;
    turn_on(cluster, BUCKET);
    let download = farm.client.with_read_ahead(0).get(BUCKET, "film", GetOptions::default()).await;
    cluster.run(&["bucket", "set", &url, "--log-to", "off"]);
    let unlogged = timestamp(now_ms()).to_string();
    let batches = || cluster.run(&["ls", "-r", "kh://audit"]);
    assert!(!batches().contains("-last"), "a crash would now lose the download, with no gap");
    drop(download.unwrap());
    wait_until("the chain has ended", || batches().contains("-last"));
    cluster.run(&["bucket", "set", &url, "--log-to", "kh://audit/logs"]);
    let records = await_log(cluster, "film", |it| it.len() >= 2);
    let gap = records.iter().find(|it| it["result"] == "stopped").unwrap();
    assert!(gap["time"].as_str().unwrap() <= &*unlogged, "{gap} lacks {unlogged}");
    assert!(records.iter().any(|it| it["operation"] == "get"), "{records:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn o_184_a_search_that_begins_within_a_long_gap_shows_it() {
    let farm = Farm::single().await;
    turn_on(&farm.cluster, BUCKET);
    _ = farm.read("a").await;
    let gateway = await_log(&farm.cluster, "a", |it| !it.is_empty())[0]["gateway"].clone();
    let (gateway, until_ms) = (gateway.as_str().unwrap().into(), now_ms() - 3_600_000);
    let old = LogBatch { gateway, from_ms: until_ms - 1000, until_ms, is_last: true };
    let name = format!("logs/{BUCKET}/{old}");
    farm.client.put("audit", &name, random_bytes(1, 0), Default::default()).await.unwrap();
    let found = json_lines(&farm.cluster.run(&["log", "kh://farm/b", "--json", "--since=30m"]));
    assert_eq!(pick(&found, &["operation"]), json!([["gap"]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn o_183_a_quota_that_is_far_exceeded_holds_the_log_back_until_there_is_room() {
    let farm = Farm::single().await;
    turn_on(&farm.cluster, BUCKET);
    farm.cluster.run(&["bucket", "set", &format!("kh://{BUCKET}"), "--keep-old=forever"]);
    farm.put("film", &random_bytes(1, 32 * MIB)).await;
    // Each version counts, though all share their bytes.
    for _ in 0..33 {
        farm.client.copy(BUCKET, "film", BUCKET, "film", Default::default()).await.unwrap();
    }
    farm.admin(&["quota", "default", "--space=0"]);
    let failures = || farm.cluster.metric("serve", "keelhaul_access_log_failed_saves_total");
    let is_refused = async || farm.read("held").await.is_err() && failures() > 0.0;
    keelhaul_lab::eventually("a batch is refused", is_refused).await;
    farm.client.delete(BUCKET, "late", Default::default()).await.unwrap();
    farm.admin(&["quota", "default"]);
    await_log(&farm.cluster, "late", |it| it.iter().any(|it| it["operation"] == "delete"));
}

#[tokio::test(flavor = "multi_thread")]
async fn o_181_no_field_of_a_record_is_longer_than_a_real_one_can_be() {
    let farm = Farm::single().await;
    turn_on(&farm.cluster, BUCKET);
    let long = || "\u{e9}".repeat(700);
    let via = Proxied::new(Via { address: long(), access_key: long(), url_id: None });
    let report =
        ReportRefusal { bucket: BUCKET.into(), name: long(), method: long(), error: long() };
    farm.client.on_behalf_of(via).report_refusal(report).await.unwrap();
    let records = await_log(&farm.cluster, "\u{e9}", |it| !it.is_empty());
    let lengths = ["/name", "/method", "/result", "/via/address", "/via/access_key"]
        .map(|field| records[0].pointer(field).unwrap().as_str().unwrap().len());
    assert_eq!(lengths, [1024, 64, 64, 64, 128]);
}

#[tokio::test(flavor = "multi_thread")]
async fn o_181_several_changes_of_settings_together_are_logged_as_a_change() {
    let farm = Farm::single().await;
    turn_on(&farm.cluster, BUCKET);
    let token = farm.token(&["--grant=all:*", "--subject=intern"]);
    let keep_old = Some(keelhaul_client::KeepOld::Forever);
    let change = keelhaul_client::BucketChange { keep_old, feed: true, ..Default::default() };
    farm.client_with(&token).change_bucket(BUCKET, change).await.unwrap();
    let is_change = |it: &Value| it["subject"] == "intern" && it["operation"] == "change_settings";
    await_log(&farm.cluster, "", |it| it.iter().any(is_change));
}

#[tokio::test(flavor = "multi_thread")]
async fn s_7_logs_that_are_turned_on_at_once_take_only_their_tenants_share_of_the_map() {
    let farm = Farm::single().await;
    let guest = farm.client_with(&farm.token(&["--grant=all:*", "--tenant=guest"]));
    let (guest, prefix) = (&guest.with_timeout(Duration::from_secs(300)), "p".repeat(511) + "/");
    let target = "t".repeat(63);
    guest.create_bucket(&target).await.unwrap();
    let turn_on = async |number: u32| {
        let bucket = format!("{number:063}");
        guest.create_bucket(&bucket).await.unwrap();
        guest.log_to(&bucket, Some((&target, &prefix))).await
    };
    let (granted, refused): (Vec<_>, Vec<_>) =
        join_all((0..60).map(turn_on)).await.into_iter().partition(Result::is_ok);
    // Each takes about 670 bytes, of 32 KiB.
    assert!((45..=50).contains(&granted.len()), "{}", granted.len());
    assert!(refused.into_iter().all(|it| it.unwrap_err().to_string().contains("their limit")));
}
