//! Tells gateways when the keys that they are waiting for have changed.
//!
//! A member reports a key once when it is subscribed to, and again after it applies any write of
//! it. A write that was applied earlier is committed, so the read that follows the first report
//! sees it. That holds for a follower too. A report only ever causes a read, so a member that has
//! fallen behind can delay a waiter, but cannot mislead it.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use keelhaul_catalog::transport::remote::protocol::{KeyHash, Notice, SUBSCRIPTION_WINDOW};
use keelhaul_mux::{Charge, ServerStream};
use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use tokio::sync::Notify;

/// One subscription: its entry in a B-tree that is half full, and a report that has not left.
const SUBSCRIPTION_BYTES: u64 = 2 * size_of::<((KeyHash, SubscriberId), Charge)>() as u64 + 32;

type SubscriberId = u64;

/// The streams on which gateways subscribe.
pub(super) struct Subscribers {
    state: Mutex<State>,
    count: Gauge,
}

#[derive(Default)]
struct State {
    subscriptions: BTreeMap<(KeyHash, SubscriberId), Charge>,
    outboxes: HashMap<SubscriberId, Outbox>,
    last_id: SubscriberId,
}

/// What a subscriber has yet to be told. A key is there once, however often it has changed.
struct Outbox {
    reports: HashMap<KeyHash, Report>,
    wake: Arc<Notify>,
}

enum Report {
    Changed,
    Refused,
}

/// One gateway's stream. Dropping it ends its subscriptions.
pub(super) struct Subscriber<'a> {
    all: &'a Subscribers,
    id: SubscriberId,
    wake: Arc<Notify>,
}

impl Subscribers {
    pub(super) fn new(count: Gauge) -> Self {
        Self { state: Mutex::default(), count }
    }

    pub(super) fn join(&self) -> Subscriber<'_> {
        let (mut state, wake) = (self.state.lock(), Arc::new(Notify::new()));
        state.last_id += 1;
        let id = state.last_id;
        state.outboxes.insert(id, Outbox { reports: HashMap::new(), wake: wake.clone() });
        Subscriber { all: self, id, wake }
    }

    /// The store has applied writes of these keys.
    pub(super) fn report(&self, keys: &[KeyHash]) {
        let State { subscriptions, outboxes, .. } = &mut *self.state.lock();
        for &key in keys {
            for ((_, id), _) in subscriptions.range((key, 0)..=(key, SubscriberId::MAX)) {
                outboxes.get_mut(id).into_iter().for_each(|it| it.add(key, Report::Changed));
            }
        }
    }

    /// Ends every stream, because this member may now miss changes or hear of them late.
    pub(super) fn dismiss_all(&self) {
        self.state.lock().outboxes.drain().for_each(|(_, outbox)| outbox.wake.notify_one());
    }
}

impl Outbox {
    fn add(&mut self, key: KeyHash, report: Report) {
        self.reports.insert(key, report);
        self.wake.notify_one();
    }
}

impl Subscriber<'_> {
    /// Returns when the stream ends, or the subscriber is dismissed.
    pub(super) async fn serve(&self, stream: &ServerStream) {
        stream.keep_credit(SUBSCRIPTION_WINDOW);
        let listen = async {
            while let Some(notice) = Notice::receive(stream).await {
                self.update(notice, || stream.try_charge(SUBSCRIPTION_BYTES));
            }
        };
        let tell = async {
            while let Some(notice) = self.next_notice() {
                if notice.is_empty() {
                    self.wake.notified().await;
                } else if notice.send(stream).await.is_err() {
                    break;
                }
            }
        };
        tokio::select! {
            () = listen => {}
            () = tell => {}
        }
    }

    fn update(&self, Notice { keys, dropped }: Notice, charge: impl Fn() -> Option<Charge>) {
        let State { subscriptions, outboxes, .. } = &mut *self.all.state.lock();
        let Some(outbox) = outboxes.get_mut(&self.id) else { return };
        for key in dropped.into_iter().map(KeyHash) {
            subscriptions.remove(&(key, self.id));
            outbox.reports.remove(&key);
        }
        for key in keys.into_iter().map(KeyHash) {
            if let Some(charge) = charge() {
                subscriptions.insert((key, self.id), charge);
                outbox.add(key, Report::Changed);
            } else {
                subscriptions.remove(&(key, self.id));
                outbox.add(key, Report::Refused);
            }
        }
        self.all.count.set(subscriptions.len() as i64);
    }

    /// `None` once it has been dismissed.
    fn next_notice(&self) -> Option<Notice> {
        let (mut state, mut notice) = (self.all.state.lock(), Notice::default());
        let reports = &mut state.outboxes.get_mut(&self.id)?.reports;
        for (key, report) in reports.extract_if(|_, _| true).take(Notice::MAX_KEYS) {
            match report {
                Report::Changed => notice.keys.push(key.0),
                Report::Refused => notice.dropped.push(key.0),
            }
        }
        // After a burst, going through a large and empty table would slow each later report.
        reports.shrink_to(2 * reports.len() + 16);
        Some(notice)
    }
}

impl Drop for Subscriber<'_> {
    fn drop(&mut self) {
        let mut state = self.all.state.lock();
        state.outboxes.remove(&self.id);
        state.subscriptions.retain(|(_, id), _| *id != self.id);
        self.all.count.set(state.subscriptions.len() as i64);
    }
}

#[cfg(test)]
mod tests {
    use keelhaul_mux::Budget;

    use super::*;

    fn notice(keys: &[u64], dropped: &[u64]) -> Notice {
        Notice { keys: keys.into(), dropped: dropped.into() }
    }

    #[test]
    fn a_key_is_reported_when_subscribed_to_and_when_written_and_to_nobody_else() {
        let (all, budget) = (Subscribers::new(Gauge::default()), Budget::new(1 << 20));
        let charge = || budget.try_charge(SUBSCRIPTION_BYTES);
        let (one, other) = (all.join(), all.join());
        one.update(notice(&[1], &[]), charge);
        other.update(notice(&[2], &[]), || None);
        assert_eq!(one.next_notice(), Some(notice(&[1], &[])));
        assert_eq!(other.next_notice(), Some(notice(&[], &[2])));

        all.report(&[KeyHash(1), KeyHash(2), KeyHash(1)]);
        assert_eq!(one.next_notice(), Some(notice(&[1], &[])));
        assert_eq!(other.next_notice(), Some(Notice::default()));

        all.dismiss_all();
        assert_eq!(one.next_notice(), None);
        drop(one);
        assert_eq!((all.count.get(), budget.usage().granted), (0, 0));
    }
}
