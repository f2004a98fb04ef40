//! Takes small operations from a gateway that has stopped, long before the monitor would.
//!
//! It runs only while some are outstanding, and pings only when one of them waits on a connection that has
//! gone quiet. So it costs an idle client nothing, and a healthy gateway no frame.

use std::sync::Arc;
use std::time::Duration;

use keelhaul_mux::Repeatable;
use tokio::time::{Instant, sleep};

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

/// If a pool has no other gateway than such a one, it takes a [detour](super::detour).
pub(super) fn may_have_stalled(link: &Link) -> bool {
    link.connection.silence() >= POLL_PERIOD / 2 + TIMES_THE_SLACK * link.connection.slack()
}

/// Says whether any small operation is outstanding.
fn check(pool: &Pool) -> bool {
    let links = &pool.all_links();
    let busy = || links.iter().filter(|link| link.load.outstanding() > 0);
    let is_any_late = busy().any(|link| link.connection.silence() > link.connection.slack());
    for link in links {
        let Link { connection, load, address, .. } = &**link;
        // The others are pinged to show that the trouble is not at this end.
        if (is_any_late || load.outstanding() > 0)
            && connection.unheard_for() >= CHECK_EVERY + connection.slack()
        {
            connection.ping();
        }
        let (silence, slack) = (connection.silence(), TIMES_THE_SLACK * connection.slack());
        let answers = |other: &Arc<Link>| {
            other.address != *address
                && other.is_good()
                && other.connection.is_usable()
                && other.connection.unheard_for() < silence / 2
        };
        if silence <= slack {
            continue;
        } else if links.iter().any(answers) {
            load.record(silence, Instant::now());
            if silence >= POLL_PERIOD + slack {
                connection.give_up(Repeatable::Small);
            }
        } else if load.outstanding() > 0 && may_have_stalled(link) {
            pool.look_for_better(link);
        }
    }
    busy().next().is_some()
}
