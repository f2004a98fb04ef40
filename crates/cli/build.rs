//! Finds the commit that `--version` shows.

use std::path::Path;
use std::process::Command;
use std::{env, fs};

/// `git archive` fills this in, as `.gitattributes` tells it to.
const ARCHIVED: &str = "$Format:%H$";

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    println!("cargo::rerun-if-env-changed=KEELHAUL_COMMIT");
    let archived = || Some(ARCHIVED.to_owned()).filter(|it| !it.starts_with('$'));
    let commit = env::var("KEELHAUL_COMMIT").ok().or_else(archived).or_else(packaged);
    let commit = commit.or_else(checked_out).unwrap_or_else(|| "unknown".into());
    println!("cargo::rustc-env=KEELHAUL_COMMIT={commit:.12}");
}

/// What `cargo package` has recorded.
fn packaged() -> Option<String> {
    let text = fs::read_to_string(".cargo_vcs_info.json").ok()?;
    Some(text.split_once("\"sha1\"")?.1.split('"').nth(1)?.to_owned())
}

fn checked_out() -> Option<String> {
    // Or each commit would have all the tests of this package compiled again.
    if env::var("PROFILE").is_ok_and(|it| it == "debug") {
        return Some("debug".into());
    }
    // The source may have been unpacked inside some other project's repository.
    git(&["ls-files", "--error-unmatch", "build.rs"])?;
    let branch = git(&["symbolic-ref", "--quiet", "HEAD"]);
    for name in ["HEAD", "logs/HEAD"].into_iter().chain(branch.as_deref()) {
        let path = git(&["rev-parse", "--git-path", name])?;
        if Path::new(&path).exists() {
            println!("cargo::rerun-if-changed={path}");
        }
    }
    git(&["rev-parse", "HEAD"])
}

fn git(arguments: &[&str]) -> Option<String> {
    let output = Command::new("git").args(arguments).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
}
