//! What the clients of a packed cluster were told, and the checks that it still holds.

use std::collections::BTreeMap;
use std::process::Command;
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use keelhaul_client::{
    BucketUsage, ChangeKind, Client, ErrorKind, Key, LifecycleRule, Metadata, ObjectInfo,
    PutOptions, UndoOptions, UndoTo, Usage, WatchFrom, Written,
};
use keelhaul_lab::farm::connect;
use keelhaul_lab::{Cluster, Front, eventually};
use serde::Deserialize;

const BUCKET: &str = "media";
const PAGE: usize = 4096;

#[derive(Deserialize)]
pub(crate) struct Told {
    /// It made the writes.
    token: String,
    reader: String,
    revoked: String,
    objects: BTreeMap<String, Object>,
    /// Puts with a chosen key, whose objects have since been replaced or deleted.
    receipts: Vec<Receipt>,
    feed: Vec<Change>,
    cursor: Cursor,
    uploads: Vec<Upload>,
    /// The arguments with which curl signs a request.
    #[serde(default)]
    s3_signing: Vec<String>,
    #[serde(default)]
    s3_writes: Vec<S3Write>,
}

/// One with an `Idempotency-Key`, whose object has since been replaced by `later`.
#[derive(Deserialize)]
struct S3Write {
    path: String,
    /// For curl.
    words: Vec<String>,
    etag: String,
}

/// A name, `put` or `delete`, and a version.
type Change = (String, String, u64);

#[derive(Clone, Deserialize)]
struct Object {
    seed: String,
    version: u64,
    size: u64,
    crc: u64,
    modified: u64,
}

#[derive(Deserialize)]
struct Receipt {
    name: String,
    key: String,
    #[serde(flatten)]
    object: Object,
}

#[derive(Deserialize)]
struct Cursor {
    text: String,
    /// So many changes came before it.
    after: usize,
}

#[derive(Deserialize)]
struct Upload {
    name: String,
    id: String,
    sizes: Vec<u64>,
}

/// The rule of `make-folders`.
fn body(seed: &str, size: u64) -> Bytes {
    let pages =
        (0..).flat_map(|number| format!("{:.<PAGE$}", format!("{seed} {number}")).into_bytes());
    pages.take(size as usize).collect()
}

fn client(cluster: &Cluster, token: &str) -> Client {
    connect(cluster, |config| config.token = token.into()).0
}

async fn read(client: &Client, name: &str) -> (ObjectInfo, Bytes) {
    let download = client.get(BUCKET, name, Default::default()).await;
    let download = download.unwrap_or_else(|error| panic!("get {name}: {error}"));
    (download.info().clone(), download.bytes().await.unwrap())
}

/// A feed orders only the changes of each name.
fn by_name(changes: &[Change]) -> Vec<Change> {
    let mut changes = changes.to_vec();
    changes.sort_by(|a, b| a.0.cmp(&b.0));
    changes
}

async fn changes(client: &Client, mut from: WatchFrom) -> Vec<Change> {
    let mut changes = Vec::new();
    loop {
        let page = client.changes(BUCKET, "", &from, Duration::ZERO).await.unwrap();
        changes.extend(page.changes.iter().map(|change| {
            let kind = if change.kind() == ChangeKind::Put { "put" } else { "delete" };
            (change.name.clone(), kind.to_owned(), change.version)
        }));
        if !page.more {
            return by_name(&changes);
        }
        from = WatchFrom::Cursor(page.cursor);
    }
}

impl Object {
    fn metadata(&self) -> Metadata {
        let mut metadata = Metadata { content_type: "text/plain".into(), ..Metadata::default() };
        metadata.attributes.insert("seed", &self.seed);
        metadata
    }

    /// Checks all but the version, which it gives.
    async fn check(&self, client: &Client, name: &str) -> u64 {
        let (info, bytes) = read(client, name).await;
        assert!(bytes == body(&self.seed, self.size), "{name} came back wrong");
        let found = (info.checksum, info.modified_ms, info.metadata);
        assert_eq!(found, (self.crc, self.modified, Some(self.metadata())), "{name}");
        info.version
    }
}

impl Receipt {
    async fn resend(&self, client: &Client) -> Written {
        let Self { name, key, object } = self;
        let (key, metadata) = (Some(Key::new(key.clone())), object.metadata());
        let options = PutOptions { key, metadata, ..PutOptions::default() };
        client.put(BUCKET, name, body(&object.seed, object.size), options).await.unwrap()
    }
}

impl Told {
    /// The older program kept no counts, so these are the census's.
    pub(crate) async fn check_usage(&self, cluster: &Cluster) {
        let client = client(cluster, &self.token);
        eventually("all is counted", async || !client.usage().await.unwrap().counting).await;
        let buckets = client.usage().await.unwrap().buckets;
        let expected = Usage {
            objects: self.objects.len() as u64,
            object_bytes: self.objects.values().map(|it| it.size).sum(),
            uploads: self.uploads.len() as u64,
            upload_bytes: self.uploads.iter().flat_map(|it| &it.sizes).sum(),
            ..Usage::default()
        };
        assert_eq!(buckets.iter().find(|it| it.name == BUCKET).unwrap().usage, expected);
    }

    /// Nor did it keep an index. This leaves the bucket empty.
    pub(crate) async fn check_expiry(&self, cluster: &Cluster) {
        let client = client(cluster, &self.token);
        let rule = LifecycleRule { id: "all".into(), after_ms: 1, ..Default::default() };
        client.set_lifecycle(BUCKET, vec![rule]).await.unwrap();
        let is_empty =
            |it: &BucketUsage| it.name == BUCKET && it.usage.objects + it.usage.object_bytes == 0;
        eventually("all expire", async || {
            client.usage().await.unwrap().buckets.iter().any(is_empty)
        })
        .await;
        assert_eq!(cluster.run(&["ls", "-r", "kh://media"]), "");
    }

    pub(crate) async fn check_object(&self, cluster: &Cluster, name: &str) {
        let object = &self.objects[name];
        assert_eq!(object.check(&client(cluster, &self.token), name).await, object.version);
    }

    /// Puts each object back as it was packed.
    pub(crate) async fn undo_and_check(&self, cluster: &Cluster) {
        let client = client(cluster, &self.token);
        for (name, object) in &self.objects {
            let to = UndoTo::Version(object.version);
            let options = UndoOptions { name: name.clone(), to, recursive: false, dry_run: false };
            client.undo(BUCKET, options).try_collect::<Vec<_>>().await.unwrap();
            let modified = client.head(BUCKET, name, None).await.unwrap().modified_ms;
            let undone = Object { modified, ..object.clone() };
            assert_eq!(undone.check(&client, name).await, object.version + 2, "{name}");
        }
    }

    /// It changes nothing, unless a receipt has been lost.
    pub(crate) async fn check_reads(&self, cluster: &Cluster) {
        let client = client(cluster, &self.token);
        for receipt in &self.receipts {
            assert_eq!(receipt.resend(&client).await.version, receipt.object.version);
        }
        for (name, object) in &self.objects {
            assert_eq!(object.check(&client, name).await, object.version, "{name}");
        }
        self.check_names(&client, "").await;
        assert_eq!(changes(&client, WatchFrom::Start).await, by_name(&self.feed));
        let cursor = WatchFrom::Cursor(self.cursor.text.clone());
        assert_eq!(changes(&client, cursor).await, by_name(&self.feed[self.cursor.after..]));
        self.check_tokens(cluster).await;
    }

    async fn check_names(&self, client: &Client, prefix: &str) {
        let options = keelhaul_client::ListOptions { prefix: prefix.into(), ..Default::default() };
        let names: Vec<_> =
            client.list(BUCKET, options).map_ok(|it| it.name).try_collect().await.unwrap();
        assert_eq!(names, Vec::from_iter(self.objects.keys().cloned()));
    }

    async fn check_tokens(&self, cluster: &Cluster) {
        let (reader, name) = (client(cluster, &self.reader), self.objects.keys().next().unwrap());
        read(&reader, name).await;
        let delete = reader.delete(BUCKET, name, Default::default()).await;
        assert_eq!(delete.unwrap_err().kind(), ErrorKind::Forbidden);
        let revoked = client(cluster, &self.revoked).ready().await;
        assert_eq!(revoked.unwrap_err().kind(), ErrorKind::Unauthenticated);
    }

    /// Each repeat gets its first answer, and leaves the later object alone.
    pub(crate) fn check_s3_receipts(&self, cluster: &Cluster) {
        let front = self.front(cluster);
        assert!(!self.s3_writes.is_empty());
        for S3Write { path, words, etag } in &self.s3_writes {
            let curl = |words: &[String]| front(path, words);
            let repeat = curl(words);
            assert!(repeat.starts_with("HTTP/1.1 200") && repeat.contains(etag), "{repeat}");
            let object = curl(&[]);
            assert!(object.ends_with("\r\nlater") && !object.contains(etag), "{object}");
        }
    }

    /// Starts a front. The result gives its answer to curl, for a path and more words.
    pub(crate) fn front(&self, cluster: &Cluster) -> impl Fn(&str, &[String]) -> String {
        let keys = cluster.dir().join("s3-keys.toml");
        let front = Front::start(cluster.command().args(["s3", "--json", "--keys"]).arg(keys));
        move |path, words| {
            let mut curl = Command::new("curl");
            curl.args(["--silent", "--include"]).args(&self.s3_signing).args(words);
            let output = curl.arg(format!("http://{}{path}", front.address())).output();
            String::from_utf8(output.unwrap().stdout).unwrap()
        }
    }

    /// Finishes the uploads, and replaces every object.
    pub(crate) async fn check_writes(&self, cluster: &Cluster) {
        let client = client(cluster, &self.token);
        for Upload { name, id, sizes } in &self.uploads {
            let upload = client.multipart(BUCKET, name, id.parse().unwrap());
            upload.put_part(sizes.len() as u32 + 1, Bytes::from("end"), None).await.unwrap();
            upload.complete(&upload.parts().await.unwrap(), Default::default()).await.unwrap();
            let parts = sizes.iter().zip(1..).map(|(size, n)| body(&format!("{name} {n}"), *size));
            let whole = Vec::from_iter(parts.chain(["end".into()]).flatten());
            assert!(read(&client, name).await.1 == whole, "{name} came back wrong");
        }
        for (name, object) in &self.objects {
            let written = client.put(BUCKET, name, Bytes::from("new"), Default::default()).await;
            assert!(written.unwrap().version > object.version, "{name}");
        }
    }

    /// For a cluster that has lost some writes, none of them under `early/`, and has been recovered.
    pub(crate) async fn check_salvage(&self, cluster: &Cluster) {
        let client = client(cluster, &self.token);
        for receipt in &self.receipts {
            receipt.resend(&client).await;
        }
        self.check_restored(cluster).await;
    }

    /// Every object is there, with a higher version.
    pub(crate) async fn check_restored(&self, cluster: &Cluster) {
        let client = client(cluster, &self.token);
        for (name, object) in &self.objects {
            assert!(object.check(&client, name).await > object.version, "{name}");
        }
        self.check_names(&client, "early/").await;
        self.check_tokens(cluster).await;
    }
}
