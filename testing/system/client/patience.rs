//! A transfer that rests, or waits its turn, loses neither its time nor its version.

use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::{join_all, try_join_all};
use keelhaul_client::store::Store;
use keelhaul_client::{
    Config, DeleteOptions, ErrorKind, FollowOptions, GetOptions, ObjectSource, PutOptions,
    SetOptions,
};
use keelhaul_lab::farm::{BUCKET, Farm, client_at, connect};
use keelhaul_lab::one_minute::eventually;
use keelhaul_lab::{Cluster, KIB, MIB, SlowLink, random_bytes};
use object_store::ObjectStoreExt;
use tokio::time::sleep;

use crate::pace::at_the_pace_of;

const SECOND: Duration = Duration::from_secs(1);

fn live() -> PutOptions {
    PutOptions { live: true, ..PutOptions::default() }
}

async fn farm_with(setting: &str) -> Farm {
    let builder = Cluster::builder().gateways(1).storage(3).catalog_shards(1).set(setting);
    Farm::on(builder.start(), |config| config.connections = 1).await
}

#[tokio::test(flavor = "multi_thread")]
async fn p4_d_a_paused_download_that_has_lost_its_stream_keeps_its_version() {
    let (farm, body) = (farm_with("keeper.grace=10s").await, random_bytes(1, 24 * MIB));
    let config = Config::load(farm.cluster.client_config()).unwrap();
    let frugal = keelhaul_client::Client::builder(config).release_stalled_after(SECOND / 10);
    let mut downloads = Vec::new();
    for (name, client) in [("reclaimed", frugal.build().unwrap()), ("cut", farm.client.clone())] {
        farm.put(name, &body).await;
        downloads.push(client.get(BUCKET, name, GetOptions::default()).await.unwrap());
    }
    farm.put("ranged", &body).await;
    let (store, path) = (Store::new(farm.client.clone(), BUCKET), "ranged".into());
    let pinned = store.pinned(&store.head(&path).await.unwrap()).unwrap();
    pinned.get_range(&path, 0..1).await.unwrap();
    farm.put("followed", &body).await;
    let follow = farm.client.follow(BUCKET, "followed", FollowOptions::default()).await.unwrap();
    farm.client.drop_connections();
    let version = Some(farm.put("short", &body.slice(..100 * KIB)).await.version);
    let _short = farm.client.get(BUCKET, "short", GetOptions::default()).await.unwrap();
    // Each name that nobody reads shows that `grace` has passed once more.
    for names in [&["reclaimed", "cut", "ranged", "followed", "short", "unread"][..], &["later"]] {
        let last = names[names.len() - 1];
        let version = Some(farm.put(last, &body.slice(..MIB)).await.version);
        for name in names {
            farm.client.delete(BUCKET, name, Default::default()).await.unwrap();
        }
        let has_gone = async || {
            // A read keeps its version while it lasts, so reads with no pause could keep it for ever.
            sleep(2 * SECOND).await;
            let read = farm.read_with(last, GetOptions { version, ..Default::default() }).await;
            read == Err(ErrorKind::VersionGone)
        };
        eventually("it has gone", has_gone).await;
    }
    // All its bytes have come, but a shortage of memory would have it ask for them again.
    farm.read_with("short", GetOptions { version, ..Default::default() }).await.unwrap();
    for download in downloads {
        assert!(download.bytes().await.unwrap() == body);
    }
    assert!(follow.into_stream().try_collect::<Vec<_>>().await.unwrap().concat() == body);
    assert!(pinned.get_range(&path, 1..body.len() as u64).await.unwrap() == body[1..]);
}

#[tokio::test(flavor = "multi_thread")]
async fn o_112_one_connection_keeps_hundreds_of_versions_through_a_short_grace() {
    let farm = farm_with("keeper.grace=20s").await;
    let (client, _) = connect(&farm.cluster, |it| it.connections = 1);
    let names = Vec::from_iter((0..600).map(|it| it.to_string()));
    let (old, new) = (&random_bytes(1, KIB), &random_bytes(2, KIB));
    let put_all = async |body| join_all(names.iter().map(|name| farm.put(name, body))).await;
    let versions = Vec::from_iter(put_all(old).await.into_iter().map(|it| it.version));
    let kept = || names.iter().zip(&versions);
    let _kept = Vec::from_iter(kept().map(|(name, it)| client.keep_version(BUCKET, name, *it)));
    put_all(new).await;
    // Each version that nobody keeps shows that `grace` has passed once more.
    for name in ["unread", "later"] {
        let version = farm.put(name, old).await.version;
        farm.put(name, new).await;
        let has_gone = async || {
            sleep(2 * SECOND).await;
            let options = GetOptions { version: Some(version), ..Default::default() };
            farm.read_with(name, options).await == Err(ErrorKind::VersionGone)
        };
        keelhaul_lab::eventually("it has gone", has_gone).await;
    }
    for (name, version) in kept() {
        let options = GetOptions { version: Some(*version), ..Default::default() };
        assert!(farm.read_with(name, options).await.is_ok_and(|it| it == *old), "{name}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn p4_d_a_download_goes_on_though_its_version_has_been_given_another_number() {
    let (farm, body) = (Farm::single().await, random_bytes(1, 24 * MIB));
    let version = farm.put("a", &body).await.version;
    let download = farm.client.get(BUCKET, "a", GetOptions::default()).await.unwrap();
    let follow = farm.client.follow(BUCKET, "a", FollowOptions::default()).await.unwrap();
    let renumber = SetOptions { in_place: true, ..SetOptions::default() };
    farm.client.set(BUCKET, "a", renumber).await.unwrap();
    assert!(farm.client.head(BUCKET, "a", None).await.unwrap().version > version);
    farm.client.drop_connections();
    assert!(download.bytes().await.unwrap() == body);
    assert!(follow.into_stream().try_collect::<Vec<_>>().await.unwrap().concat() == body);
}

/// To the client's tasks, a leap of the clock is a time in which they stood still.
#[tokio::test]
async fn the_time_in_which_a_process_was_suspended_does_not_count() {
    let farm = Farm::single().await;
    farm.put("a", &"body".into()).await;
    let client = farm.client.with_timeout(120 * SECOND);
    farm.cluster.pause("serve");
    let suspend = async {
        sleep(SECOND / 10).await;
        tokio::time::pause();
        tokio::time::advance(121 * SECOND).await;
        tokio::time::resume();
        sleep(SECOND / 10).await;
        farm.cluster.resume("serve");
    };
    tokio::join!(client.head(BUCKET, "a", None), suspend).0.unwrap();
}

#[tokio::test]
async fn p5_j_a_transfer_waits_for_a_slot_while_those_that_have_them_move() {
    let farm = farm_with("gateway.max_streams=1").await;
    let mut moving = farm.client.upload(BUCKET, "moving", None, live());
    let uploaded = || farm.cluster.metric("gateway-0", "keelhaul_uploaded_bytes_total");
    moving.write(random_bytes(1, MIB)).await.unwrap();
    eventually("it has the slot", async || uploaded() > 0.0).await;
    let trickle = async {
        for _ in 0..80 {
            moving.write(random_bytes(2, 16 * KIB)).await.unwrap();
            sleep(SECOND / 10).await;
        }
        moving.finish().await
    };
    at_the_pace_of(&farm, async {
        let hasty = farm.client.with_timeout(6 * SECOND);
        let waiting = hasty.put(BUCKET, "waiting", random_bytes(3, MIB), PutOptions::default());
        tokio::try_join!(trickle, waiting).unwrap();
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_in_parts_does_not_wait_for_a_slot_that_its_source_holds() {
    let (source, dest) = (farm_with("gateway.max_streams=1").await, Farm::single().await);
    source.put("a", &Bytes::from(vec![0; 128 * MIB])).await;
    let object = ObjectSource::open(&source.client, BUCKET, "a", None).await.unwrap();
    dest.client.put_parallel(BUCKET, "a", object, PutOptions::default()).await.unwrap();
}

#[tokio::test]
async fn l_c_connections_that_a_follower_loses_while_its_writer_rests_do_not_add_up() {
    let farm = Farm::single().await;
    let mut upload = farm.client.upload(BUCKET, "a", None, live());
    upload.write("body").await.unwrap();
    at_the_pace_of(&farm, async {
        let (reader, _) = connect(&farm.cluster, |config| config.timeout = 5 * SECOND);
        let waiting = FollowOptions { wait: 60 * SECOND, ..FollowOptions::default() };
        let mut follow = reader.follow(BUCKET, "a", waiting).await.unwrap();
        follow.next().await.unwrap();
        let write = async {
            for rest in [SECOND / 10, 6 * SECOND] {
                sleep(rest).await;
                reader.drop_connections();
            }
            upload.finish().await
        };
        assert!(tokio::try_join!(write, follow.next()).unwrap().1.is_none());
    })
    .await;
}

#[tokio::test]
async fn p5_j_small_transfers_whose_blocks_take_seconds_do_not_cancel_each_other() {
    let (farm, link) = (Farm::single().await, SlowLink::new(100_000));
    farm.put("a", &random_bytes(1, 50_000)).await;
    let copy = async |_| {
        let (client, log) = connect(&farm.cluster, |config| {
            config.gateways = config.gateways.iter().map(|it| link.to(it)).collect();
            (config.discover, config.connections) = (false, 4);
        });
        client.ready().await?;
        let get = async |n| {
            client.on_connection(n).get(BUCKET, "a", GetOptions::default()).await?.bytes().await
        };
        try_join_all((0..4).map(get)).await.map(|_| log.take_attempts().len())
    };
    at_the_pace_of(&farm, async {
        let attempts: usize = try_join_all((0..8).map(copy)).await.unwrap().iter().sum();
        assert!(attempts <= 64, "32 gets took {attempts} attempts");
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn o_14_a_finish_that_cannot_ask_is_not_said_to_have_had_no_effect() {
    let farm = Farm::single().await;
    let upload = farm.client.create_multipart(BUCKET, "a", Default::default()).await.unwrap();
    upload.put_part(1, Bytes::from("film"), None).await.unwrap();
    upload.finish(1, None).await.unwrap();
    farm.cluster.pause("serve");
    let repeat = farm.client.with_timeout(SECOND).multipart(BUCKET, "a", upload.id());
    let error = repeat.finish(1, None).await.unwrap_err();
    farm.cluster.resume("serve");
    assert!(error.is_outcome_unknown(), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn o_14_a_mirrors_changes_that_get_no_answer_are_in_doubt() {
    let farm = Farm::single().await;
    let client = farm.client.with_timeout(SECOND);
    // So that both find a slot.
    try_join_all((0..8).map(|_| farm.client.mirror_places(BUCKET))).await.unwrap();
    farm.cluster.pause("serve");
    let place = keelhaul_model::object::MirrorPlace { route: "a".into(), content: "b".into() };
    let (saved, raised) = tokio::join!(
        client.save_mirror_place(BUCKET, place, Vec::new()),
        client.raise_absences(BUCKET)
    );
    farm.cluster.resume("serve");
    let in_doubt = [saved.unwrap_err(), raised.unwrap_err()].map(|it| it.is_outcome_unknown());
    assert_eq!(in_doubt, [true; 2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_whose_own_key_has_expired_unused_takes_another() {
    let builder = Cluster::builder().gateways(2).storage(3).catalog_shards(1);
    let farm = Farm::on(builder.set("keeper.retry_window=2s").start(), |_| {}).await;
    let [late, other] = ["gateway-0", "gateway-1"].map(|it| client_at(&farm.cluster, it));
    late.ready().await.unwrap();
    farm.cluster.pause("gateway-0");
    let resume = async {
        sleep(SECOND / 2).await;
        let key = Some(other.new_key().await.unwrap());
        let has_expired = async || {
            let options = DeleteOptions { key: key.clone(), ..DeleteOptions::default() };
            other.delete(BUCKET, "a", options).await.is_err()
        };
        eventually("a later key has expired", has_expired).await;
        farm.cluster.resume("gateway-0");
    };
    match tokio::join!(late.delete(BUCKET, "a", Default::default()), resume).0 {
        // A machine that stalls may lose the connection too, and then nobody can tell.
        Err(error) => assert!(error.is_outcome_unknown(), "{error}"),
        Ok(version) => assert_eq!(version, None),
    }
}
