//! Which keys a move takes, and how they get from one shard to the other.

use bytes::Bytes;
use keelhaul_model::Epoch;

use super::mover::Mover;
use crate::format::commands::{Changes, Entry, KeySpan, Swap};
use crate::format::guard::Guard;
use crate::format::index::Indexed;
use crate::format::keys::{MoveKeys, Space};
use crate::format::records::{Arrival, Counter};
use crate::transport::{Answer, Query, Span};
use crate::{Error, Result, format};

/// The most log entries or rows in one delivery. The shard bounds their bytes.
const PAGE_ROWS: u32 = 4096;
/// Small files share a delivery, until they come to this much.
const DELIVERY_BYTES: usize = 1 << 20;

/// The positions that move: the end of one range, or all of it.
pub(super) struct MovingKeys {
    /// The start of the range that they leave.
    pub(super) range: Vec<u8>,
    pub(super) start: Vec<u8>,
    pub(super) end: Option<Vec<u8>>,
}

impl MovingKeys {
    pub(super) fn is_whole(&self) -> bool {
        self.start == self.range
    }

    /// The keys of their records, in order.
    pub(super) fn records(&self) -> Vec<KeySpan> {
        let span = |space: Space| KeySpan {
            start: space.key(&self.start),
            end: self.end.as_ref().map_or(space.end(), |end| space.key(end)),
        };
        Space::BY_POSITION.map(span).into()
    }

    /// The keys of their range's bucket states, feeds and indexes, and of its tallies unless it is being
    /// split. They are in order, and come after all those of the records.
    pub(super) fn range_rows(&self) -> impl Iterator<Item = KeySpan> {
        let spaces =
            Space::BY_RANGE.into_iter().filter(|it| self.is_whole() || *it != Space::Tally);
        spaces.map(|space| KeySpan::of_prefix(space.in_range(&self.range, &[])))
    }

    /// Goes with the removal of their rows, so that a salvage does not take this shard for their owner.
    pub(super) fn vacant_guard(&self) -> Entry {
        let guard = Guard { epoch: Guard::VACANT, ..Guard::default() };
        Entry::new(Space::Guard.key(&self.start), Some(&guard))
    }

    /// All the keys that they get there.
    fn on_destination(&self) -> Vec<KeySpan> {
        let own = Space::BY_RANGE.map(|space| KeySpan::of_prefix(space.in_range(&self.start, &[])));
        self.records().into_iter().chain(own).collect()
    }

    /// What the destination gets for one of the source's rows. Those that are keyed by their range get
    /// the new range's keys.
    fn on_arrival(&self, entry: Entry) -> Option<Entry> {
        let is_its = |space: &Space| entry.key.first() == Some(&(*space as u8));
        let Some(space) = Space::BY_RANGE.into_iter().find(is_its) else { return Some(entry) };
        let rows = self.range_rows().find(|rows| entry.key.starts_with(&rows.start))?;
        let stays = Indexed::parse(&entry.key).is_some_and(|it| *it.position < *self.start);
        let key = space.in_range(&self.start, &[&entry.key[rows.start.len()..]]);
        (!stays).then_some(Entry { key, ..entry })
    }
}

impl Mover<'_> {
    /// Makes the next delivery of the copy: files of records, and after those the range's own rows.
    pub(super) async fn copy(&self, arrival: Option<Arrival>) -> Result<()> {
        let (mut swap, from) = match &arrival {
            None => (self.claim_destination().await?, Bytes::new()),
            Some(arrival) => (Swap::default(), arrival.next.clone()),
        };
        let mut next = self.add_files(&mut swap, &from).await?;
        let mut spans = self.moving.range_rows().filter(|span| span.end > from);
        while next.is_none()
            && let Some(KeySpan { start, end }) = spans.next()
        {
            let answer = self.read_source(start.max(from.clone()), end, Some(PAGE_ROWS)).await?;
            next = answer.next;
            let rows =
                answer.rows.into_iter().map(|(key, value)| Entry { key, value: Some(value) });
            swap.writes.extend(rows.filter_map(|row| self.moving.on_arrival(row)));
        }
        let (copied, next) = (next.is_none(), next.unwrap_or_default());
        let next = Arrival { copied, next, ..Arrival::default() };
        self.deliver(arrival.as_ref(), &next, swap).await
    }

    /// Exports records from the key `from` on. Gives the key to go on from, unless that was all.
    async fn add_files(&self, swap: &mut Swap, from: &Bytes) -> Result<Option<Bytes>> {
        let max_bytes = self.max_file_bytes().await?;
        for span in self.moving.records().into_iter().filter(|span| span.end > from) {
            let start = span.start.max(from.clone());
            if swap.files.iter().map(Bytes::len).sum::<usize>() >= DELIVERY_BYTES {
                return Ok(Some(start));
            }
            let span = Some(Span { start, end: span.end, limit: None, max_bytes });
            let query = Query { span, ..Query::default() };
            let export = self.source.shard.read(query, &mut self.maps.retry()).await?;
            swap.files.extend(Some(export.file).filter(|file| !file.is_empty()));
            if export.next.is_some() {
                return Ok(export.next);
            }
        }
        Ok(None)
    }

    /// What the destination can take. Its members may have less memory than the source's (P5.l).
    async fn max_file_bytes(&self) -> Result<Option<u32>> {
        // No key is in this span, but the shard has to look.
        let nothing = Query::span(Bytes::new(), Bytes::from_static(&[0]), None);
        Ok(self.destination.read(nothing, &mut self.maps.retry()).await?.max_file_bytes)
    }

    /// Applies the source's log on the destination, at least as far as it goes now.
    pub(super) async fn deliver_log(&self, mut arrival: Arrival) -> Result<Arrival> {
        let retry = &mut self.maps.retry();
        let length = self.source.shard.get::<Counter>(self.keys.log_length(), retry).await?;
        while arrival.delivered < length.unwrap_or_default().value {
            let start = self.keys.log_entry(arrival.delivered);
            let rows = self.read_source(start, self.keys.log().end, Some(PAGE_ROWS)).await?.rows;
            if rows.is_empty() {
                // The log is removed once the move is over.
                return Err(Error::Conflict);
            }
            let mut writes = Vec::new();
            for (_, entry) in &rows {
                let changes = format::decode::<Changes>(entry)?.writes.into_iter();
                writes.extend(changes.filter_map(|change| self.moving.on_arrival(change)));
            }
            let next =
                Arrival { delivered: arrival.delivered + rows.len() as u64, ..arrival.clone() };
            self.deliver(Some(&arrival), &next, Swap { writes, ..Swap::default() }).await?;
            arrival = next;
        }
        Ok(arrival)
    }

    async fn read_source(&self, start: Bytes, end: Bytes, limit: Option<u32>) -> Result<Answer> {
        self.source.shard.read(Query::span(start, end, limit), &mut self.maps.retry()).await
    }

    /// What a move's first delivery adds, to make the destination its own.
    ///
    /// Rows that were there before would bring deleted objects back. So a shard that has any is
    /// refused, and so is one at which a move that was called off may yet deliver more. The first
    /// delivery of such a move is refused once a later one has begun.
    ///
    /// But a shard that has ranges cannot be added again, so its stale rows make way for the live ones.
    pub(super) async fn claim_destination(&self) -> Result<Swap> {
        let (shard, retry) = (&self.destination, &mut self.maps.retry());
        // First, so that rows which another mover has just delivered count as a conflict.
        let has_rows = self.destination_has_rows().await?;
        let mut is_used = has_rows && !self.destination_has_ranges();
        let latest = shard.get::<Counter>(MoveKeys::LATEST, retry).await?;
        if let Some(Counter { value: epoch }) = latest {
            if Epoch(epoch) >= self.plan.epoch {
                return Err(Error::Conflict);
            }
            let arrival = shard.get::<Arrival>(MoveKeys(Epoch(epoch)).arrival(), retry).await?;
            is_used |= !arrival.is_some_and(|arrival| arrival.active);
        }
        let checks = vec![Entry::new(MoveKeys::LATEST, latest.as_ref())];
        if is_used {
            // A read can see the files of a delivery before its other writes. A command cannot.
            if !shard.swap(&super::mover::Moving, Swap { checks, ..Swap::default() }, retry).await?
            {
                return Err(Error::Conflict);
            }
            return Err(Error::Invalid(format!(
                "shard {} has keys from an earlier use, so none are moved to it: remove it, and \
                 add it again on empty folders",
                self.plan.destination
            )));
        }
        let mut swap = Swap { checks, ..Swap::default() };
        if has_rows {
            swap.removals = self.moving.on_destination();
            swap.writes.push(self.moving.vacant_guard());
        }
        swap.writes.push(Entry::new(MoveKeys::LATEST, Some(&Counter { value: self.plan.epoch.0 })));
        Ok(swap)
    }

    fn destination_has_ranges(&self) -> bool {
        self.map.ranges.iter().any(|range| range.shard == self.plan.destination)
    }

    /// Whether it has any where the move will put its own, or, if it owns no range yet, any at all.
    async fn destination_has_rows(&self) -> Result<bool> {
        let spans = if self.destination_has_ranges() {
            self.moving.on_destination()
        } else {
            let spaces = Space::BY_POSITION.into_iter().chain(Space::BY_RANGE);
            spaces.map(|space| KeySpan { start: space.key(&[]), end: space.end() }).collect()
        };
        for KeySpan { start, end } in spans {
            let first = Query::span(start, end, Some(1));
            if !self.destination.read(first, &mut self.maps.retry()).await?.rows.is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
