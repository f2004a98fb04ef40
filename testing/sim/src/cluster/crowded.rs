//! A history in which the gateways' links are narrow and full, the gateways stall, and nothing is broken.
//!
//! Load may slow a transfer, and do nothing else (P5.j). So no call may fail, no upload move, and no chunk be
//! short or repaired. What is large is coded, and a gateway holds only a few seconds of its link.

use std::rc::Rc;
use std::time::Duration;

use futures::future::{join_all, join3};
use keelhaul_client::{Client, GetOptions};
use keelhaul_env::net::TcpStream;
use keelhaul_node::Role;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, sleep};

use super::load::{self, SCRIPTS_BUCKET};
use super::machine::Machine;
use super::network::{Link, network};
use super::operator::Operator;
use super::plan::Crowd;
use super::trace::LINK_DOWN;
use super::verdict::{Check, count, counted, has_counted, require};
use super::world::World;
use crate::kernel::{self, Pid};

/// New transfers begin for so long, and until the first uploads have all been followed by others.
const LASTS: Duration = Duration::from_secs(25);
const CLIENTS: usize = 4;
const SMALL_BYTES: usize = 2000;

/// Beyond the memory that a gateway always allows for intake, it may hold so many seconds of its link.
const HELD_ANYWAY: u64 = 32 << 20;
const HELD_SECONDS: u64 = 5;

/// A large download's head may take so long, which has room for a pause and for a dial.
const HEAD_WITHIN: Duration = Duration::from_secs(5);

/// They leave some of the clients' slots free.
const STORM_UPLOADS: usize = 1600;
const SMALL_WITHIN: Duration = Duration::from_secs(2);

pub(super) const EVENTS: [&str; 6] = [STORM, SMALL, SAVED, READ, PAUSED, CODED];
const SMALL: &str = "crowded: small calls were answered";
const STORM: &str = "crowded: a storm of transfers began";
const SAVED: &str = "crowded: an upload was saved";
const READ: &str = "crowded: a download was read";
const PAUSED: &str = "crowded: a gateway was paused";
const CODED: &str = "crowded: the uploads were coded";

pub(super) async fn play(world: &World, operator: &Operator<'_>) {
    let crowd = world.plan.crowd.expect("such a history has a crowd");
    operator.await_healthy().await;
    load::make_buckets(&operator.client()).await;
    let master = load::save(&operator.client(), crowd.object_bytes).await.expect("a sound cluster");
    let gateways = world.with_role(Some(Role::Gateway));
    if crowd.is_storm {
        return storm(world, &gateways[0]).await;
    }
    for gateway in &gateways {
        *network().link(gateway.ip) = Link::new(crowd.bytes_per_second, Duration::ZERO, 0.0);
    }
    let (clients, end) = (clients(world), Instant::now() + LASTS);
    let (master, bytes) = &master;
    let goes_on = || Instant::now() < end || counted(SAVED) < crowd.uploads as u64;
    let upload = async |client: &Client| {
        while goes_on() {
            let saved = load::save(client, crowd.object_bytes).await;
            require!(saved.is_ok(), Check::Load, "an upload failed: {:?}", saved.err());
            count(SAVED);
        }
    };
    let download = async |client: &Client| {
        while goes_on() {
            let began = Instant::now();
            let download = client.get(SCRIPTS_BUCKET, master, GetOptions::default()).await;
            let took = began.elapsed();
            require!(took <= HEAD_WITHIN, Check::Load, "a download's head took {took:?}");
            let read = async { download?.bytes().await }.await;
            let is_right = read.as_ref().is_ok_and(|it| it == bytes);
            require!(is_right, Check::Load, "a download failed: {:?}", read.err());
            count(READ);
        }
    };
    let small = async {
        while goes_on() {
            load::time_a_round(&clients[0], SMALL_BYTES).await;
            count(SMALL);
            sleep(Duration::from_millis(100)).await;
        }
    };
    let each = |count| clients.iter().cycle().take(count);
    let (up, down) = (each(crowd.uploads).map(upload), each(crowd.downloads).map(download));
    tokio::select! {
        _ = join3(join_all(up), join_all(down), small) => {}
        _ = join_all(gateways.iter().map(|it| stall(it, crowd))) => {}
        _ = join_all(gateways.iter().map(|it| watch_intake(it, crowd, goes_on))) => {}
    }
    gateways.iter().filter_map(|it| it.process()).for_each(|it| it.resume());
    operator.await_healthy().await;
    judge(world, (1 + counted(SAVED)) * crowd.object_bytes as u64, counted(SMALL)).await;
}

fn clients(world: &World) -> Vec<Client> {
    let config = |number| world.client_config(load::TENANT, format!("crowd-{number}"));
    Vec::from_iter((0..CLIENTS).map(|it| Client::new(config(it)).expect("the config is valid")))
}

/// Many transfers begin at once, as after a reconnect, at a distant `gateway` that is stopped for half of the time.
/// They move next to nothing, and small calls must not wait behind them (P6).
async fn storm(world: &World, gateway: &Machine) {
    network().link(gateway.ip).delay = Duration::from_millis(12);
    let (clients, process) = (clients(world), gateway.process().expect("it runs"));
    let stalls = async {
        loop {
            for step in [Pid::pause, Pid::resume] {
                step(process);
                sleep(Duration::from_millis(20).mul_f64(kernel::fraction())).await;
            }
        }
    };
    let end = Instant::now() + LASTS;
    let small = async |client| {
        while Instant::now() < end {
            let [put, get, _] = load::time_a_round(client, SMALL_BYTES).await;
            require!(
                put.max(get) <= SMALL_WITHIN,
                Check::Load,
                "a put took {put:?}, and a get {get:?}"
            );
            count(SMALL);
        }
    };
    let transfers = async {
        sleep(LASTS / 3).await;
        count(STORM);
        join_all(clients.iter().cycle().take(STORM_UPLOADS).map(load::begin_and_rest)).await;
    };
    tokio::select! {
        _ = join_all(clients.iter().cycle().take(16 * CLIENTS).map(small)) => {}
        () = transfers => require!(false, Check::Load, "the resting uploads have failed"),
        () = stalls => {}
    }
}

/// Never returns. Most stalls are a busy host's, and now and then one outlasts a ping's time.
async fn stall(gateway: &Machine, crowd: Crowd) {
    let process = gateway.process().expect("it runs");
    loop {
        sleep(Duration::from_millis(200).mul_f64(kernel::fraction())).await;
        let is_long = kernel::chance(0.04);
        process.pause();
        sleep(if is_long { crowd.long_pause } else { Duration::from_millis(20) }).await;
        process.resume();
        if is_long {
            count(PAUSED);
            sleep(crowd.long_pause).await;
        }
    }
}

/// Never returns. The first windows are given before anything is known of the link, so it looks only at the end.
async fn watch_intake(gateway: &Machine, crowd: Crowd, goes_on: impl Fn() -> bool) {
    while goes_on() {
        sleep(Duration::from_millis(100)).await;
    }
    let held = gateway.memory().expect("it runs").held;
    let most = HELD_ANYWAY + HELD_SECONDS * crowd.bytes_per_second;
    require!(
        held <= most || crowd.downloads > 0,
        Check::Load,
        "{} holds {held} bytes",
        gateway.name
    );
    std::future::pending().await
}

async fn judge(world: &World, size: u64, rounds: u64) {
    let pages =
        async |role| join_all(world.with_role(Some(role)).iter().map(metrics)).await.concat();
    let (gateways, keepers) = (pages(Role::Gateway).await, pages(Role::Keeper).await);
    let storage = pages(Role::Storage).await;
    let harms = [
        (&gateways, "request_failures_total"),
        (&gateways, "replicas_left_behind_total"),
        (&gateways, "short_chunks_total"),
        (&keepers, "keeper_repaired_chunks_total"),
        (&storage, "storage_fetched_bytes_total"),
    ];
    for (page, name) in harms {
        require!(total(page, name) == 0, Check::Load, "{name} is {}", total(page, name));
    }
    require!(!has_counted(LINK_DOWN), Check::Load, "a link went down");

    // An upload that moves sends its bytes again. A small put may have a rival.
    let (uploaded, small) =
        (total(&gateways, "uploaded_bytes_total"), 2 * rounds * SMALL_BYTES as u64);
    require!(
        uploaded <= size + small,
        Check::Load,
        "{uploaded} bytes were uploaded, to save {size}"
    );
    if world.plan.size.storage_nodes >= 7 {
        let coded = total(&gateways, "coded_bytes_total");
        let causes =
            ["stalled_stripes_total", "uncoded_bursts_total"].map(|it| (it, total(&gateways, it)));
        require!(coded == size, Check::Load, "{coded} bytes were coded, of {size}: {causes:?}");
        count(CODED);
    }
}

async fn metrics(machine: &Rc<Machine>) -> String {
    let address = machine.metrics_address().to_string();
    let (mut socket, mut page) =
        (TcpStream::connect(&address).await.expect("it listens"), String::new());
    socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await.expect("it reads");
    socket.read_to_string(&mut page).await.expect("it answers");
    page
}

/// Over all the nodes whose `pages` these are.
fn total(pages: &str, name: &str) -> u64 {
    let prefix = format!("keelhaul_{name} ");
    let values = Vec::from_iter(pages.lines().filter_map(|line| line.strip_prefix(&prefix)));
    assert!(!values.is_empty(), "there is no {name}");
    values.iter().map(|it| it.parse::<u64>().expect("a counter")).sum()
}
