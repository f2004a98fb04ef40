//! One pass over the catalog. It holds a batch of chunks at a time, whatever the catalog's size.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use futures::channel::mpsc;
use futures::{SinkExt, StreamExt, TryStreamExt, stream};
use keelhaul_catalog::transport::Sieve;
use keelhaul_catalog::{Cursor, Page, Referrer};
use keelhaul_model::chunk::{Chunk, Extent, Layout, Owner};
use keelhaul_model::cluster::{AuditPlace, ClusterMap, KeySpan};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep};

use super::findings::Findings;
use super::persist;
use super::search::{self, Presence};
use crate::jobs::crew::{self, AuditWork, PARALLEL_RANGES, Part};
use crate::own_status::PassProgress;
use crate::reclaim::PARALLEL_PROOFS;
use crate::status::WorkKind;
use crate::storage_admin::CHUNKS_PER_FIND;
use crate::walk::ChunkKey;
use crate::{Error, Keeper};

/// An urgent pass may go this many times as fast as `audit_rate`.
const URGENT_SPEED_UP: f64 = 100.0;

/// A batch fills about one request to each storage node, up to this many chunks. A pass holds two
/// batches: about 10 MiB, and another 32 MiB if every name is as long as names can be.
const MAX_BATCH: usize = 1 << 14;

/// Each lists up to 64 extents, so this many make a batch of 4,096 at most.
const PARALLEL_MANIFESTS: usize = 64;

/// The records of one kind that name chunks.
#[derive(Clone, Copy)]
struct Records(Referrer);

/// What a scan hands on, in order.
enum Scanned {
    /// `None` is a record that names no chunk.
    Record(Option<Reference>),
    /// The scan with this number has handed on everything before the cursor, or all that it had.
    Reached(u32, Option<Cursor>),
}

/// How far the checks have got.
#[derive(Default)]
struct Place {
    kinds_done: u32,
    /// What is left of each scan of the next kind, by its number, once those have begun.
    scans: Option<BTreeMap<u32, Cursor>>,
}

/// A chunk that a record names, directly or through manifests.
struct Reference {
    owner: Arc<Owner>,
    /// The record is its name's current version.
    is_current: bool,
    /// The chunk in the record itself that leads to this one.
    root: ChunkKey,
    extent: Extent,
}

pub(super) struct Pass<'a> {
    pub(super) keeper: &'a Keeper,
    /// It is only a stint of the leader's pass, and this keeper's status does not show it.
    is_leased: bool,
    /// Something has happened that could have lost chunks.
    pub(super) follows_event: bool,
    /// The map listed lost or unreachable chunks when this pass began.
    follows_loss: bool,
    /// A former leader did the first part.
    pub(super) is_resumed: bool,
    /// See [`Pass::hurry`].
    hurries: AtomicBool,
    place: Mutex<Place>,
    /// By former leaders and other keepers too.
    checked_chunks: AtomicU64,
    incarnations: BTreeMap<u32, u64>,
    /// Holds back the chunks that it need not look for.
    pub(super) sieve: Option<Sieve>,
    pub(super) findings: Findings,
}

impl<'a> Pass<'a> {
    /// It takes up the pass that the map records, if that began with the same `incarnations`.
    pub(super) fn new(
        keeper: &'a Keeper,
        follows_event: bool,
        incarnations: BTreeMap<u32, u64>,
        sieve: Option<Sieve>,
    ) -> Self {
        let map = keeper.map();
        let follows_loss = map.keeper.lost_chunks + map.keeper.unreachable_chunks > 0;
        // Known losses are replaced by what a pass finds, so that must be a whole one.
        let saved = map
            .keeper
            .audit_place
            .clone()
            .filter(|it| it.incarnations == incarnations && !follows_loss);
        let earlier_chunks = saved.as_ref().map_or(0, |it| it.checked_chunks);
        let place = saved.map(|AuditPlace { kinds_done, remaining, .. }| Place {
            kinds_done,
            scans: Some((0..).zip(remaining.into_iter().map(Cursor::from)).collect()),
        });
        Self {
            keeper,
            is_resumed: place.is_some(),
            place: Mutex::new(place.unwrap_or_default()),
            is_leased: false,
            checked_chunks: earlier_chunks.into(),
            hurries: false.into(),
            incarnations,
            follows_event,
            follows_loss,
            sieve,
            findings: Findings::default(),
        }
    }

    /// The `parts` of an urgent pass that the leader has leased to this keeper.
    pub(super) fn leased(keeper: &'a Keeper, work: AuditWork, parts: &[Part]) -> Self {
        let AuditWork { kinds_done, sieve, follows_event } = work;
        let scans = Some(parts.iter().map(|it| (it.number, it.cursor())).collect());
        Self {
            keeper,
            is_leased: true,
            follows_event,
            follows_loss: !follows_event,
            is_resumed: false,
            hurries: false.into(),
            place: Mutex::new(Place { kinds_done, scans }),
            checked_chunks: 0.into(),
            incarnations: BTreeMap::new(),
            sieve,
            findings: Findings::default(),
        }
    }

    /// Has the status show it until it is dropped, as a pass over so many `chunks`.
    pub(super) fn show_progress(&self, chunks: u64) {
        let kind = if self.follows_event || self.follows_loss {
            WorkKind::Audit
        } else {
            WorkKind::RoutineAudit
        };
        let (began, checked_chunks) = (Instant::now(), self.checked_chunks());
        *self.keeper.pass_progress.lock() =
            Some(PassProgress { kind, began, checked_chunks, chunks });
    }

    /// Makes it urgent until its place has moved on, which takes a page of the catalog. At a low
    /// `audit_rate`, a leader might not last as long as that.
    pub(super) fn hurry(&self) {
        self.hurries.store(true, Ordering::Relaxed);
    }

    /// Whether it is to record which processes it has audited.
    pub(super) fn vouches(&self) -> bool {
        !self.incarnations.is_empty()
    }

    pub(super) fn hurries(&self) -> bool {
        self.hurries.load(Ordering::Relaxed)
    }

    /// After an event, `map` must have been made since.
    pub(super) async fn run(&self, map: &ClusterMap) {
        // A keeper follows a root shard that has gone back only after a restart, and a pass then begins.
        persist(|| self.keeper.catalog.mend_audit_fence(map)).await;
        if self.follows_event {
            persist(|| self.keeper.catalog.raise_audit_fence(map)).await;
        }
        while self.records().is_some() {
            let parts = self.parts().await;
            if self.follows_event || self.follows_loss {
                crew::share(self.keeper, self, parts).await;
            } else {
                self.audit(parts, None).await;
            }
            let mut place = self.place.lock();
            assert!(place.scans.iter().all(BTreeMap::is_empty), "a range has not been audited");
            *place = Place { kinds_done: place.kinds_done + 1, scans: None };
        }
    }

    pub(super) fn kinds_done(&self) -> u32 {
        self.place.lock().kinds_done
    }

    /// Those that are next. They go in the order in which a chunk can move, so that one which moves meanwhile is
    /// still seen.
    fn records(&self) -> Option<Records> {
        let mut kinds = Referrer::ALL.into_iter().filter(|it| it.needs_chunks());
        kinds.nth(self.kinds_done() as usize).map(Records)
    }

    pub(super) fn checked_chunks(&self) -> u64 {
        self.checked_chunks.load(Ordering::Relaxed)
    }

    pub(super) fn count(&self, chunks: u64) {
        self.checked_chunks.fetch_add(chunks, Ordering::Relaxed);
        if let Some(progress) =
            self.keeper.pass_progress.lock().as_mut().filter(|_| !self.is_leased)
        {
            progress.checked_chunks = self.checked_chunks();
        }
    }

    /// Where another keeper could go on from, unless that would lose findings.
    pub(super) fn place(&self) -> Option<AuditPlace> {
        let place = self.place.lock();
        let remaining = place.scans.as_ref()?.values().cloned().map(KeySpan::from).collect();
        let (incarnations, kinds_done) = (self.incarnations.clone(), place.kinds_done);
        let checked_chunks = self.checked_chunks();
        let place = AuditPlace { incarnations, kinds_done, remaining, checked_chunks };
        self.findings.is_empty().then_some(place)
    }

    /// What is left of the next kind of record.
    async fn parts(&self) -> Vec<Part> {
        if self.place.lock().scans.is_none() {
            let mut ranges = persist(|| self.keeper.catalog.scanner().cursors()).await;
            // So that passes which are cut short do not all audit the same ranges.
            ranges.shuffle(&mut rand::rng());
            self.place.lock().scans = Some((0..).zip(ranges).collect());
        }
        self.place.lock().scans.clone().into_iter().flatten().map(Part::new).collect()
    }

    /// Checks these parts of the next kind of record, but reads no page after `until`. Gives what is left of them.
    pub(super) async fn audit(&self, parts: Vec<Part>, until: Option<Instant>) -> Vec<Part> {
        let Some(records) = self.records() else { return parts };
        let numbers = Vec::from_iter(parts.iter().map(|it| it.number));
        let nodes = self.keeper.map().storage_nodes.len();
        let batch = (nodes * CHUNKS_PER_FIND).clamp(1, MAX_BATCH);
        // The catalog works on one batch while the storage nodes work on the last.
        let (sender, references) = mpsc::channel(batch);
        let scans = parts.into_iter().map(move |it| records.scan(self, it, until, sender.clone()));
        let scans = stream::iter(Vec::from_iter(scans)).buffer_unordered(PARALLEL_RANGES).count();
        let checks = async {
            let mut batches = references.chunks(batch);
            while let Some(batch) = batches.next().await {
                self.advance(batch).await;
            }
        };
        tokio::join!(scans, checks);
        let place = self.place.lock();
        let rest = |number| Some(Part::new((number, place.scans.as_ref()?.get(&number)?.clone())));
        numbers.into_iter().filter_map(rest).collect()
    }

    async fn advance(&self, batch: Vec<Scanned>) {
        let (mut records, mut reached) = (Vec::with_capacity(batch.len()), Vec::new());
        for scanned in batch {
            match scanned {
                Scanned::Record(record) => records.push(record),
                Scanned::Reached(number, next) => reached.push((number, next)),
            }
        }
        let moves_on = !(records.is_empty() || reached.is_empty());
        self.check(records).await;
        self.move_on(reached);
        self.hurries.fetch_and(!moves_on, Ordering::Relaxed);
    }

    /// Takes the numbers of some scans, each with what is left of it now.
    pub(super) fn move_on(&self, reached: impl IntoIterator<Item = (u32, Option<Cursor>)>) {
        let mut place = self.place.lock();
        let scans = place.scans.get_or_insert_default();
        for (number, next) in reached {
            scans.remove(&number);
            scans.extend(next.map(|next| (number, next)));
        }
    }

    /// Checks these chunks, and all that the manifests among them list. `None` is a record that
    /// names no chunk. It takes a chunk's time, or empty objects would be scanned with no rest.
    async fn check(&self, batch: Vec<Option<Reference>>) {
        let (started, count) = (Instant::now(), batch.len());
        let (manifests, data): (Vec<_>, _) =
            batch.into_iter().flatten().partition(|it| it.extent.depth > 0);
        persist(|| self.record_losses(&data)).await;
        self.count((data.len() + manifests.len()) as u64);
        drop(data);
        self.keep_pace(count, started).await;
        for manifests in manifests.chunks(PARALLEL_MANIFESTS) {
            let reads = manifests.iter().map(|manifest| persist(|| self.listed_by(manifest)));
            let listed = futures::future::join_all(reads).await;
            Box::pin(self.check(listed.into_iter().flatten().map(Some).collect())).await;
        }
    }

    fn looks_for(&self, extent: &Extent) -> bool {
        self.sieve.as_ref().is_none_or(|sieve| sieve.passes(extent))
    }

    /// Rests for what remains of the time that `count` chunks are given.
    async fn keep_pace(&self, count: usize, started: Instant) {
        let is_urgent = self.follows_event || self.follows_loss || !self.findings.is_empty();
        let speed_up = if is_urgent || self.hurries() { URGENT_SPEED_UP } else { 1.0 };
        let rate = f64::from(self.keeper.config.audit_rate.get()) * speed_up;
        let rest = Duration::from_secs_f64(count as f64 / rate).saturating_sub(started.elapsed());
        self.keeper.metrics.audited_chunks.inc_by(count as u64);
        if !self.is_leased {
            self.keeper.audit_progress.expect_after(rest);
        }
        sleep(rest).await;
    }

    /// The chunks that a manifest lists; none if it is lost or unreachable, or has been collected.
    async fn listed_by(&self, manifest: &Reference) -> Result<Vec<Reference>, Error> {
        let &Reference { ref owner, is_current, root, ref extent } = manifest;
        match self.keeper.storage.manifest(extent).await {
            Ok(extents) => {
                let reference =
                    |extent| Reference { owner: owner.clone(), is_current, root, extent };
                Ok(extents.into_iter().filter(|it| self.looks_for(it)).map(reference).collect())
            }
            Err(error) => match self.record_losses(std::slice::from_ref(manifest)).await? {
                0 => Err(error.into()),
                _ => Ok(Vec::new()),
            },
        }
    }

    /// Looks for these chunks, and adds the lost and unreachable ones to the findings. Says how many
    /// were not found, with those that have been collected. If it fails, it has added nothing.
    async fn record_losses(&self, references: &[Reference]) -> Result<usize, Error> {
        let chunks: Vec<_> = references.iter().map(Reference::chunk).collect();
        let presences = search::find(self.keeper, &chunks).await?;
        let mut unfound = BTreeMap::<_, Vec<_>>::new();
        for (reference, presence) in references.iter().zip(presences) {
            if presence != Presence::Held {
                let Owner { bucket_id, name } = &*reference.owner;
                unfound.entry((bucket_id, name)).or_default().push((reference, presence));
            }
        }
        let verdicts: Vec<_> = unfound.values().map(|of_name| self.still_named(of_name)).collect();
        let named = stream::iter(verdicts).buffer_unordered(PARALLEL_PROOFS).try_concat().await?;
        for (Reference { owner, is_current, .. }, presence) in named {
            if presence == Presence::Unreachable {
                self.findings.unreachable.add_chunk_of(owner, *is_current);
                continue;
            }
            // Passes that only look at known losses again would fill the log.
            if self.follows_event || !self.follows_loss {
                tracing::error!(
                    %owner.bucket_id,
                    owner.name,
                    is_current,
                    "no copy is left of part of an object"
                );
            }
            self.findings.lost.add_chunk_of(owner, *is_current);
        }
        Ok(unfound.values().map(Vec::len).sum())
    }

    /// Those of one name's `unfound` chunks that matter. A chunk is collected only after its last
    /// live record has gone. So one that was absent, and is still named afterwards, is lost.
    async fn still_named<'r>(
        &self,
        unfound: &[(&'r Reference, Presence)],
    ) -> Result<Vec<(&'r Reference, Presence)>, Error> {
        let Some((Reference { owner, .. }, _)) = unfound.first() else { return Ok(Vec::new()) };
        let uploads: Vec<_> = unfound.iter().map(|(it, _)| it.root.upload()).collect();
        let layouts = self.keeper.catalog.collector().needed_references(owner, &uploads).await?;
        let roots = layouts.iter().flat_map(|layout| &layout.extents).filter_map(|it| it.chunk);
        let roots: HashSet<_> = roots.map(|chunk| ChunkKey::of(&chunk)).collect();
        let still_named = unfound.iter().filter(|(reference, _)| roots.contains(&reference.root));
        let judge = |(reference, presence): &(&'r Reference, Presence)| match presence {
            Presence::Unknown(error) => Err(error.clone().into()),
            _ => Ok((*reference, presence.clone())),
        };
        still_named.map(judge).collect()
    }
}

impl Drop for Pass<'_> {
    fn drop(&mut self) {
        if !self.is_leased {
            *self.keeper.pass_progress.lock() = None;
        }
    }
}

impl Reference {
    fn chunk(&self) -> Chunk {
        self.extent.chunk.unwrap_or_default()
    }
}

impl Records {
    /// Sends every chunk that these records name in one range of the catalog.
    async fn scan(
        self,
        pass: &Pass<'_>,
        part: Part,
        until: Option<Instant>,
        mut sender: mpsc::Sender<Scanned>,
    ) {
        let (number, mut next) = (part.number, Some(part.cursor()));
        while let Some(cursor) = next.filter(|_| until.is_none_or(|it| Instant::now() < it)) {
            let page = persist(|| self.page(pass, &cursor)).await;
            for (owner, layout) in page.items {
                if layout.extents.is_empty() {
                    let _ = sender.feed(Scanned::Record(None)).await;
                }
                let (owner, is_current) = (Arc::new(owner), self.0 == Referrer::Object);
                for extent in layout.extents.into_iter().filter(|it| pass.looks_for(it)) {
                    let root = ChunkKey::of(&extent.chunk.unwrap_or_default());
                    let reference = Reference { owner: owner.clone(), is_current, root, extent };
                    let _ = sender.feed(Scanned::Record(Some(reference))).await;
                }
            }
            next = page.next;
            // The receiver outlasts us, so no sending fails.
            let _ = sender.feed(Scanned::Reached(number, next.clone())).await;
        }
    }

    async fn page(self, pass: &Pass<'_>, at: &Cursor) -> Result<Page<(Owner, Layout)>, Error> {
        let scanner = pass.keeper.catalog.scanner();
        let Page { items, next } = match &pass.sieve {
            None => scanner.references(self.0, at).await?,
            Some(sieve) => scanner.references_through(sieve, self.0, at).await?,
        };
        // Many pages may go by before a batch is full.
        if items.is_empty() {
            pass.keeper.audit_progress.put_off();
        }
        Ok(Page { items: items.into_iter().map(|it| (it.owner, it.layout)).collect(), next })
    }
}
