//! Decides which gateways the pool's connections and new calls should go to. It takes no call from a
//! gateway: [one that is late gets a rival](crate::hedge).
//!
//! It goes by pings, since a client that only has transfers has no calls to compare. There are two
//! responses. The cheap one is prompt: new calls use the pool's other connections while a gateway is
//! *ejected*. The costly one, a new connection, is for a gateway that is silent or stays slow, because
//! the old connection lingers for as long as it has uploads.
//!
//! A connection is not blamed for its own queue: while it carries its share of the pool's bytes, its
//! pings wait behind those, and say nothing of its gateway.
//!
//! A gateway that is cut off from the cluster answers pings promptly, so it has to say so itself.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::Pool;
use super::gateways::Address;
use super::link::{Link, Status};
use crate::timing::{POLL_PERIOD, SETTLE_TIME};

/// A ping is late when it lags by this much more than so many times another gateway's. It is late
/// again at each check while it stays unanswered. Less would eject gateways for shorter hiccups.
const LATE_LAG: Duration = Duration::from_millis(50);
const LATE_RATIO: u32 = 3;

/// A gateway that lags by less is not worth a new connection.
const SLOW_LAG: Duration = LATE_LAG.saturating_mul(3);

/// A connection has a queue of its own if it has lately carried so many bytes, and one part in so many
/// of what the busiest has. TCP shares a link less unevenly than that, so a connection that gets less
/// is held back by its gateway, or by that gateway's link.
pub(super) const QUEUE_BYTES: u64 = 64 << 10;
const QUEUE_SHARE: u64 = 8;

/// How often a connection that may be slow, and has nothing to be compared with, has another dialled.
const COMPARE_EVERY: Duration = Duration::from_secs(60);

pub(super) async fn run(pool: Arc<Pool>) {
    let mut slow_since = HashMap::new();
    let mut cut_off_since = HashMap::new();
    let mut compared: Option<(Instant, Instant)> = None;
    loop {
        sleep(POLL_PERIOD).await;
        let now = Instant::now();
        let links = pool.all_links();
        pool.pulse.beat(links.iter().any(|link| link.connection.moving_bytes().is_some()));
        let best = links.iter().filter_map(|link| link.connection.best_round_trip()).min();
        let best = best.unwrap_or_default();
        slow_since = since(judge_gateways(&links, best, now), &slow_since, now);
        for link in &links {
            // Pings keep a slow connection's cost up, so that no request has to find that out.
            let lag = lag_of(link, best).unwrap_or_default();
            link.load.record(lag, now);
            if lag > LATE_LAG {
                // Small operations now pass it over, and an idle one has too few pings to be judged.
                link.connection.probe();
            }
            let status = if link.is_silent() {
                Status::Silent
            } else if link.connection.is_cut_off() {
                Status::CutOff
            } else if slow_since.get(&link.address).is_some_and(|since| now >= *since + SETTLE_TIME)
            {
                Status::Slow
            } else if link.health.is_ejected(now) {
                Status::Ejected
            } else {
                Status::Good
            };
            pool.set_status(link, status);
        }
        if let Some(link) = pool.link(0).filter(|link| may_be_slow(link, now))
            && compared.is_none_or(|(of, at)| of != link.welcomed_at || now >= at + COMPARE_EVERY)
        {
            compared = Some((link.welcomed_at, now));
            pool.look_for_better(&link);
        }
        let has_alternative = pool.links().any(|link| link.is_good());
        let cut_off = links.iter().filter(|it| has_alternative && it.status() == Status::CutOff);
        cut_off_since = since(cut_off.map(|link| &link.address), &cut_off_since, now);
        // When all gateways are cut off they do not all notice at once, and a download that moved
        // could not resume. So another must have been in touch for a while.
        let is_cut_off_alone = |link: &Link| {
            cut_off_since.get(&link.address).is_some_and(|since| now >= *since + SETTLE_TIME)
        };
        for (index, subchannel) in pool.subchannels.iter().enumerate() {
            let has_successor = pool.link(index).is_some_and(|link| link.is_good());
            subchannel.retiring.lock().retain(|link| {
                let is_dead =
                    has_successor && (link.status() == Status::Silent || is_cut_off_alone(link));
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

/// Whether `link` is in use, and so late that another gateway could be enough better to move to.
fn may_be_slow(link: &Link, now: Instant) -> bool {
    let Link { connection, health, .. } = link;
    let usual = health.latency(SETTLE_TIME, now).unwrap_or_default();
    connection.open_streams() > 0
        && connection.moving_bytes().is_none_or(|bytes| bytes < QUEUE_BYTES)
        && connection.best_round_trip().is_some_and(|best| best + usual >= SLOW_LAG)
}

/// Since when each of `gateways` has been in some state, given the same from the last check.
fn since<'a>(
    gateways: impl Iterator<Item = &'a Address>,
    last: &HashMap<Address, Instant>,
    now: Instant,
) -> HashMap<Address, Instant> {
    gateways.map(|it| (it.clone(), *last.get(it).unwrap_or(&now))).collect()
}

/// Gives each gateway's health its worst ping since the last check, and returns those that are slow.
fn judge_gateways(
    links: &[Arc<Link>],
    best: Duration,
    now: Instant,
) -> impl Iterator<Item = &Address> {
    let mut gateways = HashMap::new();
    let moving = Vec::from_iter(links.iter().map(|it| it.connection.moving_bytes().unwrap_or(0)));
    let share = QUEUE_BYTES.max(moving.iter().max().unwrap_or(&0) / QUEUE_SHARE);
    for (link, bytes) in links.iter().zip(moving) {
        let (_, lag, blamed) = gateways.entry(&link.address).or_insert((&link.health, None, None));
        let own = lag_of(link, best);
        (*lag, *blamed) = (own.max(*lag), own.filter(|_| bytes < share).max(*blamed));
    }
    // A gateway with no work is seldom pinged, and counts as prompt.
    let usual =
        |health: &keelhaul_mux::Health| health.latency(SETTLE_TIME, now).unwrap_or_default();
    let lags = gateways.values().map(|(health, lag, _)| usual(health).max(lag.unwrap_or_default()));
    let late = LATE_LAG + LATE_RATIO * lags.min().unwrap_or_default();
    for (health, lag, blamed) in gateways.values() {
        let Some(lag) = *lag else { continue };
        health.record(lag, now);
        if *blamed > Some(late) { health.was_late(now) } else { health.was_timely() }
    }
    // If most are ejected, it is an overload, which moving connections would add to.
    let count = gateways.len();
    gateways.retain(|_, (health, ..)| health.is_ejected(now));
    let are_few = 2 * gateways.len() <= count;
    gateways.retain(|_, (health, ..)| are_few && usual(health) >= SLOW_LAG);
    gateways.into_keys()
}
