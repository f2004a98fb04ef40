//! Live uploads that have names of their own, and followers that check what they are given.

use std::time::Duration;

use futures::future::join_all;
use keelhaul_client::{Client, ErrorKind, FollowOptions, Key, PutOptions, Result};
use keelhaul_model::checksum::BodySum;
use tokio::time::{sleep, timeout};

use super::body::{Body, content, draw_size, draw_stall};
use super::history::next_number;
use super::{Phase, is_in, scripts};
use crate::cluster::plan::Load;
use crate::cluster::verdict::{Check, count, require};
use crate::kernel;

/// A follow has no timeout of its own, so one that is never woken would wait for ever.
const PATIENCE: Duration = Duration::from_secs(30);

/// Runs one after another while there are faults.
pub(super) async fn run(client: Client, load: Load) {
    while is_in(Phase::Faults) || is_in(Phase::Lull) {
        rivals_share_a_key(&client, load).await;
        let rests = if is_in(Phase::Lull) { 64 } else { 16 };
        sleep(rests * load.rest.mul_f64(kernel::fraction())).await;
    }
}

/// A second call may take a live upload's key, with other bytes. Each follower must get those of one.
async fn rivals_share_a_key(client: &Client, load: Load) {
    let name = &format!("live-{}", next_number());
    let bodies = [(); 2].map(|()| content(next_number(), 20_000 + draw_size(load.large_share)));
    let put = async |bytes, live, resume| {
        let options =
            PutOptions { key: Some(Key::new("shared")), live, resume, ..Default::default() };
        _ = client.put(scripts::BUCKET, name, Body::trickling(bytes), options).await;
    };
    let rival = async {
        if kernel::chance(0.5) {
            sleep(draw_stall() / 4).await;
            put(bodies[1], kernel::chance(0.5), kernel::chance(0.5)).await;
        }
    };
    let follow = async |()| {
        let (offset, mut got) = (kernel::pick(&[0, 1, 1, 17_000]), Vec::new());
        let read = async {
            let options = FollowOptions { offset: offset as u64, wait: draw_stall() };
            let mut follow = client.follow(scripts::BUCKET, name, options).await?;
            while let Some(chunk) = follow.next().await? {
                got.extend_from_slice(&chunk);
            }
            Result::<_>::Ok(
                follow.info().map(|it| BodySum { size: it.size, checksum: it.checksum }),
            )
        };
        let ending = read.await.map_err(|error| error.kind());
        let is_of = |body: &&[u8]| match ending {
            Ok(saved) => body[offset..] == got && saved == Some(sum(body)),
            Err(kind) => body[offset..].starts_with(&got) && kind != ErrorKind::ChecksumMismatch,
        };
        require!(
            bodies.iter().any(is_of),
            Check::Script,
            "a follower of {name} got other bytes: {ending:?}"
        );
        count(format!("follow: {:?}", ending.map(drop)));
    };
    tokio::join!(put(bodies[0], true, false), rival, join_all([(); 3].map(follow)));
}

/// Writes each piece only when the follower has had the one before. The cluster must be healthy.
pub(super) async fn try_flushes(client: &Client) {
    let (name, bytes) = (&format!("live-{}", next_number()), content(next_number(), 50_000));
    let attempt = async {
        let options = PutOptions { live: true, ..PutOptions::default() };
        let mut upload = client.upload(scripts::BUCKET, name, None, options);
        let options = FollowOptions { wait: PATIENCE, offset: 0 };
        let (mut follow, mut got) =
            (client.follow(scripts::BUCKET, name, options).await?, Vec::new());
        for piece in bytes.chunks(7000) {
            upload.write(piece).await?;
            let end = got.len() + piece.len();
            while got.len() < end
                && let Some(chunk) = follow.next().await?
            {
                got.extend_from_slice(&chunk);
            }
        }
        upload.finish().await?;
        Result::<_>::Ok(follow.next().await?.is_none() && got == bytes)
    };
    let result = timeout(PATIENCE, attempt).await;
    require!(
        matches!(result, Ok(Ok(true))),
        Check::Recovery,
        "a healthy cluster fails a follow: {result:?}"
    );
}

fn sum(bytes: &[u8]) -> BodySum {
    let mut sum = BodySum::default();
    sum.update(bytes);
    sum
}
