//! An error that is not "outcome unknown" means that the write had no effect, and never will.

use std::io::Write;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use keelhaul_client::{
    Client, Config, CopyOptions, DeleteOptions, ErrorKind, Key, MultipartOptions, PutOptions,
    Written,
};
use keelhaul_lab::farm::{BUCKET, Farm, Gated, Log, connect, keyed};
use keelhaul_lab::{Cluster, MIB, random_bytes};
use tokio::io::{AsyncReadExt, copy};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::shell::Shell;

/// Passes one connection on. After 8 MiB from the client it says so, and waits to be told to go on.
pub(crate) fn stalling_relay(address: String) -> (String, oneshot::Receiver<oneshot::Sender<()>>) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(16 << 10).unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let (listener, (stalled, has_stalled)) = (socket.listen(1).unwrap(), oneshot::channel());
    let own_address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        let (mut from_client, mut to_client) = listener.accept().await?.0.into_split();
        let (mut from_gateway, mut to_gateway) = TcpStream::connect(address).await?.into_split();
        tokio::spawn(async move { copy(&mut from_gateway, &mut to_client).await });
        copy(&mut (&mut from_client).take(8 << 20), &mut to_gateway).await?;
        let (go_on, may_go_on) = oneshot::channel();
        stalled.send(go_on).unwrap();
        may_go_on.await.unwrap();
        copy(&mut from_client, &mut to_gateway).await
    });
    (own_address, has_stalled)
}

#[tokio::test(flavor = "multi_thread")]
async fn p2_e_a_delete_that_waits_behind_a_full_socket_is_not_called_a_failure() {
    let farm = Farm::single().await;
    farm.put("index", &"first".into()).await;
    let mut gateways = Config::load(farm.cluster.client_config()).unwrap().gateways;
    let has_stalled;
    (gateways[0], has_stalled) = stalling_relay(gateways[0].clone());
    let (client, _) = connect(&farm.cluster, |config| {
        (config.gateways, config.discover, config.connections) = (gateways, false, 1);
    });
    let upload = client.put(BUCKET, "master", random_bytes(1, 32 * MIB), PutOptions::default());
    let delete = async {
        let go_on = has_stalled.await.unwrap();
        // The upload's credit fills the socket meanwhile.
        tokio::time::sleep(Duration::from_millis(500)).await;
        let hasty = client.with_timeout(Duration::from_secs(1));
        let error = hasty.delete(BUCKET, "index", DeleteOptions::default()).await.unwrap_err();
        go_on.send(()).unwrap();
        error
    };
    // The upload ends behind the delete's request.
    let (_, error) = tokio::join!(upload, delete);
    let is_there = farm.read("index").await.is_ok();
    assert!(error.is_outcome_unknown() || is_there, "\"{error}\", and yet the object is gone");
}

#[tokio::test(flavor = "multi_thread")]
async fn o_14_the_resend_of_a_saved_write_is_unknown_until_the_catalog_has_answered() {
    let farm = Farm::single().await;
    let (body, made) = (Bytes::from("mine"), farm.client.new_key().await.unwrap());
    let dated = || PutOptions { key: Some(made.clone()), ..PutOptions::default() };
    let delete = || DeleteOptions { key: Some(Key::new("k")), ..Default::default() };
    let first = farm.client.put(BUCKET, "claim", body.clone(), keyed("k")).await.unwrap();
    farm.client.put(BUCKET, "dated", body.clone(), dated()).await.unwrap();
    farm.client.delete(BUCKET, "gone", delete()).await.unwrap();

    let (unreachable, _) = connect(&farm.cluster, |config| {
        (config.gateways, config.timeout) = (vec!["127.0.0.1:1".into()], Duration::from_millis(99));
    });
    for client in [unreachable, farm.client_with("forged")] {
        let large = Bytes::from(vec![0; 128 * MIB]);
        let errors = [
            client.put(BUCKET, "claim", body.clone(), keyed("k")).await.unwrap_err(),
            client.put(BUCKET, "dated", body.clone(), dated()).await.unwrap_err(),
            client.put_parallel(BUCKET, "large", large, keyed("k")).await.unwrap_err(),
            client.delete(BUCKET, "gone", delete()).await.unwrap_err(),
        ];
        errors.iter().for_each(|error| assert!(error.is_outcome_unknown(), "{error}"));

        let key = Some(farm.client.new_key().await.unwrap());
        let unused =
            client.delete(BUCKET, "claim", DeleteOptions { key, ..Default::default() }).await;
        assert!(!unused.unwrap_err().is_outcome_unknown());
    }
    assert_eq!(farm.client.put(BUCKET, "claim", body.clone(), keyed("k")).await.unwrap(), first);
    let nowhere = farm.client.put("nowhere", "claim", body, keyed("k")).await;
    assert_eq!(nowhere.unwrap_err().kind(), ErrorKind::BucketNotFound);
}

/// Such a call has no effect, but cannot speak for the other calls with its key (O-14).
#[track_caller]
fn assert_has_met_a_later_bucket(result: keelhaul_client::Result<Written>) {
    let kinds = result.map_err(|error| (error.kind(), error.cause_kind()));
    assert_eq!(kinds, Err((ErrorKind::OutcomeUnknown, ErrorKind::BucketNotFound)));
}

#[tokio::test(flavor = "multi_thread")]
async fn p2_e_no_earlier_call_takes_effect_after_its_bucket_was_not_found() {
    let farm = Farm::single().await;
    let client = &farm.client;
    let body = random_bytes(1, 3 * MIB);
    let put =
        async || client.put(BUCKET, "a", body.clone(), keyed("k")).await.map_err(|it| it.kind());
    let mut earlier = client.upload(BUCKET, "a", None, keyed("k"));
    // The last of these waits until the gateway has begun to take the upload.
    for piece in body.chunks(MIB) {
        earlier.write(body.slice_ref(piece)).await.unwrap();
    }
    client.delete_bucket(BUCKET).await.unwrap();
    let resend = put().await;
    client.create_bucket(BUCKET).await.unwrap();
    assert_eq!(resend, Err(ErrorKind::BucketNotFound));
    assert_has_met_a_later_bucket(earlier.finish().await);
    assert_eq!(client.head(BUCKET, "a", None).await.unwrap_err().kind(), ErrorKind::NotFound);
    assert_eq!(put().await.unwrap().version, 1);
}

fn clients_of_two_gateways(farm: &Farm) -> [(Client, Arc<Log>); 2] {
    ["gateway-0", "gateway-1"].map(|name| {
        let gateways = vec![farm.cluster.node(name).address];
        connect(&farm.cluster, |config| (config.gateways, config.discover) = (gateways, false))
    })
}

#[tokio::test(flavor = "multi_thread")]
async fn p2_e_a_first_request_in_a_paused_gateway_does_not_commit_after_its_resend_has_failed() {
    let farm = Farm::replicated(|_| {}).await;
    let [(first, _), (second, _)] = clients_of_two_gateways(&farm);
    first.ready().await.unwrap();
    let put = async |client: &Client| client.put("late", "a", Bytes::from("1"), keyed("k")).await;
    farm.cluster.pause("gateway-0");
    // The call is left as if its process had stopped: it sends no more, not even a cancel.
    let mut earlier = pin!(put(&first));
    timeout(Duration::from_millis(300), &mut earlier).await.unwrap_err();
    assert_eq!(put(&second).await.unwrap_err().kind(), ErrorKind::BucketNotFound);
    second.create_bucket("late").await.unwrap();
    farm.cluster.resume("gateway-0");

    // This is behind the earlier request, and takes as long as that would.
    first.put("late", "b", Bytes::from("1"), keyed("k")).await.unwrap();
    let found = second.head("late", "a", None).await.map(|object| object.version);
    assert_eq!(found.map_err(|error| error.kind()), Err(ErrorKind::NotFound));
    assert_eq!(put(&second).await.unwrap().version, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn p2_e_an_attempt_in_a_paused_gateway_does_not_commit_after_its_resend_has_failed() {
    let farm = Farm::replicated(|_| {}).await;
    let [_, (second, _)] = clients_of_two_gateways(&farm);
    // With more connections, it would take the attempt back after a second, and try it on another.
    let (first, log) = connect(&farm.cluster, |config| {
        let gateways = vec![farm.cluster.node("gateway-0").address];
        (config.gateways, config.discover, config.connections) = (gateways, false, 1);
    });
    let body = Bytes::from("whole");
    let put = async || second.put(BUCKET, "a", body.clone(), keyed("k")).await;
    let (gated, mut gate) = Gated::new(&body, true, 1);
    let fault = async {
        // A body is read only once its key is bound.
        gate.reached().await;
        farm.cluster.pause("gateway-0");
        gate.open();
        second.delete_bucket(BUCKET).await.unwrap();
        let resend = put().await;
        second.create_bucket(BUCKET).await.unwrap();
        let woken = Instant::now();
        farm.cluster.resume("gateway-0");
        (resend, woken)
    };
    // In this order, the put never sees its source stall, and so sends one whole request.
    let (earlier, (resend, woken)) =
        tokio::join!(biased; first.put(BUCKET, "a", gated, keyed("k")), fault);
    let attempt = log.take_attempts().remove(0);
    let has_waited = attempt.end_sent.is_some_and(|sent| sent < woken) && attempt.ended > woken;
    assert!(has_waited, "the whole attempt was to wait in the gateway: {attempt:?}");
    assert_eq!(resend.unwrap_err().kind(), ErrorKind::BucketNotFound);
    assert_has_met_a_later_bucket(earlier);
    assert_eq!(second.head(BUCKET, "a", None).await.unwrap_err().kind(), ErrorKind::NotFound);
    assert_eq!(put().await.unwrap().version, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn p2_e_a_call_that_waits_in_a_paused_gateway_does_not_go_on_after_its_resend_has_failed() {
    let farm = Farm::replicated(|_| {}).await;
    let [(first, _), (second, _)] = clients_of_two_gateways(&farm);
    first.ready().await.unwrap();
    // One bucket has never been made, and the other has been deleted.
    second.delete_bucket(BUCKET).await.unwrap();
    for bucket in ["late", BUCKET] {
        let put = async |client: &Client, name, key| {
            client.put(bucket, name, Bytes::from("1"), keyed(key)).await
        };
        farm.cluster.pause("gateway-0");
        let (earlier, other_key, other_name, resend) = tokio::join!(
            biased;
            put(&first, "a", "k"),
            put(&first, "b", "other"),
            put(&first, "c", "k"),
            async {
                let resend = put(&second, "a", "k").await.unwrap_err();
                put(&second, "b", "k").await.unwrap_err();
                second.create_bucket(bucket).await.unwrap();
                farm.cluster.resume("gateway-0");
                resend
            }
        );
        assert_eq!(resend.kind(), ErrorKind::BucketNotFound);
        assert_has_met_a_later_bucket(earlier);
        assert_eq!(second.head(bucket, "a", None).await.unwrap_err().kind(), ErrorKind::NotFound);
        assert_eq!([other_key, other_name].map(|it| it.unwrap().version), [1, 1]);
        assert_eq!(put(&second, "a", "k").await.unwrap(), put(&first, "a", "k").await.unwrap());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn p2_e_a_call_that_outlives_its_bucket_is_not_called_a_failure_while_another_can_commit() {
    let farm = Farm::replicated(|_| {}).await;
    let [(first, _), (second, _)] = clients_of_two_gateways(&farm);
    first.ready().await.unwrap();
    let body = Bytes::from("whole");
    let (gated, mut gate) = Gated::new(&body, true, 1);
    farm.cluster.pause("gateway-0");
    let (earlier, resend, ()) = tokio::join!(
        biased;
        first.put(BUCKET, "a", body.clone(), keyed("k")),
        async {
            let resend = second.put(BUCKET, "a", gated, keyed("k")).await;
            farm.cluster.resume("gateway-0");
            resend
        },
        async {
            // A body is read only once its key is bound.
            gate.reached().await;
            second.delete_bucket(BUCKET).await.unwrap();
            second.create_bucket(BUCKET).await.unwrap();
            gate.open();
        }
    );
    assert_eq!(earlier.unwrap().version, 1);
    assert_has_met_a_later_bucket(resend);
}

#[tokio::test(flavor = "multi_thread")]
async fn p2_e_a_changed_source_is_not_called_a_failure_while_an_earlier_copy_can_commit() {
    let farm = Farm::replicated(|_| {}).await;
    let [(first, _), (second, _)] = clients_of_two_gateways(&farm);
    first.ready().await.unwrap();
    let stale = Some(farm.put("source", &"old".into()).await.version);
    farm.put("source", &"new".into()).await;
    let copy = async |client: &Client, key: Option<&'static str>, based_on| {
        let options = CopyOptions { key: key.map(Key::new), based_on, ..CopyOptions::default() };
        client.copy(BUCKET, "source", BUCKET, "a", options).await
    };
    assert_eq!(copy(&second, None, stale).await.unwrap_err().kind(), ErrorKind::SourceChanged);

    farm.cluster.pause("gateway-0");
    let (earlier, resend) = tokio::join!(copy(&first, Some("k"), None), async {
        let resend = copy(&second, Some("k"), stale).await.unwrap_err();
        farm.cluster.resume("gateway-0");
        resend
    });
    assert!(resend.is_outcome_unknown(), "\"{resend}\", and then {earlier:?}");
    assert_eq!(resend.cause_kind(), ErrorKind::SourceChanged);
    assert_eq!(copy(&second, Some("k"), stale).await.unwrap(), earlier.unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn p2_e_a_full_cluster_is_not_called_a_failure_while_an_earlier_put_can_commit() {
    let cluster = Cluster::builder().gateways(2).storage(3).catalog_shards(1);
    let farm = Farm::on(cluster.set("storage.capacity=1MiB").start(), |_| {}).await;
    let [(first, _), (second, _)] = clients_of_two_gateways(&farm);
    first.ready().await.unwrap();
    // It fits on no node, whereas the earlier call's empty body needs none.
    let large = random_bytes(1, 4 * MIB);
    let fresh = second.put(BUCKET, "a", large.clone(), PutOptions::default()).await;
    assert_eq!(fresh.unwrap_err().kind(), ErrorKind::StorageFull);

    farm.cluster.pause("gateway-0");
    let (earlier, resend) = tokio::join!(first.put(BUCKET, "a", Bytes::new(), keyed("k")), async {
        let resend = second.put(BUCKET, "a", large, keyed("k")).await.unwrap_err();
        farm.cluster.resume("gateway-0");
        resend
    });
    assert!(resend.is_outcome_unknown(), "\"{resend}\", and then {earlier:?}");
    assert_eq!(resend.cause_kind(), ErrorKind::StorageFull);
    assert_eq!(second.put(BUCKET, "a", Bytes::new(), keyed("k")).await.unwrap(), earlier.unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn o_72_a_chosen_key_works_once_its_bucket_exists_and_keeps_its_result() {
    let farm = Farm::single().await;
    let client = &farm.client;
    let writes = async |id: &'static str| {
        let key = || Some(Key::new(id));
        let put = client.put("late", "a", Bytes::from("1"), keyed(id)).await;
        let options = CopyOptions { key: key(), ..CopyOptions::default() };
        let copy = client.copy(BUCKET, "source", "late", "b", options).await;
        let options = MultipartOptions { key: key(), ..MultipartOptions::default() };
        let upload = client.create_multipart("late", "c", options).await;
        let delete =
            client.delete("late", "d", DeleteOptions { key: key(), ..Default::default() }).await;
        [put.map(drop), copy.map(drop), upload.map(drop), delete.map(drop)]
            .map(|result| result.err().map(|error| error.kind()))
    };
    client.put(BUCKET, "source", Bytes::from("1"), PutOptions::default()).await.unwrap();
    for id in ["first", "second"] {
        assert_eq!(writes(id).await, [Some(ErrorKind::BucketNotFound); 4]);
        client.create_bucket("late").await.unwrap();
        assert_eq!(writes(id).await, [None; 4]);
        for name in ["a", "b"] {
            assert!(client.delete("late", name, DeleteOptions::default()).await.unwrap().is_some());
        }
        client.delete_bucket("late").await.unwrap();
        assert_eq!(writes(id).await, [None; 4]);
    }
}

#[test]
fn p2_e_no_earlier_run_of_a_command_takes_effect_after_its_bucket_was_not_found() {
    const PUT: &str = "cp - kh://farm/a --idempotency-key k";
    let shell = Shell::new();
    let mut earlier = shell.spawn(PUT);
    // This is more than the pipe holds, so the upload has begun.
    earlier.stdin.as_mut().unwrap().write_all(&random_bytes(1, 3 * MIB)).unwrap();
    shell.ok("rb kh://farm");
    shell.fails(PUT, 3, "bucket not found");
    shell.fails("rm kh://farm/a --idempotency-key other", 3, "bucket not found");
    shell.ok("mb kh://farm");
    assert_eq!(earlier.wait().unwrap().code(), Some(1));
    shell.fails("stat kh://farm/a", 3, "not found");
    shell.ok(PUT);

    // An earlier copy may have read its source already, so only a result can stop it.
    const COPY: &str = "cp kh://sources/a kh://farm/b --idempotency-key k";
    shell.fails(COPY, 3, "bucket not found");
    shell.ok("mb kh://sources");
    shell.ok("cp kh://farm/a kh://sources/a");
    shell.fails(COPY, 3, "bucket not found");
}
