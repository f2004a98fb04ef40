//! The commands of the guide and of the runbook.

use std::process::Command;

use keelhaul_lab::keelhaul;

use crate::sites::{Site, single, small};

/// Runs the page's `sh` blocks, in order, as one script.
fn run(page: &str) {
    let [east, west] = Site::several([small, single]).map(|site| {
        site.run("rb kh://masters");
        site.cluster
    });
    let blocks = page.split("```").skip(1).step_by(2);
    let script: String = blocks.filter_map(|block| block.strip_prefix("sh\n")).collect();
    assert!(script.contains("keelhaul mirror"));
    let script = format!("trap 'kill $(jobs -p) 2> /dev/null || true' EXIT\n{script}");
    let programs = keelhaul().with_file_name("");
    let mut bash = Command::new("timeout");
    bash.args(["300", "bash", "-euxo", "pipefail", "-c", &script]).current_dir(west.dir());
    bash.env("PATH", format!("{}:{}", programs.display(), std::env::var("PATH").unwrap()));
    bash.env("EAST", east.dir()).env("WEST", west.dir()).env("XDG_CONFIG_HOME", west.dir());
    let output = east.allowing_kills(|| bash.output().unwrap());
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_guide_runs() {
    run(include_str!("../../../docs/guide/mirror.md"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_farm_moves_to_the_second_site_and_back_as_the_runbook_says() {
    run(include_str!("../../../docs/operate/second-site.md"));
}
