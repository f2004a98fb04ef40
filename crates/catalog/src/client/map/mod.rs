//! Keeps the cluster map in the root shard, and follows it.
//!
//! The map's epoch has a key of its own, so a poll that finds no change moves a few bytes. The
//! latest changes are kept as deltas, so one that finds a change moves little more.

pub(crate) mod delta;
mod edit;
mod vouching;

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Once, OnceLock, Weak};

use bytes::Bytes;
use futures::future::{BoxFuture, join_all, try_join_all};
use keelhaul_model::chunk::{LastMoves, Recollection};
use keelhaul_model::cluster::{ClusterMap, StorageNode};
use keelhaul_model::{Epoch, NodeId, ShardId};
use parking_lot::RwLock;
use prost::Message;
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, timeout};

use self::delta::Delta;
pub(crate) use self::edit::{complete, create, deposit_mark, entries, update};
use self::vouching::{Era, Vouching};
use super::retry::Retry;
use super::routes::{Range, Routes};
use super::shard::Shard;
use super::{Options, moves};
use crate::format::keys::{MAP, MAP_EPOCH, Space};
use crate::timers::SILENT_AFTER;
use crate::transport::remote::lineage::Lineage;
use crate::transport::{AttemptContext, MemberStatus, Query, ShardSet};
use crate::{Error, Result, format};

/// How many changes are kept. A node that is further behind reads the whole map.
const DELTAS: u64 = 64;

/// What says which map is in force.
#[derive(Clone, Copy, PartialEq, Message)]
struct Head {
    #[prost(uint64, tag = "1")]
    epoch: u64,
    #[prost(fixed64, tag = "2")]
    stamp: u64,
}

/// Which of its pasts the catalog has. A restore or a loss of the root's begins another, and may remove
/// a bucket. So a bucket's id holds only in the history that this process knew before it looked that up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct History {
    /// The map's.
    origin: u64,
    /// The root's.
    losses: u64,
    /// What the shards are told, so that they refuse the id once they know of a later history.
    pub(super) era: Option<u64>,
}

/// Asks a storage node which moves it knows of.
pub(crate) type Recall =
    Box<dyn Fn(NodeId) -> BoxFuture<'static, Option<Recollection>> + Send + Sync>;

/// The latest map that this process has seen, and the shards that it names.
pub(crate) struct Maps {
    pub(crate) cluster: Arc<dyn ShardSet>,
    pub(crate) options: Options,
    /// This process's name, if it is a gateway.
    pub(crate) gateway: OnceLock<String>,
    /// How it reaches storage nodes, if it is a gateway.
    pub(crate) recall: OnceLock<Recall>,
    /// The root shard's own records. They can be reached before there is a map.
    pub(crate) root: Arc<Range>,
    /// The same shard, for the map alone: see [`ShardSet::root_for_map`].
    pub(super) home: Shard,
    /// The root shard's, if this process follows that through its losses.
    lineage: RwLock<Option<Lineage>>,
    /// What the root shard last said of [that](Lineage::is_unannounced).
    is_unannounced: AtomicBool,
    /// And of [this](Lineage::chosen_era), which storage nodes pass on to gateways that are cut off.
    pub(super) era_of_last_loss: RwLock<Option<u64>>,
    vouching: Arc<Vouching>,
    routes: RwLock<Option<Arc<Routes>>>,
    /// Its epoch is 0 until a map has been read.
    latest: watch::Sender<Arc<ClusterMap>>,
    /// Many callers notice a change at once; one of them fetches it.
    fetching: Mutex<()>,
    polling: Once,
    checking: Once,
}

impl Maps {
    pub(crate) fn new(cluster: Arc<dyn ShardSet>, options: Options) -> Self {
        let root = Arc::new(Range::new(Shard(cluster.root()), Bytes::new(), None, Epoch(0)));
        let (lineage, is_unannounced, routes, latest, fetching) = Default::default();
        let home = Shard(cluster.root_for_map());
        Self {
            cluster,
            options,
            gateway: OnceLock::new(),
            recall: OnceLock::new(),
            root,
            home,
            lineage,
            is_unannounced,
            era_of_last_loss: RwLock::new(None),
            vouching: Arc::default(),
            routes,
            latest,
            fetching,
            polling: Once::new(),
            checking: Once::new(),
        }
    }

    /// Starts a call's time.
    pub(crate) fn retry(&self) -> Retry {
        Retry::until(Instant::now() + self.options.timeout)
    }

    pub(crate) async fn latest(self: &Arc<Self>) -> Arc<ClusterMap> {
        self.watch().await.borrow().clone()
    }

    pub(crate) async fn watch(self: &Arc<Self>) -> watch::Receiver<Arc<ClusterMap>> {
        self.polling.call_once(|| drop(tokio::spawn(poll(Arc::downgrade(self)))));
        self.start_checks();
        let mut maps = self.latest.subscribe();
        // `self` holds the sender, so the wait cannot fail.
        let _ = maps.wait_for(|map| map.epoch > Epoch(0)).await;
        maps
    }

    /// From now on this process checks the shards that refuse it as [unchecked](Lineage::is_unchecked),
    /// and has its era [vouched for](vouching).
    pub(super) fn start_checks(self: &Arc<Self>) {
        self.checking.call_once(|| {
            if self.options.takes_older_maps {
                self.vouching.start(Arc::downgrade(self));
            }
            if let Some(refused) = self.cluster.refusals_as_unchecked() {
                tokio::spawn(moves::check_on_demand(Arc::downgrade(self), refused));
            }
        });
    }

    pub(crate) async fn refresh(&self) -> Result<Arc<ClusterMap>> {
        self.load(&mut self.retry()).await?;
        Ok(self.latest.borrow().clone())
    }

    /// The latest map, without waiting. It is empty until one has been read.
    pub(crate) fn known(&self) -> Arc<ClusterMap> {
        self.latest.borrow().clone()
    }

    /// It is empty until a map has been read.
    pub(crate) fn cluster_id(&self) -> String {
        self.latest.borrow().cluster_id.clone()
    }

    pub(crate) async fn exists(&self) -> Result<bool> {
        Ok(self.home.get::<Head>(MAP_EPOCH, &mut self.retry()).await?.is_some())
    }

    pub(crate) async fn probe_members(self: &Arc<Self>) -> Vec<(ShardId, MemberStatus)> {
        let map = self.latest().await;
        let probes = map.shards.iter().map(|shard| async move {
            let members = self.cluster.shard(shard).members().await;
            members.into_iter().map(move |member| (shard.id, member))
        });
        join_all(probes).await.into_iter().flatten().collect()
    }

    /// The routes of the latest map, which is read if there is none yet.
    pub(crate) async fn routes(&self, retry: &mut Retry) -> Result<Arc<Routes>> {
        loop {
            if let Some(routes) = self.routes.read().clone() {
                return Ok(routes);
            }
            Box::pin(self.load(retry)).await?;
        }
    }

    /// The history that this process knows of now, if `routes` are its latest.
    pub(crate) fn history(&self, routes: &Routes) -> History {
        let (origin, lineage) = (routes.origin, self.lineage.read());
        let era = lineage.as_ref().map(|it| it.own_era(origin));
        History { origin, losses: lineage.as_ref().map_or(0, Lineage::losses), era }
    }

    /// Checks `map`, and works out its routes.
    pub(crate) fn plan(&self, map: &ClusterMap) -> Result<Routes> {
        let shard = |index, listed| match index {
            0 => self.root.shard.clone(),
            _ => Shard(self.cluster.shard(listed)),
        };
        let shards = map.shards.iter().enumerate().map(|(index, it)| (it.id, shard(index, it)));
        Routes::new(map, shards.collect(), |shard| self.vouching.guard(shard))
    }

    /// Makes sure that the latest map is no older than the one in force now.
    pub(crate) async fn load(&self, retry: &mut Retry) -> Result<()> {
        while !self.try_load(retry).await? {}
        Ok(())
    }

    /// Says whether it succeeded. A new era is taken up only together with its map, and after it, since
    /// the map from before may lead to a shard that the root has forgotten.
    async fn try_load(&self, retry: &mut Retry) -> Result<bool> {
        let earlier = self.latest.borrow().clone();
        let rumour = self.cluster.deposits().map(|it| (it.rumoured_era(), it));
        let (Head { epoch, stamp }, lineage) = self.read_head(retry).await?;
        let epoch = Epoch(epoch);
        let _fetching = self.fetching.lock().await;
        let known = self.latest.borrow().clone();
        // A map that was adopted during the read is rightly later than what was read, or is of another era.
        let is_overtaken = !Arc::ptr_eq(&earlier, &known);
        let era_of = |it: &Lineage| (it.losses(), it.chosen_era);
        let is_news = lineage.as_ref().map(era_of) != self.lineage.read().as_ref().map(era_of);
        if is_overtaken && is_news {
            return Ok(false);
        }
        let is_lost = !is_overtaken && self.is_lost(&known, epoch, stamp);
        if known.epoch < epoch || is_lost {
            let map = match self.catch_up(&known, epoch, retry.attempt()).await {
                Some(map) if map.stamp == stamp => map,
                _ => self.read(MAP, retry).await?,
            };
            if !self.adopt(&Arc::new(map), is_lost.then_some(&known))? && is_news {
                return Ok(false);
            }
        }
        if let Some(lineage) = lineage {
            let era = lineage.own_era(self.latest.borrow().origin);
            self.vouching.follow(Era { number: era, of_last_loss: lineage.chosen_era });
            *self.lineage.write() = Some(lineage);
            self.cluster.follow_era(era);
            if let Some((rumoured, deposits)) = rumour.filter(|(rumoured, _)| *rumoured > era) {
                deposits.refute_era(rumoured);
            }
        }
        Ok(true)
    }

    /// Gives the root's last pardon an era, tells that to every other shard, and then has the root serve
    /// gateways again. Any number of gateways may do so at once, and none needs a keeper for it.
    async fn announce_era(&self, retry: &mut Retry) -> Result<()> {
        let mut checked_pardon = None;
        loop {
            let [stored] = self.home.values([Lineage::KEY], retry).await?;
            let lineage = Lineage::read(&stored)?;
            if !lineage.is_unannounced {
                return Ok(());
            }
            // From here on each request carries the era, and a shard records that before it answers.
            self.load(retry).await?;
            if checked_pardon.replace(lineage.last_pardon) != Some(lineage.last_pardon) {
                self.check_moves(retry).await?;
            }
            let (routes, attempt) = (self.routes(retry).await?, retry.attempt());
            let era = lineage.own_era(routes.origin);
            // A shard that has no keys by this map may have some by one that the root has lost.
            let told = routes.shards().skip(1).map(|shard| async move {
                let [stored] = shard.values([Lineage::KEY], &mut Retry::new(attempt)).await?;
                Lineage::read(&stored)
            });
            let told = try_join_all(told).await?;
            if lineage.needs_era {
                let highest = told.iter().map(Lineage::highest_era).fold(era, u64::max);
                self.home.swap(lineage.with_new_era(highest).swap(stored), retry).await?;
            } else if told.iter().any(|it| it.era < era) {
                retry.pause("a shard has yet to take up the era").await?;
            } else if !self.enough_storage_nodes_know(lineage.chosen_era).await {
                retry.pause("too few storage nodes have read the era from the root").await?;
            } else {
                moves::recover_root(self, retry).await?;
                if self.home.swap(lineage.announced(era).swap(stored), retry).await? {
                    return Ok(());
                }
            }
        }
    }

    /// Fails unless the root's map leads to every shard that a gateway could be writing to.
    /// Gives that map.
    pub(super) async fn check_moves(&self, retry: &mut Retry) -> Result<ClusterMap> {
        let answers = self.ask_storage_nodes().await.into_iter();
        let answers = Vec::from_iter(answers.filter_map(|(node, it)| Some((node, it.moves?))));
        let map = self.stored(retry).await?;
        let checked = LastMoves::check(&map, &answers);
        checked.map(|()| map).map_err(|problem| Error::Unavailable(problem.to_string()))
    }

    /// The storage nodes may have forgotten a shard too, which then cannot be told the era. But no
    /// gateway believes that shard unless its own era is [vouched for](vouching), which these nodes prevent.
    async fn enough_storage_nodes_know(&self, era: u64) -> bool {
        let answers = self.ask_storage_nodes().await;
        let knows = |id| answers.iter().any(|(node, it)| *node == id && it.era == Some(era));
        self.known().may_announce_era(knows)
    }

    async fn ask_storage_nodes(&self) -> Vec<(NodeId, Recollection)> {
        let ask = async |node: &StorageNode| {
            let answer = timeout(SILENT_AFTER / 2, self.recall.get()?(node.id)).await;
            Some((node.id, answer.ok()??))
        };
        join_all(self.known().storage_nodes.iter().map(ask)).await.into_iter().flatten().collect()
    }

    /// The map that the root has now, even if this process has seen a later one.
    pub(crate) async fn stored(&self, retry: &mut Retry) -> Result<ClusterMap> {
        self.read(MAP, retry).await
    }

    /// Whether `known` must make way for the stored map, which does not follow from it. That happens
    /// only if the root shard has lost writes.
    fn is_lost(&self, known: &ClusterMap, epoch: Epoch, stamp: u64) -> bool {
        let may_go_back = self.options.takes_older_maps && epoch < known.epoch;
        may_go_back || epoch == known.epoch && stamp != known.stamp
    }

    /// The map of `epoch`, if the deltas lead to it from `known`.
    async fn catch_up(
        &self,
        known: &ClusterMap,
        epoch: Epoch,
        attempt: AttemptContext,
    ) -> Option<ClusterMap> {
        if known.epoch == Epoch(0) || !(1..=DELTAS).contains(&epoch.0.saturating_sub(known.epoch.0))
        {
            return None;
        }
        let query = Query::keys((known.epoch.0 + 1..=epoch.0).map(Epoch).map(delta_key));
        let deltas = self.home.0.read(query, attempt).await.ok()?.values;
        let map = deltas.into_iter().try_fold(known.encode_to_vec(), |map, delta| {
            format::decode::<Delta>(&delta?).ok()?.apply(&map)
        })?;
        ClusterMap::decode(&*map).ok().filter(|map| map.epoch == epoch)
    }

    /// Takes `map` if it is newer than the latest, or if that is still the `lost` one. Says whether it did.
    fn adopt(&self, map: &Arc<ClusterMap>, lost: Option<&Arc<ClusterMap>>) -> Result<bool> {
        let routes = self.plan(map)?;
        Ok(self.latest.send_if_modified(|latest| {
            let newer =
                map.epoch > latest.epoch || lost.is_some_and(|lost| Arc::ptr_eq(lost, latest));
            if newer {
                map.shards.iter().take(1).for_each(|root| self.cluster.follow_root(root));
                *self.routes.write() = Some(Arc::new(routes));
                *latest = map.clone();
            }
            newer
        }))
    }

    /// A node that follows a root through its losses also learns of those, and gives its lineage.
    async fn read_head(&self, retry: &mut Retry) -> Result<(Head, Option<Lineage>)> {
        let [head, lineage] = self.home.values([MAP_EPOCH, Lineage::KEY], retry).await?;
        let lineage = Lineage::read(&lineage)?;
        let may_have_ended = lineage.has_gone_back || lineage.needs_era;
        *self.era_of_last_loss.write() = (!may_have_ended).then_some(lineage.chosen_era);
        let lineage = self.options.takes_older_maps.then_some(lineage);
        if let Some(lineage) = &lineage {
            self.is_unannounced.store(lineage.is_unannounced, Ordering::Relaxed);
        }
        Ok((format::decode_value(&head)?.ok_or_else(|| no_map(retry))?, lineage))
    }

    async fn read<T: Message + Default>(&self, key: Bytes, retry: &mut Retry) -> Result<T> {
        self.home.get(key, retry).await?.ok_or_else(|| no_map(retry))
    }
}

fn no_map(retry: &Retry) -> Error {
    retry.failure(Error::Unavailable("there is no cluster map yet".into()))
}

/// The change that led to `epoch`. The keys are used in rotation.
fn delta_key(epoch: Epoch) -> Bytes {
    Space::MapDelta.key(&(epoch.0 % DELTAS).to_be_bytes())
}

async fn poll(maps: Weak<Maps>) {
    // Each complaint comes twice as long after the start as the last one did.
    let (started, mut complain_after) = (Instant::now(), 2 * SILENT_AFTER);
    while let Some(maps) = maps.upgrade() {
        let result = maps.refresh().await;
        let routes = maps.routes.read().clone();
        let has_map = routes.is_some();
        // A shard must learn that it has gone back even while no client is using it.
        routes.into_iter().for_each(|routes| routes.shards().for_each(|shard| shard.0.remind()));
        match result {
            Err(error @ Error::Corrupt(_)) => tracing::error!(%error, "cannot use the cluster map"),
            // A node does not even listen until it has a map, so nothing else would say why.
            Err(error) if !has_map && started.elapsed() > complain_after => {
                tracing::warn!(%error, "waiting for the cluster map");
                complain_after *= 2;
            }
            Err(error) => tracing::debug!(%error, "cannot read the cluster map"),
            Ok(_) => {}
        }
        if maps.is_unannounced.swap(false, Ordering::Relaxed) {
            // The time is short, since a shard that is down must not keep this node from the map.
            let retry = &mut Retry::until(Instant::now() + 2 * SILENT_AFTER);
            if let Err(error) = maps.announce_era(retry).await {
                tracing::warn!(%error, "the root shard waits until every shard is told of its loss");
            }
        }
        // A node that has no map can do nothing at all, so it asks more often.
        let pause = maps.options.map_poll / if has_map { 1 } else { 10 };
        drop(maps);
        tokio::time::sleep(pause).await;
    }
}
