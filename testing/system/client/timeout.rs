//! The timeout counts from when an operation last got further, without the time in its source.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, OptionFuture, try_join_all};
use futures::{FutureExt, StreamExt, TryStreamExt};
use keelhaul_client::{Client, Config, Pages, PutOptions, Source};
use keelhaul_lab::farm::{BUCKET, Farm, connect};
use keelhaul_lab::one_minute::eventually;
use keelhaul_lab::{KIB, MIB, random_bytes};
use tokio::io::{AsyncReadExt, copy};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::pace::at_the_pace_of;

const SECOND: Duration = Duration::from_secs(1);

/// Passes on about 250 KB a second from one client.
fn narrow_relay(address: String) -> String {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(32 << 10).unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let listener = socket.listen(1).unwrap();
    let own_address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        let (mut from_client, mut to_client) = listener.accept().await?.0.into_split();
        let (mut from_gateway, mut to_gateway) = TcpStream::connect(address).await?.into_split();
        to_gateway.as_ref().set_nodelay(true)?;
        tokio::spawn(async move { copy(&mut from_gateway, &mut to_client).await });
        while copy(&mut (&mut from_client).take(16 << 10), &mut to_gateway).await? > 0 {
            sleep(Duration::from_millis(60)).await;
        }
        io::Result::Ok(())
    });
    own_address
}

#[tokio::test]
async fn p5_j_uploads_that_share_a_slow_link_do_not_time_out_while_they_move() {
    let farm = Farm::single().await;
    let mut gateways = Config::load(farm.cluster.client_config()).unwrap().gateways;
    gateways[0] = narrow_relay(gateways[0].clone());
    let (client, _) = connect(&farm.cluster, |config| {
        (config.gateways, config.discover, config.connections) = (gateways, false, 1);
        config.timeout = 6 * SECOND;
    });
    let put = async |n: u64| {
        client.put(BUCKET, &n.to_string(), random_bytes(n, 2 * MIB), PutOptions::default()).await
    };
    at_the_pace_of(&farm, async {
        try_join_all((0..2).map(put)).await.unwrap();
    })
    .await;
}

/// The other tests on this clock rely on it.
#[tokio::test]
async fn a_timeout_goes_by_the_runtimes_clock_however_far_that_lags() {
    let farm = Farm::single().await;
    let (client, body) = (farm.client.with_timeout(6 * SECOND), random_bytes(1, KIB));
    at_the_pace_of(&farm, async {
        std::thread::sleep(7 * SECOND);
        client.put(BUCKET, "a", body.clone(), PutOptions::default()).await.unwrap();
    })
    .await;
    farm.assert_holds("a", &body).await;
}

/// As an S3 front does with the download of a viewer who has paused.
#[tokio::test]
async fn o_82_a_reader_that_walks_away_from_its_wait_spends_no_time() {
    let (farm, body) = (Farm::single().await, random_bytes(1, 24 * MIB));
    farm.put("film", &body).await;
    let client = farm.client.with_timeout(3 * SECOND);
    at_the_pace_of(&farm, async {
        let mut pieces = client.get(BUCKET, "film", <_>::default()).await.unwrap().into_stream();
        let mut got = Vec::new();
        while let Some(piece) = pieces.next().now_or_never() {
            got.push(piece.expect("the connection has not run meanwhile").unwrap());
        }
        sleep(SECOND).await;
        client.drop_connections();
        sleep(4 * SECOND).await;
        got.extend(pieces.try_collect::<Vec<_>>().await.unwrap());
        assert!(got.concat() == body);
    })
    .await;
}

/// A file on a disk that pauses.
struct SlowToRead(Bytes, Option<BoxFuture<'static, ()>>);

impl Source for SlowToRead {
    fn size(&self) -> Option<u64> {
        self.0.size()
    }

    fn is_replayable(&self) -> bool {
        true
    }

    async fn ready(&mut self, offset: u64) -> io::Result<u64> {
        self.0.ready(offset).await
    }

    async fn fill(&mut self, offset: u64, pages: Pages) -> io::Result<Pages> {
        OptionFuture::from(self.1.take()).await;
        self.0.fill(offset, pages).await
    }
}

#[tokio::test]
async fn the_time_that_a_file_takes_to_read_does_not_count() {
    let farm = Farm::single().await;
    let client = farm.client.with_timeout(6 * SECOND);
    let put = async |size: usize| {
        let source =
            SlowToRead(random_bytes(1, size), Some(Box::pin(async { sleep(7 * SECOND).await })));
        client.put(BUCKET, &size.to_string(), source, PutOptions::default()).await
    };
    let lose_connections = async {
        sleep(SECOND).await;
        client.drop_connections();
    };
    at_the_pace_of(&farm, async {
        let (small, large, ()) = tokio::join!(put(KIB), put(MIB), lose_connections);
        assert!(small.is_ok() && large.is_ok(), "{small:?} and {large:?}");
    })
    .await;
}

/// Only an open stream keeps a key from expiring (O-18).
#[tokio::test(flavor = "multi_thread")]
async fn p3_g_an_upload_keeps_a_stream_open_while_its_file_blocks() {
    let farm = Farm::replicated(|_| {}).await;
    let (body, (blocks, has_blocked)) = (random_bytes(4, MIB), oneshot::channel());
    let pause = async {
        let (go_on, may_go_on) = oneshot::channel();
        blocks.send(go_on).unwrap();
        may_go_on.await.unwrap()
    };
    let losses = async {
        let go_on = has_blocked.await.unwrap();
        let ended = |name| farm.cluster.metric(name, r#"keelhaul_requests_total{operation="put"}"#);
        let has_had_more = async || ended("gateway-0") + ended("gateway-1") >= 3.0;
        with_losses(&farm.client, SECOND, eventually("it has more streams", has_had_more)).await;
        go_on.send(()).unwrap();
    };
    let source = SlowToRead(body.clone(), Some(Box::pin(pause)));
    tokio::join!(farm.client.put(BUCKET, "film", source, PutOptions::default()), losses).0.unwrap();
    farm.assert_holds("film", &body).await;
}

/// Runs `work` while `client` loses its connections, each `period` after it has got them back.
async fn with_losses<T>(client: &Client, period: Duration, work: impl Future<Output = T>) -> T {
    let losses = async {
        loop {
            sleep(period).await;
            client.drop_connections();
            _ = client.connected().await;
        }
    };
    tokio::select! {
        result = work => result,
        never = losses => never,
    }
}

#[tokio::test]
async fn an_upload_that_waits_for_its_source_does_not_add_up_its_lost_connections() {
    let farm = Farm::single().await;
    let (client, body) = (farm.client.with_timeout(5 * SECOND), random_bytes(2, MIB));
    at_the_pace_of(&farm, async {
        let mut upload = client.upload(BUCKET, "live", None, PutOptions::default());
        upload.write(body.clone()).await.unwrap();
        with_losses(&client, SECOND, sleep(25 * SECOND)).await;
        upload.finish().await.unwrap();
    })
    .await;
    farm.assert_holds("live", &body).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn attempts_that_get_no_further_earn_no_more_time() {
    let farm = Farm::replicated(|_| {}).await;
    let body = random_bytes(3, 100 * KIB);
    farm.put("film", &body).await;
    (0..3).for_each(|n| farm.cluster.pause(&format!("storage-{n}")));
    // A slow machine makes fewer attempts in the same time, so these count them.
    farm.log.take_attempts();
    let client = farm.client.with_timeout(3 * SECOND);
    let put = client.put(BUCKET, "new", body, PutOptions::default());
    with_losses(&client, SECOND, put).await.unwrap_err();
    let puts = farm.log.take_attempts().len();
    let client = farm.client.with_timeout(SECOND);
    let copy = client.copy(BUCKET, "film", BUCKET, "copy", Default::default());
    with_losses(&client, 2 * SECOND, copy).await.unwrap_err();
    let copies = farm.log.take_attempts().len();
    assert!(puts <= 6 && copies <= 2, "{puts} attempts at the put, and {copies} at the copy");
}
