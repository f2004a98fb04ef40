//! One run of `keelhaul bench`, or of a recorder, on a bucket of its own, and the verdict on it.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use crate::{Lab, checker, wait_until};
use serde::Deserialize;
use serde_json::Value;

pub(crate) struct Load {
    pub(crate) workload: String,
    bucket: String,
    /// Holds its history, report and log.
    dir: PathBuf,
    bench: Child,
    read_backs: usize,
}

/// Part of what the checker prints.
#[derive(Clone, Copy, Default, Deserialize)]
pub(crate) struct Verdict {
    pub(crate) attempts: u64,
    pub(crate) calls: u64,
    pub(crate) answered: u64,
    pub(crate) reads: u64,
    pub(crate) reads_answered: u64,
    pub(crate) feed_reads: u64,
    pub(crate) feed_reads_answered: u64,
}

impl Load {
    /// Starts one of [`Plan::loads`](crate::faults::Plan::loads), with its files in `out/{bucket}`.
    pub(crate) fn start(lab: &Lab, out: &Path, workload: &str, seed: u64, time: Duration) -> Self {
        let bucket = format!("{}-{seed}", workload.rsplit('/').next().unwrap_or_default());
        let dir = out.join(&bucket);
        fs::create_dir_all(&dir).expect("a folder for the history");
        let log = File::create(dir.join("log")).expect("a log file");
        let mut bench = generator(lab, workload);
        bench.current_dir(&dir).stdout(Stdio::null()).stderr(log);
        if !is_recorder(workload) {
            bench.arg(format!(
                "{}/../../bench/workloads/{workload}.toml",
                env!("CARGO_MANIFEST_DIR")
            ));
        }
        bench.args(["--history=history.jsonl", "--json=report.json", "--bucket", &bucket]);
        bench.args([format!("--seed={seed}"), format!("--duration={}ms", time.as_millis())]);
        let bench = bench.spawn().expect("keelhaul bench");
        Self { workload: workload.to_owned(), bucket, dir, bench, read_backs: 0 }
    }

    /// Waits for the prefill to end.
    pub(crate) fn wait_under_way(&mut self) {
        wait_until("the load is under way", || {
            let has_ended = self.bench.try_wait().is_ok_and(|status| status.is_some());
            let is_under_way = self.log().contains("measuring for");
            assert!(is_under_way || !has_ended, "{}: {}", self.bucket, self.log());
            is_under_way
        });
    }

    /// Waits for the run to end, and gives its report.
    pub(crate) fn finish(&mut self) -> Value {
        let status = self.bench.wait().expect("keelhaul bench");
        let report = fs::read(self.dir.join("report.json")).unwrap_or_default();
        let report = serde_json::from_slice(&report).unwrap_or(Value::Null);
        assert!(status.success(), "{}: {}\n{}", self.bucket, self.log(), reasons(&report));
        report
    }

    /// Reads every key, and has the whole history judged.
    pub(crate) fn read_back_and_judge(&mut self, lab: &Lab) -> Verdict {
        let mut read_back = generator(lab, &self.workload);
        read_back.args(["--read-back-of=history.jsonl", "--history=history.jsonl"]);
        self.output_of(read_back);
        self.read_backs += 1;

        let mut check = Command::new(checker());
        check.args(["history.jsonl", "--json", "--draw=drawings"]);
        check.arg(format!("--read-backs={}", self.read_backs));
        // The suite takes each rate of success over all its rounds together.
        check.arg("--min-success=0");
        serde_json::from_slice(&self.output_of(check)).expect("the checker's JSON")
    }

    /// Deletes its bucket and its files.
    pub(crate) fn discard(self, lab: &Lab) {
        let url = format!("kh://{}", self.bucket);
        lab.run(&["rm", "--recursive", &url]);
        lab.run(&["rb", &url]);
        fs::remove_dir_all(&self.dir).expect("deleting a history");
    }

    fn output_of(&self, mut command: Command) -> Vec<u8> {
        let output = command.current_dir(&self.dir).output().expect("a program");
        let [said, complained] =
            [&output.stdout, &output.stderr].map(|s| String::from_utf8_lossy(s));
        assert!(output.status.success(), "{command:?}\n{said}{complained}");
        output.stdout
    }

    fn log(&self) -> String {
        fs::read_to_string(self.dir.join("log")).unwrap_or_default()
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.bench.kill().and_then(|()| self.bench.wait()).ok();
    }
}

fn is_recorder(workload: &str) -> bool {
    workload.contains('/')
}

fn generator(lab: &Lab, workload: &str) -> Command {
    let mut keelhaul = lab.command();
    if !is_recorder(workload) {
        keelhaul.arg("bench");
        return keelhaul;
    }
    let mut recorder = Command::new(workload);
    recorder.env("KEELHAUL", keelhaul.get_program()).env("KEELHAUL_CONFIG", lab.client_config());
    recorder
}

/// Why operations failed, as far as a report quotes them.
pub(crate) fn reasons(report: &Value) -> String {
    let classes = report["classes"].as_object().into_iter().flatten();
    let lines = classes.flat_map(|(name, class)| {
        let reasons = class["reasons"].as_object().into_iter().flatten();
        reasons.map(move |(reason, count)| format!("  {name}: {count} x {reason}\n"))
    });
    lines.collect()
}
