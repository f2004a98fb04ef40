//! The three ways in which a member can know that its disk is not an old copy.
//!
//! - Its last run was in this process, and the log still has as many writes as that run synced.
//! - It is one of three, and when it last stopped it left a random *pledge* in its log and with one
//!   other member. That member gives it back once, and forgets it if it hears that a later run has
//!   started. Every run needs either the pledge or a reply from that member before it may promise
//!   anything. So if the pledge is still there, nothing has been promised since it was written.
//! - It is one of three, and its process has crashed. That run left its number in the log, and the count
//!   of its writes in the machine's memory. A later run has either removed that count, or needed both
//!   other members. And one of those says that it has heard of none, and that the counts in
//!   that memory are not from [a snapshot](super::tally) of it.
//!
//! A machine that loses power leaves none of these, and its disk cannot be told from an earlier copy.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use keelhaul_catalog::transport::remote::protocol::{Operation, Request, Runs};
use tokio::time::{sleep, timeout};

use super::peers::Purpose;
use super::{Event, Run, blocking};
use crate::engine::{Engine, LiveCounts, Log, Pledge};
use crate::member::{DiskError, MemberId};
use crate::timers::RETRY_AFTER;

/// The holder of the third kind of pledge. No member has this number.
const MACHINE: u64 = 0;

/// For a log that has all that its member has ever promised.
pub(super) fn leave_with_machine(log: &impl Log, run: u64) -> Result<(), DiskError> {
    log.keep_pledge(Pledge { holder: MACHINE, token: run })
}

/// The run that has crashed, if the log has all its writes.
fn crashed_run(log: &impl Log) -> Option<(u64, LiveCounts)> {
    let run = log.pledge().filter(|it| it.holder == MACHINE).map(|it| it.token);
    run.zip(log.take_live_counts(run)).filter(|(_, counts)| log.count() >= counts.writes)
}

impl<E: Engine> Run<E> {
    /// For a member that has forgotten nothing, and whose driver has ended.
    pub(super) async fn leave_pledge(&self) {
        // In a shard of five, a run can do without any one member.
        for holder in self.server.settings.peers().filter(|_| self.server.settings.size == 3) {
            let (token, log) = (rand::random(), self.log.clone());
            // It is written only once the holder has it, so it cannot arrive there after a later run.
            if self.ask(holder, Operation::KeepPledge(token)).await {
                let pledge = Pledge { holder: holder.0, token };
                let _ = timeout(self.patience(), blocking(move || log.keep_pledge(pledge))).await;
                return;
            }
        }
    }

    /// Must come before this run says anything else, since that would void the pledge.
    pub(super) async fn redeem_pledge(&self) -> bool {
        let Some(Pledge { holder, token }) = self.log.pledge() else { return false };
        let holder = self.server.settings.peers().find(|id| id.0 == holder);
        let Some(holder) = holder else { return false };
        self.ask(holder, Operation::RedeemPledge(token)).await
    }

    /// Begins this run's counts, and gives the run that has crashed. Must come before any link or write.
    pub(super) fn take_over_machine(&self) -> Option<u64> {
        let crashed = crashed_run(&self.log);
        if self.server.settings.size == 3
            && let Err(error) = self.log.keep_live_counts(self.tallies.own_run())
        {
            tracing::warn!(%error, "cannot use /dev/shm, so after a crash this member will need both others");
        }
        let (run, counts) = crashed?;
        self.tallies.go_on_from(counts.received);
        Some(run)
    }

    /// Asks the others whether any run has come since the `earlier` one, for as long as that matters.
    pub(super) async fn succeed(self: Arc<Self>, earlier: u64) {
        let runs = Runs { earlier, present: self.tallies.own_run() };
        while self.status.read().waiting.is_some() {
            sleep(RETRY_AFTER).await;
            let ask = |peer| self.ask(peer, Operation::AreSuccessive(runs));
            let answers = FuturesUnordered::from_iter(self.server.settings.peers().map(ask));
            if answers.any(std::future::ready).await {
                return self.tell(Event::DiskIsCurrent).await;
            }
        }
    }

    /// A holder that takes longer delays a stop or a start by this much, and then counts as absent.
    fn patience(&self) -> Duration {
        2 * self.server.settings.election_timeout
    }

    async fn ask(&self, holder: MemberId, operation: Operation) -> bool {
        let request = Request { operation: Some(operation), ..Request::default() };
        let exchange = async {
            let connection = self.dial(&self.member(holder), Purpose::Errand).await.ok()?;
            request.send(&connection).await.ok().filter(|response| !response.answers.is_empty())
        };
        matches!(timeout(self.patience(), exchange).await, Ok(Some(_)))
    }
}
