//! Streams that pause and cancel at random, with too little memory on both sides. Whatever is not
//! cancelled must finish, so a lost wake-up shows as a hang.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use keelhaul_mux::{Budget, Code, Config, Connection, Credit, Error, Open, ServerStream, Stream};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use crate::support::{MIB, Peer, eventually, used, within};

/// Now and then, long enough for idle credit to be taken back.
async fn dawdle(random: &mut StdRng) {
    match random.random_range(0..1000) {
        0..2 => sleep(Duration::from_millis(random.random_range(300..800))).await,
        2..30 => sleep(Duration::from_millis(1)).await,
        30..200 => tokio::task::yield_now().await,
        _ => {}
    }
}

/// Sends numbered blocks: either ahead of its credit, or making them again after a take-back.
async fn write(stream: &Stream, blocks: u32, random: &mut StdRng) -> Result<(), Error> {
    let (mut next, is_ahead) = (0, random.random());
    while next < blocks {
        let room = if is_ahead { stream.ready(2).await? } else { stream.room(0).await? };
        if room == 0 {
            next -= stream.retract() as u32;
            continue;
        }
        dawdle(random).await;
        let mut lease = stream.account().lease(room.min(blocks - next)).await;
        while let Some(mut page) = lease.page() {
            page.extend(b"1");
            stream.send(page.into_block(next))?;
            next += 1;
        }
    }
    Ok(())
}

/// Like a gateway, it waits for more while another task still has the blocks that came before.
async fn read(stream: &Stream, random: &mut StdRng) -> Result<u32, Error> {
    let (forward, mut forwarded) = mpsc::channel(random.random_range(1..40));
    let mut own = StdRng::from_rng(random);
    tokio::spawn(async move {
        while let Some(_block) = forwarded.recv().await {
            dawdle(&mut own).await;
        }
    });
    let mut count = 0;
    while let Some(block) = stream.recv().await? {
        assert_eq!(block.checksum(), count);
        count += 1;
        forward.send(block).await.unwrap();
    }
    Ok(count)
}

/// The request is the number of blocks to send back, and a seed.
async fn serve(request: Bytes, stream: ServerStream) -> Result<(), Error> {
    let random = &mut StdRng::seed_from_u64(request[1].into());
    let received = read(&stream, random).await?;
    write(&stream, request[0].into(), random).await?;
    stream.finish(Code::OK, received.to_string().into());
    Ok(())
}

async fn request(connection: &Connection, random: &mut StdRng) {
    let (up, down) = (random.random_range(0..40), random.random_range(0..40));
    let credit = if random.random() { Credit::Window } else { Credit::None };
    let open = Open { credit, ..Open::new(vec![down, random.random()]) };
    let stream = connection.open(open).await.unwrap();
    write(&stream, up, random).await.unwrap();
    stream.end(Bytes::new());
    assert_eq!(read(&stream, random).await.unwrap(), u32::from(down));
    assert_eq!(stream.answer().await.unwrap(), up.to_string());
}

async fn run_under(server_limit: u64, client_limit: u64) {
    let mut peer = Peer::start(server_limit, Config::default()).await;
    peer.serve(serve);
    let mut clients = Vec::new();
    for _ in 0..4 {
        let budget = Budget::new(client_limit);
        clients.push((peer.connect(&budget).await, budget));
    }
    let workers = clients.iter().cycle().zip(0..128).map(|((connection, _), seed)| {
        let (connection, mut random) = (connection.clone(), StdRng::seed_from_u64(seed));
        tokio::spawn(async move {
            for _ in 0..6 {
                let limit = Duration::from_millis(random.random_range(0..20));
                let _ = timeout(limit, request(&connection, &mut random)).await;
                request(&connection, &mut random).await;
            }
        })
    });
    within(join_all(workers)).await.into_iter().for_each(Result::unwrap);
    let mut budgets: Vec<_> = clients.into_iter().map(|(_, budget)| budget).collect();
    budgets.push(peer.budget.clone());
    eventually(|| budgets.iter().all(|budget| used(budget.usage()) == 0)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn p5_g_t_24_every_stream_finishes_when_the_server_is_short_of_memory() {
    run_under(3 * MIB, 64 * MIB).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn p5_g_t_24_every_stream_finishes_when_the_clients_are_short_of_memory() {
    run_under(256 * MIB, MIB).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn p5_g_t_24_every_stream_finishes_when_both_sides_are_short_of_memory() {
    run_under(3 * MIB, MIB / 2).await;
}
