//! Looks for cause to doubt a gateway, which a [trial](super::trial) then judges, and closes the retired
//! connections that are of no more use.

use std::sync::Arc;
use std::time::Duration;

use keelhaul_model::object::Trial;
use tokio::time::{Instant, sleep};

use super::Pool;
use super::link::{Link, QUEUE_BYTES};
use super::record::Status;
use crate::hedge::LEAST_DELAY;
use crate::timing::POLL_PERIOD;

/// A ping that lags by more casts doubt on its gateway.
const LATE_LAG: Duration = LEAST_DELAY.checked_div(2).unwrap();

/// How often a connection that is far from its gateway is compared with another.
const COMPARE_EVERY: Duration = Duration::from_secs(60);

pub(super) async fn run(pool: Arc<Pool>) {
    let mut compared: Option<(Instant, Instant)> = None;
    loop {
        sleep(POLL_PERIOD).await;
        let now = Instant::now();
        let links = pool.all_links();
        let best = links.iter().filter_map(|link| link.connection.best_round_trip()).min();
        for link in &links {
            // Pings keep a slow connection's cost up, so that no request has to find that out.
            let lag = lag_of(link, best.unwrap_or_default());
            let lag = lag.inspect(|lag| link.load.record_lag(*lag, now)).unwrap_or_default();
            if lag > LATE_LAG {
                // Small operations now pass it over, and an idle one has too few pings for that.
                link.connection.probe();
            }
            link.delivery.sample(link.connection.open_streams());
            pool.judge(link);
            if lag > LATE_LAG || link.connection.is_cut_off() || !link.is_good() {
                pool.doubt(link, Trial::default);
            }
        }
        if let Some(link) = pool.link(0).filter(|link| is_far(link))
            && compared.is_none_or(|(of, at)| of != link.welcomed_at || now >= at + COMPARE_EVERY)
        {
            compared = Some((link.welcomed_at, now));
            pool.links_beyond(&link.gateway);
        }
        for (index, subchannel) in pool.subchannels.iter().enumerate() {
            let has_successor = pool.link(index).is_some_and(|link| link.is_good());
            subchannel.retiring.lock().retain(|link| {
                let is_dead = has_successor && link.status() >= Status::CutOff;
                if is_dead {
                    link.connection.abort();
                }
                !is_dead && link.connection.open_streams() > 0
            });
        }
    }
}

/// How much longer its latest ping has taken than the `best` of the whole pool's. By its own best, a
/// gateway that was slow from the start would never seem so.
fn lag_of(Link { connection, .. }: &Link, best: Duration) -> Option<Duration> {
    Some(connection.lag(POLL_PERIOD)? + connection.best_round_trip()?.saturating_sub(best))
}

/// Whether `link` is in use, and even its best ping was so late that another gateway could outrun it.
fn is_far(Link { connection, .. }: &Link) -> bool {
    connection.open_streams() > 0
        && connection.moving_bytes().is_none_or(|bytes| bytes < QUEUE_BYTES)
        && connection.best_round_trip().is_some_and(|best| best >= 3 * LATE_LAG)
}
