//! A real Prometheus, with the rules and queries of `deploy/`, scraping a real cluster.

use std::collections::BTreeSet;
use std::fs;
use std::process::{Command, Stdio};

use keelhaul_lab::{Lab, wait_until};
use serde_json::Value;

use crate::{Background, deployed, http_get};

/// In the lab's own network, below the ports that nodes and sockets are given.
const ADDRESS: &str = "127.0.0.1:990";

pub(crate) struct Prometheus(#[expect(dead_code, reason = "it is held to be dropped")] Background);

impl Prometheus {
    /// Its minutes are seconds. Nothing else in the rules is changed.
    pub(crate) fn start(lab: &Lab) -> Self {
        let hurry = |line: &str| match line.contains("for: ") {
            true => line.replace('m', "s") + "\n",
            false => line.replace("m]", "s]") + "\n",
        };
        let rules: String = read("prometheus/alerts.yml").lines().map(hurry).collect();
        fs::write(lab.dir().join("alerts.yml"), rules).expect("a file");
        let config = read("prometheus/prometheus.yml").replace("15s", "1s");
        fs::write(lab.dir().join("prometheus.yml"), config).expect("a file");
        let mut command = Command::new("prometheus");
        command.args(["--config.file=prometheus.yml", "--storage.tsdb.path=tsdb"]);
        command.arg(format!("--web.listen-address={ADDRESS}")).current_dir(lab.dir());
        Self(Background(command.stderr(Stdio::null()).spawn().expect("prometheus")))
    }

    /// The values of `label` in the series that `query` gives. Empty, too, if the query is bad.
    pub(crate) fn values(&self, query: &str, label: &str) -> BTreeSet<String> {
        let series = self.query(query).unwrap_or_default().into_iter();
        series.map(|it| it["metric"][label].as_str().unwrap_or_default().to_owned()).collect()
    }

    fn query(&self, query: &str) -> Option<Vec<Value>> {
        let encoded: String = query.bytes().map(|byte| format!("%{byte:02x}")).collect();
        let answer = http_get(ADDRESS, &format!("/api/v1/query?query={encoded}"))?;
        serde_json::from_str::<Value>(&answer).ok()?["data"]["result"].as_array().cloned()
    }

    /// A rule about a metric that is not there would never fire, and nobody would know.
    pub(crate) fn check_that_the_rules_name_real_metrics(&self) {
        let rules = read("prometheus/alerts.yml");
        let words = rules.split(|c: char| !c.is_ascii_alphanumeric() && !"_:".contains(c));
        let is_metric = |word: &&str| ["keelhaul_", "node:"].iter().any(|it| word.starts_with(it));
        for name in words.filter(is_metric) {
            let exists = || self.query(name).is_some_and(|series| !series.is_empty());
            wait_until(&format!("{name} is exported"), exists);
        }
    }

    pub(crate) fn check_that_every_curve_of_the_dashboard_has_data(&self) {
        let dashboard: Value = serde_json::from_str(&read("grafana/keelhaul.json")).expect("JSON");
        let panels = dashboard["panels"].as_array().expect("panels").iter();
        let targets: Vec<_> = panels.filter_map(|it| it["targets"].as_array()).flatten().collect();
        assert!(!targets.is_empty());
        for target in targets {
            let query = target["expr"].as_str().expect("a query").replace("$__rate_interval", "1m");
            wait_until(&query, || self.query(&query).is_some_and(|series| !series.is_empty()));
        }
    }
}

/// Names follow Prometheus's conventions, and no label could take a value for each request.
pub(crate) fn check_names(metrics: &str) {
    const LABELS: &str = "bucket commit distance file kind le level method name operation outcome role status task tenant version waiting_for";
    for line in metrics.lines() {
        if let Some((name, kind)) = line.strip_prefix("# TYPE ").and_then(|it| it.split_once(' ')) {
            assert!(name.starts_with("keelhaul_") || name.starts_with("process_"), "{name}");
            assert!(name.chars().all(|c| c.is_ascii_lowercase() || "_3".contains(c)), "{name}");
            // A counter's samples get `_total` from the encoder.
            assert!(!["_total", "_count", "_ms"].iter().any(|it| name.ends_with(it)), "{name}");
            assert!(kind != "histogram" || name.ends_with("_seconds"), "{name}");
        } else if let Some((_, labels)) = line.split_once('{').filter(|_| !line.starts_with('#')) {
            for (label, _) in labels.split(',').filter_map(|pair| pair.split_once('=')) {
                assert!(LABELS.split(' ').any(|known| known == label), "{line}");
            }
        }
    }
    assert!(metrics.lines().count() < 1000);
}

fn read(name: &str) -> String {
    fs::read_to_string(deployed(name)).expect("a file of the repository")
}
