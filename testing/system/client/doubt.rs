//! An error that is not "outcome unknown" means that the write had no effect, and never will.

use std::time::Duration;

use bytes::Bytes;
use keelhaul_client::{Config, DeleteOptions, ErrorKind, Key, PutOptions};
use keelhaul_lab::farm::{BUCKET, Farm, connect, keyed};
use keelhaul_lab::{MIB, random_bytes};
use tokio::io::{AsyncReadExt, copy};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::oneshot;

/// Passes one connection on. After 8 MiB from the client it says so, and waits to be told to go on.
fn stalling_relay(address: String) -> (String, oneshot::Receiver<oneshot::Sender<()>>) {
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
    let delete = || DeleteOptions { key: Some(Key::new("k")), condition: None };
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
        let unused = client.delete(BUCKET, "claim", DeleteOptions { key, condition: None }).await;
        assert!(!unused.unwrap_err().is_outcome_unknown());
    }
    assert_eq!(farm.client.put(BUCKET, "claim", body.clone(), keyed("k")).await.unwrap(), first);
    let nowhere = farm.client.put("nowhere", "claim", body, keyed("k")).await;
    assert_eq!(nowhere.unwrap_err().kind(), ErrorKind::BucketNotFound);
}
