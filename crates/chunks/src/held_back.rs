//! Tells a wait for our own full network from a wait for one slow storage node.
//!
//! On a full network a chunk's appends wait here for seconds, and longer on one link than on the next. To go on
//! without the last replica would gain nothing, and its repair would only fill the network more.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use keelhaul_mux::{PeerTimer, Turn};
use tokio::time::{Instant, timeout};

use crate::node::{CaughtUp, Node, Preference};
use crate::timers::{DEAD_AFTER, POLL};

/// So many appends keep a link busy.
const BUSY_WITH: u32 = 4;

/// Writes that usually take so long have met a queue.
const SLOW_WRITE: Duration = Duration::from_millis(250);

/// A link that has more to send than the others gets at least their share of a full network. One that carries
/// less than this part of theirs is slow by itself. The figures are rough, by a factor of two.
const SLOW_PARTS: u64 = 4;

/// Whether most of these nodes' bulk waits at this end. One slow link among fast ones is that node's fault.
pub(crate) fn is_network_full<'a>(nodes: impl IntoIterator<Item = &'a Arc<Node>>) -> bool {
    are_most(nodes, |it| it.held_back_bytes().is_some())
}

/// Whether a write to these nodes would wait, at this end or for their disks.
pub(crate) fn are_behind(nodes: &[Arc<Node>]) -> bool {
    are_most(nodes, |it| {
        it.write_load() > 0 && it.write_time() >= SLOW_WRITE || it.held_back_bytes().is_some()
    })
}

/// Whether their links have enough appends waiting at this end to stay busy. If each upload added all that it
/// could, they would all end together, long after their clients had last heard of them.
pub(crate) fn are_backed_up(nodes: &[Arc<Node>]) -> bool {
    are_most(nodes, |it| it.write_load() >= BUSY_WITH && it.held_back_bytes().is_some())
}

fn are_most<T>(all: impl IntoIterator<Item = T>, is_so: impl Fn(T) -> bool) -> bool {
    all.into_iter().map(|it| if is_so(it) { 1 } else { -1 }).sum::<i32>() > 0
}

/// Whose turn it is, when some of a chunk's `nodes` are behind the others. Each comes with whether it is.
pub(crate) fn turn_of_laggards<'a>(nodes: impl IntoIterator<Item = (&'a Arc<Node>, bool)>) -> Turn {
    turn_of(&Vec::from_iter(nodes.into_iter().map(|(node, lags)| (node.held_back_bytes(), lags))))
}

fn turn_of(links: &[(Option<u64>, bool)]) -> Turn {
    let keeps_up = |bytes: u64| !are_most(links, |it| it.0.unwrap_or(0) > SLOW_PARTS * bytes);
    let is_excused = |(bytes, lags): &(Option<u64>, bool)| !lags || bytes.is_some_and(keeps_up);
    Turn::ours_if(are_most(links, |it| it.0.is_some()) && links.iter().all(is_excused))
}

/// Waits for `members` to catch up, so that their seals leave together and the keeper finds none missing.
///
/// Once a `quorum` has, the others get as long again, or their `usual` lag. That is milliseconds unless all
/// writes are slow, and nothing for a node that is unwell. Gives how much of it those have had that still lag.
pub(crate) async fn await_together(
    members: &[(Arc<Node>, CaughtUp)],
    quorum: usize,
    usual: Duration,
) -> Duration {
    let mut rest = FuturesUnordered::from_iter(members.iter().map(|it| it.1.clone()));
    let began = Instant::now();
    for _ in 0..quorum {
        let Some(Ok(())) = rest.next().await else { return Duration::ZERO };
    }
    let lags = |member: &(_, CaughtUp)| member.1.peek().is_none();
    let is_well =
        |member: &(Arc<Node>, _)| member.0.write_preference(Instant::now()) == Preference::Good;
    let turn = || turn_of_laggards(members.iter().map(|it| (&it.0, lags(it))));
    let (mut rest, mut timer) =
        (rest.count(), PeerTimer::new(usual.max(began.elapsed()).min(DEAD_AFTER)));
    let mut ended = poll_fn(|cx| match rest.poll_unpin(cx) {
        Poll::Pending => timer.poll(cx, turn).map(drop),
        ready => ready.map(drop),
    });
    while members.iter().any(|it| lags(it) && is_well(it))
        && timeout(5 * POLL, &mut ended).await.is_err()
    {}
    if members.iter().any(lags) { timer.spent() } else { Duration::ZERO }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each link has carried so many bytes while it was held back, and the last one lags.
    fn turn(bytes: [Option<u64>; 3]) -> Turn {
        turn_of(&[(bytes[0], false), (bytes[1], false), (bytes[2], true)])
    }

    #[test]
    fn only_our_own_full_network_excuses_a_late_replica() {
        assert_eq!(turn([Some(900), None, Some(800)]), Turn::Ours);
        assert_eq!(turn([Some(900), Some(700), Some(400)]), Turn::Ours);
        assert_eq!(turn([Some(900), Some(700), None]), Turn::Peers, "it has stopped");
        assert_eq!(turn([None, None, Some(800)]), Turn::Peers, "only its link is slow");
        assert_eq!(turn([Some(900), Some(700), Some(100)]), Turn::Peers, "it is slower still");
    }
}
