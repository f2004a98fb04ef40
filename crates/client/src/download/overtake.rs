//! A download whose next block is late asks another gateway for the rest, and goes on with whichever
//! brings a block first (O-80). So it is never worse off for having asked.

use std::future::pending;
use std::sync::Arc;

use keelhaul_model::object::{GetStart, Trial};
use prost::Message;
use tokio::time::{Instant, timeout};

use super::inflow::Arrival;
use super::{Download, Fetcher, request_for};
use crate::error::Fault;
use crate::exchange::Exchange;
use crate::hedge::{LEAST_DELAY, Step, Waiter, has_outrun};
use crate::operation::Opening;
use crate::pool::Link;
use crate::timing::ANSWER_TIME;

impl Download {
    /// The next arrival, which has been [waited for briefly](crate::operation::Operation::wait_briefly).
    pub(super) async fn wait_or_move(&mut self) -> Result<Arrival, Fault> {
        let mut since = Instant::now() - LEAST_DELAY / 2;
        if let Some(winner) = self.ask_relief().await {
            self.go_on_in(winner);
            since = Instant::now();
        }
        loop {
            let winner = tokio::select! {
                biased;
                arrival = self.fetcher.operation.wait("the next bytes", self.inflow.next()) => return arrival,
                winner = self.overtake(since) => winner,
            };
            // New streams go first, so a rival wins wherever bulk takes turns.
            let is_by_far = has_outrun(winner.0.began.elapsed(), since.elapsed());
            if let Some(link) = self.go_on_in(winner).filter(|_| is_by_far) {
                let Fetcher { operation, bucket, name } = &self.fetcher;
                let subject = || Trial { bucket: bucket.to_string(), name: name.to_string() };
                operation.client.pool().doubt(&link, subject);
            }
            since = Instant::now();
        }
    }

    /// Gives the connection that it has left.
    fn go_on_in(&mut self, (mut rival, start): (Exchange, GetStart)) -> Option<Arc<Link>> {
        // A gateway that has some other object by now is no reason to leave one that has this.
        self.cursor.resume(&start).ok()?;
        rival.set_version(Some(self.cursor.object.version));
        self.fetcher.operation.go_on_in(&rival);
        let outrun = self.inflow.take();
        self.inflow.set(rival);
        outrun.inspect(|it| it.stream.cancel_to_repeat())?.link()
    }

    /// If its connection has been relieved, asks the new one. That is done once, and is no race, which a
    /// gateway that is only a little slow would win again and again.
    async fn ask_relief(&mut self) -> Option<(Exchange, GetStart)> {
        let operation = &self.fetcher.operation;
        let own = self.inflow.with(Exchange::link)?.filter(|_| !self.has_asked_relief)?;
        let rival = self.rival(&operation.client.pool().relief_of(&own)?)?;
        self.has_asked_relief = true;
        let winner =
            timeout((operation.clock().left() / 2).min(2 * ANSWER_TIME), begun(rival)).await;
        self.has_asked_relief = !matches!(winner, Ok(Some(_)));
        winner.ok()?
    }

    /// Gives a stream for the rest that has a block, and its head.
    async fn overtake(&self, mut since: Instant) -> (Exchange, GetStart) {
        let client = &self.fetcher.operation.client;
        let Some((own, is_small)) = self.inflow.with(|it| (it.gateway.clone(), it.is_small)) else {
            return pending().await;
        };
        let step = if is_small { Step::Read } else { Step::Transfer };
        // With no credit, it is waiting for this client's memory.
        let has_excuse = || {
            let excuse =
                |it: &Exchange| it.stream.peer_credit() == 0 || it.waits_its_turn(client.pool());
            self.inflow.with(excuse).unwrap_or(true)
        };
        let mut gateways = vec![own];
        loop {
            let waiter = Waiter { pool: client.pool(), step, since, gateways: &gateways };
            let rival = waiter.until_late(has_excuse, |link| self.rival(link)).await;
            gateways.push(rival.gateway.clone());
            if let Some(winner) = begun(rival).await {
                return winner;
            }
            since = Instant::now();
        }
    }

    /// Asks for the rest, if `link` has a slot at once.
    fn rival(&self, link: &Arc<Link>) -> Option<Exchange> {
        let Fetcher { operation, bucket, name } = &self.fetcher;
        let options = self.options_for_rest();
        let request = request_for((bucket, name), &options, operation.client.is_uncached);
        let opening = Opening::without_body(true, self.inflow.with(|it| it.is_small)?);
        let frame = operation.frame_for(request, &opening);
        self.inflow.with(|it| it.rival(link, &frame))?
    }
}

/// Gives `rival` back with its head, once it has a block.
async fn begun(mut rival: Exchange) -> Option<(Exchange, GetStart)> {
    let start = GetStart::decode(rival.stream.head().await.ok()??).ok()?;
    // Once the head has been taken, this waits for a block.
    rival.stream.head().await.ok().filter(|_| rival.stream.unread() > 0)?;
    rival.begin_body(rival.is_small);
    Some((rival, start))
}
