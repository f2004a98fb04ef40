//! Counts the blocks that leave as an upload's progress.

use std::pin::pin;

use keelhaul_model::BLOCK_SIZE;
use keelhaul_mux::ClientStream;
use tokio::time::{Instant, timeout_at};

use crate::error::Fault;
use crate::operation::timed_out;
use crate::retry::Retry;
use crate::timing::ANSWER_TIME;

pub(super) struct Outflow<'a> {
    pub(super) retry: &'a mut Retry,
    pub(super) stream: &'a ClientStream,
    /// The body has been handed to the stream up to here.
    pub(super) queued_to: u64,
    /// The furthest that it has left, in any attempt.
    pub(super) gone: &'a mut u64,
}

impl Outflow<'_> {
    /// Waits for something that the gateway owes us. On a slow link, the queue may take longer than
    /// the timeout to drain, so this looks at it now and then.
    pub(super) async fn wait<T, E: Into<Fault>>(
        &mut self,
        what: &'static str,
        future: impl Future<Output = Result<T, E>>,
    ) -> Result<T, Fault> {
        let (mut future, mut since) = (pin!(future), Instant::now());
        let mut queued = self.look(0, &mut since);
        loop {
            let limit = self.retry.limit();
            let until = if queued > 0 { limit.min(Instant::now() + ANSWER_TIME) } else { limit };
            let result =
                timeout_at(until, &mut future).await.ok().transpose().map_err(Into::into)?;
            if queued > 0 {
                queued = self.look(queued, &mut since);
            }
            match result {
                Some(value) => {
                    // Credit may come before the next block leaves, and shows as well that they move.
                    if queued > 0 {
                        self.retry.catch_up(since);
                    }
                    return Ok(value);
                }
                None if Instant::now() >= self.retry.limit() => return Err(timed_out(what).into()),
                None => {}
            }
        }
    }

    /// Credits what has left `since` so many blocks were `queued`, of this stream's or of those that
    /// it waits behind. Says how many are queued now.
    fn look(&mut self, queued: u32, since: &mut Instant) -> u32 {
        let now_queued = self.stream.queued();
        let gone = self.queued_to.saturating_sub(u64::from(now_queued) * BLOCK_SIZE as u64);
        if gone > *self.gone {
            *self.gone = gone;
            self.retry.progress();
        } else if now_queued < queued || self.stream.place().moved_at() > Some(*since) {
            self.retry.catch_up(*since);
        } else {
            return now_queued;
        }
        *since = Instant::now();
        now_queued
    }
}
