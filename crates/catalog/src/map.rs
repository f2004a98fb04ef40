//! Keeps the cluster map in the root shard, and follows it.
//!
//! The map's epoch has a key of its own, so a poll that finds no change moves a few bytes. The
//! latest changes are kept as deltas, so one that finds a change moves little more.

use std::sync::{Arc, Once, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use keelhaul_model::cluster::{ClusterMap, KeyRange, Shard};
use prost::Message;
use tokio::sync::{Mutex, watch};

use crate::delta::Delta;
use crate::engine::{MemberStatus, Query, Transaction};
use crate::keys::Space;
use crate::records::{self, Counter, Guard};
use crate::routes::{Place, Range, Routes};
use crate::transact::Patience;
use crate::view::View;
use crate::{Catalog, Error, Result, Shared};

const DEFAULT_STRIPES: u32 = 16;
pub(crate) const MAP: &[u8] = b"map";
pub(crate) const EPOCH: &[u8] = b"epoch";
/// The first map, while its guards are being written.
pub(crate) const DRAFT: &[u8] = b"draft";
/// Stands in the way of a first map, while a backup is being restored.
pub(crate) const RESTORING: &[u8] = b"restoring";
/// How many changes are kept. A node that is further behind reads the whole map.
const DELTAS: u64 = 64;
const COMPLAINT_PERIOD: Duration = Duration::from_secs(30);

pub(crate) struct Follower {
    /// Its epoch is 0 until a map has been read.
    latest: watch::Sender<Arc<ClusterMap>>,
    /// Many callers notice a change at once; one of them fetches it.
    fetching: Mutex<()>,
    polling: Once,
}

impl Default for Follower {
    fn default() -> Self {
        Self { latest: watch::Sender::default(), fetching: Mutex::default(), polling: Once::new() }
    }
}

impl Catalog {
    /// The latest map that this process has seen. Waits until there is one.
    pub async fn map(&self) -> Arc<ClusterMap> {
        self.watch_map().await.borrow().clone()
    }

    /// Follows the map, at most [`map_poll`](crate::Options::map_poll) behind while the root shard
    /// can be reached. Waits until there is one.
    pub async fn watch_map(&self) -> watch::Receiver<Arc<ClusterMap>> {
        self.0.follower.polling.call_once(|| drop(tokio::spawn(poll(Arc::downgrade(&self.0)))));
        let mut maps = self.0.follower.latest.subscribe();
        // `self` holds the sender, so the wait cannot fail.
        let _ = maps.wait_for(|map| map.epoch > 0).await;
        maps
    }

    /// The map as of now. Watchers have it too by the time this returns.
    pub async fn refresh_map(&self) -> Result<Arc<ClusterMap>> {
        self.load_map(&mut self.patience()).await?;
        Ok(self.0.follower.latest.borrow().clone())
    }

    /// Whether the root shard holds a map just now.
    pub async fn has_map(&self) -> Result<bool> {
        let key = Space::Single.key(EPOCH);
        self.transact(Place::Root, &mut self.patience(), |view| Ok(view.has(&key))).await
    }

    /// Makes `map` the cluster's first, unless it has one, and returns the map in force.
    ///
    /// Missing stripes, shards and ranges are filled in. After a crash, the next call finishes
    /// the work, with the map that the first one was given.
    pub async fn create_map(&self, map: ClusterMap) -> Result<Arc<ClusterMap>> {
        let proposal = complete(map);
        self.0.router.plan(&proposal)?;
        let patience = &mut self.patience();
        let [draft_key, epoch_key] = [DRAFT, EPOCH].map(|name| Space::Single.key(name));
        let propose = |view: &mut View<'_>| {
            if view.has(&epoch_key) {
                return Ok(None);
            }
            if view.has(&Space::Single.key(RESTORING)) {
                return Err(Error::Unavailable("a restore has not been finished".into()));
            }
            if !view.has(&draft_key) {
                view.put(draft_key.clone(), &proposal);
            }
            view.get::<ClusterMap>(&draft_key)
        };
        if let Some(draft) = self.transact(Place::Root, patience, propose).await? {
            let routes = self.0.router.plan(&draft)?;
            try_join_all(routes.ranges.iter().map(|range| self.create_guard(range))).await?;
            let publish = |view: &mut View<'_>| {
                if !view.has(&epoch_key) {
                    view.remove(draft_key.clone());
                    store(view, &draft);
                }
                Ok(())
            };
            self.transact(Place::Root, patience, publish).await?;
        }
        self.refresh_map().await
    }

    /// Replaces the map that `next` was cloned from, and so still has the epoch of. Fails with
    /// [`Error::Conflict`] if that is no longer the map in force.
    pub async fn update_map(&self, mut next: ClusterMap) -> Result<Arc<ClusterMap>> {
        next.epoch += 1;
        self.0.router.plan(&next)?;
        let swap = |view: &mut View<'_>| match view.get::<ClusterMap>(&Space::Single.key(MAP))? {
            Some(stored) if stored == next => Ok(()),
            Some(stored) if stored.epoch + 1 != next.epoch => Err(Error::Conflict),
            Some(stored) if stored.stripes != next.stripes => {
                Err(Error::Invalid("the number of stripes cannot change".into()))
            }
            Some(stored) => {
                let delta = Delta::between(&stored.encode_to_vec(), &next.encode_to_vec());
                view.put(delta_key(next.epoch), &delta);
                store(view, &next);
                Ok(())
            }
            None => Err(Error::Conflict),
        };
        self.transact(Place::Root, &mut self.patience(), swap).await?;
        let next = Arc::new(next);
        self.adopt(&next)?;
        Ok(next)
    }

    /// Whether each shard of the map answers a linearizable read, by shard id.
    pub async fn probe(&self) -> Vec<(u32, Result<()>)> {
        let engines = self.0.router.engines(&*self.map().await);
        let probes = engines.into_iter().map(|(id, engine)| async move {
            let query = Query { keys: vec![Space::Single.key(EPOCH)], span: None };
            let answer = self.patience().attempt(engine.get(query)).await;
            (id, answer.map(drop).map_err(|fault| Error::Unavailable(fault.to_string())))
        });
        join_all(probes).await
    }

    /// How each member of each shard is, by shard id.
    pub async fn probe_members(&self) -> Vec<(u32, MemberStatus)> {
        let map = self.map().await;
        let probes = map.shards.iter().map(async |shard| {
            let members = self.0.router.as_listed(shard).members().await;
            members.into_iter().map(|member| (shard.id, member))
        });
        join_all(probes).await.into_iter().flatten().collect()
    }

    pub(crate) async fn routes(&self, patience: &mut Patience) -> Result<Arc<Routes>> {
        loop {
            match self.0.router.current() {
                Some(routes) => return Ok(routes),
                None => self.load_map(patience).await?,
            }
        }
    }

    pub(crate) async fn load_map(&self, patience: &mut Patience) -> Result<()> {
        let follower = &self.0.follower;
        let epoch = self.read_single::<Counter>(EPOCH, patience).await?.value;
        let _fetching = follower.fetching.lock().await;
        let known = follower.latest.borrow().clone();
        if known.epoch < epoch {
            let map = match self.catch_up(&known, epoch, patience).await {
                Some(map) => map,
                None => self.read_single(MAP, patience).await?,
            };
            self.adopt(&Arc::new(map))?;
        }
        Ok(())
    }

    /// The map of `epoch`, if the deltas lead to it from `known`.
    async fn catch_up(
        &self,
        known: &ClusterMap,
        epoch: u64,
        patience: &Patience,
    ) -> Option<ClusterMap> {
        if known.epoch == 0 || epoch - known.epoch > DELTAS {
            return None;
        }
        let query = Query { keys: (known.epoch + 1..=epoch).map(delta_key).collect(), span: None };
        let deltas = patience.attempt(self.0.router.root.engine.get(query)).await.ok()?.values;
        let map = deltas.into_iter().try_fold(known.encode_to_vec(), |map, delta| {
            records::decode::<Delta>(&delta?).ok()?.apply(&map)
        })?;
        ClusterMap::decode(&*map).ok().filter(|map| map.epoch == epoch)
    }

    fn adopt(&self, map: &Arc<ClusterMap>) -> Result<()> {
        let routes = self.0.router.plan(map)?;
        self.0.follower.latest.send_if_modified(|latest| {
            let newer = map.epoch > latest.epoch;
            if newer {
                self.0.router.install(map, routes);
                *latest = map.clone();
            }
            newer
        });
        Ok(())
    }

    /// Goes straight to the engine: guarded reads depend on this one.
    async fn read_single<T: Message + Default>(
        &self,
        name: &[u8],
        patience: &mut Patience,
    ) -> Result<T> {
        let stored: Option<Bytes> = loop {
            let query = Query { keys: vec![Space::Single.key(name)], span: None };
            match patience.attempt(self.0.router.root.engine.get(query)).await {
                Ok(mut answer) => break answer.values.pop().flatten(),
                Err(fault) => patience.retry(fault).await?,
            }
        };
        let missing = || patience.blame(Error::Unavailable("there is no cluster map yet".into()));
        records::decode(&stored.ok_or_else(missing)?)
    }

    async fn create_guard(&self, range: &Range) -> Result<()> {
        let guard = records::encode(&Guard { epoch: range.epoch, ..Guard::default() });
        let create = Transaction {
            checks: vec![(range.guard_key.clone(), None)],
            writes: vec![(range.guard_key.clone(), Some(guard))],
        };
        let mut patience = self.patience();
        while let Err(fault) = patience.attempt(range.engine.commit(create.clone())).await {
            patience.retry(fault).await?;
        }
        Ok(())
    }
}

/// The change that led to `epoch`. The keys are used in rotation.
fn delta_key(epoch: u64) -> Bytes {
    Space::Single.suffixed(b"delta", &(epoch % DELTAS).to_be_bytes())
}

pub(crate) fn store(view: &mut View<'_>, map: &ClusterMap) {
    view.put(Space::Single.key(MAP), map);
    view.put(Space::Single.key(EPOCH), &Counter { value: map.epoch });
}

/// Gives each shard one range of whole stripes.
pub(crate) fn complete(mut map: ClusterMap) -> ClusterMap {
    map.epoch = 1;
    if map.shards.is_empty() {
        map.shards.push(Shard::default());
    }
    let shards = map.shards.len() as u32;
    if map.stripes == 0 {
        map.stripes = DEFAULT_STRIPES.max(shards);
    }
    if map.ranges.is_empty() {
        let range = |(index, shard): (u32, &Shard)| {
            let stripe = (index.saturating_mul(map.stripes) / shards) as u8;
            let start = if index == 0 { Vec::new() } else { vec![stripe] };
            KeyRange { start, shard: shard.id, epoch: 1 }
        };
        map.ranges = (0..).zip(&map.shards).map(range).collect();
    }
    map
}

async fn poll(catalog: Weak<Shared>) {
    let mut next_complaint = Instant::now() + COMPLAINT_PERIOD / 10;
    while let Some(catalog) = catalog.upgrade().map(Catalog) {
        match catalog.refresh_map().await {
            Err(error @ Error::Corrupt(_)) => tracing::error!(%error, "cannot use the cluster map"),
            // A node does not even listen until it has a map, so nothing else would say why.
            Err(error)
                if catalog.0.router.current().is_none() && Instant::now() > next_complaint =>
            {
                tracing::warn!(%error, "waiting for the cluster map");
                next_complaint = Instant::now() + COMPLAINT_PERIOD;
            }
            Err(error) => tracing::debug!(%error, "cannot read the cluster map"),
            Ok(_) => {}
        }
        // A node that has no map can do nothing at all, so it asks more often.
        let hurry = if catalog.0.router.current().is_some() { 1 } else { 10 };
        let pause = catalog.0.options.map_poll / hurry;
        drop(catalog);
        tokio::time::sleep(pause).await;
    }
}
