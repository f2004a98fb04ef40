//! What an ordinary stream costs its gateway while it waits for its client: in real memory, read
//! from outside the process, and in what it is charged (P5.l).

use futures::future::join_all;
use futures::{StreamExt, stream};
use keelhaul_client::PutOptions;
use keelhaul_lab::farm::{BUCKET, Farm};
use keelhaul_lab::one_minute::eventually;
use keelhaul_lab::{Cluster, KIB, MIB, random_bytes};
use keelhaul_model::object::request::Operation;
use keelhaul_model::object::{Follow, Get, IdempotencyKey, Metadata, Put, Request, Watch};
use keelhaul_mux::{ClientStream, Connection, Credit, Open};
use prost::Message;

use crate::memory::{ALLOCATOR_DECAY, resident};
use crate::rude::{Rude, STREAMS_PER_CONNECTION};

const MOST_BYTES: usize = 4 * KIB;

const NAME: &str = "projects/2f6c1a9e/renditions/1080p-h264/segment-000123.m4s";

/// The first connections fill the gateway's caches, and are not measured.
const FIRST_CONNECTIONS: usize = 16;
/// Resident memory varies by a megabyte or two whatever the streams take. So enough connections are
/// measured for their streams to be charged this, which makes that a few bytes each.
const MEASURED_BYTES: usize = 72 * MIB;

/// A download has this many blocks sent to it before it stops.
const BLOCKS_READ: u32 = 8;

fn metadata() -> Metadata {
    let attributes = [("job".to_owned(), "transcode-7731-attempt-2".to_owned())];
    Metadata { content_type: "video/mp4".into(), attributes: attributes.into_iter().collect() }
}

fn open(operation: Operation) -> Open {
    Open::new(
        Request { id: 1, time_left_ms: 0, via: None, operation: Some(operation) }.encode_to_vec(),
    )
}

async fn park_a_download(_: &Rude, connection: &Connection) -> ClientStream {
    let get = Get { bucket: BUCKET.into(), name: NAME.into(), ..Get::default() };
    read_a_little(connection, Operation::Get(get)).await
}

async fn park_a_follower(_: &Rude, connection: &Connection) -> ClientStream {
    let follow = Follow { bucket: BUCKET.into(), name: NAME.into(), ..Follow::default() };
    read_a_little(connection, Operation::Follow(follow)).await
}

async fn read_a_little(connection: &Connection, read: Operation) -> ClientStream {
    let credit = Credit::Exactly(connection.account().try_lease(BLOCKS_READ).unwrap());
    let stream = connection.open(Open { credit, ..open(read) }).await.unwrap();
    for _ in 0..BLOCKS_READ {
        stream.recv().await.unwrap().unwrap();
    }
    stream
}

/// It has sent a block, and so has an open chunk on three nodes.
async fn park_an_upload(rude: &Rude, connection: &Connection) -> ClientStream {
    park_a_put(rude, connection, metadata()).await
}

async fn park_an_upload_with_much_metadata(rude: &Rude, connection: &Connection) -> ClientStream {
    let attributes = (0..200).map(|number| (format!("{number:03}"), String::new())).collect();
    park_a_put(rude, connection, Metadata { attributes, ..metadata() }).await
}

async fn park_a_put(rude: &Rude, connection: &Connection, metadata: Metadata) -> ClientStream {
    let key = Some(IdempotencyKey {
        id: random_bytes(rand::random(), 16).into(),
        issued_ms: 0,
        ..Default::default()
    });
    let (bucket, name, metadata) = (BUCKET.into(), NAME.into(), Some(metadata));
    let put = Operation::Put(Put { bucket, name, key, metadata, ..Put::default() });
    let stream =
        connection.open(Open { body: vec![rude.block.clone()], ..open(put) }).await.unwrap();
    stream.flushed().await.unwrap();
    stream
}

async fn park_a_waiting_get(_: &Rude, connection: &Connection) -> ClientStream {
    let name = format!("{NAME}.{:x}", rand::random::<u64>());
    let get = Get { bucket: BUCKET.into(), name, wait_ms: u32::MAX, ..Get::default() };
    connection.open(open(Operation::Get(get))).await.unwrap()
}

async fn park_a_watch(_: &Rude, connection: &Connection) -> ClientStream {
    let (bucket, prefix) = (BUCKET.into(), NAME.into());
    let watch = Watch { bucket, prefix, wait_ms: u32::MAX, ..Watch::default() };
    connection.open(open(Operation::Watch(watch))).await.unwrap()
}

async fn assert_cheap(most_bytes: usize, park: impl AsyncFn(&Rude, &Connection) -> ClientStream) {
    // With seven nodes, an upload is ready to be erasure-coded, which costs it a little more.
    // Each thread keeps free pages, which no stream makes more of. It would also keep a cache of the
    // allocator's, whose size at any moment is a matter of chance.
    let cluster = Cluster::builder().caching().gateways(1).storage(7).catalog_shards(1);
    let cluster = cluster.set("gateway.node.threads=2").gateway_memory("256MiB");
    let cluster = cluster.env("_RJEM_MALLOC_CONF", "tcache:false");
    let farm = Farm::on(cluster.start(), |_| {}).await;
    let rude = Rude::prepare(&farm).await;
    let options = PutOptions { metadata: metadata(), ..PutOptions::default() };
    rude.client.put(BUCKET, NAME, random_bytes(1, MIB), options).await.unwrap();
    // This fills the gateway's pool of free pages, so that it does not grow during the measurement.
    let body = random_bytes(2, 4 * MIB);
    join_all((0..16).map(|_| farm.put("master", &body))).await;

    let metric = |name| farm.cluster.metric("gateway-0", name) as usize;
    let measure = async |streams| {
        eventually("no block is on its way", async || metric("keelhaul_memory_held_bytes") == 0)
            .await;
        tokio::time::sleep(2 * ALLOCATOR_DECAY).await;
        assert_eq!(metric("keelhaul_open_requests"), streams);
        let real = resident(farm.cluster.node("gateway-0").pid.unwrap()).unwrap();
        (real, metric("keelhaul_memory_overhead_bytes"))
    };
    let fill = async |connections: &[Connection]| {
        let slots = connections.iter().flat_map(|it| [it; STREAMS_PER_CONNECTION]);
        stream::iter(slots).map(|it| park(&rude, it)).buffered(16).collect::<Vec<_>>().await
    };
    let measured = MEASURED_BYTES / most_bytes / STREAMS_PER_CONNECTION;
    let dials = stream::iter(0..FIRST_CONNECTIONS + measured).then(|_| rude.dial());
    let connections: Vec<_> = dials.map(Option::unwrap).collect().await;
    let first = fill(&connections[..FIRST_CONNECTIONS]).await;
    let before = measure(first.len()).await;
    let measured = fill(&connections[FIRST_CONNECTIONS..]).await;
    let after = measure(first.len() + measured.len()).await;

    let real = (after.0 - before.0) / measured.len();
    // Rounded up, because a connection has been charged for a few slots while it was idle.
    let charged = ((after.1 - before.1) / measured.len()).next_multiple_of(KIB);
    println!("a parked stream takes {real} bytes, and is charged {charged}");
    assert!(real <= charged && charged <= most_bytes, "it takes {real}, and is charged {charged}");
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_l_a_parked_download_costs_at_most_4_kib_and_is_charged_for_it() {
    assert_cheap(MOST_BYTES, park_a_download).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_l_a_parked_follower_costs_at_most_5_kib_and_is_charged_for_it() {
    assert_cheap(5 * KIB, park_a_follower).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_l_a_parked_upload_costs_at_most_4_kib_and_is_charged_for_it() {
    assert_cheap(MOST_BYTES, park_an_upload).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_l_a_parked_upload_is_charged_for_its_metadata() {
    assert_cheap(24 * KIB, park_an_upload_with_much_metadata).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_l_a_waiting_get_costs_at_most_6_kib_and_is_charged_for_it() {
    assert_cheap(6 * KIB, park_a_waiting_get).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_l_a_parked_watch_costs_at_most_8_kib_and_is_charged_for_it() {
    assert_cheap(8 * KIB, park_a_watch).await;
}
