//! Riding through gateways that die, pause and come back.

use std::cell::Cell;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use keelhaul_client::{
    Attempt, AttemptOutcome, Condition, Config, ErrorKind, GetOptions, Pages, PutOptions, Source,
};
use keelhaul_lab::farm::{BUCKET, Farm, Gated, connect, keyed};
use keelhaul_lab::one_minute::eventually;
use keelhaul_lab::{Cluster, KIB, MIB, eventually_within, random_bytes, wait_until};
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use crate::pace::at_the_pace_of;

type Fault = fn(&Cluster, &str);

const KILL: Fault = |cluster, name| cluster.kill(name);
const PAUSE: Fault = |cluster, name| cluster.pause(name);

fn bytes_sent(attempts: &[Attempt]) -> usize {
    attempts.iter().map(|attempt| attempt.bytes_sent as usize).sum()
}

/// Strikes the gateway of an upload that is past its first chunk.
async fn upload_through(fault: Fault, is_replayable: bool) {
    let farm = Farm::replicated(|config| config.memory = 24 << 20).await;
    let body = random_bytes(1, 90 * MIB + 3);
    let (source, mut gate) = Gated::new(&body, is_replayable, 80 * MIB + 1);
    let (client, victim) = (farm.client.on_connection(0), farm.log.gateway_at(0));
    farm.log.take_attempts();
    let strike = async {
        gate.reached().await;
        fault(&farm.cluster, &victim);
        gate.open();
    };
    let (put, ()) = tokio::join!(client.put(BUCKET, "master", source, Default::default()), strike);
    put.unwrap();

    let attempts = farm.log.take_attempts();
    let (first, last) = (&attempts[0], attempts.last().unwrap());
    assert!(*first.gateway == victim && *last.gateway != victim);
    assert_eq!(first.key, last.key, "P3.h");
    assert!((last.bytes_sent as usize) < body.len() - 31 * MIB, "it began again: {attempts:?}");
    farm.assert_holds("master", &body).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p3_d_h_a_file_goes_on_from_its_checkpoint_when_the_gateway_dies() {
    upload_through(KILL, true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p3_d_h_a_pipe_goes_on_from_its_checkpoint_when_the_gateway_dies() {
    upload_through(KILL, false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p6_a_a_file_leaves_a_paused_gateway() {
    upload_through(PAUSE, true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p6_a_a_pipe_leaves_a_paused_gateway() {
    upload_through(PAUSE, false).await;
}

/// Strikes the gateway of a download whose object has been replaced meanwhile.
async fn download_through(fault: Fault) {
    // A get begins as a small operation, which may take any connection. So there is only one.
    let farm = Farm::replicated(|config| {
        (config.memory, config.connections, config.discover) = (16 << 20, 1, false);
    })
    .await;
    let body = random_bytes(2, 40 * MIB);
    farm.put("master", &body).await;
    let options = GetOptions { range: Some((5..).into()), ..GetOptions::default() };
    let mut download = farm.client.get(BUCKET, "master", options).await.unwrap();
    let mut read = Vec::new();
    while read.len() < MIB {
        read.extend_from_slice(&download.next().await.unwrap().unwrap());
    }
    farm.put("master", &"newer".into()).await;
    let victim = farm.log.gateway_at(0);
    fault(&farm.cluster, &victim);
    read.extend_from_slice(&download.bytes().await.unwrap());
    assert!(read == body[5..]);
    assert!(*farm.log.take_attempts().last().unwrap().gateway != victim);
}

#[tokio::test(flavor = "multi_thread")]
async fn p4_d_a_download_keeps_its_version_when_the_gateway_dies() {
    download_through(KILL).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p4_d_a_download_keeps_its_version_when_the_gateway_pauses() {
    download_through(PAUSE).await;
}

#[tokio::test]
async fn p4_g_a_download_cut_short_is_an_error_for_good() {
    let farm = Farm::on(Cluster::builder().serve(), |config| config.memory = 8 << 20).await;
    farm.put("master", &random_bytes(3, 16 * MIB)).await;
    let client = farm.client.with_timeout(Duration::from_secs(3));
    let get = client.get(BUCKET, "master", GetOptions::default());
    let mut download = at_the_pace_of(&farm, get).await.unwrap();
    farm.cluster.kill("serve");
    while download.next().await.is_ok_and(|chunk| chunk.map(|_| true).expect("a short success")) {}
    assert_eq!(download.next().await.unwrap_err().kind(), ErrorKind::Unavailable);
}

/// A key with which a small put can take effect before any answer has come. A chosen one would wait
/// to be bound (O-72).
async fn sent_at_once(client: &keelhaul_client::Client) -> PutOptions {
    PutOptions { key: Some(client.new_key().await.unwrap()), ..PutOptions::default() }
}

#[tokio::test(flavor = "multi_thread")]
async fn p3_c_a_paused_gateway_that_wakes_does_not_apply_a_write_again() {
    // A small put may pass over any one connection of several. Without discovery, the gateway that
    // is dialled first is also the one to which the connection returns.
    let farm = Farm::replicated(|config| (config.connections, config.discover) = (1, false)).await;
    let (client, victim) = (&farm.client, farm.log.gateway_at(0));
    let options = sent_at_once(client).await;
    farm.log.take_attempts();
    farm.cluster.pause(&victim);
    let first = client.put(BUCKET, "thumb", Bytes::from("first"), options.clone()).await.unwrap();
    let attempts = farm.log.take_attempts();
    assert!(*attempts[0].gateway == victim, "{attempts:?}");
    assert!(matches!(attempts[0].outcome, AttemptOutcome::Unknown(_)), "{attempts:?}");
    farm.put("thumb", &"second".into()).await;

    // The first attempt is still in its socket. A replay through it comes behind that.
    farm.cluster.resume(&victim);
    eventually("the place goes home", async || farm.log.gateway_at(0) == victim).await;
    let replay = async || {
        let written = client.put(BUCKET, "thumb", Bytes::from("first"), options.clone()).await;
        assert_eq!(written.unwrap(), first);
        *farm.log.take_attempts().last().unwrap().gateway == victim
    };
    eventually("it has answered a replay", replay).await;
    farm.assert_holds("thumb", b"second").await;
}

/// No gateway can be ejected so soon. A busy machine may spoil many tries, so one is enough.
#[tokio::test(flavor = "multi_thread")]
async fn p6_a_a_small_operation_leaves_a_paused_gateway_before_that_is_ejected() {
    let farm = Farm::replicated(|_| {}).await;
    farm.put("thumb", &"x".into()).await;
    let leaves_early = async |connections| {
        let (client, log) =
            connect(&farm.cluster, |it| (it.discover, it.connections) = (false, connections));
        client.ready().await.unwrap();
        tokio::time::sleep(Duration::from_millis(300)).await;
        let victim = log.gateway_at(0);
        farm.cluster.pause(&victim);
        client.on_connection(0).head(BUCKET, "thumb", None).await.unwrap();
        farm.cluster.resume(&victim);
        let first = log.take_attempts().remove(0);
        *first.gateway == victim && first.ended - first.started < Duration::from_millis(240)
    };
    eventually("an operation has left early", async || leaves_early(2).await).await;
    eventually("one has left its only connection", async || leaves_early(1).await).await;
}

/// By then the first is ejected, and the client's detour leads to the second too.
#[tokio::test(flavor = "multi_thread")]
async fn p6_a_a_small_operation_leaves_as_soon_when_the_gateway_that_it_fled_to_pauses() {
    let farm = Farm::replicated(|_| {}).await;
    farm.put("thumb", &"x".into()).await;
    let leaves_early = async || {
        let (client, log) = connect(&farm.cluster, |it| {
            (it.discover, it.connections) = (false, 1);
            it.gateways.truncate(2);
        });
        client.ready().await.unwrap();
        tokio::time::sleep(Duration::from_millis(300)).await;
        let first = log.gateway_at(0);
        farm.cluster.pause(&first);
        client.head(BUCKET, "thumb", None).await.unwrap();
        eventually("its connection has moved", async || log.connections_made() > 1).await;
        farm.cluster.resume(&first);

        let second = log.gateway_at(0);
        farm.cluster.pause(&second);
        let head = client.head(BUCKET, "thumb", None);
        let head = tokio::time::timeout(Duration::from_millis(400), head).await;
        farm.cluster.resume(&second);
        head.is_ok_and(|it| it.is_ok())
    };
    eventually("an operation has left before its gateway counted as silent", leaves_early).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p2_b_e_only_a_write_whose_end_mark_left_is_unknown() {
    let farm = Farm::single().await;
    let client = farm.client.with_timeout(Duration::from_secs(2));
    let (small, large) = (random_bytes(4, KIB), random_bytes(5, 32 * MIB));
    let key = Some(client.new_key().await.unwrap());
    let same_key = || PutOptions { key: key.clone(), ..PutOptions::default() };
    farm.cluster.pause("serve");
    let (ended, unended, read) = tokio::join!(
        client.put(BUCKET, "ended", small.clone(), same_key()),
        client.put(BUCKET, "unended", large, PutOptions::default()),
        client.head(BUCKET, "ended", None),
    );
    assert!(ended.unwrap_err().is_outcome_unknown());
    assert_eq!(unended.unwrap_err().kind(), ErrorKind::TimedOut);
    assert_eq!(read.unwrap_err().kind(), ErrorKind::TimedOut);

    farm.cluster.resume("serve");
    farm.client.put(BUCKET, "ended", small.clone(), same_key()).await.unwrap();
    farm.assert_holds("ended", &small).await;
    assert_eq!(farm.read("unended").await, Err(ErrorKind::NotFound));
    assert_eq!(farm.log.connections_made(), 4, "with one gateway there is nowhere to move");
}

#[tokio::test(flavor = "multi_thread")]
async fn p3_d_a_new_process_goes_on_only_from_a_checkpoint_of_its_own_bytes() {
    let farm = Farm::single().await;
    let body = random_bytes(6, 80 * MIB + 9);
    let mut edited = body.to_vec();
    edited[5] ^= 1;
    for (name, retried) in [("same", body.clone()), ("edited", edited.into())] {
        let (source, mut gate) = Gated::new(&body, true, 79 * MIB);
        tokio::select! {
            put = farm.client.put(BUCKET, name, source, keyed("k")) => panic!("{put:?}"),
            () = gate.reached() => {}
        }
        let (restarted, log) = connect(&farm.cluster, |_| {});
        let put = async || {
            let options = PutOptions { resume: true, ..keyed("k") };
            let written = restarted.put(BUCKET, name, retried.clone(), options).await.unwrap();
            (written, bytes_sent(&log.take_attempts()))
        };
        let (written, sent) = put().await;
        assert_eq!(sent < body.len(), name == "same", "{name} sent {sent}");
        farm.assert_holds(name, &retried).await;
        assert_eq!(put().await, (written, 0), "what is committed need not be sent at all");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn p3_d_a_pipe_that_differs_from_a_checkpoint_leaves_its_key_usable() {
    let farm = Farm::on(Cluster::builder().gateways(1).storage(3).start(), |_| {}).await;
    let (first, second) = (random_bytes(1, 40 * MIB), random_bytes(2, 40 * MIB));
    let mut unfinished = farm.client.upload(BUCKET, "a", None, keyed("k"));
    unfinished.write(first.clone()).await.unwrap();
    let has_checkpoint =
        async || farm.cluster.metric("gateway-0", "keelhaul_checkpoints_total") > 0.0;
    eventually("there is a checkpoint", has_checkpoint).await;
    drop(unfinished);
    let put = async |body: &Bytes| {
        let options = PutOptions { resume: true, ..keyed("k") };
        let pipe = keelhaul_client::ReaderSource::new(&body[..], None);
        farm.client.put(BUCKET, "a", pipe, options).await.map_err(|error| error.cause_kind())
    };
    assert_eq!(put(&second).await, Err(ErrorKind::Superseded));
    put(&second).await.unwrap();
    assert_eq!(put(&first).await, Err(ErrorKind::KeyReused));
    farm.assert_holds("a", &second).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p6_writes_take_effect_once_while_connections_keep_dropping() {
    let farm = Farm::replicated(|_| {}).await;
    let is_calm = Cell::new(false);
    let writer = async |seed: u64| {
        let (name, mut last) = (format!("writer-{seed}"), None);
        for round in (0..).take_while(|round| *round < 12 || !is_calm.get()) {
            let body = random_bytes(seed + round, [KIB, 300 * KIB][round as usize % 2]);
            // A write that was applied twice would fail its own condition.
            let condition = Some(last.map_or(Condition::Absent, Condition::Version));
            let options = PutOptions { condition, ..PutOptions::default() };
            last =
                Some(farm.client.put(BUCKET, &name, body.clone(), options).await.unwrap().version);
            farm.assert_holds(&name, &body).await;
        }
    };
    let storms = async {
        let storm = async || {
            tokio::time::sleep(Duration::from_millis(30)).await;
            farm.client.drop_connections();
            farm.client.ready().await.unwrap();
        };
        for _ in 0..7 {
            storm().await;
        }
        // Whether any one of them meets a write that is under way is a matter of chance.
        eventually("a storm has left a write in doubt", async || {
            storm().await;
            farm.log.take_attempts().iter().any(|a| matches!(a.outcome, AttemptOutcome::Unknown(_)))
        })
        .await;
        is_calm.set(true);
    };
    tokio::join!(join_all((0..48).map(writer)), storms);
}

#[tokio::test(flavor = "multi_thread")]
async fn p6_c_gateways_are_learned_of_and_get_their_share_back() {
    const LIMIT: Duration = Duration::from_secs(60);
    let farm = Farm::replicated(|config| config.gateways.truncate(1)).await;
    let share = || (0..4).filter(|&place| farm.log.gateway_at(place) == "gateway-1").count();
    eventually_within(LIMIT, "the pool has spread", async || share() == 2).await;

    // SIGTERM drains: the upload under way ends without an error, wherever it does so.
    let place = (0..4).find(|&place| farm.log.gateway_at(place) == "gateway-1").unwrap();
    let (client, body) = (farm.client.on_connection(place), random_bytes(7, 2 * MIB));
    let (source, mut gate) = Gated::new(&body, false, MIB);
    let put = tokio::spawn(async move { client.put(BUCKET, "clip", source, keyed("k")).await });
    gate.reached().await;
    let log = farm.log.clone();
    let finish = tokio::spawn(async move {
        let wait =
            move || wait_until("the place has moved", || log.gateway_at(place) == "gateway-0");
        let waited = tokio::time::timeout(LIMIT, tokio::task::spawn_blocking(wait)).await;
        waited.expect("the place has not moved in time").unwrap();
        gate.open();
        put.await.unwrap().unwrap()
    });
    farm.cluster.terminate("gateway-1");
    finish.await.unwrap();
    farm.assert_holds("clip", &body).await;
    eventually_within(LIMIT, "every place has moved", async || share() == 0).await;

    farm.cluster.start_node("gateway-1");
    eventually_within(LIMIT, "the share is back", async || share() == 2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dns_name_will_do_and_a_dead_address_is_passed_over() {
    let farm = Farm::on(Cluster::builder().serve(), |config| {
        let by_name = config.gateways[0].replace("127.0.0.1", "localhost");
        (config.gateways, config.discover) = (vec!["127.0.0.1:1".into(), by_name], false);
    })
    .await;
    farm.put("clip", &"x".into()).await;
}

/// Passes connections on to `address`. What comes back is held up for as long as the sender says.
async fn relay(address: String) -> (String, watch::Sender<Duration>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (own_address, delay) = (listener.local_addr().unwrap(), watch::Sender::new(Duration::ZERO));
    let delays = delay.subscribe();
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let gateway = TcpStream::connect(&address).await.unwrap();
            let [(mut from_client, mut to_client), (mut from_gateway, mut to_gateway)] =
                [client, gateway].map(TcpStream::into_split);
            let delay = delays.clone();
            tokio::spawn(async move { copy(&mut from_client, &mut to_gateway).await });
            tokio::spawn(async move {
                let mut buffer = vec![0; MIB];
                while let Ok(size @ 1..) = from_gateway.read(&mut buffer).await {
                    let pause = *delay.borrow();
                    tokio::time::sleep(pause).await;
                    to_client.write_all(&buffer[..size]).await?;
                }
                std::io::Result::Ok(())
            });
        }
    });
    (own_address.to_string(), delay)
}

#[tokio::test(flavor = "multi_thread")]
async fn p6_d_o_78_a_put_whose_answer_is_lost_does_not_send_its_bytes_again() {
    let farm = Farm::single().await;
    // Storage refuses puts until it has the map, and the relay would hold back that refusal too.
    farm.put("first", &random_bytes(6, 100)).await;
    let mut addresses = Config::load(farm.cluster.client_config()).unwrap().gateways;
    let delay;
    (addresses[0], delay) = relay(addresses[0].clone()).await;
    let (client, log) = connect(&farm.cluster, |config| {
        (config.gateways, config.discover, config.connections) = (addresses, false, 1);
    });
    for (name, is_replayable) in [("file", true), ("pipe", false)] {
        // A connection is ready at its WELCOME. Slots and the opening allowance follow in another
        // packet, which the relay must not hold back, and an answer shows that they have come.
        let absent = client.get(BUCKET, name, GetOptions::default()).await.map(drop);
        assert_eq!(absent.unwrap_err().kind(), ErrorKind::NotFound);
        log.take_attempts();
        let body = random_bytes(7, 100);
        let (source, gate) = Gated::new(&body, is_replayable, body.len());
        gate.open();
        let options = sent_at_once(&client).await;
        delay.send_replace(Duration::from_secs(3600));
        let lose_the_answer = async {
            let committed = async { while farm.read(name).await.is_err() {} };
            let timeout = Duration::from_secs(60);
            tokio::time::timeout(timeout, committed).await.expect("the put is never committed");
            delay.send_replace(Duration::ZERO);
            client.drop_connections();
        };
        let (put, ()) = tokio::join!(client.put(BUCKET, name, source, options), lose_the_answer);
        put.unwrap();
        let attempts = log.take_attempts();
        assert!(attempts.len() > 1 && bytes_sent(&attempts) == body.len(), "{attempts:?}");
    }
}

/// A body that can be read again, and that changes whenever the test says.
struct Changing(watch::Receiver<Bytes>);

impl Source for Changing {
    fn size(&self) -> Option<u64> {
        None
    }

    fn is_replayable(&self) -> bool {
        true
    }

    async fn ready(&mut self, offset: u64) -> std::io::Result<u64> {
        Ok(self.0.borrow().len() as u64 - offset)
    }

    async fn fill(&mut self, offset: u64, pages: Pages) -> std::io::Result<Pages> {
        let mut body = self.0.borrow().clone();
        body.fill(offset, pages).await
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn p2_b_a_source_that_grew_after_a_lost_answer_is_not_reported_as_unsaved() {
    let farm = Farm::single().await;
    farm.put("first", &"x".into()).await;
    let (address, delay) =
        relay(Config::load(farm.cluster.client_config()).unwrap().gateways[0].clone()).await;
    let (client, _) = connect(&farm.cluster, |config| {
        (config.gateways, config.discover, config.connections) = (vec![address], false, 1);
    });
    client.head(BUCKET, "first", None).await.unwrap();
    let (body, options) = (random_bytes(7, 32 * KIB), sent_at_once(&client).await);
    let (file, source) = watch::channel(body.slice(..16 * KIB));
    delay.send_replace(Duration::from_secs(3600));
    let lose_the_answer = async {
        eventually("it is saved", async || farm.read("log").await.is_ok()).await;
        file.send_replace(body.clone());
        delay.send_replace(Duration::ZERO);
        client.drop_connections();
    };
    let put = client.put(BUCKET, "log", Changing(source), options);
    let error = tokio::join!(put, lose_the_answer).0.unwrap_err();
    assert!(error.is_outcome_unknown(), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_gateway_keeps_its_uploads_but_loses_other_work_for_a_while() {
    let farm = Farm::replicated(|_| {}).await;
    let master = random_bytes(9, 24 * MIB);
    farm.put("thumb", &"x".into()).await;
    // Its version tells its download from the thumbnail's.
    farm.put("master", &"draft".into()).await;
    farm.put("master", &master).await;
    let mut addresses = Config::load(farm.cluster.client_config()).unwrap().gateways;
    let delay;
    (addresses[1], delay) = relay(addresses[1].clone()).await;
    let (client, log) = connect(&farm.cluster, |config| {
        (config.gateways, config.discover, config.connections) = (addresses, false, 2);
    });
    client.ready().await.unwrap();
    let place = (0..2).find(|&place| log.gateway_at(place) == "gateway-1").unwrap();
    let readers = (0..2).map(|place| client.on_connection(place)).map(async |client| {
        loop {
            let thumb = client.get(BUCKET, "thumb", GetOptions::default()).await.unwrap();
            assert_eq!(thumb.bytes().await.unwrap(), "x");
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    });

    let (pinned, body) = (client.on_connection(place), random_bytes(8, 2 * MIB));
    let (source, mut gate) = Gated::new(&body, false, MIB);
    let story = async {
        gate.reached().await;
        // With a read-ahead, even one that limits nothing, a get keeps to its own connection.
        let reader = pinned.with_read_ahead(master.len() as u64);
        let download = reader.get(BUCKET, "master", GetOptions::default()).await.unwrap();
        let version = download.info().version;
        // Too short for it to seem silent.
        delay.send_replace(Duration::from_millis(200));
        eventually("the place has left", async || log.gateway_at(place) == "gateway-0").await;
        assert!(download.bytes().await.unwrap() == master);
        delay.send_replace(Duration::ZERO);
        eventually("the place is back", async || log.gateway_at(place) == "gateway-1").await;
        gate.open();
        version
    };
    let put = async { tokio::join!(pinned.put(BUCKET, "clip", source, keyed("k")), story) };
    let version = tokio::select! {
        (written, version) = put => written.map(|_| version).unwrap(),
        _ = join_all(readers) => unreachable!("they read for ever"),
    };
    let (uploads, reads): (Vec<_>, Vec<_>) =
        log.take_attempts().into_iter().partition(|it| it.key.is_some());
    let finished = reads.iter().rfind(|it| it.version == Some(version)).unwrap();
    assert_eq!(&*finished.gateway, "gateway-0");
    let sent: Vec<_> = uploads.into_iter().map(|it| (it.gateway, it.bytes_sent)).collect();
    assert_eq!(sent, [("gateway-1".into(), body.len() as u64)], "the upload was disturbed");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_that_stays_slow_is_left_though_its_connection_is_idle() {
    let farm = Farm::replicated(|_| {}).await;
    farm.put("thumb", &"x".into()).await;
    let mut addresses = Config::load(farm.cluster.client_config()).unwrap().gateways;
    let delay;
    (addresses[1], delay) = relay(addresses[1].clone()).await;
    let (client, log) = connect(&farm.cluster, |config| {
        (config.gateways, config.discover, config.connections) = (addresses, false, 2);
    });
    client.ready().await.unwrap();
    let place = (0..2).find(|&place| log.gateway_at(place) == "gateway-1").unwrap();
    let own = client.on_connection(place);
    // An answer shows that the first ping, which later ones are compared with, is back too.
    eventually("gateway-1 has answered", async || {
        own.head(BUCKET, "thumb", None).await.unwrap();
        log.take_attempts().last().is_some_and(|last| &*last.gateway == "gateway-1")
    })
    .await;
    delay.send_replace(Duration::from_millis(200));
    // After one slow answer, these pass it over.
    eventually("the place has left", async || {
        own.head(BUCKET, "thumb", None).await.unwrap();
        log.gateway_at(place) == "gateway-0"
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_that_was_slow_when_it_was_dialled_is_left_too() {
    let farm = Farm::replicated(|_| {}).await;
    farm.put("thumb", &"x".into()).await;
    let mut addresses = Config::load(farm.cluster.client_config()).unwrap().gateways;
    let delay;
    (addresses[1], delay) = relay(addresses[1].clone()).await;
    delay.send_replace(Duration::from_millis(300));
    let (client, log) = connect(&farm.cluster, |config| {
        (config.gateways, config.discover, config.connections) = (addresses, false, 2);
    });
    client.ready().await.unwrap();
    eventually("both connections are to the prompt one", async || {
        client.head(BUCKET, "thumb", None).await.unwrap();
        (0..2).all(|place| log.gateway_at(place) == "gateway-0")
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_first_burst_is_spread_over_the_pools_connections() {
    let farm = Farm::replicated(|_| {}).await;
    let addresses = Config::load(farm.cluster.client_config()).unwrap().gateways;
    let relays = join_all(addresses.into_iter().map(relay)).await;
    for (millis, (_, delay)) in [300, 1100].into_iter().zip(&relays) {
        delay.send_replace(Duration::from_millis(millis));
    }
    let (client, log) = connect(&farm.cluster, |config| {
        config.gateways = relays.iter().map(|(address, _)| address.clone()).collect();
        (config.discover, config.connections) = (false, 2);
    });
    let put = async |n: u64| {
        let body = random_bytes(n, 300 * KIB);
        client.put(BUCKET, &n.to_string(), body, PutOptions::default()).await.unwrap()
    };
    let prompt_again = async {
        client.connected().await.unwrap();
        relays.iter().for_each(|(_, delay)| _ = delay.send_replace(Duration::ZERO));
    };
    tokio::join!(join_all((0..40).map(put)), prompt_again);
    assert!(log.take_attempts().iter().any(|it| &*it.gateway == "gateway-1"));
}

#[tokio::test]
async fn a_lone_connection_leaves_a_gateway_that_was_slow_when_it_was_dialled() {
    let farm = Farm::replicated(|_| {}).await;
    farm.put("thumb", &"x".into()).await;
    let addresses = Config::load(farm.cluster.client_config()).unwrap().gateways;
    let relays = join_all(addresses.into_iter().map(relay)).await;
    relays.iter().for_each(|(_, delay)| _ = delay.send_replace(Duration::from_millis(300)));
    at_the_pace_of(&farm, async {
        let (client, log) = connect(&farm.cluster, |config| {
            config.gateways = relays.iter().map(|(address, _)| address.clone()).collect();
            (config.discover, config.connections) = (false, 1);
        });
        client.ready().await.unwrap();
        let slow = log.gateway_at(0);
        relays[usize::from(slow == "gateway-0")].1.send_replace(Duration::ZERO);
        let moved = eventually("it has moved to the prompt one", async || {
            client.head(BUCKET, "thumb", None).await.unwrap();
            log.gateway_at(0) != slow
        });
        tokio::time::timeout(Duration::from_secs(20), moved).await.expect("it has stayed for 20 s");
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn small_operations_go_round_a_gateway_that_lags_a_little_and_its_connection_stays() {
    let farm = Farm::replicated(|_| {}).await;
    farm.put("thumb", &"x".into()).await;
    let mut addresses = Config::load(farm.cluster.client_config()).unwrap().gateways;
    let delay;
    (addresses[1], delay) = relay(addresses[1].clone()).await;
    let (client, log) = connect(&farm.cluster, |config| {
        (config.gateways, config.discover, config.connections) = (addresses, false, 2);
    });
    client.ready().await.unwrap();
    let place = (0..2).find(|&place| log.gateway_at(place) == "gateway-1").unwrap();
    let pinned = client.on_connection(place);
    for (delay_ms, expected) in [(100, "gateway-0"), (0, "gateway-1")] {
        delay.send_replace(Duration::from_millis(delay_ms));
        let reads = async {
            while log.take_attempts().last().is_none_or(|last| &*last.gateway != expected) {
                pinned.head(BUCKET, "thumb", None).await.unwrap();
                assert_eq!(log.gateway_at(place), "gateway-1");
            }
        };
        tokio::time::timeout(Duration::from_secs(60), reads).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn small_operations_pass_over_a_gateway_that_is_not_slow_enough_to_be_ejected() {
    let farm = Farm::replicated(|_| {}).await;
    farm.put("thumb", &"x".into()).await;
    let mut addresses = Config::load(farm.cluster.client_config()).unwrap().gateways;
    let delay;
    (addresses[1], delay) = relay(addresses[1].clone()).await;
    let (client, log) = connect(&farm.cluster, |config| {
        (config.gateways, config.discover, config.connections) = (addresses, false, 2);
    });
    client.ready().await.unwrap();
    let own = client.on_connection((0..2).find(|&it| log.gateway_at(it) == "gateway-1").unwrap());
    for (delay_ms, expected) in [(20, "gateway-0"), (0, "gateway-1")] {
        delay.send_replace(Duration::from_millis(delay_ms));
        let twenty_in_a_row = async {
            let mut count = 0;
            while count < 20 {
                own.head(BUCKET, "thumb", None).await.unwrap();
                let is_expected = log.take_attempts().iter().all(|it| &*it.gateway == expected);
                count = if is_expected { count + 1 } else { 0 };
            }
        };
        tokio::time::timeout(Duration::from_secs(60), twenty_in_a_row).await.unwrap();
    }
}

#[tokio::test]
async fn p6_c_a_gateway_that_is_added_gets_connections_within_minutes() {
    const CONNECTIONS: usize = 32;
    let cluster = Cluster::builder().gateways(1).storage(3).catalog_shards(1).start();
    let farm =
        std::sync::Arc::new(Farm::on(cluster, |config| config.connections = CONNECTIONS).await);
    eventually("all are connected", async || farm.log.connections_made() >= CONNECTIONS).await;
    let adder = farm.clone();
    let add = move || adder.cluster.run(&["cluster", "add", adder.dir(), "gateway"]);
    tokio::task::spawn_blocking(add).await.unwrap();

    // The client's clock runs fast, in steps that its pings survive.
    let began = tokio::time::Instant::now();
    while (0..CONNECTIONS).all(|place| farm.log.gateway_at(place) != "gateway-1") {
        assert!(began.elapsed() < Duration::from_secs(500), "the new gateway is still idle");
        tokio::time::pause();
        tokio::time::advance(Duration::from_millis(50)).await;
        tokio::time::resume();
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
}
