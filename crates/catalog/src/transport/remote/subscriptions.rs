//! All of a process's subscriptions to one shard's keys, on one stream.
//!
//! Callers that wait for the same key share one entry at the shard. When the stream is lost, every
//! subscription ends, and its caller reads again and makes another.

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::sync::Arc;

use keelhaul_mux::{Credit, Open, Stream, task};
use parking_lot::Mutex;
use prost::Message;
use tokio::sync::{Notify, watch};

use super::members::Members;
use super::protocol::{KeyHash, Notice, Operation, Request, SUBSCRIPTION_WINDOW};

pub(super) struct Subscriptions {
    members: Arc<Members>,
    state: Mutex<State>,
    /// Wakes the task that has the stream.
    has_news: Notify,
}

#[derive(Default)]
struct State {
    keys: HashMap<KeyHash, Entry>,
    /// The keys that have entered or left `keys` since the member was last told.
    untold: HashSet<KeyHash>,
    has_task: bool,
    /// Nobody can subscribe any more, so the task is to end.
    is_closed: bool,
}

struct Entry {
    /// True once the member has reported the key. Each report wakes the subscribers.
    reports: watch::Sender<bool>,
    subscribers: usize,
}

/// Reports the changes to one key, until it is dropped or lost.
///
/// Once it is [confirmed](Self::confirmed), every write of the key is either seen by a read that
/// begins then, or reported. That does not hold for the removal of a span, or for an ingested file.
pub struct Subscription {
    owner: Arc<Subscriptions>,
    key: KeyHash,
    reports: watch::Receiver<bool>,
}

impl Subscriptions {
    pub(super) fn new(members: Arc<Members>) -> Arc<Self> {
        Arc::new(Self { members, state: Mutex::default(), has_news: Notify::new() })
    }

    pub(super) fn subscribe(self: &Arc<Self>, key: &[u8]) -> Subscription {
        let key = KeyHash::of(key);
        let State { keys, untold, has_task, .. } = &mut *self.state.lock();
        let entry = keys.entry(key).or_insert_with(|| {
            untold.insert(key);
            self.has_news.notify_one();
            Entry { reports: watch::Sender::new(false), subscribers: 0 }
        });
        entry.subscribers += 1;
        if !std::mem::replace(has_task, true) {
            task::spawn(self.clone().run());
        }
        Subscription { owner: self.clone(), key, reports: entry.reports.subscribe() }
    }

    pub(super) fn close(&self) {
        self.state.lock().is_closed = true;
        self.has_news.notify_one();
    }

    async fn run(self: Arc<Self>) {
        self.use_stream().await;
        *self.state.lock() = State::default();
    }

    /// Returns when the stream is of no further use.
    async fn use_stream(&self) -> Option<Infallible> {
        let route = self.members.route().await.ok()?;
        let request = Request { operation: Some(Operation::Subscribe(())), ..Request::default() };
        let open = Open { credit: Credit::Window, ..Open::new(request.encode_to_vec()) };
        let exchange = async {
            let connection = self.members.connection(route.member).await;
            let connection = connection.inspect_err(|_| self.members.probe_all()).ok()?;
            let stream = connection.open(open).await.ok()?;
            stream.keep_credit(SUBSCRIPTION_WINDOW);
            tokio::select! {
                ended = self.tell(&stream) => ended,
                ended = self.listen(&stream) => ended,
            }
        };
        tokio::select! {
            ended = exchange => ended,
            () = self.members.moved_from(route) => None,
        }
    }

    async fn tell(&self, stream: &Stream) -> Option<Infallible> {
        loop {
            let notice = self.state.lock().next_notice()?;
            if notice.is_empty() {
                self.has_news.notified().await;
            } else {
                notice.send(stream).await.ok()?;
            }
        }
    }

    async fn listen(&self, stream: &Stream) -> Option<Infallible> {
        loop {
            let Notice { keys, dropped } = Notice::receive(stream).await?;
            let mut state = self.state.lock();
            for entry in keys.into_iter().filter_map(|key| state.keys.get(&KeyHash(key))) {
                entry.reports.send_replace(true);
            }
            for key in dropped.into_iter().map(KeyHash) {
                // The member may have accepted a later subscription to it.
                state.forget(key);
                self.has_news.notify_one();
            }
        }
    }
}

impl State {
    /// `None` once it is closed.
    fn next_notice(&mut self) -> Option<Notice> {
        let mut notice = Notice::default();
        for key in self.untold.extract_if(|_| true).take(Notice::MAX_KEYS) {
            let list =
                if self.keys.contains_key(&key) { &mut notice.keys } else { &mut notice.dropped };
            list.push(key.0);
        }
        (!self.is_closed).then_some(notice)
    }

    fn forget(&mut self, key: KeyHash) {
        self.keys.remove(&key);
        self.untold.insert(key);
    }
}

impl Subscription {
    /// Waits until the shard has it. False if it was lost or refused before that.
    pub async fn confirmed(&mut self) -> bool {
        self.reports.wait_for(|is_reported| *is_reported).await.is_ok()
    }

    /// Returns when the key may have changed since [`Self::mark_seen`], or when this is lost.
    pub async fn changed(&mut self) {
        let _ = self.reports.changed().await;
    }

    /// Forgets the reports so far. The caller is about to read the key.
    pub fn mark_seen(&mut self) {
        self.reports.mark_unchanged();
    }

    /// Whether it will report nothing more.
    pub fn is_lost(&self) -> bool {
        self.reports.has_changed().is_err()
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        let mut state = self.owner.state.lock();
        // If it was lost, an entry for its key belongs to later subscribers.
        let Some(entry) = state.keys.get_mut(&self.key).filter(|_| !self.is_lost()) else { return };
        entry.subscribers -= 1;
        if entry.subscribers == 0 {
            state.forget(self.key);
            self.owner.has_news.notify_one();
        }
    }
}
