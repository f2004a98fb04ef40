//! How the [`crew`](crate::jobs::crew) shares the scan of one kind of record.

use std::time::Duration;

use tokio::time::Instant;

use super::pass::Pass;
use crate::Keeper;
use crate::jobs::crew::{AuditWork, Outcome, Part, Shared, Work};

impl Shared for Pass<'_> {
    const STINT: Duration = Duration::from_secs(2);

    fn work(&self) -> Work {
        let (sieve, follows_event) = (self.sieve.clone(), self.follows_event);
        Work::Audit(AuditWork { kinds_done: self.kinds_done(), sieve, follows_event })
    }

    async fn work_on(&self, parts: Vec<Part>, until: Option<Instant>) -> Vec<Part> {
        self.audit(parts, until).await
    }

    /// The findings come first, since a place is saved only while there are none.
    fn take_in(&self, leased: &[Part], outcome: &Outcome) {
        self.findings.lost.take_in(&outcome.lost);
        self.findings.unreachable.take_in(&outcome.unreachable);
        self.count(outcome.checked_chunks);
        let rest = |number| outcome.left.iter().find(|it| it.number == number).map(Part::cursor);
        self.move_on(leased.iter().map(|it| (it.number, rest(it.number))));
        self.keeper.audit_progress.put_off();
    }
}

/// Does a stint of the leader's pass.
pub(in crate::jobs) async fn help(
    keeper: &Keeper,
    work: AuditWork,
    parts: Vec<Part>,
    until: Instant,
) -> Outcome {
    let pass = Pass::leased(keeper, work, &parts);
    Outcome {
        left: pass.audit(parts, Some(until)).await,
        checked_chunks: pass.checked_chunks(),
        lost: pass.findings.lost.found(),
        unreachable: pass.findings.unreachable.found(),
        ..Outcome::default()
    }
}
