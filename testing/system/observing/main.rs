//! What an operator sees and deploys: `top`, the page, metrics, alerts, logs, and `deploy/`.

mod browser;
mod culprits;
mod deploy;
mod logs;
mod prometheus;
mod usage;

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use keelhaul_lab::http_get;

/// A file or folder in `deploy/`.
fn deployed(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../deploy").join(name)
}

/// Whether a program that `make test` installs is there. In CI, it must be.
fn has(program: &str) -> bool {
    let is_there = Command::new(program).arg("--version").output().is_ok();
    if !is_there {
        assert!(!std::env::var("CI").is_ok_and(|ci| ci == "true"), "{program} is not installed");
        // Not `eprintln!`, which the harness hides when a test passes.
        writeln!(io::stderr(), "LEFT OUT: the checks that need {program}").ok();
    }
    is_there
}

/// A process that ends with the test.
struct Background(Child);

impl Drop for Background {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}
