//! A cluster with a client, and a mirror's process.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output};

use bytes::Bytes;
use futures::TryStreamExt;
use keelhaul_client::{Client, Config, ErrorKind, Metadata, Tag};
use keelhaul_lab::{Cluster, eventually, keelhaul, random_bytes};
use keelhaul_model::mirror::{Place, Report};
use keelhaul_model::object::MirrorPlace;
use prost::Message;
use rustix::process::{Pid, Signal, kill_process};

/// The bucket that both sites have, with a feed.
pub(crate) const BUCKET: &str = "masters";

pub(crate) struct Site {
    pub(crate) cluster: Cluster,
    pub(crate) client: Client,
}

/// Each name's size, checksum, metadata and tag.
pub(crate) type Contents = BTreeMap<String, (u64, u64, Metadata, Tag)>;

impl Site {
    pub(crate) fn of(cluster: Cluster) -> Self {
        cluster.run(&["mb", "kh://masters", "--feed"]);
        Self {
            client: Client::new(Config::load(cluster.client_config()).unwrap()).unwrap(),
            cluster,
        }
    }

    pub(crate) fn several<const N: usize>(starts: [fn() -> Cluster; N]) -> [Self; N] {
        starts.map(|start| Self::of(start()))
    }

    /// Two, of one process each.
    pub(crate) fn pair() -> [Self; 2] {
        Self::several([single; 2])
    }

    pub(crate) fn config(&self) -> PathBuf {
        self.cluster.client_config()
    }

    pub(crate) fn run(&self, line: &str) -> String {
        self.cluster.run(&Vec::from_iter(line.split(' ')))
    }

    /// Objects of one size have the same bytes.
    pub(crate) async fn put(&self, name: &str, size: usize) {
        self.client.put(BUCKET, name, body(size), Default::default()).await.unwrap();
    }

    pub(crate) async fn delete(&self, name: &str) {
        self.client.delete(BUCKET, name, Default::default()).await.unwrap();
    }

    pub(crate) async fn contents(&self, bucket: &str) -> Contents {
        let entries: Vec<_> =
            self.client.list(bucket, Default::default()).try_collect().await.unwrap();
        let mut contents = Contents::new();
        for entry in entries {
            let it = match self.client.head(bucket, &entry.name, None).await {
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                found => found.unwrap(),
            };
            let (metadata, tag) = (it.metadata.unwrap_or_default(), it.tag.unwrap_or_default());
            let tag = Tag { copy_of: Vec::new(), ..tag };
            contents.insert(entry.name, (it.size, it.checksum, metadata, tag));
        }
        contents
    }

    pub(crate) async fn names(&self) -> Vec<String> {
        self.contents(BUCKET).await.into_keys().collect()
    }

    pub(crate) async fn reports(&self, bucket: &str) -> Vec<Report> {
        self.client.mirror_places(bucket).await.unwrap().iter().filter_map(Report::of).collect()
    }

    /// The first mirror's route and place.
    pub(crate) async fn place(&self) -> (String, Place) {
        let first = self.client.mirror_places(BUCKET).await.unwrap().remove(0);
        (first.route, Place::decode(&first.content[..]).unwrap())
    }

    pub(crate) async fn set_place(&self, route: String, place: &Place) {
        let (new, mut found) = (MirrorPlace { route, content: place.encode_to_vec() }, Vec::new());
        while found != new.content {
            found = self.client.save_mirror_place(BUCKET, new.clone(), found).await.unwrap();
        }
    }

    pub(crate) async fn await_equal(&self, other: &Self) {
        let are_equal = async || self.contents(BUCKET).await == other.contents(BUCKET).await;
        eventually("the sites are equal", are_equal).await;
    }

    /// Mirrors the bucket to `dest` until that has caught up.
    #[track_caller]
    pub(crate) fn mirror_once(&self, dest: &Self, options: &str) {
        let output =
            mirror(&self.config(), &dest.config(), BUCKET, options).arg("--once").output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    }

    /// A mirror to `dest` must end by itself, with this exit code and reason.
    #[track_caller]
    pub(crate) fn mirror_fails(&self, dest: &Self, options: &str, code: i32, reason: &str) {
        let mut command = mirror(&self.config(), &dest.config(), BUCKET, options);
        let Output { status, stderr, .. } = command.output().unwrap();
        let stderr = String::from_utf8_lossy(&stderr);
        assert!(status.code() == Some(code) && stderr.contains(reason), "{status}: {stderr}");
    }
}

pub(crate) fn single() -> Cluster {
    Cluster::builder().serve()
}

pub(crate) fn small() -> Cluster {
    Cluster::builder().gateways(1).storage(3).start()
}

pub(crate) fn body(size: usize) -> Bytes {
    random_bytes(size as u64, size)
}

pub(crate) fn mirror(source: &Path, dest: &Path, bucket: &str, options: &str) -> Command {
    let mut command = Command::new(keelhaul());
    command
        .args(["mirror", "kh://masters", &format!("kh://{bucket}")])
        .args(options.split_whitespace());
    command.arg("--config").arg(source).arg("--dest-config").arg(dest).env("KEELHAUL_LOG", "warn");
    command
}

/// A process that must not end by itself, and is killed when this is dropped.
pub(crate) struct Running(Child);

impl Running {
    pub(crate) fn start(mut command: Command) -> Self {
        Self(command.spawn().unwrap())
    }

    pub(crate) fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let ended = self.0.try_wait().unwrap();
        _ = (self.0.kill(), self.0.wait());
        assert!(ended.is_none() || std::thread::panicking(), "a mirror has ended: {ended:?}");
    }
}
