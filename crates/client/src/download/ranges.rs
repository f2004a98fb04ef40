//! One large download, spread over the pool's connections as ranges of one version.
//!
//! There are few ranges, and each lasts as long as the download. A gateway keeps a replaced version
//! only for a request that has lasted a while, so a series of short ones would lose it (P4.d).

use std::ops::Range;
use std::{io, iter};

use futures::future::try_join_all;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::{Chunk, Download, Fetcher};
use crate::Result;
use crate::operation::Operation;
use crate::timing::SETTLE_TIME;

/// A shorter range ends before its window has grown enough to pay for its request.
pub(super) const LEAST_RANGE_BYTES: u64 = 16 << 20;

/// The most chunks in one write. They hold their download's credit until it returns.
const WRITE_CHUNKS: usize = 64;

/// Each gives how its range has ended, and its cursor.
pub(super) type Parts = JoinSet<(Result<io::Result<()>>, super::Cursor)>;

/// Where [`Download::write_ranges`] puts one range.
pub trait Sink: Send + 'static {
    /// Takes the range's next bytes.
    fn write(&mut self, chunks: Vec<Chunk>) -> impl Future<Output = io::Result<()>> + Send;
}

impl Download {
    /// Writes the remaining bytes, over all the pool's connections at once if there are many.
    ///
    /// `sink_for` is called for each range, in order, with offsets that count from the first of those
    /// bytes. The object's checksum is verified last, so use what was written only after a success.
    /// The inner error is a sink's. After one, or if the future is dropped, drop the download too.
    pub async fn write_ranges<S: Sink>(
        &mut self,
        sink_for: impl FnMut(Range<u64>) -> S,
    ) -> Result<io::Result<()>> {
        self.write_missing(iter::once(0..self.remaining()).collect(), Parts::new(), sink_for).await
    }

    /// The same for the `missing` ranges. The `parts` account for all the other bytes.
    pub(super) async fn write_missing<S: Sink>(
        &mut self,
        missing: Vec<Range<u64>>,
        mut parts: Parts,
        mut sink_for: impl FnMut(Range<u64>) -> S,
    ) -> Result<io::Result<()>> {
        let client = self.fetcher.operation.client.clone();
        let size: u64 = missing.iter().map(|range| range.end - range.start).sum();
        let may_spread =
            client.subchannel.is_none() && client.read_ahead.is_none() && self.error.is_none();
        let wanted = (size / LEAST_RANGE_BYTES).min(client.connections() as u64);
        let turn = |_| client.shared.extra_parts.try_acquire().ok();
        let turns: Vec<_> = (1..wanted).filter(|_| may_spread).map_while(turn).collect();
        if turns.is_empty() && parts.is_empty() {
            return self.write_all(sink_for(0..size)).await;
        }

        let length = size.div_ceil(turns.len() as u64 + 1);
        let length = length.next_multiple_of(client.pool().stripe_size().bytes());
        let cut = |Range { start, end }: Range<u64>| {
            let starts =
                (0..(end - start).div_ceil(length)).map(move |index| start + index * length);
            starts.map(move |start| start..end.min(start + length))
        };
        let ranges: Vec<_> = missing.into_iter().flat_map(cut).collect();
        let mut downloads: Vec<_> = ranges.iter().map(|range| self.part(range.clone())).collect();
        // Its own stream keeps its version, and its slot, until every range has one.
        if parts.is_empty() {
            let opened =
                timeout(SETTLE_TIME, try_join_all(downloads.iter_mut().map(|it| it.resume(None))));
            if !matches!(opened.await, Ok(Ok(_))) {
                drop((downloads, turns));
                return self.write_all(sink_for(0..size)).await;
            }
        }
        let whole = self.inflow.take();
        whole.into_iter().for_each(|exchange| self.fetcher.operation.succeed(exchange));
        for (mut part, range) in downloads.into_iter().zip(ranges) {
            let sink = sink_for(range);
            parts.spawn(async move { (part.write_all(sink).await, part.cursor) });
        }
        let written = self.join(parts).await;
        written.inspect_err(|error| self.error = Some(error.clone()))
    }

    /// The next bytes, and those that have arrived behind them, or `None` after the last.
    pub async fn next_chunks(&mut self) -> Result<Option<Vec<Chunk>>> {
        let Some(first) = self.next().await? else { return Ok(None) };
        let chunks = iter::once(first).chain(iter::from_fn(|| self.try_next()));
        Ok(Some(chunks.take(WRITE_CHUNKS).collect()))
    }

    /// A download of some of the remaining bytes. It opens its stream as one that resumes does, and so
    /// takes no other object for this one.
    fn part(&self, range: Range<u64>) -> Self {
        let Fetcher { operation, bucket, name } = &self.fetcher;
        let operation = Operation::read(&operation.client);
        let fetcher = Fetcher { operation, bucket: bucket.clone(), name: name.clone() };
        Self::new(fetcher, self.cursor.part(range), None)
    }

    async fn write_all(&mut self, mut sink: impl Sink) -> Result<io::Result<()>> {
        while let Some(chunks) = self.next_chunks().await? {
            if let Err(error) = sink.write(chunks).await {
                return Ok(Err(error));
            }
        }
        Ok(Ok(()))
    }

    async fn join(&mut self, mut tasks: Parts) -> Result<io::Result<()>> {
        let mut parts = Vec::new();
        while let Some(ended) = tasks.join_next().await {
            match ended {
                Ok((Ok(Ok(())), cursor)) => parts.push(cursor),
                Ok((failure, _)) => return failure,
                Err(stopped) => return Ok(Err(stopped.into())),
            }
        }
        self.cursor.pass(parts).map(Ok)
    }
}
