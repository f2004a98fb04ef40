//! Gives background work the time in which the disk would otherwise be idle.
//!
//! With no clients it goes at once. Beside clients, a step begins only while the disk has nothing to do,
//! and only if the disk has lately been idle for a part of its time. So a client finds one step ahead of
//! it at most, whatever a step costs on this disk. But no step waits for long, so a disk that is never
//! idle is repaired too.

use std::time::Duration;

use keelhaul_model::Priority;
use tokio::sync::{Mutex, MutexGuard};
use tokio::time::{Instant, sleep, timeout};

use crate::disk::Activity;

/// The part of its time that the disk is left idle, beside bulk transfers and beside small requests.
const IDLE_BESIDE_BULK: f64 = 0.05;
const IDLE_BESIDE_SMALL: f64 = 0.25;

/// The step that is next waits for no longer than this many of the disk's calls take.
const PATIENCE_CALLS: u32 = 16;
const URGENT_PATIENCE_CALLS: u32 = 2;

/// Nor does any step wait longer than this, with those before it. Its caller would take the node for hung.
const LONGEST_WAIT: Duration = Duration::from_millis(700);

const LOOK_EVERY: Duration = Duration::from_millis(1);

/// What a step goes by.
pub(super) trait Load {
    fn activity(&self) -> Activity;

    /// The most pressing kind of client that has lately used the disk.
    fn clients(&self) -> Option<Priority>;
}

/// One for the node. Steps queue for the lock in order.
#[derive(Default)]
pub(super) struct IdleTime(Mutex<Ledger>);

#[derive(Default)]
pub(crate) struct Ledger {
    /// When it last looked, and for how long the disk had been busy by then.
    looked: Option<(Instant, Duration)>,
    /// The seconds for which the disk has yet to be idle.
    owed: f64,
}

/// While it is held, no other step begins beside clients.
pub(crate) type Turn<'a> = Option<MutexGuard<'a, Ledger>>;

impl IdleTime {
    pub(super) async fn turn(&self, load: &impl Load, is_urgent: bool) -> Turn<'_> {
        let idle_share = match load.clients()? {
            _ if is_urgent => 0.0,
            Priority::Small => IDLE_BESIDE_SMALL,
            _ => IDLE_BESIDE_BULK,
        };
        let calls = if is_urgent { URGENT_PATIENCE_CALLS } else { PATIENCE_CALLS };
        let waiting = async {
            let (mut ledger, first_since) = (self.0.lock().await, Instant::now());
            loop {
                let activity = load.activity();
                let patience = activity.usual_call * calls;
                ledger.settle(activity, idle_share);
                if activity.is_idle && ledger.owed <= 0.0 || first_since.elapsed() >= patience {
                    return ledger;
                }
                sleep(LOOK_EVERY).await;
            }
        };
        timeout(LONGEST_WAIT, waiting).await.ok()
    }
}

impl Ledger {
    /// Idle time is saved up only from one look to the next, and work is owed for only as far as a few calls go.
    fn settle(&mut self, activity: Activity, idle_share: f64) {
        let now = (Instant::now(), activity.busy);
        let (then, busy_then) = self.looked.replace(now).unwrap_or(now);
        let passed = (now.0 - then).as_secs_f64();
        let idle = passed - activity.busy.saturating_sub(busy_then).as_secs_f64();
        let most = (activity.usual_call * PATIENCE_CALLS).as_secs_f64() * idle_share;
        self.owed = (self.owed + passed * idle_share - idle).clamp(-LOOK_EVERY.as_secs_f64(), most);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::join_all;
    use tokio::time::sleep_until;

    use super::*;

    /// A disk that does one call at a time.
    struct Arm {
        call: Duration,
        clients: Option<Priority>,
        free_at: Cell<Instant>,
        asked: Cell<Duration>,
    }

    impl Arm {
        fn ask(&self) -> Instant {
            self.free_at.set(self.free_at.get().max(Instant::now()) + self.call);
            self.asked.set(self.asked.get() + self.call);
            self.free_at.get()
        }
    }

    impl Load for Arm {
        fn activity(&self) -> Activity {
            let left = self.free_at.get().saturating_duration_since(Instant::now());
            Activity {
                busy: self.asked.get() - left,
                is_idle: left.is_zero(),
                usual_call: self.call,
            }
        }

        fn clients(&self) -> Option<Priority> {
            self.clients
        }
    }

    /// Eight repairs run beside clients that want so many percent of the disk. Gives the percent that
    /// the repairs get, and the longest wait of a client, in calls.
    async fn contend(call_ms: u64, percent: u32, clients: Option<Priority>) -> (u32, u128) {
        let call = Duration::from_millis(call_ms);
        let arm = Arm { call, clients, free_at: Instant::now().into(), asked: Cell::default() };
        let (idle_time, steps, longest) = (IdleTime::default(), Cell::new(0), Cell::new(0));
        let client = async {
            loop {
                sleep(call * 100 / percent).await;
                longest.set(longest.get().max((arm.ask() - Instant::now()).as_millis()));
            }
        };
        let repair = async |_| {
            loop {
                let _turn = idle_time.turn(&arm, false).await;
                sleep_until(arm.ask()).await;
                steps.set(steps.get() + 1);
            }
        };
        let _ = timeout(call * 1000, async { tokio::join!(client, join_all((0..8).map(repair))) })
            .await;
        (steps.get() / 10, longest.get().div_ceil(call.as_millis()))
    }

    #[tokio::test(start_paused = true)]
    async fn repair_gets_the_time_that_clients_leave_however_fast_the_disk_is() {
        for call_ms in [2, 10] {
            assert!(contend(call_ms, 1, None).await.0 >= 98);
            for (clients, percent, left) in
                [(Priority::Bulk, 20, 75), (Priority::Bulk, 50, 45), (Priority::Small, 20, 55)]
            {
                let (got, longest_wait) = contend(call_ms, percent, Some(clients)).await;
                assert!(got.abs_diff(left) <= 12, "{got}% beside {percent}% of {clients:?}");
                assert!(longest_wait <= 2, "a client waited for {longest_wait} calls");
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_disk_that_is_never_idle_is_repaired_too() {
        assert!((2..20).contains(&contend(2, 100, Some(Priority::Small)).await.0));
    }
}
