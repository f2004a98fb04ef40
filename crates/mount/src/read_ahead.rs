//! Reads versions of objects by ranges, and ahead of readers that go straight on.
//!
//! Each range is fetched to its end whether or not it is read, so a file that rests holds no stream.
//! All that is fetched ahead shares one budget, and a reader that has stopped loses its part to the others.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use keelhaul_client::{Download, GetOptions, ObjectInfo};
use parking_lot::Mutex;
use rustix::io::Errno;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::buffers::{Buffers, UNIT};
use crate::parts::Bucket;
use crate::{Error, Handle, Result};

const MOST_PIECE: u64 = 2 << 20;
const MOST_WINDOW: u64 = 32 << 20;

/// The kernel's reads may pass each other by this much.
const SLACK: u64 = 2 * UNIT;

/// A demuxer may read the picture and several tracks of sound far apart.
const RUNS_OF_ONE: usize = 4;

/// A run that has not been read for so long may lose what it holds.
const RESTING_AFTER: Duration = Duration::from_millis(250);

/// One version of an object.
pub(crate) struct Version {
    pub(crate) name: String,
    pub(crate) info: ObjectInfo,
}

impl Version {
    pub(crate) fn is_same(&self, other: &Self) -> bool {
        let identity = |it: &Self| (it.info.version, it.info.size, it.info.checksum);
        self.name == other.name && identity(self) == identity(other)
    }
}

pub(crate) struct ReadAhead {
    bucket: Arc<Bucket>,
    limit: u64,
    /// In units.
    room: Arc<Semaphore>,
    buffers: Buffers,
    /// Each open file's runs. The last is the one that was read last.
    runs: Mutex<BTreeMap<Handle, Vec<Run>>>,
}

/// Reads that follow one another.
struct Run {
    /// From its first byte to the furthest that has been asked for.
    read: Range<u64>,
    /// How far to fetch ahead. It grows only while the reader has to wait.
    window: u64,
    /// In order, with no gaps.
    pieces: VecDeque<Piece>,
    read_at: Instant,
}

#[derive(Clone)]
struct Piece {
    range: Range<u64>,
    /// A unit in each, or `None` if the fetch has failed.
    bytes: Shared<BoxFuture<'static, Option<Arc<[Bytes]>>>>,
    _room: Arc<OwnedSemaphorePermit>,
}

impl ReadAhead {
    pub(crate) fn new(bucket: Arc<Bucket>, limit: u64) -> Self {
        let room = Arc::new(Semaphore::new((limit / UNIT) as usize));
        Self { bucket, limit, room, buffers: Buffers::default(), runs: Mutex::default() }
    }

    pub(crate) async fn read(
        &self,
        handle: Handle,
        version: &Arc<Version>,
        offset: u64,
        len: u32,
    ) -> Result<Vec<Bytes>> {
        let range = offset..version.info.size.min(offset.saturating_add(len.into()));
        if range.is_empty() {
            return Ok(Vec::new());
        }
        match gather(self.plan(handle, version, &range), &range).await {
            Some(bytes) => Ok(bytes),
            None => Ok(vec![fetch(&self.bucket, version, range).await?.bytes().await?]),
        }
    }

    pub(crate) fn close(&self, handle: Handle) {
        let mut runs = self.runs.lock();
        if runs.remove(&handle).is_some() && runs.is_empty() {
            self.buffers.clear();
        }
    }

    /// Notes a read, and fetches ahead of it. Gives the pieces that hold any of it.
    fn plan(&self, handle: Handle, version: &Arc<Version>, range: &Range<u64>) -> Vec<Piece> {
        let (mut all, now) = (self.runs.lock(), Instant::now());
        let runs = all.entry(handle).or_default();
        let mut run = match runs.iter().rposition(|run| run.takes(range.start)) {
            Some(index) => runs.remove(index),
            None => Run { read: range.clone(), window: 0, pieces: VecDeque::new(), read_at: now },
        };
        runs.drain(..(runs.len() + 1).saturating_sub(RUNS_OF_ONE));
        run.advance(range, now);
        self.extend(&mut run, version, range, &mut all);
        let overlaps = |it: &&Piece| it.range.start < range.end && range.start < it.range.end;
        let pieces = run.pieces.iter().filter(overlaps).cloned().collect();
        all.entry(handle).or_default().push(run);
        pieces
    }

    fn extend(
        &self,
        run: &mut Run,
        version: &Arc<Version>,
        read: &Range<u64>,
        others: &mut BTreeMap<Handle, Vec<Run>>,
    ) {
        loop {
            let start = run.pieces.back().map_or(read.end, |it| it.range.end);
            let len = (run.window / 4).next_multiple_of(UNIT).clamp(UNIT, MOST_PIECE);
            let range = start..version.info.size.min(start + len);
            if range.is_empty() || start + len > run.read.end + run.window {
                return;
            }
            let units = (range.end - start).div_ceil(UNIT) as u32;
            let Some(room) = self.make_room(units, run, others) else { return };
            let (bucket, version, wanted) = (self.bucket.clone(), version.clone(), range.clone());
            let buffers = self.buffers.clone();
            let fill = async move { buffers.fill(fetch(&bucket, &version, wanted).await?).await };
            let task = AbortOnDropHandle::new(tokio::spawn(fill));
            let bytes = task.map(|it| Some(it.ok()?.ok()?.into())).boxed().shared();
            run.pieces.push_back(Piece { range, bytes, _room: Arc::new(room) });
        }
    }

    /// If there is none, it is taken from the runs that have rested longest. Failing that, those that
    /// are moving get equal shares.
    fn make_room(
        &self,
        units: u32,
        run: &mut Run,
        others: &mut BTreeMap<Handle, Vec<Run>>,
    ) -> Option<OwnedSemaphorePermit> {
        let take = || self.room.clone().try_acquire_many_owned(units).ok();
        if let Some(room) = take() {
            return Some(room);
        }
        let holders = others.values_mut().flatten().filter(|it| !it.pieces.is_empty());
        let (mut resting, moving): (Vec<_>, Vec<_>) =
            holders.partition(|it| run.read_at - it.read_at >= RESTING_AFTER);
        resting.sort_by_key(|it| it.read_at);
        for other in resting {
            (other.pieces, other.window) = (VecDeque::new(), 0);
            if let Some(room) = take() {
                return Some(room);
            }
        }
        let share = self.limit / (moving.len() as u64 + 1);
        moving.into_iter().chain([run]).for_each(|it| it.window = it.window.min(share));
        None
    }
}

impl Run {
    fn takes(&self, offset: u64) -> bool {
        let fetched = self.pieces.back().map_or(0, |it| it.range.end);
        (self.read.end.saturating_sub(2 * SLACK)..=fetched.max(self.read.end + SLACK))
            .contains(&offset)
    }

    fn advance(&mut self, range: &Range<u64>, now: Instant) {
        (self.read.end, self.read_at) = (self.read.end.max(range.end), now);
        while self.pieces.front().is_some_and(|it| it.range.end + SLACK <= range.start) {
            self.pieces.pop_front();
        }
        if self.pieces.back().is_some_and(|it| it.range.end <= range.start) {
            self.pieces.clear();
        }
        let piece = self.pieces.iter().find(|it| it.range.contains(&range.start));
        if piece.is_none_or(|it| it.bytes.clone().now_or_never().is_none()) {
            // What is fetched in vain is at most half of what was read.
            let earned = (self.read.end - self.read.start) / 2;
            self.window = (2 * self.window).max(UNIT).min(earned).min(MOST_WINDOW);
        }
    }
}

/// The bytes of `range`, if `pieces` have them all.
async fn gather(pieces: Vec<Piece>, range: &Range<u64>) -> Option<Vec<Bytes>> {
    if pieces.first()?.range.start > range.start || pieces.last()?.range.end < range.end {
        return None;
    }
    let mut slices = Vec::new();
    for piece in &pieces {
        let (units, starts) =
            (piece.bytes.clone().await?, piece.range.clone().step_by(UNIT as usize));
        for (unit, start) in units.iter().zip(starts) {
            let within =
                |offset: u64| (offset.clamp(start, start + unit.len() as u64) - start) as usize;
            let wanted = within(range.start)..within(range.end);
            slices.extend((!wanted.is_empty()).then(|| unit.slice(wanted)));
        }
    }
    Some(slices)
}

async fn fetch(
    bucket: &Bucket,
    Version { name, info }: &Version,
    range: Range<u64>,
) -> Result<Download> {
    let (range, version) = (Some(range.into()), Some(info.version));
    let options = GetOptions { range, version, ..GetOptions::default() };
    let download = bucket.client.get(&bucket.name, name, options).await?;
    // A version's number can come round again after the catalog is restored.
    if (download.info().size, download.info().checksum) != (info.size, info.checksum) {
        return Err(Error::Damaged(Errno::STALE, "another object has taken its place"));
    }
    Ok(download)
}
