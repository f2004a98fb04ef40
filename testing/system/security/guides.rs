//! The commands of the quick start and the runbooks, and the tests that SECURITY.md cites.

use std::path::Path;
use std::process::Command;

use keelhaul_lab::{Cluster, keelhaul};

/// Runs the guide's `sh` blocks, in order, as one script.
fn run(guide: &str, folder: &Path, environment: &[(&str, &Path)]) {
    let blocks = guide.split("```").skip(1).step_by(2);
    let script: String = blocks.filter_map(|block| block.strip_prefix("sh\n")).collect();
    assert!(script.contains("keelhaul"));
    let programs = keelhaul().with_file_name("");
    let path = format!("{}:{}", programs.display(), std::env::var("PATH").unwrap());
    let mut bash = Command::new("timeout");
    bash.args(["600", "bash", "-euxo", "pipefail", "-c", &script]).current_dir(folder);
    let output = bash.env("PATH", path).envs(environment.iter().copied()).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

/// Stops the cluster in a folder, if a failure has left it running.
struct Janitor(tempfile::TempDir);

impl Drop for Janitor {
    fn drop(&mut self) {
        let mut down = Command::new(keelhaul());
        _ = down.args(["cluster", "down", "--force", "farm"]).current_dir(&self.0).output();
    }
}

#[test]
fn the_quick_start_runs() {
    let folder = Janitor(tempfile::tempdir().unwrap());
    run(include_str!("../../../docs/guide/quick-start.md"), folder.0.path(), &[]);
}

#[test]
fn the_runbooks_run() {
    let cluster = Cluster::builder().gateways(1).start();
    std::fs::write(cluster.dir().join("clip"), "frames").unwrap();
    cluster.run(&["mb", "kh://media"]);
    cluster.run(&["cp", cluster.dir().join("clip").to_str().unwrap(), "kh://media/clip"]);
    let environment = [("DIR", cluster.dir()), ("KEELHAUL_CONFIG", &cluster.client_config())];
    let runbooks = include_str!("../../../docs/operate/runbooks.md");
    cluster.allowing_kills(|| run(runbooks, cluster.dir(), &environment));
    assert_eq!(cluster.run(&["cat", "kh://media/clip"]), "frames");
}

#[test]
fn every_test_that_the_threat_model_cites_exists() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let mut sources = String::new();
    for folder in ["crates", "testing/interop", "testing/system"] {
        for entry in walkdir::WalkDir::new(root.join(folder)).into_iter().map(Result::unwrap) {
            sources += &std::fs::read_to_string(entry.path()).unwrap_or_default();
        }
    }
    let rows = include_str!("../../../SECURITY.md").lines().filter(|line| line.starts_with("| S-"));
    for row in rows {
        let tests: Vec<_> = row.split('|').nth(3).unwrap().split('`').skip(1).step_by(2).collect();
        assert!(!tests.is_empty(), "{row}");
        tests.iter().for_each(|test| assert!(sources.contains(&format!(" {test}(")), "{test}"));
    }
}
