//! What a gateway sees of slow uploads, and what they leave for other streams.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use keelhaul_client::{Client, Config, PutOptions, ReaderSource, Upload};
use keelhaul_lab::farm::{BUCKET, Farm};
use keelhaul_lab::one_minute::eventually;
use keelhaul_lab::{Cluster, KIB, MIB, random_bytes};
use tokio::time::sleep;

async fn farm(memory: usize) -> Farm {
    let cluster = Cluster::builder().gateways(1).storage(3).catalog_shards(1).start();
    Farm::on(cluster, |config: &mut Config| config.memory = memory as u64).await
}

fn arrived(farm: &Farm) -> usize {
    farm.cluster.metric("gateway-0", "keelhaul_uploaded_bytes_total") as usize
}

fn checkpoints(farm: &Farm) -> usize {
    farm.cluster.metric("gateway-0", "keelhaul_checkpoints_total") as usize
}

fn upload(client: &Client, name: &str) -> Upload {
    client.upload(BUCKET, name, None, PutOptions::default())
}

#[tokio::test(flavor = "multi_thread")]
async fn o_91_a_slow_upload_arrives_a_stripe_at_a_time() {
    let (farm, body) = (farm(256 * MIB).await, random_bytes(1, 2 * MIB + 700 * KIB));
    let (mut upload, mut written) = (upload(&farm.client, "slow"), 0);
    for piece in body.chunks(100 * KIB) {
        upload.write(Bytes::copy_from_slice(piece)).await.unwrap();
        written += piece.len();
        sleep(Duration::from_millis(120)).await;
        let stripes = written / MIB * MIB;
        eventually("the whole stripes have come", async || arrived(&farm) >= stripes).await;
        assert_eq!(arrived(&farm), stripes);
    }
    upload.finish().await.unwrap();
    farm.assert_holds("slow", &body).await;
    assert_eq!(checkpoints(&farm), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn o_91_part_of_a_stripe_leaves_by_itself_once_its_source_has_stopped() {
    let (farm, body) = (farm(256 * MIB).await, random_bytes(4, MIB + 32 * KIB));
    let mut upload = upload(&farm.client, "stopped");
    upload.write(body.clone()).await.unwrap();
    eventually("every block has come", async || arrived(&farm) == body.len()).await;
    upload.finish().await.unwrap();
    farm.assert_holds("stopped", &body).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_d_slow_uploads_that_want_more_than_the_budget_leave_room_for_a_fast_pipe() {
    let (farm, body) = (farm(48 * MIB).await, random_bytes(2, 320 * KIB));
    let trickle = async |number| {
        let mut upload = upload(&farm.client, &format!("slow-{number}"));
        for start in (0..body.len()).step_by(8 * KIB) {
            upload.write(body.slice(start..start + 8 * KIB)).await.unwrap();
            sleep(Duration::from_millis(200)).await;
        }
        upload.finish().await.unwrap();
    };
    let fast = async {
        eventually("slow uploads are short of memory", async || checkpoints(&farm) > 0).await;
        // They stop at half of the budget, so a newcomer still has room for a stripe.
        for _ in 0..20 {
            let available = farm.client.budget().account("other").available() as usize;
            assert!(available * 16 * KIB > MIB, "{:?}", farm.client.budget().usage());
            sleep(Duration::from_millis(100)).await;
        }
        let body = random_bytes(3, 16 * MIB);
        let pipe = ReaderSource::new(&body[..], None);
        farm.client.put(BUCKET, "fast", pipe, PutOptions::default()).await.unwrap();
        farm.assert_holds("fast", &body).await;
    };
    tokio::join!(join_all((0..200).map(trickle)), fast);
    farm.assert_holds("slow-199", &body).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_download_is_fetched_in_large_steps() {
    let (farm, body) = (farm(256 * MIB).await, random_bytes(4, 8 * MIB));
    farm.put("master", &body).await;
    let sent = || farm.cluster.metric("gateway-0", "keelhaul_downloaded_bytes_total") as usize;
    let mut download = farm.client.get(BUCKET, "master", Default::default()).await.unwrap();
    let mut seen = Vec::new();
    for block in 0..90 {
        download.next().await.unwrap().unwrap();
        sleep(Duration::from_millis(if block < 12 { 150 } else { 20 })).await;
        seen.push(sent());
    }
    seen.dedup();
    // The first window and two steps, either of which may have been seen on its way.
    assert!(seen.len() <= 6 && seen.last() >= Some(&(2 * MIB)), "{seen:?}");
}
