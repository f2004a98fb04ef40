//! What one tenant's stripes and decoded reads may cost the others (P5).

use std::time::Duration;

use futures::future::join_all;
use keelhaul_client::{Client, Config, GetOptions, PutOptions};
use keelhaul_lab::harness::{BUCKET, Harness};
use keelhaul_lab::{KIB, MIB, random_bytes, wait_until};
use tokio::io::{self, AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::sleep;

use crate::raw::{Raw, Upload};
use crate::{CELL, nodes, save};

const GUEST_LIMIT: usize = 16 * MIB;

/// More than the 42 stripes that a budget of 256 MiB has room for.
const STALLED_UPLOADS: usize = 100;

/// The config of a second tenant, which has a bucket and may be held to `GUEST_LIMIT`.
fn guest(cluster: &Harness, is_limited: bool) -> (Config, Client) {
    if is_limited {
        cluster.run(&["admin", "limit", "guest", &format!("--memory={GUEST_LIMIT}B")]);
        // So that it has surely heard of the limit.
        cluster.restart("gateway-0");
        cluster.start_all();
    }
    let dir = cluster.dir().to_str().unwrap();
    let mut config = Config::load(cluster.client_config()).unwrap();
    config.token = cluster.run(&["token", dir, "--tenant=guest", "--grant=all:*"]).trim().into();
    config.connections = 1;
    let client = cluster.runtime.block_on(async { Client::new(config.clone()) }).unwrap();
    cluster.runtime.block_on(client.create_bucket(BUCKET)).unwrap();
    (config, client)
}

/// Uploads that each begin a stripe, and stop.
fn stall_stripes(cluster: &Harness, config: &Config) -> Vec<Upload> {
    cluster.runtime.block_on(async {
        let raw = Raw::connect_with(cluster, config.clone()).await;
        let names: Vec<_> = (0..STALLED_UPLOADS).map(|n| format!("stalled/{n}")).collect();
        let uploads = join_all(names.iter().map(|name| raw.put(name))).await;
        let blocks = raw.blocks(&random_bytes(3, 2 * CELL));
        // One goes first, so that it has a stripe before the others' windows take its memory.
        let (first, others) = uploads.split_first().unwrap();
        first.send(&blocks).await;
        others.iter().for_each(Upload::announce_stripe);
        join_all(others.iter().map(|upload| upload.send(&blocks[..1]))).await;
        sleep(Duration::from_millis(200)).await;
        uploads
    })
}

#[test]
fn p5_i_a_tenant_that_waits_for_its_own_memory_keeps_nobody_from_the_stripes() {
    let cluster = Harness::start(nodes(7).gateway_memory("256MiB"));
    let (guest, _) = guest(&cluster, true);
    save(&cluster, "before", [2 * MIB]);
    // On a busy machine the guest's uploads may give up first by chance, so this is tried again.
    wait_until("an upload is coded before any of the guest's has given up", || {
        wait_until("the guest has left", || cluster.gateway_metric("open_requests") == 0);
        let (coded, uncoded) =
            (cluster.coded_bytes(), cluster.gateway_metric("uncoded_bursts_total"));
        let _stalled = stall_stripes(&cluster, &guest);
        save(&cluster, "meanwhile", [2 * MIB]);
        cluster.gateway_metric("uncoded_bursts_total") == uncoded
            && cluster.coded_bytes() == coded + 2 * MIB
    });
}

#[test]
fn p5_i_a_tenant_whose_stripes_stall_does_not_turn_the_uploads_of_others_into_copies() {
    let cluster = Harness::start(nodes(7).gateway_memory("256MiB"));
    let (guest, _) = guest(&cluster, false);
    let _stalled = stall_stripes(&cluster, &guest);
    save(&cluster, "meanwhile", [2 * MIB, 9 * MIB]);
    // The guest's first stripe is coded as it is, once it has stalled for long enough.
    let coded = cluster.coded_bytes();
    assert!([11 * MIB, 11 * MIB + 2 * CELL].contains(&coded), "{coded} bytes are coded");
    cluster.verify();
}

/// Passes one connection on to `gateway`, and lets 200 KiB a second come back.
async fn slow_link(listener: TcpListener, gateway: String) -> io::Result<()> {
    let socket = TcpSocket::new_v4()?;
    socket.set_recv_buffer_size(16 * KIB as u32)?;
    let mut far: TcpStream = socket.connect(gateway.parse().unwrap()).await?;
    let (mut near, _) = listener.accept().await?;
    let ((mut from_near, mut to_near), (mut from_far, mut to_far)) = (near.split(), far.split());
    let back = async {
        let mut buffer = [0; 4 * KIB];
        while let length @ 1.. = from_far.read(&mut buffer).await? {
            to_near.write_all(&buffer[..length]).await?;
            sleep(Duration::from_millis(20)).await;
        }
        Ok(())
    };
    tokio::try_join!(io::copy(&mut from_near, &mut to_far), back).map(drop)
}

#[test]
fn p5_l_decoded_blocks_that_wait_for_a_slow_link_stay_within_their_tenants_limit() {
    const CONNECTIONS: usize = 10;
    const RANGES_EACH: usize = 16;
    const SIZE: usize = 8 * MIB;

    let cluster = Harness::start_unhedged(nodes(7));
    let (guest, client) = guest(&cluster, true);
    wait_until("the object is coded", || {
        let coded = cluster.coded_bytes();
        let put = client.put(BUCKET, "clip", random_bytes(1, SIZE), PutOptions::default());
        cluster.runtime.block_on(put).unwrap();
        cluster.coded_bytes() == coded + SIZE
    });
    cluster.wait_healthy();
    cluster.stop_repair();
    let read = async || {
        let options = GetOptions { range: Some((0..1).into()), ..GetOptions::default() };
        client.get(BUCKET, "clip", options).await.unwrap().bytes().await.unwrap();
    };
    cluster.kill(&cluster.runtime.block_on(cluster.holder_of(read)));
    cluster.runtime.block_on(read());

    // All connect first, since a tenant whose downloads have filled its limit gets no connection.
    let connect = async |_| {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut config = guest.clone();
        config.gateways = vec![listener.local_addr().unwrap().to_string()];
        tokio::spawn(slow_link(listener, guest.gateways[0].clone()));
        Raw::connect_with(&cluster, config).await
    };
    let connections = cluster.runtime.block_on(join_all((0..CONNECTIONS).map(connect)));
    let ranges = connections.iter().flat_map(|raw| [raw; RANGES_EACH]);
    let before = cluster.gateway_metric("decoded_reads_total");
    let _streams = cluster.runtime.block_on(join_all(ranges.map(|raw| raw.get("clip", 0..CELL))));
    wait_until("each range has begun", || {
        cluster.gateway_metric("decoded_reads_total") >= before + CONNECTIONS * RANGES_EACH
    });
    // Decoding takes more for a moment, so what counts is the least that is held.
    let held = (0..20).map(|_| {
        std::thread::sleep(Duration::from_millis(100));
        cluster.gateway_metric("memory_held_bytes")
    });
    let held: Vec<_> = held.map(|bytes| bytes / KIB).collect();
    println!("KiB held: {held:?}");
    assert!(held[10..].iter().min() <= Some(&(GUEST_LIMIT / KIB)));
}
