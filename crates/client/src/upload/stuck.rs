//! An upload that stands still leaves a gateway which is known to be in trouble (O-80).
//!
//! It cannot race, since it has one source and its key has one checkpoint, and a move costs all that it
//! has sent since that. A slow disk or a full queue stops it too, on any gateway. So it needs a second
//! witness: a call that another gateway has outrun, or the gateway's own word.

use tokio::time::{Instant, sleep};

use crate::Client;
use crate::error::Fault;
use crate::exchange::Exchange;
use crate::hedge::{Step, Waiter};
use crate::timing::ANSWER_TIME;

const LEFT: &str = "it stood still on a gateway that is in trouble";

/// Waits for something that the gateway owes an upload.
pub(super) async fn unless_stuck<T>(
    client: &Client,
    exchange: &Exchange,
    future: impl Future<Output = Result<T, keelhaul_mux::Error>>,
) -> Result<T, Fault> {
    tokio::select! {
        biased;
        result = future => Ok(result?),
        // Lazily boxed, since most waits are over at once.
        () = async { Box::pin(until_stuck(client, exchange)).await } => Err(Fault::Lost(LEFT.into())),
    }
}

async fn until_stuck(client: &Client, exchange: &Exchange) {
    let gateways = std::slice::from_ref(&exchange.gateway);
    loop {
        let (since, queued) = (Instant::now(), exchange.stream.queued());
        sleep(ANSWER_TIME).await;
        let has_moved = || exchange.stream.queued() < queued;
        let is_in_trouble = || exchange.link().is_some_and(|link| link.is_in_trouble());
        let has_excuse = || !is_in_trouble() || exchange.waits_its_turn(client.pool());
        let waiter = Waiter { pool: client.pool(), step: Step::Transfer, since, gateways };
        if !has_moved()
            && is_in_trouble()
            && waiter.until_late(has_excuse, |it| (!it.is_in_trouble()).then(|| !has_moved())).await
        {
            return;
        }
    }
}
