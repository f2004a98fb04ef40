//! The examples in the guides.

use std::process::Command;

use keelhaul_lab::keelhaul;

use crate::shell::Shell;

#[path = "../../../crates/client/examples/tour.rs"]
#[allow(dead_code, reason = "its `main`")]
mod tour;

fn code_blocks<'a>(guide: &'a str, language: &str) -> Vec<&'a str> {
    let blocks = guide.split("```").skip(1).step_by(2);
    let blocks: Vec<_> = blocks.filter_map(|block| block.strip_prefix(language)).collect();
    assert!(!blocks.is_empty());
    blocks
}

#[test]
fn the_command_line_guide_runs() {
    run_commands_of(include_str!("../../../docs/guide/cli.md"));
}

#[test]
fn the_guide_to_feeds_runs() {
    run_commands_of(include_str!("../../../docs/guide/feeds.md"));
}

#[test]
fn the_guide_to_versions_runs() {
    run_commands_of(include_str!("../../../docs/guide/versions.md"));
}

#[test]
fn the_guide_to_live_streams_runs() {
    run_commands_of(include_str!("../../../docs/guide/live.md"));
}

fn run_commands_of(guide: &str) {
    let shell = Shell::new();
    let script = code_blocks(guide, "sh\n").concat();
    let programs = keelhaul().with_file_name("");
    let path = format!("{}:{}", programs.display(), std::env::var("PATH").unwrap());
    let mut bash = Command::new("bash");
    bash.args(["-euxo", "pipefail", "-c", &script]).current_dir(&shell.folder).env("PATH", path);
    bash.env("KEELHAUL_CONFIG", shell.cluster.client_config());
    let output = bash.env("XDG_CONFIG_HOME", shell.path("home")).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[tokio::test]
async fn the_rust_guide_quotes_an_example_that_runs() {
    let words = |code: &str| code.split_whitespace().collect::<Vec<_>>().join(" ");
    let example = words(include_str!("../../../crates/client/examples/tour.rs"));
    for block in code_blocks(include_str!("../../../docs/guide/rust.md"), "rust\n") {
        assert!(example.contains(&words(block)), "not in tour.rs:\n{block}");
    }
    let farm = keelhaul_lab::farm::Farm::single().await;
    tour::tour(&farm.client).await.unwrap();
}
