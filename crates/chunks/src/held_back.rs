//! Lets a chunk's replicas be sealed together while the network is full.
//!
//! Its appends then wait at our own pacer, for seconds, and longer on one link than on the next. If each replica
//! were sealed as it caught up, the keeper would repair the last, and that would only fill the network more.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, timeout};

use crate::copies::CaughtUp;
use crate::node::Node;
use crate::timers::{DEAD_AFTER, POLL};

/// So many appends keep a link busy.
const BUSY_WITH: u32 = 4;

/// Whether the wait for these nodes is at our own pacer, and so no fault of theirs. One slow link among fast ones
/// is that node's fault.
pub(crate) fn is_network_full<'a>(nodes: impl IntoIterator<Item = &'a Arc<Node>>) -> bool {
    are_most(nodes, |it| it.is_held_back())
}

/// Whether their links have enough appends waiting at our pacer to stay busy. If each upload added all that it
/// could, they would all end together, long after their clients had last heard of them.
pub(crate) fn are_backed_up(nodes: &[Arc<Node>]) -> bool {
    are_most(nodes, |it| it.write_load() >= BUSY_WITH && it.is_held_back())
}

fn are_most<T>(all: impl IntoIterator<Item = T>, is_so: impl Fn(T) -> bool) -> bool {
    all.into_iter().map(|it| if is_so(it) { 1 } else { -1 }).sum::<i32>() > 0
}

/// If most members are held back, waits up to `lag` for all to catch up. It waits for none that is late for
/// another reason. Nor does it for one slow link among fast ones, which is that node's fault. Returns what
/// is left of `lag`.
pub(crate) async fn await_held_back<N>(
    members: &[(N, CaughtUp)],
    is_held_back: impl Fn(&N) -> bool,
    lag: Duration,
) -> Duration {
    if !are_most(members, |it| is_held_back(&it.0)) {
        return lag;
    }
    let is_excused =
        |(node, caught_up): &(N, CaughtUp)| caught_up.peek().is_some() || is_held_back(node);
    let wait = async {
        let mut all = pin!(join_all(members.iter().map(|it| it.1.clone())));
        while timeout(5 * POLL, &mut all).await.is_err() && members.iter().all(is_excused) {}
    };
    let began = Instant::now();
    _ = timeout(lag.min(DEAD_AFTER), wait).await;
    lag.saturating_sub(began.elapsed())
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::time::sleep;

    use super::*;

    /// Each member is held back until so many milliseconds, and catches up after so many.
    async fn waited(members: [(u64, u64); 3]) -> u128 {
        let (began, millis) = (Instant::now(), Duration::from_millis);
        let members = members
            .map(|(held, late)| (millis(held), sleep(millis(late)).map(Ok).boxed().shared()));
        await_held_back(&members, |until| began.elapsed() < *until, millis(5000)).await;
        began.elapsed().as_millis()
    }

    #[tokio::test(start_paused = true)]
    async fn only_our_own_pacer_excuses_a_late_replica() {
        assert_eq!(waited([(50, 10), (0, 10), (9000, 3050)]).await, 3050);
        assert_eq!(waited([(50, 10), (50, 10), (9000, 8000)]).await, 5000);
        assert_eq!(waited([(50, 10), (50, 10), (950, 8000)]).await, 1000, "it has stopped");
        assert_eq!(waited([(0, 10), (0, 10), (9000, 3050)]).await, 0, "only its link is slow");
    }
}
