//! Gives each node a wall clock of its own. A time namespace will not do: it shifts only the
//! monotonic clocks.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::Command;

use crate::Cluster;
use crate::programs::stdout_of;

pub(super) struct Clocks {
    /// Holds the library, and a file with each node's skew.
    dir: PathBuf,
}

impl Clocks {
    pub(super) fn new(cluster: &Cluster) -> Self {
        let dir = cluster.dir().join("clocks");
        let (source, library) = (dir.join("clock.c"), dir.join("clock.so"));
        fs::create_dir(&dir).expect("a folder for the clocks");
        fs::write(&source, include_str!("clock.c")).expect("writing clock.c");
        let flags = ["-D_GNU_SOURCE", "-O", "-shared", "-fPIC", "-o"];
        stdout_of(Command::new("cc").args(flags).arg(&library).arg(source).arg("-ldl"));
        for node in cluster.nodes() {
            let skew = dir.join(&node.name);
            fs::write(&skew, 0i64.to_ne_bytes()).expect("a skew file");
            cluster.set_env(&node.name, "LD_PRELOAD", &library.to_string_lossy());
            cluster.set_env(&node.name, "KEELHAUL_TEST_SKEW", &skew.to_string_lossy());
        }
        Self { dir }
    }

    pub(super) fn skew(&self, name: &str, milliseconds: i64) {
        // In place, since the node has it mapped.
        let file = File::options().write(true).open(self.dir.join(name));
        let nanoseconds = (milliseconds * 1_000_000).to_ne_bytes();
        file.and_then(|file| file.write_all_at(&nanoseconds, 0)).expect("the node's skew file");
    }
}
