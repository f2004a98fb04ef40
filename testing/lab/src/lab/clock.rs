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

/// Gives the program that `command` runs a wall clock that is wrong by so much. It needs no
/// privilege, and keeps its files in the new folder `dir`.
pub fn skew_program(command: &mut Command, dir: PathBuf, milliseconds: i64) {
    let clocks = Clocks::in_folder(dir);
    command.envs(clocks.add("program"));
    clocks.skew("program", milliseconds);
}

/// The same for one node of a cluster, from its next start.
pub fn skew_node(cluster: &Cluster, name: &str, milliseconds: i64) {
    Clocks::new(cluster).skew(name, milliseconds);
}

impl Clocks {
    pub(super) fn new(cluster: &Cluster) -> Self {
        let clocks = Self::in_folder(cluster.dir().join("clocks"));
        for node in cluster.nodes() {
            for (variable, path) in clocks.add(&node.name) {
                cluster.set_env(&node.name, variable, &path.to_string_lossy());
            }
        }
        clocks
    }

    fn in_folder(dir: PathBuf) -> Self {
        let (source, library) = (dir.join("clock.c"), dir.join("clock.so"));
        fs::create_dir(&dir).expect("a folder for the clocks");
        fs::write(&source, include_str!("clock.c")).expect("writing clock.c");
        let flags = ["-D_GNU_SOURCE", "-O", "-shared", "-fPIC", "-o"];
        stdout_of(Command::new("cc").args(flags).arg(&library).arg(source).arg("-ldl"));
        Self { dir }
    }

    /// Makes a clock that is right, and gives the environment with which a process uses it.
    fn add(&self, name: &str) -> [(&'static str, PathBuf); 2] {
        let skew = self.dir.join(name);
        fs::write(&skew, 0i64.to_ne_bytes()).expect("a skew file");
        [("LD_PRELOAD", self.dir.join("clock.so")), ("KEELHAUL_TEST_SKEW", skew)]
    }

    pub(super) fn skew(&self, name: &str, milliseconds: i64) {
        // In place, since the node has it mapped.
        let file = File::options().write(true).open(self.dir.join(name));
        let nanoseconds = (milliseconds * 1_000_000).to_ne_bytes();
        file.and_then(|file| file.write_all_at(&nanoseconds, 0)).expect("the node's skew file");
    }
}
