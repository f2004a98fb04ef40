//! A *relay* watches one live upload for all of this gateway's followers of it.
//!
//! It has one subscription at the catalog and one request at a storage node, however many they are. It
//! keeps the newest blocks for a moment, and waits for no follower: one that is too late for a block
//! reads that from storage.

mod news;
mod source;
mod task;

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::{Arc, Weak};

use keelhaul_model::Error;
use keelhaul_mux::Charge;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

pub(crate) use self::news::News;
pub(crate) use self::source::{Payment, Placed, Source};
use self::task::Task;
pub(crate) use self::task::{Means, Subject};
use crate::admission::Admission;

/// Its task, its subscription, and its requests to the catalog and to three storage nodes.
const RELAY_BYTES: u64 = 32 << 10;

/// A gateway's relays.
#[derive(Clone, Default)]
pub(crate) struct Relays(Arc<Mutex<HashMap<Arc<Subject>, Weak<Relay>>>>);

/// It ends when its last follower lets go of it.
pub(crate) struct Relay {
    pub(crate) news: watch::Receiver<News>,
    wanted: Arc<Notify>,
    subject: Arc<Subject>,
    all: Relays,
    _charge: Charge,
}

impl Relays {
    /// The relay of `subject`, which is started if there is none that works.
    pub(crate) fn join(
        &self,
        subject: Subject,
        admission: &Admission,
        means: impl FnOnce() -> Means,
    ) -> Result<Arc<Relay>, Error> {
        // Declared first, since dropping a relay takes the lock.
        let known;
        let mut all = self.0.lock();
        known = all.get(&subject).and_then(Weak::upgrade);
        if let Some(relay) = &known
            && !matches!(relay.news.borrow().source, Some(Err(_)))
        {
            return Ok(relay.clone());
        }
        let (subject, means, wanted) = (Arc::new(subject), means(), Arc::<Notify>::default());
        let _charge = admission.require(means.account.try_charge(RELAY_BYTES))?;
        let payment = Payment::Due(admission.delegate());
        let (sender, news) = watch::channel(News::default());
        let task = Task { subject: subject.clone(), means, news: sender, wanted: wanted.clone() };
        let relay =
            Arc::new(Relay { news, wanted, subject: subject.clone(), all: self.clone(), _charge });
        all.insert(subject, Arc::downgrade(&relay));
        drop(all);
        keelhaul_mux::task::spawn(async move { task.run(payment).await });
        Ok(relay)
    }
}

impl Relay {
    /// Says that a follower has had all that the news tell of.
    pub(crate) fn want_more(&self) {
        self.wanted.notify_one();
    }
}

impl Drop for Relay {
    fn drop(&mut self) {
        if let Entry::Occupied(entry) = self.all.0.lock().entry(self.subject.clone())
            && entry.get().strong_count() == 0
        {
            entry.remove();
        }
    }
}

/// The news of an object that needs no relay, since it was whole from the start.
pub(crate) fn final_news(source: Source) -> watch::Receiver<News> {
    let mut news = News::default();
    news.set_source(Arc::new(source));
    watch::channel(news).1
}
