//! An upload that stands still leaves a gateway which has lost a race (O-80).
//!
//! It cannot race itself, since it has one source and its key has one checkpoint, and a move costs all that
//! it has sent since that. A slow disk or a full queue stops it too, on any gateway. So it has its gateway
//! tried, with a small call about its name (O-81).

use std::time::Duration;

use keelhaul_model::object::{Trial, request};
use tokio::time::{Instant, sleep};

use super::send::Resumption;
use crate::Client;
use crate::error::Fault;
use crate::exchange::Exchange;
use crate::hedge::{Step, Waiter};
use crate::pool::Way;
use crate::timing::POLL_PERIOD;

/// With this and the trial's own time, an upload leaves within a second.
const DOUBT_AFTER: Duration = Duration::from_millis(250);

const LEFT: &str = "it stood still on a gateway that is in trouble";

/// Waits for something that the gateway owes an upload.
pub(super) async fn unless_stuck<T>(
    (client, upload): (&Client, Resumption<'_>),
    exchange: &Exchange,
    future: impl Future<Output = Result<T, keelhaul_mux::Error>>,
) -> Result<T, Fault> {
    tokio::select! {
        biased;
        result = future => Ok(result?),
        // Lazily boxed, since most waits are over at once.
        () = async { Box::pin(until_stuck(client, upload, exchange)).await } => Err(Fault::Lost(LEFT.into())),
    }
}

async fn until_stuck(client: &Client, upload: Resumption<'_>, exchange: &Exchange) {
    let (pool, gateways) = (client.pool(), std::slice::from_ref(&exchange.gateway));
    let subject = || match upload(None) {
        request::Operation::Put(put) => Trial { bucket: put.bucket, name: put.name },
        _ => Trial::default(),
    };
    let _wait = exchange.delivery.wait(Way::Up);
    let (mut since, mut queued) = (Instant::now(), exchange.stream.queued());
    loop {
        sleep(POLL_PERIOD.max(since.elapsed() / 8)).await;
        let Some(link) = exchange.link() else { continue };
        if std::mem::replace(&mut queued, exchange.stream.queued()) > queued {
            since = Instant::now();
        }
        if since.elapsed() < DOUBT_AFTER || link.trickles() {
            continue;
        }
        let waiter = Waiter { pool, step: Step::Transfer, since, gateways };
        if !link.holds_calls(link.is_busy(DOUBT_AFTER)) {
            pool.doubt(&link, subject);
        } else if !exchange.waits_its_turn(pool)
            && waiter.if_late(|other| (!other.holds_calls(false)).then_some(())).is_some()
        {
            return;
        }
    }
}
