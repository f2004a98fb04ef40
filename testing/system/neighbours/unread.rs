//! Clients that do not read their sockets, or read them slowly, stop nobody else (P5.g, P5.i).

use std::time::Duration;

use futures::future::{join_all, try_join_all};
use keelhaul_client::GetOptions;
use keelhaul_lab::farm::BUCKET;
use keelhaul_lab::one_minute::eventually;
use keelhaul_lab::{Cluster, MIB};
use keelhaul_model::BLOCK_SIZE;
use keelhaul_model::object::Get;
use keelhaul_model::object::request::Operation;
use keelhaul_mux::{ClientStream, Code, Credit, Error};
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::filling::{BUDGET, Scene, Way, bytes_of, finish, in_time, read_all};
use crate::peer::{LARGE, SMALL, SMALL_BLOCKS, Upload, get, put, request, stored};
use crate::rude::STREAMS_PER_CONNECTION;

/// As many as a small object has.
async fn first_blocks(stream: &ClientStream) -> Result<Vec<u8>, Error> {
    let mut bytes = Vec::new();
    for _ in 0..SMALL_BLOCKS {
        bytes.extend_from_slice(&stream.recv().await?.expect("a block"));
    }
    Ok(bytes)
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_g_p5_i_credit_that_is_never_given_back_stops_no_other_connection_of_its_tenant() {
    let scene = Scene::new(3).await;
    let connection = scene.owner.dial().await.unwrap();
    let _held = scene.keep_every_page().await;
    let unread = scene.metric("open_requests");
    for name in [LARGE, SMALL] {
        let download = read_all(&connection, Operation::Get(get(name)));
        assert_eq!(in_time("a download", download).await, stored(name).len());
    }
    let upload = Upload::begin(&connection, put("clip")).await.unwrap();
    in_time("an upload", finish(&scene.owner, upload, 5)).await;
    let left = scene.metric("open_requests");
    assert!(left >= unread, "pages came only after an unread connection was closed");
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_g_p5_i_credit_that_is_never_given_back_stops_no_download_that_must_be_decoded() {
    let scene = Scene::new(7).await;
    let (cluster, connection) = (&scene.farm.cluster, scene.owner.dial().await.unwrap());
    eventually("the object is coded", async || {
        let coded = scene.metric("coded_bytes_total");
        scene.farm.put(LARGE, &stored(LARGE)).await;
        scene.metric("coded_bytes_total") == coded + MIB
    })
    .await;
    cluster.wait_healthy();
    cluster.stop_repair();
    let download = async || {
        let stream = connection.open(request(Operation::Get(get(LARGE)), Credit::Window)).await?;
        let mut bytes = Vec::new();
        while let Some(block) = stream.recv().await? {
            bytes.extend_from_slice(&block);
        }
        assert!(bytes == stored(LARGE), "it has other bytes");
        Ok(())
    };
    let first_byte = async || {
        let options = GetOptions { range: Some((0..1).into()), ..GetOptions::default() };
        scene.farm.client.get(BUCKET, LARGE, options).await.unwrap().bytes().await.unwrap();
    };
    cluster.kill(&cluster.holder_of(first_byte).await);
    download().await.unwrap();

    let _held = scene.keep_every_page().await;
    let (unread, decoded) = (scene.metric("open_requests"), scene.metric("decoded_reads_total"));
    in_time("a download that must be decoded", download()).await;
    assert!(scene.metric("decoded_reads_total") > decoded, "nothing was decoded");
    let left = scene.metric("open_requests");
    assert!(left >= unread, "pages came only after an unread connection was closed");
}

#[tokio::test(flavor = "multi_thread")]
async fn s_7_a_keeper_is_asked_though_unread_connections_hold_every_page() {
    let scene = Scene::new(3).await;
    let _held = scene.keep_every_page().await;
    let unread = scene.metric("open_requests");
    scene.farm.cluster.wait_healthy();
    scene.farm.admin(&["apply", scene.farm.dir()]);
    let left = scene.metric("open_requests");
    assert!(left >= unread, "the answers came only after an unread connection was closed");
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_g_p5_i_sockets_that_are_not_read_leave_their_own_tenant_its_pages() {
    download_beside_unread_sockets(Scene::of(Cluster::builder().gateways(1).storage(3)).await)
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_g_p5_i_sockets_that_are_not_read_hold_up_no_download_that_shares_their_reads() {
    download_beside_unread_sockets(Scene::new(3).await).await;
}

async fn download_beside_unread_sockets(scene: Scene) {
    for name in [LARGE, SMALL] {
        let connection = scene.restart().await;
        let unread = join_all((0..16).map(|_| scene.leave_unread(name, false))).await;
        let unread = Vec::from_iter(unread.into_iter().flatten());
        // By now they have all been looked up, and have asked for pages.
        sleep(Duration::from_secs(2)).await;
        let download = read_all(&connection, Operation::Get(get(LARGE)));
        assert_eq!(in_time("a download that is read", download).await, MIB);

        unread.iter().for_each(|it| it.valve.set_open(true));
        let right = stored(name);
        let streams = unread.iter().flat_map(|it| &it.streams);
        let outcomes = async { Ok(join_all(streams.map(first_blocks)).await) };
        for outcome in in_time("a download that is read late", outcomes).await {
            match outcome {
                Ok(bytes) => assert!(bytes == right[..bytes.len()], "{name} has other bytes"),
                Err(Error::Closed { code: Code::BUSY, .. }) if name == SMALL => {}
                Err(error) => panic!("pages came only when a connection was closed: {error}"),
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_g_downloads_on_a_slow_link_all_end_while_others_wait_for_memory() {
    let scene = Scene::new(3).await;
    let (connection, valve) = scene.owner.dial_with_valve().await.unwrap();
    let open = || {
        let credit = Credit::Exactly(connection.account().try_lease(SMALL_BLOCKS as u32).unwrap());
        connection.open(request(Operation::Get(Get { wait_ms: u32::MAX, ..get("late") }), credit))
    };
    let streams = try_join_all((0..32).map(|_| open())).await.unwrap();
    let (rival, mut held) = (scene.owner.dial().await.unwrap(), Vec::new());
    eventually("the slots have nearly run out", async || {
        held.push(scene.fill(Way::Slots).await);
        scene.metric("memory_overhead_bytes") > BUDGET / 100 * 71
    })
    .await;
    let mut waiting = JoinSet::new();
    for rival in vec![rival; STREAMS_PER_CONNECTION] {
        let open = request(Operation::Get(get(LARGE)), Credit::None);
        waiting.spawn(async move { rival.open(open).await });
    }
    eventually("somebody waits for memory", async || scene.metric("memory_waiters") > 0).await;

    valve.set_open(false);
    scene.farm.put("late", &stored(SMALL)).await;
    eventually("blocks are dropped", async || scene.metric("dropped_read_ahead_bytes_total") > 0)
        .await;
    valve.pass_a_block_every(Duration::from_millis(100));
    for bytes in in_time("a download", try_join_all(streams.iter().map(first_blocks))).await {
        assert!(bytes == stored(SMALL));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_i_small_downloads_whose_credit_is_taken_back_hold_no_pages() {
    let scene = Scene::new(3).await;
    let unread = scene.leave_unread(SMALL, true).await.unwrap();
    let held = || scene.metric("memory_held_bytes");
    // The last write to the socket is still under way.
    let is_free = async || scene.metric("open_requests") > 0 && held() <= MIB;
    sleep(Duration::from_secs(3)).await;
    eventually("the pages are free", is_free).await;

    unread.valve.set_open(true);
    let mut given_up = 0;
    for outcome in join_all(unread.streams.iter().map(bytes_of)).await {
        match outcome {
            Ok(bytes) => assert_eq!(bytes, SMALL_BLOCKS * BLOCK_SIZE),
            Err(Error::Closed { code: Code::BUSY, .. }) => given_up += 1,
            Err(error) => panic!("a download failed: {error}"),
        }
    }
    assert!(given_up > 0, "no download was queued whole, so none was tested");
}
