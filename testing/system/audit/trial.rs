//! Records histories of a cluster, and has the checker judge them.

use std::fs;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use keelhaul_lab::{Builder, Cluster, checker};
use serde_json::Value;

pub(crate) const BUCKET: &str = "trial";

/// Three copies on three storage nodes, so that every node has every chunk.
pub(crate) fn small(gateways: usize) -> Builder {
    Cluster::builder().gateways(gateways).storage(3).catalog_shards(1)
}

/// The runs on one bucket.
pub(crate) struct Trial<'a> {
    cluster: &'a Cluster,
    histories: Vec<PathBuf>,
}

impl<'a> Trial<'a> {
    pub(crate) fn on(cluster: &'a Cluster) -> Self {
        // A read of what is lost is tried until this runs out.
        let config = fs::read_to_string(cluster.client_config()).unwrap();
        fs::write(cluster.client_config(), format!("timeout = '10s'\n{config}")).unwrap();
        Self { cluster, histories: Vec::new() }
    }

    pub(crate) fn start(&mut self, workload: &str) -> Child {
        let mut bench = self.bench();
        let file = self.histories.last().unwrap().with_extension("toml");
        fs::write(&file, workload).unwrap();
        bench.args(["--bucket", BUCKET]).arg(file).spawn().unwrap()
    }

    /// Whether the run went well is for the checker to say.
    pub(crate) fn run(&mut self, workload: &str) {
        self.start(workload).wait().unwrap();
    }

    pub(crate) fn read_back(&mut self) {
        let earlier = self.histories.clone();
        self.bench().arg("--read-back-of").args(earlier).status().unwrap();
    }

    /// Reads every key back, and gives the checker's report.
    pub(crate) fn judge(mut self) -> Value {
        self.read_back();
        let output = Command::new(checker()).arg("--json").args(&self.histories).output().unwrap();
        let report: Value = serde_json::from_slice(&output.stdout).unwrap();
        assert_eq!(output.status.success(), report["verdict"] == "pass", "{report:#}");
        report
    }

    fn bench(&mut self) -> Command {
        let history = self.cluster.dir().join(format!("run-{}.jsonl", self.histories.len()));
        let mut command = self.cluster.command();
        command.arg("bench").arg("--history").arg(&history).stdout(Stdio::null());
        self.histories.push(history);
        command
    }
}

#[track_caller]
pub(crate) fn assert_passes(report: &Value) {
    assert_eq!(report["verdict"], "pass", "{report:#}");
}
