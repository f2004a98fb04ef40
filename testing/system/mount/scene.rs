//! A cluster with a bucket, and mounts of it.

use std::io::Write;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};
use std::{fs, io};

use keelhaul_lab::{Builder, Cluster, Job, StartJob, isolated, wait_until};
use rustix::io::Errno;
use rustix::process::{Pid, Signal, kill_process};

pub(crate) struct Scene {
    pub(crate) cluster: Cluster,
    /// Where mounts go. It does not exist beforehand.
    pub(crate) dir: PathBuf,
}

/// Whom a job runs as.
#[derive(Clone, Copy)]
pub(crate) enum User {
    Root,
    Nobody,
}

pub(crate) fn scene(test: impl FnOnce(&Scene) + Send) {
    scene_of(Builder::serve, test);
}

pub(crate) fn scene_of(start: fn(Builder) -> Cluster, test: impl FnOnce(&Scene) + Send) {
    isolated(|| {
        let cluster = start(Cluster::builder());
        cluster.run(&["mb", "kh://video"]);
        test(&Scene { dir: cluster.dir().join("mnt"), cluster });
    });
}

impl Scene {
    pub(crate) fn path(&self, name: &str) -> PathBuf {
        self.dir.join(name)
    }

    pub(crate) fn mount(&self, options: &[&str]) -> Job {
        let mount = self.command("mount").args(options).job();
        wait_until("it is mounted", || self.is_mounted());
        mount
    }

    pub(crate) fn is_mounted(&self) -> bool {
        let mounts = fs::read_to_string("/proc/thread-self/mounts").unwrap();
        mounts.contains(&format!(" {} ", self.dir.display()))
    }

    pub(crate) fn command(&self, verb: &str) -> Command {
        let mut command = self.cluster.command();
        command.args([verb, "kh://video"]).arg(&self.dir).env("D", &self.dir);
        command.env("K", keelhaul_lab::keelhaul()).env("L", self.cluster.dir());
        command
    }

    /// A job for `keelhaul run`, which begins in the mount. `$L` is a local folder, and `$K` the binary.
    pub(crate) fn job(&self, script: &str) -> Command {
        let mut command = self.command("run");
        command.args(["--", "bash", "-ec", &format!("cd \"$D\"\n{script}")]);
        command
    }

    /// Lets an ordinary user reach FUSE, the binary and the cluster, as a distribution would.
    pub(crate) fn users(&self) -> [User; 2] {
        let script = "mkdir dev; mount -t tmpfs none dev; mknod -m 666 dev/fuse c 10 229
            mount --bind dev/fuse /dev/fuse; touch dev/keelhaul; mount --bind $0 dev/keelhaul
            chmod 777 .; chmod a+r client.toml ca.pem";
        let mut shell = Command::new("sh");
        shell.args(["-ec", script]).arg(keelhaul_lab::keelhaul()).current_dir(self.cluster.dir());
        succeeded(shell.output().unwrap());
        [User::Root, User::Nobody]
    }

    pub(crate) fn job_of(&self, user: User, script: &str) -> Command {
        let (job, dir) = (self.job(script), self.cluster.dir());
        let mut command = Command::new(dir.join("dev/keelhaul"));
        command.args(job.get_args()).envs(job.get_envs().filter_map(|it| Some((it.0, it.1?))));
        command.env("TMPDIR", dir).current_dir(dir);
        if let User::Nobody = user {
            command.uid(65534).gid(65534);
        }
        command
    }

    #[track_caller]
    pub(crate) fn run(&self, script: &str) -> String {
        succeeded(self.job(script).output().unwrap())
    }

    /// A script that begins in a mount which is there already.
    pub(crate) fn shell(&self, shell: &str, script: &str) -> Command {
        let mut command = Command::new(shell);
        command.args(["-c", &format!("cd \"$D\"\n{script}")]).env("D", &self.dir);
        command.env("K", keelhaul_lab::keelhaul()).env("L", self.cluster.dir());
        command.env("KEELHAUL_CONFIG", self.cluster.client_config());
        command
    }

    #[track_caller]
    pub(crate) fn bash(&self, script: &str) -> String {
        succeeded(self.shell("bash", &format!("set -e\n{script}")).output().unwrap())
    }

    pub(crate) fn put(&self, name: &str, bytes: impl AsRef<[u8]>) {
        let mut command = self.cluster.command();
        let size = bytes.as_ref().len().to_string();
        let mut put =
            command.args(["cp", "-", &url(name), "--size", &size]).stdin(Stdio::piped()).job();
        put.stdin.take().unwrap().write_all(bytes.as_ref()).unwrap();
        assert!(put.wait().unwrap().success());
    }

    pub(crate) fn get(&self, name: &str) -> Option<Vec<u8>> {
        let output = self.cluster.command().args(["cat", &url(name)]).output().unwrap();
        assert!(matches!(output.status.code(), Some(0 | 3)), "{output:?}");
        output.status.success().then_some(output.stdout)
    }

    pub(crate) fn text(&self, name: &str) -> Option<String> {
        self.get(name).map(|it| String::from_utf8(it).unwrap())
    }

    pub(crate) fn stat(&self, name: &str) -> serde_json::Value {
        serde_json::from_str(&self.cluster.run(&["stat", "--json", &url(name)])).unwrap()
    }

    /// Every object's name.
    pub(crate) fn names(&self) -> Vec<String> {
        let lines = self.cluster.run(&["ls", "-r", "--json", "kh://video"]);
        let name = |line| serde_json::from_str::<serde_json::Value>(line).unwrap()["name"].take();
        lines.lines().map(|line| name(line).as_str().unwrap().to_owned()).collect()
    }

    /// How many parts the open uploads have, or `None` if there is no upload.
    pub(crate) fn parts(&self) -> Option<usize> {
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let config = keelhaul_client::Config::load(self.cluster.client_config()).unwrap();
            let (client, mut count) = (keelhaul_client::Client::new(config).unwrap(), None);
            for upload in client.list_multiparts("video", "", ("", None)).await.unwrap().uploads {
                let id = keelhaul_client::MultipartId::from_bytes(&upload.id).unwrap();
                let parts = client.multipart("video", &upload.name, id).parts().await;
                *count.get_or_insert(0) += parts.map_or(0, |it| it.len());
            }
            count
        })
    }

    /// Makes this file in `$L`, for a script that waits for it.
    pub(crate) fn give_sign(&self, name: &str) {
        fs::write(self.cluster.dir().join(name), "").unwrap();
    }

    /// Waits until a script has made this file in `$L`.
    pub(crate) fn await_sign(&self, name: &str) {
        wait_until(name, || self.cluster.dir().join(name).exists());
    }
}

fn url(name: &str) -> String {
    format!("kh://video/{name}")
}

#[track_caller]
pub(crate) fn succeeded(output: Output) -> String {
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// The exit code and the complaint of a command that must fail.
#[track_caller]
pub(crate) fn failed(command: &mut Command) -> (i32, String) {
    let output = command.output().unwrap();
    assert!(!output.status.success(), "{output:?}");
    (output.status.code().unwrap(), String::from_utf8(output.stderr).unwrap())
}

#[track_caller]
pub(crate) fn errno<T>(outcome: io::Result<T>) -> Errno {
    Errno::from_io_error(&outcome.err().expect("it succeeded")).unwrap()
}

pub(crate) fn signal(job: &Job, signal: Signal) {
    kill_process(Pid::from_child(job), signal).unwrap();
}

pub(crate) fn listed(folder: &Path) -> Vec<String> {
    let name = |it: io::Result<fs::DirEntry>| it.unwrap().file_name().into_string().unwrap();
    let mut names = Vec::from_iter(fs::read_dir(folder).unwrap().map(name));
    names.sort();
    names
}
