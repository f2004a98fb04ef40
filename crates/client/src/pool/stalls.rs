//! Takes small operations from a gateway that has stopped, long before the monitor would.
//!
//! It runs only while some are outstanding, and pings only when one of them waits on a connection that has
//! gone quiet. So it costs an idle client nothing, and a healthy gateway no frame.

use std::sync::Arc;
use std::time::Duration;

use keelhaul_mux::Repeatable;
use tokio::time::{Instant, sleep};

use super::link::Status;
use super::{Link, Pool};
use crate::timing::POLL_PERIOD;

const CHECK_EVERY: Duration = Duration::from_millis(25);

/// A gateway has *stalled* when a ping has gone unanswered for a [`POLL_PERIOD`], and for so many times the
/// connection's slack. On a long link that outlasts a lost packet. Less repeats more operations in vain.
const TIMES_THE_SLACK: u32 = 4;

pub(super) async fn run(pool: Arc<Pool>) {
    loop {
        pool.small_began.notified().await;
        loop {
            let asleep_at = Instant::now();
            sleep(CHECK_EVERY).await;
            // After a pause of this process, answers may be waiting unread.
            if asleep_at.elapsed() < 2 * CHECK_EVERY && !check(&pool) {
                break;
            }
        }
    }
}

/// One pause of a gateway raises its connection's own slack for seconds. A queue or a loss on the way would
/// raise that of the pool's others too.
fn slack(Link { connection, .. }: &Link, least_in_pool: Duration) -> Duration {
    let bound = connection.best_round_trip().map(|best| least_in_pool + 4 * best);
    connection.slack().min(bound.unwrap_or(Duration::MAX))
}

/// Says whether any small operation is outstanding.
fn check(pool: &Pool) -> bool {
    let links = &pool.all_links();
    let busy = || links.iter().filter(|link| link.load.outstanding() > 0);
    let least_slack = links.iter().map(|link| link.connection.slack()).min().unwrap_or_default();
    let is_any_late = busy().any(|link| link.connection.silence() > slack(link, least_slack));
    for link in links {
        let Link { connection, load, address, .. } = &**link;
        let slack = slack(link, least_slack);
        // The others are pinged to show that the trouble is not at this end.
        if (is_any_late || load.outstanding() > 0)
            && connection.unheard_for() >= CHECK_EVERY + slack
        {
            connection.ping();
        }
        let (silence, slack) = (connection.silence(), TIMES_THE_SLACK * slack);
        // One that is still ejected for some earlier trouble is better than one that has stopped.
        let answers = |other: &Arc<Link>| {
            other.address != *address
                && other.status() <= Status::Slow
                && other.connection.is_usable()
                && other.connection.unheard_for() < silence / 2
        };
        if silence <= slack {
            continue;
        } else if links.iter().any(answers) {
            load.record(silence, Instant::now());
            if silence >= POLL_PERIOD + slack {
                pool.set_status(link, link.status().max(Status::Stalled));
                connection.give_up(Repeatable::Small);
            }
        } else if load.outstanding() > 0 && silence >= POLL_PERIOD / 2 + slack {
            pool.look_for_better(link);
        }
    }
    busy().next().is_some()
}
