//! How long an upload waits, in all, for a replica that is slower than the others (P5.f).
//!
//! A replica can set an upload's pace without ever being far behind, since only a few appends are in
//! flight. So the waits are added up, over all of the upload's chunks.

use std::time::Duration;

use keelhaul_model::NodeId;
use tokio::time::Instant;

/// Time in which a node holds nothing up pays off its debt, at one part in this many. So a node that
/// makes an upload last less than a quarter longer keeps its copies. Of three sound nodes one is
/// always last, and leaving it behind would only add repair.
const REPAYMENT_PARTS: u32 = 4;

/// The share of `replica_lag` that a node may owe, in eighths. The rest is for the early seal, and
/// for the next try of the node.
const FIRST_EIGHTHS: u32 = 6;
/// The same, for a node that the upload has left behind within [`GRUDGE`].
const LATER_EIGHTHS: u32 = 1;

/// It outlasts any chunk that is written fast enough to be held up.
const GRUDGE: Duration = Duration::from_secs(60);

/// What each node has cost one upload.
#[derive(Default)]
pub(crate) struct Patience(Vec<Debt>);

struct Debt {
    node: NodeId,
    owed: Duration,
    as_of: Instant,
    left_at: Option<Instant>,
}

impl Patience {
    /// Notes that `node` has just held the upload up for `delay`.
    pub(crate) fn charge(&mut self, node: NodeId, delay: Duration, now: Instant) {
        let debt = self.debt(node, now);
        (debt.owed, debt.as_of) = (debt.owed_at(now - delay) + delay, now);
    }

    /// For how much longer `node` may hold the upload up.
    pub(crate) fn left_for(&self, node: NodeId, lag: Duration, now: Instant) -> Duration {
        let debt = self.0.iter().find(|debt| debt.node == node);
        let was_left = debt.is_some_and(|debt| debt.was_left(now));
        let allowed = lag / 8 * if was_left { LATER_EIGHTHS } else { FIRST_EIGHTHS };
        allowed.saturating_sub(debt.map_or(Duration::ZERO, |debt| debt.owed_at(now)))
    }

    /// Notes that the upload has gone on without `node`.
    pub(crate) fn note_left(&mut self, node: NodeId, now: Instant) {
        *self.debt(node, now) = Debt { node, owed: Duration::ZERO, as_of: now, left_at: Some(now) };
    }

    fn debt(&mut self, node: NodeId, now: Instant) -> &mut Debt {
        self.0.retain(|it| it.node == node || it.was_left(now) || !it.owed_at(now).is_zero());
        let index = self.0.iter().position(|debt| debt.node == node).unwrap_or_else(|| {
            self.0.reserve_exact(1);
            self.0.push(Debt { node, owed: Duration::ZERO, as_of: now, left_at: None });
            self.0.len() - 1
        });
        &mut self.0[index]
    }
}

impl Debt {
    fn owed_at(&self, time: Instant) -> Duration {
        self.owed.saturating_sub(time.saturating_duration_since(self.as_of) / REPAYMENT_PARTS)
    }

    fn was_left(&self, now: Instant) -> bool {
        self.left_at.is_some_and(|at| now < at + GRUDGE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LAG: Duration = Duration::from_millis(500);
    const NODE: NodeId = NodeId(1);

    /// How long an upload has waited when it leaves a node that holds it up for `delay_ms` after
    /// every 100 ms of work, or `None` if it never does.
    fn cost(patience: &mut Patience, now: &mut Instant, delay_ms: u64) -> Option<Duration> {
        let mut waited = Duration::ZERO;
        for _ in 0..10_000 {
            *now += Duration::from_millis(100);
            let left = patience.left_for(NODE, LAG, *now);
            let delay = left.min(Duration::from_millis(delay_ms));
            (*now, waited) = (*now + delay, waited + delay);
            patience.charge(NODE, delay, *now);
            if patience.left_for(NODE, LAG, *now).is_zero() {
                patience.note_left(NODE, *now);
                return Some(waited);
            }
        }
        None
    }

    #[test]
    fn p5_f_short_waits_add_up_and_a_second_try_fits_in_the_same_lag() {
        let (mut patience, mut now) = (Patience::default(), Instant::now());
        let waits = [(); 2].map(|()| cost(&mut patience, &mut now, 200).unwrap());
        assert!(waits[0] > LAG / 2 && waits[0] + waits[1] <= LAG, "{waits:?}");
        assert_eq!(
            patience.left_for(NODE, LAG, now + GRUDGE),
            patience.left_for(NodeId(2), LAG, now)
        );
    }

    #[test]
    fn a_node_that_is_only_a_little_behind_is_never_left() {
        assert_eq!(cost(&mut Patience::default(), &mut Instant::now(), 20), None);
    }
}
