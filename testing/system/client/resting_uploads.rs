//! An upload whose source gives nothing, while its cluster is away.

use std::time::Duration;

use keelhaul_client::{ErrorKind, FollowOptions, PutOptions};
use keelhaul_lab::farm::{BUCKET, Farm, connect};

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
