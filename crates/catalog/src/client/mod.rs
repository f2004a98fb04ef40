//! The catalog as other nodes use it.
//!
//! [`Catalog`] hands out a small handle for each kind of work. They all reach the shards through
//! the [`Router`], which follows the cluster map and retries.

pub(crate) mod audit_fence;
pub(crate) mod backup;
pub(crate) mod buckets;
pub(crate) mod collect;
mod commit;
pub(crate) mod feed;
pub(crate) mod handle;
mod history;
pub(crate) mod indexes;
pub(crate) mod leadership;
pub(crate) mod lineage;
pub(crate) mod list;
pub(crate) mod live;
mod map_copies;
pub mod map_room;
pub(crate) mod multipart;
mod names;
pub(crate) mod objects;
mod pinned;
mod places;
mod probe;
pub(crate) mod purge;
mod refusals;
pub(crate) mod request;
pub(crate) mod revocation;
pub(crate) mod revoked_urls;
pub(crate) mod router;
pub(crate) mod scanner;
mod settings;
pub(crate) mod snapshot;
mod terms;
pub(crate) mod usage;
pub(crate) mod versions;
pub(crate) mod waiter;
pub(crate) mod write;

use std::io::{Read, Seek, Write};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use keelhaul_model::ShardId;
use keelhaul_model::chunk::NodeStatus;
use keelhaul_model::cluster::{ClusterMap, KeyRange};
use keelhaul_model::note::{Order, Standing};
use keelhaul_queue::RequestContext;
use tokio::sync::watch;
use tokio::time::Instant;

use self::collect::Collector;
use self::feed::Feeds;
use self::handle::Catalog;
use self::multipart::Multiparts;
use self::objects::Objects;
use self::revocation::Author;
use self::router::{Destination, Router};
use self::scanner::Scanner;
use crate::map::{self, Options};
use crate::moves::Moves;
use crate::shard::Shard;
use crate::shard::retry::Retry;
use crate::transport::{self, MemberStatus, Query};
use crate::{Backup, BackupError, Error, Leadership, Progress, Purged, Result, Retention};

impl Catalog {
    /// The catalog of a cluster whose root shard has these members (`host:port`).
    ///
    /// It connects when first used. Must be called inside a tokio runtime.
    pub fn connect(root_endpoints: Vec<String>, tls: &rustls::ClientConfig) -> Self {
        Self::new(Arc::new(transport::Remote::new(root_endpoints, tls)), Options::default())
    }

    /// A catalog on any set of shards.
    pub fn new(cluster: Arc<dyn transport::ShardSet>, options: Options) -> Self {
        Self {
            router: Router::new(cluster, options),
            buckets: Arc::default(),
            tails: Arc::default(),
        }
    }

    /// Seeks the root shard at `endpoints`, in place of those that it was given. A process that has missed
    /// the move of every member can find them in no other way.
    pub fn seek_root_at(&self, endpoints: &[String]) {
        self.router.maps.cluster.configure_root(endpoints);
    }

    /// A handle whose calls belong to one request: they use its tenant's share of each shard, and
    /// end by its deadline.
    #[must_use]
    pub fn for_request(&self, context: RequestContext) -> Self {
        let mut catalog = self.clone();
        catalog.router.context = context;
        catalog
    }

    /// A handle whose changes fail with [`Error::Revoked`] once `author` has been revoked.
    #[must_use]
    pub fn on_behalf_of(mut self, author: Arc<dyn Author>) -> Self {
        self.router.author = Some(author);
        self
    }

    /// Sees that no change which has been sent for a token that is revoked by now can still be made.
    pub async fn fence_revoked(&self, deadline: Instant) -> Result<()> {
        revocation::fence(&self.router, deadline).await
    }

    /// Makes every range turn back the new chunks of attempts that began under a map before `map`, until
    /// their [holders](crate::Holders) have been asked for them.
    pub async fn raise_audit_fence(&self, map: &ClusterMap) -> Result<()> {
        audit_fence::raise(&self.router, map, Vec::new()).await
    }

    /// Puts the fence of `map` in the place of any whose own map the root shard has lost.
    pub async fn mend_audit_fence(&self, map: &ClusterMap) -> Result<()> {
        audit_fence::mend(&self.router, map).await
    }

    /// Whether any shard but the root knows of a later revocation than `revoked_in`. It needs no root.
    /// `None` if none of them answers within `timeout`.
    pub async fn has_a_shard_revoked_after(
        &self,
        revoked_in: u64,
        timeout: Duration,
    ) -> Option<bool> {
        revocation::is_any_after(&self.router, revoked_in, Instant::now() + timeout).await
    }

    /// The clock by which it dates changes.
    pub fn wall_clock(&self) -> &crate::WallClock {
        &self.router.maps.wall_clock
    }

    /// Exports how long the shards take, and how often they do not answer.
    pub fn register(&self, registry: &mut prometheus_client::registry::Registry) {
        self.router.maps.cluster.register(registry);
    }

    /// For reading, writing, deleting and listing objects.
    pub fn objects(&self) -> Objects<'_> {
        Objects(self)
    }

    /// For uploads in parts.
    pub fn multiparts(&self) -> Multiparts<'_> {
        Multiparts(self)
    }

    /// For reading and trimming buckets' feeds of changes.
    pub fn feeds(&self) -> Feeds<'_> {
        Feeds(self)
    }

    /// For going through all the records of one kind.
    pub fn scanner(&self) -> Scanner<'_> {
        Scanner(&self.router)
    }

    /// For ending abandoned uploads, and proving that chunks may be deleted.
    pub fn collector(&self) -> Collector<'_> {
        Collector(&self.router)
    }

    /// For moving key ranges between shards.
    pub fn moves(&self) -> Moves<'_> {
        Moves(&self.router)
    }

    /// Makes one pass over the receipts, tombstones and fences, and removes those that are due.
    pub async fn purge(&self, retention: Retention) -> Result<Purged> {
        self.purge_forgetting(retention, None).await
    }

    /// The same. It also forgets the keys that applications chose, once they have been kept for `chosen`.
    pub async fn purge_forgetting(
        &self,
        retention: Retention,
        chosen: Option<Duration>,
    ) -> Result<Purged> {
        purge::purge(&self.router, retention, chosen).await
    }

    /// Waits until this process has won `election`, and then keeps renewing its term.
    pub async fn lead(&self, election: &str, holder: &str, term: Duration) -> Leadership {
        Leadership::win(self.router.maps.home(), election, holder, term).await
    }

    /// Writes a backup, and says how many objects it holds.
    pub async fn back_up(&self, out: impl Write) -> Result<u64, BackupError> {
        backup::back_up(&self.router, out).await
    }

    /// Fills the empty shards of a new `generation`, which the backup's map must have been given.
    ///
    /// There is no map until the last step, and no keeper can make one meanwhile. So a restore that
    /// is cut short serves nobody, and can be run again. One that has ended is not repeated.
    pub async fn restore(
        &self,
        backup: Backup<impl Read + Seek>,
        generation: u64,
        progress: &Progress,
    ) -> Result<(), BackupError> {
        backup::restore(&self.router.maps, backup, generation, progress).await
    }

    /// The latest cluster map that this process has seen. Waits until there is one.
    pub async fn map(&self) -> Arc<ClusterMap> {
        self.router.maps.latest().await
    }

    /// Follows the map, at most [`map_poll`](Options::map_poll) behind while the root shard can be
    /// reached. Waits until there is one.
    pub async fn watch_map(&self) -> watch::Receiver<Arc<ClusterMap>> {
        self.router.maps.watch().await
    }

    /// The map as of now. Watchers have it too by the time this returns.
    pub async fn refresh_map(&self) -> Result<Arc<ClusterMap>> {
        self.router.maps.refresh().await
    }

    /// Whether the root shard's leader has been answering this process, however slowly.
    pub fn reaches_root_leader(&self) -> bool {
        self.router.maps.root.shard.0.reaches_leader()
    }

    /// The same for any shard of the map, whether or not it has keys yet. It costs one small read, which
    /// is given `timeout`.
    pub async fn reaches_shard(&self, id: ShardId, timeout: Duration) -> bool {
        let retry = &mut Retry::until(Instant::now() + timeout);
        let Ok(routes) = self.router.maps.routes(retry).await else { return false };
        let Some(shard) = routes.shard(id) else { return true };
        shard.read(Query::keys([]), retry).await.is_ok() || shard.0.reaches_leader()
    }

    /// Whether the root shard answers a read of no keys, which no write can hold back, within `timeout`.
    pub async fn root_answers(&self, timeout: Duration) -> bool {
        let retry = &mut Retry::until(Instant::now() + timeout);
        self.router.maps.root.shard.read(Query::keys([]), retry).await.is_ok()
    }

    /// Whether the root shard holds a map just now.
    pub async fn has_map(&self) -> Result<bool> {
        self.router.maps.exists().await
    }

    /// Makes `map` the cluster's first, unless it has one, and returns the map in force.
    ///
    /// Missing partitions, shards and ranges are filled in. After a crash, the next call finishes
    /// the work, with the map that the first one was given.
    pub async fn create_map(&self, map: ClusterMap) -> Result<Arc<ClusterMap>> {
        map::create(&self.router.maps, map).await
    }

    /// Replaces the map that `next` was cloned from, and so still has the epoch of. Fails with
    /// [`Error::Conflict`] if that is no longer the map in force.
    pub async fn update_map(&self, next: ClusterMap) -> Result<Arc<ClusterMap>> {
        if let Some(author) = &self.router.author {
            // A later revocation changes the map, and so makes this a conflict.
            revocation::check(&self.router.maps, &**author)?;
        }
        map::update(&self.router.maps, next).await
    }

    /// Waits until the root cannot lose the map in force and go on serving. Other writes wait for that
    /// by themselves, and [`Self::update_map`] does not.
    pub async fn confirm_map(&self) -> Result<()> {
        self.router.confirm(Destination::Root).await
    }

    /// Reads from each range that the map gives `shard`, as a request would, for at most `timeout`.
    /// A shard whose members are all well fails this if its keys are not the ones that the map expects.
    pub async fn probe_ranges(&self, shard: ShardId, timeout: Duration) -> Result<()> {
        let (map, deadline) = (self.map().await, Instant::now() + timeout);
        let probe = async |range: &KeyRange| {
            let (place, retry) = (Destination::At(&range.start), &mut Retry::until(deadline));
            self.router.read(place, retry, |_| Query::keys([])).await
        };
        try_join_all(map.ranges.iter().filter(|it| it.shard == shard).map(probe)).await.map(drop)
    }

    /// Gives a shard's leader an order, and says how the shard stands. It answers even if it serves
    /// nobody, and the root needs no map.
    pub async fn order(&self, id: ShardId, order: Order, timeout: Duration) -> Result<Standing> {
        let retry = &mut Retry::until(Instant::now() + timeout);
        self.shard(id, retry).await?.order(order, retry).await
    }

    /// Has [`check_upgrade`](crate::check_upgrade) look at one of the map's shards.
    pub async fn check_upgrade(
        &self,
        id: ShardId,
        nodes: &[&NodeStatus],
    ) -> Result<Option<String>> {
        let retry = &mut self.router.retry();
        crate::check_upgrade(&*self.shard(id, retry).await?.0, id, nodes, retry.attempt()).await
    }

    async fn shard(&self, id: ShardId, retry: &mut Retry) -> Result<Shard> {
        match id {
            ShardId(0) => Ok(self.router.maps.home()),
            _ => self.router.maps.routes(retry).await?.shard(id).cloned().ok_or(Error::Conflict),
        }
    }

    /// How those shards stand whose leaders answer within `timeout`. Without a map, that is only the root.
    pub async fn standings(&self, timeout: Duration) -> Vec<(ShardId, Standing)> {
        let map = self.router.maps.known();
        let ids = Vec::from_iter(
            [ShardId(0)].into_iter().chain(map.shards.iter().skip(1).map(|it| it.id)),
        );
        let ask =
            |id| async move { Some((id, self.order(id, Order::default(), timeout).await.ok()?)) };
        join_all(ids.into_iter().map(ask)).await.into_iter().flatten().collect()
    }

    /// For people: the members that wait for an operator to vouch for the disks, each with the command.
    pub async fn awaited_overrides(&self) -> Vec<String> {
        self.router.maps.awaited_overrides().await
    }

    /// How each member of each shard is, by shard id.
    pub async fn probe_members(&self) -> Vec<(ShardId, MemberStatus)> {
        self.router.maps.probe_members().await
    }
}
