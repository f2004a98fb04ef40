//! The two ways in which a member can know that its disk is not an old copy.
//!
//! - Its last run was in this process, and the log still has as many writes as that run synced.
//! - It is one of three, and when it last stopped it left a random *pledge* in its log and with one
//!   other member. That member gives it back once, and forgets it if it hears that a later run has
//!   started. Every run needs either the pledge or a reply from that member before it may promise
//!   anything. So if the pledge is still there, nothing has been promised since it was written.
//!
//! A crash leaves no pledge, and nothing else can tell the disk of a machine that has crashed from
//! an earlier copy of it.

use std::time::Duration;

use keelhaul_catalog::transport::remote::protocol::{Operation, Request};
use tokio::time::timeout;

use super::peers::Purpose;
use super::{Run, blocking};
use crate::engine::{Engine, Log, Pledge};
use crate::member::MemberId;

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
