//! Holds back the answers of a shard that the root may have forgotten, until the era is vouched for.
//!
//! After a loss the root tells the new era to every shard of its map. But an old copy of the root does
//! not know of a shard that was added later, which goes on serving a gateway that is cut off. So such
//! a shard's answer counts only if no later era had been announced when the request was sent.
//!
//! The root can vouch for that. While it is silent, half of the storage nodes can, or those of all
//! failure domains but one, since no era is announced before most nodes have it, in two domains. The
//! question travels beside the request, and one answer does for all that were sent before it was asked.
//!
//! Only the order of events matters. The timers here choose whom to ask, and decide nothing.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use keelhaul_model::NodeId;
use keelhaul_queue::RequestContext;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{sleep, timeout_at};

use super::Maps;
use crate::client::shard::Shard;
use crate::timers::{POLL, SUSPECT_AFTER};
use crate::transport::{
    Answer, AttemptContext, Fault, MemberStatus, Query, ShardClient, Subscription, Work,
};

const UNVOUCHED: &str = "neither the root shard nor enough storage nodes have told this gateway that \
                         its cluster map still holds";
const OUTDATED: &str = "the root shard has lost writes since the request began";

/// The era of a gateway's map.
#[derive(Clone, Copy)]
pub(super) struct Era {
    /// As requests name it.
    pub(super) number: u64,
    /// As storage nodes [name it](crate::Catalog::era_of_last_loss).
    pub(super) of_last_loss: u64,
}

/// The requests of one process that need their era vouched for, numbered from 1.
#[derive(Default)]
pub(super) struct Vouching {
    /// There is none in a process that does not follow the root through its losses.
    era: Mutex<Option<Era>>,
    asked: watch::Sender<u64>,
    vouched: watch::Sender<Vouched>,
}

/// No era after `era` had been announced when the requests up to `request` were sent.
#[derive(Clone, Copy, Default)]
struct Vouched {
    request: u64,
    era: u64,
}

impl Vouching {
    /// The map of that era must have been adopted already.
    pub(super) fn follow(&self, era: Era) {
        *self.era.lock() = Some(era);
    }

    /// The same shard, whose answers wait until their era is vouched for.
    pub(super) fn guard(self: &Arc<Self>, shard: Shard) -> Shard {
        Shard(Arc::new(Guarded { shard: shard.0, vouching: self.clone() }))
    }

    /// Answers the requests' questions for as long as there are `maps`.
    pub(super) fn start(&self, maps: Weak<Maps>) {
        let (asked, vouched) = (self.asked.subscribe(), self.vouched.clone());
        tokio::spawn(async move {
            let asker = Asker { maps, asked, vouched, answers_of_root: AtomicU64::new(0) };
            tokio::select! {
                biased;
                _ = asker.keep_asking_root() => {}
                _ = asker.keep_asking_storage() => {}
            }
        });
    }

    /// Gives the answer to `request`, which has yet to be sent.
    async fn check<T>(
        &self,
        attempt: AttemptContext,
        request: BoxFuture<'_, Result<T, Fault>>,
    ) -> Result<T, Fault> {
        let Some(own) = self.era.lock().map(|it| it.number) else { return request.await };
        let mut number = 0;
        self.asked.send_modify(|asked| {
            *asked += 1;
            number = *asked;
        });
        let answer = request.await?;
        let mut vouched = self.vouched.subscribe();
        match timeout_at(attempt.deadline, vouched.wait_for(|it| it.request >= number)).await {
            Ok(Ok(vouched)) if vouched.era == attempt.era.unwrap_or(own) => Ok(answer),
            Ok(Ok(_)) => Err(Fault::Unknown(OUTDATED.into())),
            _ => Err(Fault::Unknown(UNVOUCHED.into())),
        }
    }
}

/// Its methods give `None` once the process has dropped its catalog.
struct Asker {
    maps: Weak<Maps>,
    asked: watch::Receiver<u64>,
    vouched: watch::Sender<Vouched>,
    answers_of_root: AtomicU64,
}

impl Asker {
    async fn keep_asking_root(&self) -> Option<()> {
        loop {
            let request = self.latest_waiting().await?;
            let maps = self.maps.upgrade()?;
            let loaded = maps.load(&mut maps.retry()).await;
            let era = *maps.vouching.era.lock();
            if let (Ok(()), Some(era)) = (loaded, era) {
                self.answers_of_root.fetch_add(1, Ordering::Relaxed);
                self.vouch(request, era);
            } else {
                sleep(POLL).await;
            }
        }
    }

    /// Stands in from when the root has been silent for a moment until it answers again.
    async fn keep_asking_storage(&self) -> Option<()> {
        let mut answers = None;
        loop {
            let request = self.latest_waiting().await?;
            let now = Some(self.answers_of_root.load(Ordering::Relaxed));
            if std::mem::replace(&mut answers, now) != now {
                sleep(POLL).await;
                continue;
            }
            let (maps, mut vouched) = (self.maps.upgrade()?, self.vouched.subscribe());
            tokio::select! {
                biased;
                _ = vouched.wait_for(|it| it.request >= request) => {}
                Some(era) = ask_storage(&maps) => self.vouch(request, era),
            }
        }
    }

    /// The number of the latest request, once that is one which has not been vouched for.
    async fn latest_waiting(&self) -> Option<u64> {
        let mut asked = self.asked.clone();
        loop {
            let latest = *asked.borrow_and_update();
            if latest > self.vouched.borrow().request {
                return Some(latest);
            }
            asked.changed().await.ok()?;
        }
    }

    fn vouch(&self, request: u64, era: Era) {
        self.vouched.send_if_modified(|vouched| {
            let is_news = request > vouched.request;
            if is_news {
                *vouched = Vouched { request, era: era.number };
            }
            is_news
        });
    }
}

/// Gives this process's era once enough storage nodes have named it. They must name that very one,
/// since the root may lose an era too, and only a clock then makes the next one higher.
async fn ask_storage(maps: &Maps) -> Option<Era> {
    let (era, recall) = ((*maps.vouching.era.lock())?, maps.recall.get()?);
    let ask = |node: NodeId| async move {
        while recall(node).await.and_then(|it| it.era) != Some(era.of_last_loss) {
            sleep(SUSPECT_AFTER).await;
        }
        node
    };
    let (map, mut agreed) = (maps.known(), BTreeSet::new());
    let mut answers = FuturesUnordered::from_iter(map.storage_nodes.iter().map(|it| ask(it.id)));
    loop {
        agreed.insert(answers.next().await?);
        if map.vouches_for_era(|node| agreed.contains(&node)) {
            return Some(era);
        }
    }
}

struct Guarded {
    shard: Arc<dyn ShardClient>,
    vouching: Arc<Vouching>,
}

impl ShardClient for Guarded {
    fn read(&self, query: Query, attempt: AttemptContext) -> BoxFuture<'_, Result<Answer, Fault>> {
        Box::pin(self.vouching.check(attempt, self.shard.read(query, attempt)))
    }

    fn execute(
        &self,
        command: Bytes,
        attempt: AttemptContext,
    ) -> BoxFuture<'_, Result<Bytes, Fault>> {
        Box::pin(self.vouching.check(attempt, self.shard.execute(command, attempt)))
    }

    fn subscribe(&self, key: &[u8]) -> Subscription {
        self.shard.subscribe(key)
    }

    fn members(&self) -> BoxFuture<'_, Vec<MemberStatus>> {
        self.shard.members()
    }

    fn is_overloaded(&self, work: Work, request: &RequestContext) -> bool {
        self.shard.is_overloaded(work, request)
    }

    fn reaches_leader(&self) -> bool {
        self.shard.reaches_leader()
    }

    fn remind(&self) {
        self.shard.remind();
    }
}
