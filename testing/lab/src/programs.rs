//! The programs under test.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;

/// The `keelhaul` binary that Cargo built beside the running test.
pub fn keelhaul() -> &'static Path {
    static PATH: LazyLock<PathBuf> = LazyLock::new(|| {
        let test = std::env::current_exe().expect("the test's own path");
        let found = test.ancestors().map(|dir| dir.join("keelhaul")).find(|path| path.is_file());
        found.expect("the keelhaul binary is not built; run `make debug`")
    });
    &PATH
}

/// `keelhaul-check`, brought up to date.
pub fn checker() -> &'static Path {
    static PATH: LazyLock<PathBuf> = LazyLock::new(|| {
        let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/build-checker");
        stdout_of(Command::new(script).arg(keelhaul().with_file_name("")));
        keelhaul().with_file_name("keelhaul-check")
    });
    &PATH
}

/// Runs a command that must succeed.
#[track_caller]
pub(crate) fn stdout_of(command: &mut Command) -> String {
    let output = command.output().unwrap_or_else(|error| panic!("{command:?}: {error}"));
    let reason = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{command:?}: {}\n{reason}", output.status);
    String::from_utf8_lossy(&output.stdout).into_owned()
}
