//! A download whose next block is late asks another gateway for the rest, and goes on with whichever
//! brings a block first (O-80). So it is never worse off for having asked.

use std::future::{pending, poll_fn};

use keelhaul_model::object::{GetStart, Trial};
use prost::Message;
use tokio::time::Instant;

use super::inflow::Arrival;
use super::{Download, Fetcher, request_for};
use crate::error::Fault;
use crate::exchange::Exchange;
use crate::hedge::{LEAST_DELAY, Step, Waiter, has_outrun};
use crate::operation::Opening;

impl Download {
    /// The next arrival, which has been [waited for briefly](crate::operation::Operation::wait_briefly).
    pub(super) async fn wait_or_move(&mut self) -> Result<Arrival, Fault> {
        let mut since = Instant::now() - LEAST_DELAY / 2;
        loop {
            let arrival = poll_fn(|cx| self.inflow.poll(cx));
            let (mut rival, start) = tokio::select! {
                biased;
                arrival = self.fetcher.operation.wait("the next bytes", arrival) => return arrival,
                winner = self.overtake(since) => winner,
            };
            // A gateway that has some other object by now is no reason to leave one that has this.
            if self.cursor.resume(&start).is_ok() {
                let took = rival.began.elapsed();
                rival.set_version(Some(self.cursor.object.version));
                self.fetcher.operation.go_on_in(&rival);
                if let Some(outrun) = self.inflow.take() {
                    // New streams go first, so a rival wins wherever bulk takes turns.
                    if let Some(link) = outrun.link().filter(|_| has_outrun(took, since.elapsed()))
                    {
                        let Fetcher { operation, bucket, name } = &self.fetcher;
                        let subject =
                            || Trial { bucket: bucket.to_string(), name: name.to_string() };
                        operation.client.pool().doubt(&link, subject);
                    }
                    outrun.stream.cancel_to_repeat();
                }
                self.inflow.set(rival);
            }
            since = Instant::now();
        }
    }

    /// Gives a stream for the rest that has a block, and its head.
    async fn overtake(&self, mut since: Instant) -> (Exchange, GetStart) {
        let Fetcher { operation, bucket, name } = &self.fetcher;
        let client = &operation.client;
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
        let open = |link: &_| {
            let request = request_for((bucket, name), &self.options_for_rest(), client.is_uncached);
            let frame = operation.frame_for(request, &Opening::without_body(true, is_small));
            self.inflow.with(|it| it.rival(link, &frame))?
        };
        let mut gateways = vec![own];
        loop {
            let waiter = Waiter { pool: client.pool(), step, since, gateways: &gateways };
            let mut rival = waiter.until_late(has_excuse, open).await;
            // Once the head has been taken, this waits for a block.
            if let Ok(Some(head)) = rival.stream.head().await
                && let Ok(start) = GetStart::decode(head)
                && rival.stream.head().await.is_ok()
                && rival.stream.unread() > 0
            {
                rival.begin_body(is_small);
                return (rival, start);
            }
            gateways.push(rival.gateway.clone());
            since = Instant::now();
        }
    }
}
