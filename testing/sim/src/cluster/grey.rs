//! A history in which one gateway after another half works, and nothing else is wrong (O-80).
//!
//! The usual load has its writes raced, and the losers arrive when the fault is mended, after later writes of
//! the same names. Beside it the operator's calls are timed.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use keelhaul_client::{Client, Config};
use keelhaul_node::Role;
use tokio::time::sleep;

use super::faults::{Kind, inflict};
use super::load::{self, Application, Phase};
use super::machine::Program;
use super::operator::Operator;
use super::verdict::{Check, count, require};
use super::world::World;
use crate::kernel;

const FAULT_LASTS: Duration = Duration::from_secs(2);
/// Until a connection has sent again what was dropped in that time.
const MENDING: Duration = Duration::from_secs(3);

/// The size of an object, the rest between two, and the longest that a call may take.
const SMALL: (usize, Duration, Duration) =
    (5000, Duration::from_millis(400), Duration::from_millis(250));
/// It moves within a second, and then has all its bytes to send again.
const BULK: (usize, Duration, Duration) =
    (300_000, Duration::from_millis(1500), Duration::from_millis(1200));

const BULK_IS_LATE: Duration = Duration::from_millis(500);
const UPLOAD_MOVED: &str = "an upload has moved in time";

pub(super) async fn play(world: &World, operator: &Operator<'_>) {
    operator.await_healthy().await;
    load::make_buckets(&operator.client()).await;
    for number in 0..world.plan.load.clients {
        let config = world.client_config(load::TENANT, format!("client-{number}"));
        world.add_client(Program::Client(Application::new(number, config, &world.plan).into()));
    }
    let fault = &Cell::new(None);
    let time = async |(number, (size, rest, most)): (usize, (usize, Duration, Duration))| {
        // Each has a client of its own, so that an upload has no call beside it to meet the fault first.
        let config = world.client_config(load::TENANT, format!("timed-{number}"));
        let client = Client::new(Config { connections: 3, ..config }).expect("the config is valid");
        loop {
            sleep(rest.mul_f64(kernel::fraction())).await;
            let took = load::time_a_round(&client.on_connection(number), size).await;
            let ([put, get, delete], fault) = (took, fault.get());
            let is_prompt = put <= most && get <= most && delete <= SMALL.2;
            require!(is_prompt, Check::Promptness, "{size} bytes took {took:?}, after {fault:?}");
            if size == BULK.0 && put >= BULK_IS_LATE {
                count(UPLOAD_MOVED);
            }
        }
    };
    let faults = async {
        for kind in Kind::GREY.into_iter().chain([Kind::Pause, Kind::Mute]) {
            sleep(MENDING).await;
            fault.set(Some(kind));
            let victim = kernel::pick(&world.with_role(Some(Role::Gateway)));
            inflict(world, kind, &victim, FAULT_LASTS).await;
        }
        sleep(MENDING).await;
    };
    tokio::select! {
        _ = join_all([SMALL, SMALL, SMALL, BULK, BULK, BULK].into_iter().enumerate().map(time)) => {}
        () = faults => {}
    }

    load::enter(Phase::Ending);
    while load::unfinished_call().is_some() {
        sleep(MENDING).await;
    }
    for _ in 0..2 {
        load::read_back(&operator.client()).await;
    }
    load::judge(&world.credentials.path("history.jsonl"));
}
