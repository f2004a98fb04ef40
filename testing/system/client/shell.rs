//! Runs the client commands as a script would.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};

use keelhaul_lab::Cluster;
use serde_json::Value;
use tempfile::TempDir;

/// A cluster with the bucket `farm`, and a working folder.
pub(crate) struct Shell {
    pub(crate) cluster: Cluster,
    pub(crate) folder: TempDir,
}

impl Shell {
    pub(crate) fn new() -> Self {
        let shell = Self { cluster: Cluster::builder().serve(), folder: TempDir::new().unwrap() };
        shell.ok("mb kh://farm");
        shell
    }

    pub(crate) fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub(crate) fn write(&self, name: &str, bytes: impl AsRef<[u8]>) {
        fs::create_dir_all(self.path(name).parent().unwrap()).unwrap();
        fs::write(self.path(name), bytes).unwrap();
    }

    /// Every file under `name`, hidden ones too, with its bytes.
    pub(crate) fn tree(&self, name: &str) -> Vec<(PathBuf, Vec<u8>)> {
        let root = self.path(name);
        let entries = walkdir::WalkDir::new(&root).sort_by_file_name().into_iter().flatten();
        let read =
            |path: &Path| Some((path.strip_prefix(&root).ok()?.into(), fs::read(path).ok()?));
        entries.filter_map(|entry| read(entry.path())).collect()
    }

    /// The path of a client's config that `change` has made of the cluster's own.
    pub(crate) fn config_with(&self, change: impl FnOnce(&mut toml::Table)) -> String {
        let mut config = fs::read_to_string(self.cluster.client_config()).unwrap().parse().unwrap();
        change(&mut config);
        let path = self.cluster.dir().join("changed.toml");
        fs::write(&path, config.to_string()).unwrap();
        path.display().to_string()
    }

    pub(crate) fn command(&self, line: &str) -> Command {
        let mut command = self.cluster.command();
        command.args(line.split(' ')).current_dir(&self.folder);
        command
    }

    /// The command, with SIGINT as `env`'s `option` leaves it. A background job's tests inherit it as ignored.
    pub(crate) fn with_sigint(&self, option: &str, line: &str) -> Command {
        let (plain, mut command) = (self.command(line), Command::new("env"));
        command.arg(format!("{option}=INT")).arg(plain.get_program()).args(plain.get_args());
        command.envs(plain.get_envs().filter_map(|(name, value)| Some((name, value?))));
        command.current_dir(&self.folder);
        command
    }

    pub(crate) fn spawn(&self, line: &str) -> Child {
        self.command(line).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap()
    }

    pub(crate) fn bytes(&self, line: &str) -> Vec<u8> {
        let Output { status, stdout, stderr } = self.command(line).output().unwrap();
        assert!(status.success() && stderr.is_empty(), "{line}: {}", stderr.escape_ascii());
        stdout
    }

    pub(crate) fn ok(&self, line: &str) -> String {
        String::from_utf8(self.bytes(line)).unwrap()
    }

    pub(crate) fn json(&self, line: &str) -> Value {
        serde_json::from_str(&self.ok(line)).unwrap()
    }

    pub(crate) fn names(&self, line: &str) -> Vec<String> {
        let name =
            |line| serde_json::from_str::<Value>(line).unwrap()["name"].as_str().unwrap().into();
        self.ok(&format!("{line} --json")).lines().map(name).collect()
    }

    /// Checks the exit code, and that standard error gives the `reason`.
    pub(crate) fn fails(&self, line: &str, code: i32, reason: &str) {
        let Output { status, stderr, .. } = self.command(line).output().unwrap();
        let stderr = String::from_utf8(stderr).unwrap();
        assert!(
            status.code() == Some(code) && stderr.contains(reason),
            "{line}: {status}: {stderr}"
        );
    }
}
