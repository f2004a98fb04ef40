//! An upload whose source gives nothing, while its cluster is away.

use std::io;
use std::process::Stdio;
use std::time::Duration;

use bytes::Bytes;
use keelhaul_client::{AttemptOutcome, ErrorKind, FollowOptions, Pages, PutOptions, Source};
use keelhaul_lab::farm::{BUCKET, Farm, connect};
use keelhaul_lab::one_minute::eventually;
use keelhaul_lab::{KIB, MIB, random_bytes};
use tokio::time::{sleep, timeout};

const SECOND: Duration = Duration::from_secs(1);

#[tokio::test(flavor = "multi_thread")]
async fn a_resting_upload_outlasts_its_timeout_and_has_one_more_once_its_source_wakes() {
    let farm = Farm::single().await;
    let (client, _) = connect(&farm.cluster, |config| config.timeout = Duration::from_secs(8));
    let begin = async |name| {
        let live = PutOptions { live: true, ..PutOptions::default() };
        let mut upload = client.upload(BUCKET, name, None, live);
        upload.write("one").await.unwrap();
        let waiting = FollowOptions { wait: Duration::from_secs(60), ..FollowOptions::default() };
        farm.client.follow(BUCKET, name, waiting).await.unwrap().next().await.unwrap();
        upload
    };
    let (mut rests, wakes) = (begin("rests").await, begin("wakes").await);
    farm.cluster.kill("serve");
    // Each of these takes a timeout to fail.
    for _ in 0..2 {
        client.head(BUCKET, "rests", None).await.unwrap_err();
    }
    let kind = wakes.finish().await.unwrap_err().cause_kind();
    assert!(matches!(kind, ErrorKind::TimedOut | ErrorKind::Unavailable), "{kind:?}");

    farm.cluster.start_node("serve");
    rests.write("two").await.unwrap();
    rests.finish().await.unwrap();
    assert_eq!(farm.read("rests").await.unwrap(), &b"onetwo"[..]);
}

/// An attempt that times out is cancelled for good, and its gateway then bars the upload.
#[tokio::test(flavor = "multi_thread")]
async fn o_167_a_resting_upload_gives_no_attempt_up_while_its_catalog_is_away() {
    let farm = Farm::replicated(|_| {}).await;
    let (client, log) = connect(&farm.cluster, |config| config.timeout = 8 * SECOND);
    let live = PutOptions { live: true, ..PutOptions::default() };
    let mut upload = client.upload(BUCKET, "a", None, live);
    upload.write("one").await.unwrap();
    let waiting = FollowOptions { wait: 60 * SECOND, ..FollowOptions::default() };
    farm.client.follow(BUCKET, "a", waiting).await.unwrap().next().await.unwrap();
    let stopped = [farm.cluster.names("catalog"), farm.cluster.names("gateway")].concat();
    farm.cluster.names("catalog").iter().for_each(|name| farm.cluster.pause(name));
    client.drop_connections();
    // The gateways stop too, so that the attempt is not refused just before its time runs out.
    sleep(5 * SECOND).await;
    farm.cluster.names("gateway").iter().for_each(|name| farm.cluster.pause(name));
    sleep(5 * SECOND).await;
    stopped.iter().for_each(|name| farm.cluster.resume(name));
    let attempts = log.take_attempts();
    let timed_out = AttemptOutcome::Failed(ErrorKind::TimedOut);
    assert!(attempts.iter().all(|it| it.outcome != timed_out), "{attempts:?}");
    farm.put("other", &"the cluster is back".into()).await;
    upload.finish().await.unwrap();
}

/// An object in a cluster that is far away. It says when it has been asked for its second MiB.
struct Far(Bytes, tokio::sync::watch::Sender<bool>);

impl Source for Far {
    fn size(&self) -> Option<u64> {
        self.0.size()
    }

    fn is_replayable(&self) -> bool {
        true
    }

    async fn ready(&mut self, offset: u64) -> io::Result<u64> {
        self.1.send_replace(offset >= MIB as u64);
        sleep(SECOND / 4).await;
        Ok(self.0.ready(offset).await?.min(512 * KIB as u64))
    }

    async fn fill(&mut self, offset: u64, pages: Pages) -> io::Result<Pages> {
        self.0.fill(offset, pages).await
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn o_82_a_source_that_is_only_slow_to_answer_does_not_rest() {
    let (farm, (asks, mut has_asked)) = (Farm::single().await, tokio::sync::watch::channel(false));
    let client = farm.client.with_timeout(8 * SECOND);
    let put = client.put(BUCKET, "a", Far(random_bytes(1, 64 * MIB), asks), <_>::default());
    let kill = async {
        has_asked.wait_for(|it| *it).await.unwrap();
        farm.cluster.kill("serve");
    };
    tokio::join!(timeout(60 * SECOND, put), kill).0.expect("it has not ended").unwrap_err();
}

#[tokio::test(flavor = "multi_thread")]
async fn o_82_a_pipe_that_ends_empty_while_its_cluster_is_away_fails() {
    let farm = Farm::single().await;
    let arguments = ["cp", "-", "kh://farm/a", "--live", "--timeout=8s"];
    let mut cp = farm.cluster.command().args(arguments).stdin(Stdio::piped()).spawn().unwrap();
    let waiting = FollowOptions { wait: 60 * SECOND, ..FollowOptions::default() };
    farm.client.follow(BUCKET, "a", waiting).await.unwrap();
    farm.cluster.kill("serve");
    sleep(SECOND).await;
    drop(cp.stdin.take());
    eventually("it has ended", async || cp.try_wait().unwrap().is_some()).await;
    assert!(!cp.wait().unwrap().success());
}
