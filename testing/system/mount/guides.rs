//! The commands of the guide and of the example.

use std::process::Command;

use keelhaul_lab::keelhaul;

use crate::scene::{scene, succeeded};

/// Runs the page's `sh` blocks, in order, as one script.
fn run(page: &str) {
    scene(|scene| {
        scene.cluster.run(&["rb", "kh://video"]);
        let blocks = page.split("```").skip(1).step_by(2);
        let script: String = blocks.filter_map(|block| block.strip_prefix("sh\n")).collect();
        let script = format!("trap 'kill $(jobs -p) 2> /dev/null || true' EXIT\n{script}");
        let (dir, programs) = (scene.cluster.dir(), keelhaul().with_file_name(""));
        let examples = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples");
        std::os::unix::fs::symlink(examples, dir.join("examples")).unwrap();
        let mut bash = Command::new("timeout");
        bash.args(["300", "bash", "-euxo", "pipefail", "-c", &script]).current_dir(dir);
        bash.env("PATH", format!("{}:{}", programs.display(), std::env::var("PATH").unwrap()));
        bash.env("KEELHAUL_CONFIG", scene.cluster.client_config()).env("TMPDIR", dir);
        assert!(succeeded(bash.output().unwrap()).contains("index.m3u8"));
    });
}

#[test]
fn the_guide_runs() {
    run(include_str!("../../../docs/guide/transcoders.md"));
}

#[test]
fn the_example_runs() {
    run(include_str!("../../../examples/ingest/README.md"));
}
