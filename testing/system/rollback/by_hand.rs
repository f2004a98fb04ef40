//! `keelhaul recover` as on several machines, where the operator cannot reach every node.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use keelhaul_lab::{Cluster, wait_until};

use crate::scene::kill;

/// The operator's own copy of the cluster's folder. The nodes see none of it until it is installed.
pub(crate) struct Deployment<'a> {
    cluster: &'a Cluster,
    pub(crate) dir: PathBuf,
}

fn copy(from: &Path, to: &Path) {
    let script = r#"tar -cC "$0" --exclude='data*' --exclude=log --exclude=pid --exclude='*.copy' \
        --exclude=deployment --exclude=topology.toml --exclude=clocks . | tar -xC "$1""#;
    fs::create_dir_all(to).unwrap();
    assert!(Command::new("sh").args(["-c", script]).args([from, to]).status().unwrap().success());
}

impl<'a> Deployment<'a> {
    pub(crate) fn of(cluster: &'a Cluster) -> Self {
        let dir = cluster.dir().join("deployment");
        copy(cluster.dir(), &dir);
        Self { cluster, dir }
    }

    fn command(&self, options: &[&str]) -> Command {
        let mut command = self.cluster.command();
        command.arg("recover").arg(&self.dir).arg("--yes").args(options);
        command
    }

    /// For a recovery that must be refused.
    pub(crate) fn refusal(&self, options: &[&str]) -> String {
        let Output { status, stderr, .. } = self.command(options).output().unwrap();
        assert!(!status.success(), "it has recovered");
        String::from_utf8(stderr).unwrap()
    }

    /// Gives every node but the `absent` its new config. The clients get theirs too.
    pub(crate) fn recover(&self, options: &[&str], absent: &[&str]) -> String {
        let said = || fs::read_to_string(self.dir.join("log")).unwrap();
        let (mut command, log) = (self.command(options), fs::File::create(self.dir.join("log")));
        let log = log.unwrap();
        let mut child = command.stdout(log.try_clone().unwrap()).stderr(log).spawn().unwrap();
        let child = &mut scopeguard::guard(&mut child, |child| drop(child.kill()));
        wait_until("it asks for the configs to be installed", || {
            assert_eq!(child.try_wait().unwrap(), None, "{}", said());
            said().contains("Install the new configs")
        });
        let mut names = Vec::from_iter(self.cluster.nodes().into_iter().map(|node| node.name));
        names.retain(|name| !absent.contains(&&**name));
        self.install(&names);
        wait_until("it has ended", || child.try_wait().unwrap().is_some());
        assert!(child.wait().unwrap().success(), "{}", said());
        fs::copy(self.dir.join("client.toml"), self.cluster.client_config()).unwrap();
        said()
    }

    /// Restarts these nodes in the new generation, with the shards made anew.
    pub(crate) fn install(&self, nodes: &[impl AsRef<str>]) {
        kill(self.cluster, nodes);
        for name in nodes.iter().map(AsRef::as_ref) {
            let home = self.cluster.dir().join("nodes").join(name);
            copy(&self.dir.join("nodes").join(name), &home);
            if name.starts_with("catalog") {
                let config = home.join("config.toml");
                self.cluster.run(&["catalog", "--create", "--config", config.to_str().unwrap()]);
            }
        }
        self.cluster.launch(nodes);
    }
}
