//! Finds the pages that are not in two failure domains, and copies them.
//!
//! A page has no date, and a copy goes to the new end of its log. So an old page could push out later
//! ones. The latest of each log therefore come first, and a full log is given only a little.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::future::ready;
use std::hash::{DefaultHasher, Hash, Hasher};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use keelhaul_catalog::transport::recovery::{Request, Successions, Visit};
use keelhaul_model::cluster::StorageNode;
use keelhaul_model::{Error, ErrorKind, NodeId};
use keelhaul_mux::tls::Dialect;
use keelhaul_node::Role;
use parking_lot::Mutex;

use super::{DOMAINS, PARALLEL_PAGES};
use crate::Keeper;

/// These take about 50 MiB. The nodes are read once more for each so many.
const PAGES_AT_ONCE: usize = 1 << 19;
/// With this share of its room, a log has surely dropped nothing. A fuller one's pages may be alone for their age.
const ROOMY: f64 = 0.75;
/// If the cluster has lost a log, each of the others gives up this share of its room, if it must.
const YIELDED: f64 = 0.125;

/// Those of `nodes` that drain must come last.
pub(crate) async fn make_up(
    keeper: &Keeper,
    nodes: &[&StorageNode],
    has_shrunk: bool,
) -> Result<(), Error> {
    let (mut from, full) = (Some(0), Mutex::new(HashSet::new()));
    while let Some(first) = from {
        let mut count =
            Count { logs: Vec::new(), short: BTreeMap::new(), from: first, until: None };
        for node in nodes {
            count.read(keeper, node).await?;
        }
        let known_full = full.lock().clone();
        for (log, targets) in count.logs.iter().zip(count.plan(has_shrunk, &known_full)) {
            if !targets.is_empty() {
                for_each_page(keeper, log.node, |page| copy(keeper, page, &targets, &full)).await?;
            }
        }
        // What a full file system has refused is planned for again.
        if *full.lock() == known_full {
            from = count.until;
        }
    }
    Ok(())
}

/// The nodes that each page of a log is to go to, by its hash.
type Targets = HashMap<u64, Vec<NodeId>>;

/// Where those pages are whose hashes are in one range.
struct Count<'a> {
    logs: Vec<Log<'a>>,
    /// Where each page was first found, unless it has all its copies.
    short: BTreeMap<u64, Option<Found>>,
    from: u64,
    /// Where the next range begins.
    until: Option<u64>,
}

/// One node's pages.
struct Log<'a> {
    node: &'a StorageNode,
    bytes: u64,
    room: u64,
}

#[derive(Clone, Copy)]
struct Found {
    log: usize,
    offset: u64,
    size: u32,
}

impl<'a> Count<'a> {
    async fn read(&mut self, keeper: &Keeper, node: &'a StorageNode) -> Result<(), Error> {
        let (status, mut bytes) = (keeper.storage.status(node.id, Default::default()).await?, 0);
        if status.has_successions {
            let add = |page: Bytes| {
                self.add(node, &page, bytes);
                bytes += page.len() as u64;
                ready(Ok(()))
            };
            for_each_page(keeper, node, add).await?;
        }
        self.logs.push(Log { node, bytes, room: Successions::room_in(status.capacity_bytes) });
        Ok(())
    }

    fn add(&mut self, node: &StorageNode, page: &[u8], offset: u64) {
        let (hash, log, size) = (hash(page), self.logs.len(), page.len() as u32);
        if hash >= self.from && self.until.is_none_or(|until| hash < until) {
            let first = self.short.entry(hash).or_insert(Some(Found { log, offset, size }));
            let is_apart = |other: &Log| !node.draining && other.node.domain != node.domain;
            first.take_if(|first| self.logs.get(first.log).is_some_and(is_apart));
            if self.short.len() > PAGES_AT_ONCE {
                self.until = self.short.pop_last().map(|(hash, _)| hash);
            }
        }
    }

    /// This range's share of what `log` may be given.
    fn free_in(&self, log: &Log, must_yield: bool) -> u64 {
        let (bytes, room) = (log.bytes as f64, log.room as f64);
        let width = (self.until.unwrap_or(u64::MAX) - self.from) as f64;
        let unused = (ROOMY * room - bytes) * width / (u64::MAX - self.from) as f64;
        let yielded = if must_yield { YIELDED * room * width / u64::MAX as f64 } else { 0.0 };
        unused.max(yielded) as u64
    }

    /// For each log. A page goes to those nodes of other domains which have the most room.
    fn plan(&self, must_yield: bool, full: &HashSet<NodeId>) -> Vec<Targets> {
        let takers = self.logs.iter().filter(|it| !it.node.draining && !full.contains(&it.node.id));
        // Each with what it may be given, and how much of that would push other pages out.
        let mut takers = Vec::from_iter(takers.map(|log| {
            let free = self.free_in(log, must_yield);
            (log.node, free, free - self.free_in(log, false))
        }));
        let age = |it: &Found| self.logs[it.log].bytes - it.offset;
        let mut short = Vec::from_iter(self.short.iter().filter_map(|(k, it)| Some((*k, (*it)?))));
        short.sort_unstable_by_key(|(_, it)| age(it));
        let mut plan = vec![Targets::new(); self.logs.len()];
        for (hash, found @ Found { log, size, .. }) in short {
            let is_old = age(&found) as f64 > ROOMY * self.logs[log].room as f64;
            let holder = self.logs[log].node;
            let mut domains = Vec::from_iter((!holder.draining).then_some(&holder.domain));
            while domains.len() < DOMAINS
                && let Some((to, free, _)) = (takers.iter_mut())
                    .filter(|(_, free, yielded)| *free > if is_old { *yielded } else { 0 })
                    .filter(|(to, ..)| !domains.contains(&&to.domain))
                    .max_by_key(|(_, free, _)| *free)
            {
                *free = free.saturating_sub(size.into());
                domains.push(&to.domain);
                plan[log].entry(hash).or_default().push(to.id);
            }
        }
        plan
    }
}

async fn copy(
    keeper: &Keeper,
    page: Bytes,
    targets: &Targets,
    full: &Mutex<HashSet<NodeId>>,
) -> Result<(), Error> {
    for &node in targets.get(&hash(&page)).into_iter().flatten() {
        match keeper.storage.keep_successions(node, &page).await {
            Err(error) if error.kind == ErrorKind::StorageFull => _ = full.lock().insert(node),
            result => result?,
        }
    }
    Ok(())
}

/// It reads as a recovery does, oldest first, and does without what the node's disk cannot read.
async fn for_each_page<F: Future<Output = Result<(), Error>>>(
    keeper: &Keeper,
    node: &StorageNode,
    take: impl FnMut(Bytes) -> F,
) -> Result<(), Error> {
    let (mut dialer, nothing) = (keeper.node.dialer(Default::default()), Request::default());
    dialer.tls = Dialect::Recovery.for_client(dialer.tls);
    let unavailable = |why| Error::new(ErrorKind::Unavailable, why);
    let visit = Visit::begin(&dialer, Role::Storage, &node.address, &nothing).await;
    let visit = visit.map_err(unavailable)?;
    let pages = visit.successions().filter_map(|page| ready(page.ok().map(Ok)));
    pages.try_for_each_concurrent(PARALLEL_PAGES, take).await?;
    // This fails if it was the connection that ended them.
    visit.ask(&nothing).await.map(drop).map_err(unavailable)
}

fn hash(page: &[u8]) -> u64 {
    let mut hasher = DefaultHasher::new();
    page.hash(&mut hasher);
    hasher.finish()
}
