//! Large downloads, which are fetched as several ranges at once.

use std::fs::{self, File};
use std::io;
use std::time::Duration;

use bytes::Bytes;
use keelhaul_client::{Chunk, GetOptions, Sink};
use keelhaul_lab::farm::{BUCKET, Farm};
use keelhaul_lab::{Cluster, MIB, TIMEOUT, random_bytes};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

#[tokio::test]
async fn p4_d_a_file_is_filled_from_one_version_wherever_its_download_had_got_to() {
    let farm = Farm::single().await;
    let (body, folder) = (random_bytes(1, 50 * MIB + 7), tempfile::tempdir().unwrap());
    let (path, other) = (folder.path().join("file"), random_bytes(2, body.len()));
    for range in [0..body.len(), 5..body.len() - 9] {
        farm.put("a", &body).await;
        let wanted = Some((range.start as u64..range.end as u64).into());
        let options = GetOptions { range: wanted, ..GetOptions::default() };
        let mut download = farm.client.get(BUCKET, "a", options).await.unwrap();
        let read = download.next().await.unwrap().unwrap().len();
        farm.put("a", &other).await;
        download.write_to_file(&File::create(&path).unwrap(), drop).await.unwrap().unwrap();
        assert!(fs::read(&path).unwrap() == body[range][read..]);
        assert!(download.next().await.unwrap().is_none());
    }

    let mut download = farm.client.get(BUCKET, "a", GetOptions::default()).await.unwrap();
    let read_only = File::open(&path).unwrap();
    assert!(download.write_to_file(&read_only, drop).await.unwrap().is_err());
}

/// Takes nothing until it may, and then only the bytes that it expects.
struct Stalled {
    may_go: watch::Receiver<bool>,
    expected: Bytes,
}

impl Sink for Stalled {
    async fn write(&mut self, chunks: Vec<Chunk>) -> io::Result<()> {
        self.may_go.wait_for(|may_go| *may_go).await.unwrap();
        chunks.iter().for_each(|chunk| assert!(self.expected.split_to(chunk.len()) == **chunk));
        Ok(())
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p4_d_ranges_keep_their_version_beyond_its_grace_time_and_their_connections() {
    let cluster = Cluster::builder().storage(3).set("keeper.grace=4s").start();
    let (farm, body) = (Farm::on(cluster, |_| {}).await, random_bytes(1, 64 * MIB));
    farm.put("film", &body).await;
    let version = Some(farm.put("unread", &random_bytes(2, MIB)).await.version);
    let mut download = farm.client.get(BUCKET, "film", GetOptions::default()).await.unwrap();
    let ((go, may_go), mut ranges) = (watch::channel(false), 0);
    let written = download.write_ranges(|range| {
        ranges += 1;
        let expected = body.slice(range.start as usize..range.end as usize);
        Stalled { may_go: may_go.clone(), expected }
    });
    let overwritten = async {
        for name in ["film", "unread"] {
            farm.put(name, &"new".into()).await;
        }
        while farm.read_with("unread", GetOptions { version, ..Default::default() }).await.is_ok() {
            sleep(Duration::from_millis(100)).await;
        }
        farm.client.drop_connections();
        go.send_replace(true);
    };
    let (written, ()) =
        timeout(TIMEOUT, async { tokio::join!(written, overwritten) }).await.unwrap();
    written.unwrap().unwrap();
    assert_eq!(ranges, farm.client.connections());
}
