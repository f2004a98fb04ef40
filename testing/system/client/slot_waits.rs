//! Operations that find every slot of their client taken.

use std::time::Duration;

use futures::future::join_all;
use keelhaul_client::{FollowOptions, PutOptions};
use keelhaul_lab::farm::{BUCKET, Farm, connect};
use keelhaul_lab::{Cluster, MIB, random_bytes};
use tokio::time::{sleep, timeout};

#[tokio::test(flavor = "multi_thread")]
async fn o_16_a_key_is_dated_when_its_turn_comes() {
    let cluster = Cluster::builder().set("gateway.max_streams=1").serve();
    let farm = Farm::on(cluster, |config| config.connections = 1).await;
    let live = PutOptions { live: true, ..PutOptions::default() };
    let mut holder = farm.client.upload(BUCKET, "holder", None, live);
    holder.write("body").await.unwrap();
    let waiting = FollowOptions { wait: Duration::from_secs(60), ..FollowOptions::default() };
    let (other, _) = connect(&farm.cluster, |_| {});
    other.follow(BUCKET, "holder", waiting).await.unwrap().next().await.unwrap();

    let release = async {
        sleep(Duration::from_millis(100)).await;
        let released_ms = farm.client.date_ms().await.unwrap();
        holder.finish().await.unwrap();
        released_ms
    };
    let body = random_bytes(1, MIB);
    let (_, released_ms) = tokio::join!(farm.put("queued", &body), release);
    let attempts = farm.log.take_attempts();
    let queued = attempts.iter().rfind(|it| it.bytes_sent == MIB as u64).unwrap();
    let key = queued.key.as_ref().unwrap().to_string();
    assert!(key.split_once('@').unwrap().1.parse::<u64>().unwrap() >= released_ms, "{key}");
}

#[tokio::test(flavor = "multi_thread")]
async fn o_75_calls_for_a_dead_shard_leave_the_slots_to_the_others() {
    let cluster = Cluster::builder().gateways(1).storage(3).catalog_shards(2).start();
    let patient = Duration::from_secs(3600);
    let farm = Farm::on(cluster, |it| (it.connections, it.timeout) = (1, patient)).await;
    let mut names = [None, None];
    for name in (0..64).map(|it| it.to_string()) {
        let shard = farm.client.shard_of(BUCKET, &name).await.unwrap();
        names[shard as usize] = Some(name);
    }
    let ([sound, dead], body) = (&names.map(Option::unwrap), random_bytes(1, 1));
    farm.put(sound, &body).await;
    (0..3).for_each(|it| farm.cluster.kill(&format!("catalog-1-{it}")));

    // If each kept its slot for the 8 s that a gateway waits, these would take two minutes to get one.
    let crowd = join_all((0..2000).map(|_| farm.client.head(BUCKET, dead, None)));
    let behind = async {
        sleep(Duration::from_millis(100)).await;
        timeout(Duration::from_secs(45), farm.client.head(BUCKET, sound, None)).await
    };
    tokio::select! {
        biased;
        _ = crowd => panic!("they did not wait for their shard"),
        found = behind => assert_eq!(found.expect("it has had a slot").unwrap().size, 1),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn p4_d_a_large_get_does_not_give_up_its_slot_to_queue_for_its_ranges() {
    let cluster = Cluster::builder().set("gateway.max_streams=1").serve();
    let farm = Farm::on(cluster, |config| config.connections = 2).await;
    let body = random_bytes(1, 40 * MIB);
    farm.put("a", &body).await;
    farm.client.ready().await.unwrap();
    let stalling = farm.client.with_read_ahead(0);
    let stall = || stalling.get(BUCKET, "a", Default::default());
    let _holder = stall().await.unwrap();
    let download = farm.client.get(BUCKET, "a", Default::default()).await.unwrap();
    let read = async {
        sleep(Duration::from_millis(100)).await;
        download.bytes().await
    };
    // The one behind it keeps the first slot that comes free.
    assert!(tokio::join!(stall(), read).1.unwrap() == body);
}
