//! Faults are planted under load, and each way of looking must name them, and nothing else.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use keelhaul_client::{Client, Config, GetOptions, PutOptions};
use keelhaul_lab::{Cluster, Lab, wait_until};
use serde_json::{Value, json};
use tokio::runtime::Builder;

use crate::browser::StatusPage;
use crate::prometheus::{self, Prometheus};
use crate::{has, http_get};

const SLOW_DISK: &str = "storage-1";
const STALLED_CLIENT: &str = "studio/encoder/host-17";
/// An object's name is its owner's to choose, and operators must be safe from it.
const MASTER: &str = "<b>master</b>\u{1b}[2J.mov";

#[test]
fn a_stalled_client_and_a_slow_disk_are_both_named() {
    let cluster = Cluster::builder().gateways(2).storage(3).catalog_shards(1);
    Lab::run(cluster.set("gateway.stall_after=2s"), |lab| {
        let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
        let _inside = runtime.enter();
        let prometheus = has("prometheus").then(|| Prometheus::start(lab));
        runtime.block_on(start_load(connect(lab, "farm", "thumbnailer", "host-4")));
        wait_until("top shows load, and blames nobody", || {
            let overview = top(lab, "");
            overview["now"]["get_p99_ms"].is_number() && culprits(&overview).is_empty()
        });

        let _stalled = runtime.block_on(stall(connect(lab, "studio", "encoder", "host-17")));
        lab.disk(SLOW_DISK).set_delay(Duration::from_millis(1500));
        top_names_them(lab);
        if let Some(prometheus) = prometheus {
            alerts_name_them(&prometheus);
            prometheus.check_that_the_rules_name_real_metrics();
            prometheus.check_that_every_curve_of_the_dashboard_has_data();
        }
        the_page_names_them(lab);
        for node in ["gateway-0", "storage-0", "keeper-0", "catalog-0-0"] {
            prometheus::check_names(&lab.get(node, "/metrics").unwrap());
        }

        other_waits_are_told_apart(lab);
    });
}

fn other_waits_are_told_apart(lab: &Lab) {
    // Uploads go on without one slow disk, but must wait for one of two.
    lab.disk("storage-2").set_delay(Duration::from_millis(1500));
    wait_until("the uploads wait for the slow disks", || {
        let overview = top(lab, "host-4");
        let disks: Vec<_> =
            list(&overview["streams"]).filter_map(|it| it["disk"].as_str()).collect();
        disks.len() >= 4 && !disks.contains(&"storage-0")
    });
    lab.names("storage").iter().for_each(|node| lab.disk(node).set_delay(Duration::ZERO));
    lab.names("catalog").iter().for_each(|member| lab.pause(member));
    wait_until("top blames the catalog", || {
        list(&top(lab, "")["findings"]).any(|finding| finding["kind"] == "slow catalog")
    });
}

fn top_names_them(lab: &Lab) {
    let expected = BTreeSet::from([
        format!("slow disk: {SLOW_DISK}"),
        format!("stalled client: {STALLED_CLIENT}"),
    ]);
    wait_until("top names both, and lists each stalled stream", || {
        let overview = top(lab, "host-17");
        let describe = |it: &Value| json!([it["operation"], it["waiting_for"], it["stalled"]]);
        let mut streams: Vec<_> = list(&overview["streams"]).map(describe).collect();
        streams.sort_by_key(Value::to_string);
        culprits(&overview) == expected
            && streams
                == ["get", "get", "get", "put"].map(|operation| json!([operation, "client", true]))
    });
    wait_until("its screen says the same", || {
        let screen = lab.run(&["top", "--once"]);
        assert!(!screen.contains('\u{1b}'), "{screen:?}");
        expected.iter().all(|culprit| screen.contains(culprit)) && screen.contains("<b>master")
    });
}

fn alerts_name_them(prometheus: &Prometheus) {
    let expected = [("DiskSlow", "node", SLOW_DISK), ("ClientStalled", "tenant", "studio")];
    for (alert, label, culprit) in expected {
        let query = format!(r#"ALERTS{{alertname="Keelhaul{alert}", alertstate="firing"}}"#);
        wait_until(&format!("{alert} fires for {culprit} alone"), || {
            prometheus.values(&query, label).iter().eq([culprit])
        });
    }
}

fn the_page_names_them(lab: &Lab) {
    let page = StatusPage::serve(lab);
    assert!(http_get(page.address(), "/").is_some());
    assert_eq!(http_get(page.address(), "/overview.json"), None, "that needs the link's key");
    if !has("chromium") {
        return;
    }
    wait_until("the page names both", || {
        let markup = page.render();
        assert!(!markup.contains("<b>master"), "a name was taken for markup");
        markup.contains(&format!("<em>slow disk</em> <strong>{SLOW_DISK}<"))
            && markup.contains(&format!("<em>stalled client</em> <strong>{STALLED_CLIENT}<"))
            && markup.matches("<strong>").count() == 2
            && markup.contains("&lt;b&gt;master")
            && markup.contains("<td>3 of 3</td>")
            && markup.matches("<small>leader</small>").count() == 1
    });
}

fn top(lab: &Lab, text: &str) -> Value {
    serde_json::from_str(&lab.run(&["top", "--json", "--match", text])).expect("JSON")
}

fn culprits(overview: &Value) -> BTreeSet<String> {
    let name = |it: &Value| Some(format!("{}: {}", it["kind"].as_str()?, it["culprit"].as_str()?));
    list(&overview["findings"]).filter_map(name).collect()
}

fn list(value: &Value) -> impl Iterator<Item = &Value> {
    value.as_array().expect("a list").iter()
}

fn connect(lab: &Lab, tenant: &str, subject: &str, label: &str) -> Client {
    let dir = lab.dir().to_string_lossy();
    let token =
        lab.run(&["token", &dir, "--tenant", tenant, "--subject", subject, "--grant", "all:*"]);
    let config = Config::load(lab.client_config()).expect("a config");
    let config = Config { token: token.trim().into(), label: label.into(), ..config };
    Client::new(config).expect("a client")
}

/// Writes and reads thumbnails until the runtime ends, slowly enough for the lab's disks to hold.
async fn start_load(client: Client) {
    client.create_bucket("thumbs").await.expect("a bucket");
    for lane in 0..8 {
        let client = client.clone();
        tokio::spawn(async move {
            let (name, body) = (format!("{lane}.jpg"), Bytes::from(vec![lane; 10_000]));
            loop {
                client.put("thumbs", &name, body.clone(), PutOptions::default()).await.ok();
                if let Ok(download) = client.get("thumbs", &name, GetOptions::default()).await {
                    download.bytes().await.ok();
                }
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        });
    }
}

/// Three downloads that are never read, and an upload that never ends.
async fn stall(client: Client) -> impl Sized {
    client.create_bucket("media").await.expect("a bucket");
    let master = Bytes::from(vec![7; 4 << 20]);
    client.put("media", MASTER, master, PutOptions::default()).await.expect("an upload");
    let get = || client.get("media", MASTER, GetOptions::default());
    let downloads = tokio::try_join!(get(), get(), get()).expect("downloads");
    let mut upload = client.upload("media", "output.mp4", None, PutOptions::default());
    upload.write(vec![1; 600_000]).await.expect("a write");
    (downloads, upload)
}
