//! Keeps the cluster map in the root shard, and follows it.
//!
//! The map's epoch has a key of its own, so a poll that finds no change moves a few bytes. The
//! latest changes are kept as deltas, so one that finds a change moves little more.

pub(crate) mod delta;
mod edit;
mod lists;
pub(crate) mod routes;
pub(crate) mod rows;
pub(crate) mod witnesses;

use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Once, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use keelhaul_model::cluster::{ClusterMap, RangeMove};
use keelhaul_model::{Epoch, ShardId, level};
use parking_lot::RwLock;
use tokio::sync::{Mutex, Semaphore, watch};
use tokio::time::Instant;

use self::delta::Delta;
pub(crate) use self::edit::{complete, create, update};
use self::rows::Head;
pub(crate) use self::rows::entries;
use crate::format::keys::{MAP, MAP_EPOCH, Space};
use crate::map::routes::{Range, Routes};
use crate::shard::Shard;
use crate::shard::retry::Retry;
use crate::timers::SILENT_AFTER;
use crate::transport::{CROWDED, MemberStatus, Proof, Query, ShardSet};
use crate::{Error, Result, WallClock, format};

/// How many changes are kept. A node that is further behind reads the whole map.
const DELTAS: u64 = 64;

/// A node that is put off asks again within this time for each page of the map. There are about as many pages as
/// a third of the nodes, so after a power cut the root is asked a few thousand times a second, whatever their number.
const TURN_PER_PAGE: Duration = Duration::from_millis(2);

/// How a [`Catalog`](crate::Catalog) behaves.
#[derive(Clone, Debug)]
pub struct Options {
    /// How long a call goes on retrying before it gives up. The default outlasts several elections.
    /// Shorter sends a client to another gateway sooner, and turns more pauses into errors.
    pub timeout: Duration,
    /// How often the cluster map is checked for changes. Each time costs the root shard a read for
    /// each node; longer leaves nodes with an old map for longer.
    pub map_poll: Duration,
    /// Whether to follow a root shard that has lost the latest map. A gateway must, or it would miss
    /// the revocations that are made from then on. A node that deletes data by the map must not.
    pub takes_older_maps: bool,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            timeout: Duration::from_secs(8),
            map_poll: Duration::from_secs(1),
            takes_older_maps: false,
        }
    }
}

/// How many of its clients' calls a process keeps waiting for shards that are down. They go on as soon as
/// there is a leader, and the rest after their clients' next pause.
const WAITING_CALLS: usize = 8;

/// The latest map that this process has seen, and the shards that it names.
pub(crate) struct Maps {
    pub(crate) cluster: Arc<dyn ShardSet>,
    pub(crate) options: Options,
    /// The root shard's own records. They can be reached before there is a map.
    pub(crate) root: Arc<Range>,
    /// The latest revocation of which a range has told, and since which the map has been read.
    pub(crate) met_revocation: AtomicU64,
    /// Of all the callers that find a move stranded, one finishes it.
    pub(crate) handing_over: Mutex<()>,
    pub(crate) waiting_room: Arc<Semaphore>,
    pub(crate) wall_clock: WallClock,
    routes: RwLock<Option<Arc<Routes>>>,
    /// Its epoch is 0 until a map has been read.
    latest: watch::Sender<Arc<ClusterMap>>,
    /// Many callers notice a change at once; one of them fetches it.
    fetching: Mutex<()>,
    polling: Once,
}

impl Maps {
    pub(crate) fn new(cluster: Arc<dyn ShardSet>, options: Options) -> Self {
        let root = Arc::new(Range::new(Shard::new(cluster.root()), Bytes::new(), None, Epoch(0)));
        let (routes, latest, fetching, met_revocation, handing_over) = Default::default();
        Self {
            cluster,
            options,
            root,
            met_revocation,
            handing_over,
            waiting_room: Arc::new(Semaphore::new(WAITING_CALLS)),
            wall_clock: WallClock::new(),
            routes,
            latest,
            fetching,
            polling: Once::new(),
        }
    }

    /// The root shard, for the map and for elections. They wait for no storage node, so that tokens can
    /// be revoked and storage nodes replaced while all are down.
    pub(crate) fn home(&self) -> Shard {
        self.root.shard.with(Proof::None)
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
        let mut maps = self.latest.subscribe();
        // `self` holds the sender, so the wait cannot fail.
        let _ = maps.wait_for(|map| map.epoch > Epoch(0)).await;
        maps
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
        Ok(self.home().get::<Head>(MAP_EPOCH, &mut self.retry()).await?.is_some())
    }

    pub(crate) async fn probe_members(self: &Arc<Self>) -> Vec<(ShardId, MemberStatus)> {
        let map = self.latest().await;
        let probes = map.shards.iter().map(|shard| async move {
            let members = self.cluster.shard(shard).members().await;
            members.into_iter().map(move |member| (shard.id, member))
        });
        join_all(probes).await.into_iter().flatten().collect()
    }

    /// What those members say that wait for [the override](crate::OVERRIDE). Without a map, only the root's are asked.
    pub(crate) async fn awaited_overrides(&self) -> Vec<String> {
        let map = self.known();
        let others = map.shards.iter().skip(1).map(|it| (it.id, self.cluster.shard(it)));
        let shards = [(ShardId(0), self.root.shard.0.clone())].into_iter().chain(others);
        let probes = shards.map(|(id, shard)| async move {
            shard.members().await.into_iter().filter_map(
                move |MemberStatus { address, state, .. }| {
                    let reason = state.err().filter(|it| it.contains(crate::OVERRIDE))?;
                    Some(format!("shard {id} at {address}: {reason}"))
                },
            )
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

    /// Checks `map`, and works out its routes.
    pub(crate) fn plan(&self, map: &ClusterMap) -> Result<Routes> {
        let shard = |index, listed| match index {
            0 => self.root.shard.clone(),
            _ => Shard::new(self.cluster.shard(listed)),
        };
        let shards = map.shards.iter().enumerate().map(|(index, it)| (it.id, shard(index, it)));
        Routes::new(map, shards.collect())
    }

    /// Makes sure that the latest map is no older than the one in force now.
    pub(crate) async fn load(&self, retry: &mut Retry) -> Result<()> {
        let earlier = self.known();
        let head = self.head(retry).await?;
        let (epoch, stamp) = (Epoch(head.epoch), head.stamp);
        let _fetching = self.fetching.lock().await;
        let known = self.known();
        // A map that was adopted during the read is rightly later than what was read.
        let is_lost = Arc::ptr_eq(&earlier, &known) && self.is_lost(&known, epoch, stamp);
        if known.epoch < epoch || is_lost {
            let map = match self.catch_up(&known, epoch, retry).await {
                Some(map) if map.stamp == stamp => map,
                _ => self.read_whole(head, retry).await?,
            };
            self.adopt(&Arc::new(map), is_lost.then_some(&known))?;
        }
        Ok(())
    }

    /// The move of the map in force, once the root cannot lose that and go on serving.
    pub(crate) async fn confirmed_move(&self) -> Result<Option<RangeMove>> {
        let retry = &mut self.retry();
        let rest = self.root.shard.with(Proof::Confirmed).get::<ClusterMap>(MAP, retry).await?;
        Ok(rest.ok_or_else(|| no_map(retry))?.topology.range_move)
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
        retry: &Retry,
    ) -> Option<ClusterMap> {
        if known.epoch == Epoch(0) || !(1..=DELTAS).contains(&epoch.0.saturating_sub(known.epoch.0))
        {
            return None;
        }
        let query = Query::keys((known.epoch.0 + 1..=epoch.0).map(Epoch).map(delta_key));
        let home = self.home();
        let deltas = home.0.read(query, home.attempt(retry)).await.ok()?.values;
        let mut deltas = deltas.into_iter().map(|it| format::decode::<Delta>(&it?).ok());
        let first = deltas.next()??.apply(known)?;
        deltas.try_fold(first, |map, delta| delta?.apply(&map))
    }

    /// Takes `map` if it is newer than the latest, or if that is still the `lost` one.
    fn adopt(&self, map: &Arc<ClusterMap>, lost: Option<&Arc<ClusterMap>>) -> Result<()> {
        level::learn(map.levels.unwrap_or_default())
            .map_err(|it| Error::Invalid(it.to_string()))?;
        let routes = self.plan(map)?;
        self.latest.send_if_modified(|latest| {
            let newer =
                map.epoch > latest.epoch || lost.is_some_and(|lost| Arc::ptr_eq(lost, latest));
            if newer {
                map.shards.iter().take(1).for_each(|root| self.cluster.follow_root(root));
                *self.routes.write() = Some(Arc::new(routes));
                *latest = map.clone();
            }
            newer
        });
        Ok(())
    }

    async fn head(&self, retry: &mut Retry) -> Result<Head> {
        self.home().get(MAP_EPOCH, retry).await?.ok_or_else(|| no_map(retry))
    }

    /// The map in force, which is that of `head` or a later one.
    async fn read_whole(&self, mut head: Head, retry: &mut Retry) -> Result<ClusterMap> {
        loop {
            let (home, keys) = (self.home(), head.keys());
            let turn_within = TURN_PER_PAGE * keys.len() as u32;
            let why = match home.0.read(Query::keys(keys), home.attempt(retry)).await {
                Ok(answer) => match head.map_in(&answer.values)? {
                    Some(map) => return Ok(map),
                    None => "the cluster map is changing".to_owned(),
                },
                Err(fault) => fault.to_string(),
            };
            if why == CROWDED {
                tokio::time::sleep(turn_within.mul_f64(rand::random())).await;
            }
            retry.pause(why).await?;
            head = self.head(retry).await?;
        }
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
        // A node that has no map can do nothing at all, so it asks more often.
        let pause = maps.options.map_poll / if has_map { 1 } else { 10 };
        drop(maps);
        tokio::time::sleep(pause).await;
    }
}
