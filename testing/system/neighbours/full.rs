//! A gateway that is as full as clients can make it still finishes what it has admitted, and serves
//! other tenants and operators (P5.g, P5.i).

use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use keelhaul_client::FollowOptions;
use keelhaul_lab::farm::{BUCKET, Farm, client_at};
use keelhaul_lab::one_minute::eventually;
use keelhaul_lab::{Cluster, MIB};
use keelhaul_model::object::request::Operation;
use keelhaul_model::object::{Get, List};
use keelhaul_mux::{Connection, Credit, Open};
use tokio::time::{sleep, timeout};

use crate::filling::{
    ANSWER_WAIT, BUDGET, SLOT_WAIT, Scene, Way, begin_uploads, finish, in_time, read_all,
};
use crate::memory::resident;
use crate::peer::{LARGE, SMALL, Upload, body, get, put, request, stored};
use crate::rude::STREAMS_PER_CONNECTION;

#[tokio::test(flavor = "multi_thread")]
async fn p5_g_p5_i_a_gateway_that_is_filled_in_any_two_ways_serves_the_others() {
    use Way::*;
    let scene = Scene::new(6).await;
    let (studio, ways) = (scene.other_tenant().await, [Bodies, Pages, Work, Slots, Connections]);
    for (first, second) in (0..ways.len()).flat_map(|it| (it..ways.len()).map(move |to| (it, to))) {
        let mut ways = vec![ways[first], ways[second]];
        ways.dedup();
        drop(scene.restart().await);
        let pid = scene.farm.cluster.node("gateway-0").pid.unwrap();
        let (idle, connection) = (resident(pid).unwrap(), studio.dial().await.unwrap());
        let uploads = begin_uploads(&connection, 8).await;
        let mut held = Vec::new();
        for way in &ways {
            held.push(scene.fill(*way).await);
        }

        let uploads = try_join_all(uploads.into_iter().map(|it| finish(&studio, it, 5)));
        in_time(&format!("beside {ways:?}, an upload"), uploads).await;
        let list = Operation::List(List { bucket: BUCKET.into(), ..List::default() });
        in_time(&format!("beside {ways:?}, a list"), read_all(&connection, list)).await;
        scene.farm.admin(&["revoke", "--tenant=rude", "--subject=someone"]);
        let grown = resident(pid).unwrap().saturating_sub(idle);
        println!(
            "{ways:?}: {} KiB of overhead, {} KiB resident",
            scene.metric("memory_overhead_bytes") >> 10,
            grown >> 10
        );
        assert!(grown <= BUDGET, "beside {ways:?}, the gateway grew by {grown} bytes");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn s_7_an_operator_is_served_though_their_own_tenant_has_filled_the_gateway() {
    let scene = Scene::new(3).await;
    let _held = [scene.fill(Way::Slots).await, scene.fill(Way::Connections).await];
    scene.farm.admin(&["revoke", "--tenant=rude", "--subject=someone"]);
    scene.farm.admin(&["limit", "rude", "--streams=5"]);
    scene.farm.cluster.wait_healthy();
    scene.farm.admin(&["apply", scene.farm.dir()]);
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_i_o_4_blocks_that_come_with_a_get_are_not_kept() {
    let scene = Scene::new(3).await;
    let connection = scene.owner.dial().await.unwrap();
    let open = || request(Operation::Get(Get { wait_ms: u32::MAX, ..get("never") }), Credit::None);
    let late = connection.open(open()).await.unwrap();
    eventually("the get waits", async || scene.metric("open_requests") == 1).await;
    late.send(scene.owner.block(0)).unwrap();
    assert!(timeout(SLOT_WAIT, late.flushed()).await.is_err(), "a get was given credit for a body");

    let early = connection.open(Open { body: vec![scene.owner.block(0)], ..open() }).await.unwrap();
    // It is refused if the block came in time to be seen, and otherwise gets no credit either.
    let _ = timeout(SLOT_WAIT, early.closed()).await;
    eventually("no page is held", async || scene.metric("memory_held_bytes") == 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_g_links_that_are_dialled_late_leave_admitted_uploads_their_pages() {
    let scene = Scene::new(32).await;
    let connection = scene.restart().await;
    let uploads = begin_uploads(&connection, 96).await;
    let _held = [scene.fill(Way::Slots).await, scene.fill(Way::Connections).await];
    let finish = async |mut upload: Upload| {
        (0..32).for_each(|_| upload.send(&scene.owner));
        finish(&scene.owner, upload, 0).await
    };
    in_time("an upload", try_join_all(uploads.into_iter().map(finish))).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_g_long_uploads_go_on_and_resume_on_a_full_gateway() {
    let scene = Scene::new(3).await;
    let (owner, again) = (&*scene.owner, put("resumed"));
    let connections = [owner.dial().await.unwrap(), owner.dial().await.unwrap()];
    let long = Upload::begin(&connections[0], put("long")).await.unwrap();
    let mut dropped = Upload::begin(&connections[1], again.clone()).await.unwrap();
    dropped.save_chunks(owner, 20).await.unwrap();
    drop(dropped);
    let held = [scene.fill(Way::Slots).await, scene.fill(Way::Connections).await];

    in_time("the upload", finish(owner, long, 70)).await;
    let resumed = in_time("the resume", Upload::begin(&connections[1], again)).await;
    in_time("the resumed upload", finish(owner, resumed, 10)).await;
    drop(held);
    scene.farm.assert_holds("long", &body(70)).await;
    scene.farm.assert_holds("resumed", &body(30)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_g_a_full_gateway_goes_on_with_follows_and_keeps_their_versions() {
    let cluster = Cluster::builder().caching().gateways(2).storage(3).set("keeper.grace=12s");
    let scene = Scene::of(cluster).await;
    let writer = client_at(&scene.farm.cluster, "gateway-1");
    let options = keelhaul_client::PutOptions { live: true, ..Default::default() };
    let mut upload = writer.upload(BUCKET, "live", None, options);
    let reader = client_at(&scene.farm.cluster, "gateway-0");
    let follow = |name| reader.follow(BUCKET, name, FollowOptions { offset: 0, wait: ANSWER_WAIT });
    let follows = try_join_all(["live", LARGE].map(follow)).await.unwrap();
    let connection = scene.owner.dial().await.unwrap();
    let _held = [scene.fill(Way::Slots).await, scene.fill(Way::Connections).await];
    // These take what is left for requests, until it is too little for one more.
    let waiting =
        || request(Operation::Get(Get { wait_ms: u32::MAX, ..get("never") }), Credit::None);
    let waits = (0..STREAMS_PER_CONNECTION).map(|_| timeout(SLOT_WAIT, connection.open(waiting())));
    let _waits = join_all(waits).await;

    writer.delete(BUCKET, LARGE, Default::default()).await.unwrap();
    upload.write(stored(LARGE)).await.unwrap();
    upload.finish().await.unwrap();
    sleep(Duration::from_secs(20)).await;
    for mut follow in follows {
        let mut read = Vec::new();
        while let Some(block) = follow.next().await.unwrap() {
            read.extend_from_slice(&block);
        }
        assert!(read == stored(LARGE));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_g_nodes_that_are_added_to_a_full_gateway_share_the_links_that_it_has_paid_for() {
    let scene = Scene::new(3).await;
    let connection = scene.restart().await;
    let uploads = begin_uploads(&connection, 64).await;
    let held = [scene.fill(Way::Slots).await, scene.fill(Way::Connections).await];
    scene.farm.cluster.run(&["cluster", "add", scene.farm.dir(), "storage", "--count=9"]);
    let uploads = uploads.into_iter().map(|upload| finish(&scene.owner, upload, 3));
    in_time("an upload", try_join_all(uploads)).await;
    let download = read_all(&connection, Operation::Get(get(LARGE)));
    assert_eq!(in_time("a download", download).await, MIB);
    drop(held);
    scene.farm.assert_holds("upload-0", &body(3)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_i_overtaken_uploads_hold_up_no_other_tenant() {
    let scene = Scene::with_gateways(2, 3).await;
    let connection = scene.other_tenant().await.dial().await.unwrap();
    let _held = scene.fill(Way::Work).await;
    // By now they have all asked for the memory for their commits.
    sleep(Duration::from_secs(2)).await;
    in_time("a get", read_all(&connection, Operation::Get(get(SMALL)))).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_g_uploads_that_end_while_their_checkpoints_are_recorded_get_their_answers() {
    let scene = Scene::new(3).await;
    let begin = async |on: &Connection| {
        let mut upload = Upload::begin(on, put(&rand::random::<u64>().to_string())).await.ok()?;
        upload.send(&scene.owner);
        Some(upload)
    };
    let (uploads, _connections) = scene.take_slots(20, begin).await;
    in_time("a block", try_join_all(uploads.iter().map(|it| it.stream.flushed()))).await;

    let members = scene.farm.cluster.names("catalog");
    members.iter().for_each(|member| scene.farm.cluster.pause(member));
    uploads.iter().for_each(Upload::ask_for_checkpoint);
    sleep(Duration::from_secs(3)).await;
    uploads.iter().for_each(Upload::end);
    sleep(Duration::from_millis(500)).await;
    members.iter().for_each(|member| scene.farm.cluster.resume(member));
    // Any answer will do: a commit may have run out of time during the pause.
    let answers = async { Ok(join_all(uploads.iter().map(|it| it.stream.answer())).await) };
    in_time("an upload", answers).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_g_an_upload_in_parts_is_finished_by_a_full_gateway() {
    let scene = Scene::new(3).await;
    let upload =
        scene.farm.client.create_multipart(BUCKET, "parts", Default::default()).await.unwrap();
    for number in 1..=10 {
        upload.put_part(number, Bytes::from("part"), Default::default()).await.unwrap();
    }
    let held = [scene.fill(Way::Slots).await, scene.fill(Way::Connections).await];
    upload.finish(10, None).await.unwrap();
    drop(held);
    scene.farm.assert_holds("parts", "part".repeat(10).as_bytes()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p4_a_lists_that_wait_for_a_dead_shard_hold_up_no_read_of_settings() {
    let cluster = Cluster::builder().gateways(1).storage(3).catalog_shards(2);
    let farm = Farm::on(cluster.gateway_memory("64MiB").start(), |_| {}).await;
    (0..3).for_each(|member| farm.cluster.pause(&format!("catalog-1-{member}")));
    let (patient, options) = (farm.client.with_timeout(10 * ANSWER_WAIT), Default::default());
    let reads = async {
        for _ in 0..20 {
            farm.client.bucket_settings(BUCKET).await.unwrap();
        }
    };
    tokio::select! {
        biased;
        _ = join_all((0..16).map(|_| patient.list_page(BUCKET, &options))) => panic!("the lists ended"),
        read = timeout(ANSWER_WAIT, reads) => read.expect("the settings wait for the lists"),
    }
}
