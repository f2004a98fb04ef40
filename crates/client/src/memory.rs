//! How a client's streams share its memory, and when they should give some back (P5.d).

use std::time::Duration;

use keelhaul_mux::{Account, Budget, Quota};
use tokio::time::{sleep, timeout};

use crate::timing::POLL_PERIOD;

/// Uploads that keep what they have sent are a tenant of the budget, and so are those that wait for
/// their sources. However many there are of one kind, the other kind and all other streams have room.
const PIPES: &str = "pipes";
const SLOW_UPLOADS: &str = "slow uploads";

/// Lets slow uploads have half of the budget. An eighth of a quota is kept for small requests.
pub(crate) fn limit_slow_uploads(budget: &Budget) {
    let quota = Quota { memory: Some(budget.usage().limit / 7 * 4), ..Quota::default() };
    budget.set_quotas([(SLOW_UPLOADS.to_owned(), quota)].into());
}

/// A backlog needs far more than a stream's share, or its checkpoints would be tiny.
pub(crate) fn pipe_account(budget: &Budget) -> Account {
    budget.account(PIPES)
}

pub(crate) fn slow_upload_account(budget: &Budget) -> Account {
    budget.account(SLOW_UPLOADS)
}

/// Resolves at a shortage, or after `time` if there is one.
pub(crate) async fn shortage_or(budget: &Budget, time: Option<Duration>) {
    match time {
        Some(time) => _ = timeout(time, shortage(budget)).await,
        None => shortage(budget).await,
    }
}

/// Resolves when some stream lacks memory that others hold.
async fn shortage(budget: &Budget) {
    loop {
        budget.pressure().await;
        // A fast stream that has reached its own share is refused too, with memory to spare.
        let usage = budget.usage();
        if usage.overhead + usage.granted + usage.held >= usage.limit / 4 {
            return;
        }
        sleep(POLL_PERIOD).await;
    }
}
