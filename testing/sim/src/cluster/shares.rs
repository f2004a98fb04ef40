//! A history in which many clients share a few gateways, one of which can carry only half of its share.
//!
//! Enough connections must leave it that all transfers keep their pace, and not so many that it is idle. They must
//! seldom move again, and return once it has mended. While all gateways are as slow, they must stay.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::future::join_all;
use keelhaul_client::{Attempt, AttemptOutcome, Client, Config, GetOptions, Observer};
use keelhaul_node::Role;
use tokio::time::{Instant, sleep, sleep_until};

use super::load::{self, SCRIPTS_BUCKET};
use super::network::{Link, network};
use super::operator::Operator;
use super::verdict::{Check, count, require};
use super::world::World;
use crate::kernel;

pub(super) const GATEWAYS: usize = 5;
const CLIENTS: usize = 15;
const CONNECTIONS: usize = 4;
const SHARE: usize = CLIENTS * CONNECTIONS / GATEWAYS;

/// Each connection has so many downloads and an upload. They leave it few slots, as a farm's do.
const DOWNLOADS: usize = 12;
pub(super) const SLOTS: u32 = DOWNLOADS as u32 + 2;
const DOWNLOAD_BYTES: usize = 600_000;
const BYTES_PER_SECOND: f64 = 24_000.0;
const UPLOAD_BYTES: usize = 300_000;
const UPLOAD_EVERY: Duration = Duration::from_secs(30);

/// The bytes a second of a link that carries about half of a gateway's share.
const NARROW: u64 = 2_800_000;

pub(super) const EVENTS: [&str; 1] = [RELIEVED];
const RELIEVED: &str = "shares: a slow gateway was relieved";

/// What all the clients have done.
#[derive(Default)]
struct Log {
    /// By client and connection.
    gateways: BTreeMap<(usize, usize), String>,
    moves: usize,
    restarted_uploads: usize,
}

struct Watcher(usize, Arc<Mutex<Log>>);

impl Observer for Watcher {
    fn connected(&self, connection: usize, gateway: &str) {
        let log = &mut *self.1.lock().expect("nothing panics");
        let former = log.gateways.insert((self.0, connection), gateway.to_owned());
        log.moves += usize::from(former.is_some());
    }

    fn attempt_ended(&self, attempt: &Attempt) {
        let is_in_vain = attempt.bytes_sent > 0 && attempt.outcome != AttemptOutcome::Success;
        self.1.lock().expect("nothing panics").restarted_uploads += usize::from(is_in_vain);
    }
}

/// What a stretch of the history has shown.
#[derive(Debug)]
struct Stretch {
    /// The fewest connections that the first gateway has had, their mean, and the most of any other.
    fewest: usize,
    mean: usize,
    most_elsewhere: usize,
    moves: usize,
    /// The share of their pace that the downloads have kept.
    pace: f64,
}

pub(super) async fn play(world: &World, operator: &Operator<'_>) {
    operator.await_healthy().await;
    load::make_buckets(&operator.client()).await;
    let (name, bytes) = &load::save(&operator.client(), DOWNLOAD_BYTES).await.expect("all is well");
    let (log, read) = (Arc::<Mutex<Log>>::default(), &Cell::new(0));
    let mut connections = Vec::new();
    for number in 0..CLIENTS {
        let config = world.client_config(load::TENANT, format!("sharer-{number}"));
        let client = Client::builder(Config { connections: CONNECTIONS, ..config });
        let client = client.observer(Arc::new(Watcher(number, log.clone()))).build();
        let client = client.expect("the config is valid").with_read_ahead(64 << 10);
        client.ready().await.expect("all is well");
        connections.extend((0..CONNECTIONS).map(|it| client.on_connection(it)));
    }
    let download = async |client: &Client| {
        // They begin at different places, so as not to end together.
        let mut length = (DOWNLOAD_BYTES as f64 * kernel::fraction()) as usize;
        loop {
            let result = read_at_leisure(client, name, &bytes[..length], read).await;
            require!(result.is_ok(), Check::Load, "a download failed: {result:?}");
            length = DOWNLOAD_BYTES;
        }
    };
    let upload = async |client: &Client| {
        loop {
            sleep(UPLOAD_EVERY.mul_f64(2.0 * kernel::fraction())).await;
            let saved = load::save(client, UPLOAD_BYTES).await;
            require!(saved.is_ok(), Check::Load, "an upload failed: {:?}", saved.err());
        }
    };
    let downloads = connections.iter().cycle().take(DOWNLOADS * connections.len());
    tokio::select! {
        _ = join_all(downloads.map(download)) => {}
        _ = join_all(connections.iter().map(upload)) => {}
        () = judge(world, &log, read) => {}
    }
}

/// It never makes up for lost time.
async fn read_at_leisure(
    client: &Client,
    name: &str,
    mut expected: &[u8],
    read: &Cell<usize>,
) -> keelhaul_client::Result<()> {
    let mut download = client.get(SCRIPTS_BUCKET, name, GetOptions::default()).await?;
    let mut asked_at = Instant::now();
    while !expected.is_empty() {
        let chunk = download.next().await?.expect("the object is as long");
        let length = chunk.len().min(expected.len());
        require!(chunk[..length] == expected[..length], Check::NoLoss, "{name} has other bytes");
        drop(chunk);
        expected = &expected[length..];
        read.update(|it| it + length);
        sleep_until(asked_at + Duration::from_secs_f64(length as f64 / BYTES_PER_SECOND)).await;
        asked_at = Instant::now();
    }
    Ok(())
}

async fn judge(world: &World, log: &Mutex<Log>, read: &Cell<usize>) {
    let gateways = world.with_role(Some(Role::Gateway));
    let narrow = |count: usize| {
        for (index, gateway) in gateways.iter().enumerate() {
            let narrow = (index < count).then(|| Link::new(NARROW, Duration::ZERO, 0.0));
            *network().link(gateway.ip) = narrow.unwrap_or_default();
        }
    };
    let log = || log.lock().expect("nothing panics");
    let watch = async |seconds: usize| {
        let (moves, bytes) = (log().moves, read.get());
        let (mut fewest, mut sum, mut most_elsewhere) = (usize::MAX, 0, 0);
        for _ in 0..seconds {
            sleep(Duration::from_secs(1)).await;
            let at = |name: &str| log().gateways.values().filter(|it| *it == name).count();
            let counts = Vec::from_iter(gateways.iter().map(|it| at(it.name)));
            (fewest, sum) = (fewest.min(counts[0]), sum + counts[0]);
            most_elsewhere = counts[1..].iter().copied().fold(most_elsewhere, usize::max);
        }
        let wanted = (seconds * CLIENTS * CONNECTIONS * DOWNLOADS) as f64 * BYTES_PER_SECOND;
        let (moves, pace) = (log().moves - moves, (read.get() - bytes) as f64 / wanted);
        let stretch = Stretch { fewest, mean: sum / seconds, most_elsewhere, moves, pace };
        tracing::info!(seconds, ?stretch, "the gateways' shares");
        stretch
    };
    let check = |stretch: Stretch, holds: fn(&Stretch) -> bool, when: &str| {
        require!(holds(&stretch), Check::Load, "{when}: {stretch:?}");
    };

    watch(10).await;
    narrow(GATEWAYS);
    check(watch(20).await, |it| it.moves <= SHARE, "while all gateways were slow");
    narrow(1);
    watch(20).await;
    let is_settled = |it: &Stretch| {
        let is_shared = (SHARE / 6..=SHARE * 3 / 4).contains(&it.mean);
        is_shared
            && it.most_elsewhere <= SHARE * 5 / 3
            && it.moves <= 5 * SHARE / 2
            && it.pace > 0.95
    };
    check(watch(60).await, is_settled, "while one was slow");
    count(RELIEVED);
    narrow(0);
    watch(70).await;
    // Four gateways deal the assignments out, each by itself.
    check(watch(2).await, |it| it.moves == 0 && it.fewest + 4 >= SHARE, "after it had mended");
    let restarted = log().restarted_uploads;
    // Of about 350. One leaves if its connection is still, and a trial has had no answer for 450 ms (O-81).
    require!(restarted <= SHARE / 2, Check::Load, "{restarted} uploads began again");
}
