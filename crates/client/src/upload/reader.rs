//! Cuts a source into pages, and holds it to its declared size.

use std::pin::pin;

use keelhaul_model::{BLOCK_SIZE, ErrorKind};
use keelhaul_mux::{Lease, Page};

use crate::clock::Clock;
use crate::{Error, Pages, Result, Source, Tag};

pub(super) struct Reader<S> {
    source: S,
    /// Of the next byte to read.
    offset: u64,
    /// The bytes just before `offset`, while they fall short of a block. They are not kept in a page,
    /// because no checkpoint could free it, and sources that stall would come to have all the pages.
    partial: Vec<u8>,
    has_ended: bool,
    is_confirmed: bool,
    /// The clock of an upload that [rests](Self::rest).
    resting: Option<Clock>,
}

impl<S: Source> Reader<S> {
    pub(super) fn new(source: S) -> Self {
        Self {
            source,
            offset: 0,
            partial: Vec::new(),
            has_ended: false,
            is_confirmed: false,
            resting: None,
        }
    }

    pub(super) fn size(&self) -> Option<u64> {
        self.source.size()
    }

    pub(super) fn tag(&self) -> Option<Tag> {
        self.source.tag()
    }

    /// Whether it has given nothing yet, and may be waiting for some other transfer.
    pub(super) fn is_untouched_pipe(&self) -> bool {
        self.offset == 0 && !self.has_ended && !self.source.is_replayable()
    }

    /// What has been read of the next block.
    pub(super) fn partial(&self) -> &[u8] {
        &self.partial
    }

    /// Only for a source that is replayable.
    pub(super) fn seek(&mut self, offset: u64) {
        self.offset = offset;
        self.partial = Vec::new();
        self.has_ended = false;
    }

    /// The upload has lost its stream while the source had nothing for it. It goes on trying to resume, but its
    /// `clock` stands until the source wakes (O-29). One that can be read again has its earlier bytes to give.
    pub(super) fn rest(&mut self, clock: &Clock) {
        if !self.source.is_replayable() {
            clock.got_further();
            self.resting = Some(clock.clone());
        }
    }

    /// Runs a wait for the gateway, and listens to the source meanwhile if the upload rests. Fails if that does.
    pub(super) async fn beside<T>(&mut self, wait: impl Future<Output = T>) -> Result<T> {
        let mut wait = pin!(wait);
        if let Some(clock) = self.resting.clone() {
            let _stop = clock.stop();
            // The wait goes first, since it may have an attempt to account for.
            tokio::select! {
                biased;
                output = &mut wait => return Ok(output),
                // Boxed, so that the many uploads that never rest do not carry room for it.
                ready = Box::pin(self.ready()) => { ready?; }
            }
        }
        Ok(wait.await)
    }

    /// Waits until there are bytes to read, and says how many. 0 is the end. Cancel-safe.
    pub(super) async fn ready(&mut self) -> Result<u64> {
        if self.has_ended {
            return Ok(0);
        }
        let ready = {
            let _stop = self.resting.as_ref().map(Clock::stop);
            self.source.ready(self.offset).await
        };
        self.resting.take().inspect(Clock::got_further);
        let ready = ready.map_err(Error::source_failed)?;
        let (size, has_ended) = (self.offset.saturating_add(ready), ready == 0);
        let problem = match self.source.size() {
            Some(declared) if size > declared => format!("it is longer than {declared} bytes"),
            Some(declared) if has_ended && size < declared => {
                format!("it ended after {size} of {declared} bytes")
            }
            _ => {
                self.has_ended = has_ended;
                return Ok(ready);
            }
        };
        Err(Error::new(ErrorKind::SizeMismatch, problem))
    }

    /// Has the source vouch for the whole body. Once is enough, since every attempt sends the same.
    pub(super) async fn confirm(&mut self, checksum: u64) -> Result<()> {
        if !self.is_confirmed {
            self.source.confirm(checksum).await.map_err(Error::source_failed)?;
            self.is_confirmed = true;
        }
        Ok(())
    }

    /// Where the next `ready` bytes end.
    pub(super) fn offset_after(&self, ready: u64) -> u64 {
        self.offset.saturating_add(ready)
    }

    /// Whether `offset` is the body's declared end.
    pub(super) fn ends_at(&self, offset: u64) -> bool {
        self.source.size() == Some(offset)
    }

    /// Whether `ready` more bytes would fill a block.
    pub(super) fn fills_block(&self, ready: u64) -> bool {
        ready >= (BLOCK_SIZE - self.partial.len()) as u64
    }

    /// How many pages it takes to read `ready` more bytes, into `max_blocks` blocks at most.
    pub(super) fn pages_needed(&self, ready: u64, max_blocks: u32) -> u32 {
        let blocks = ready.saturating_add(self.partial.len() as u64).div_ceil(BLOCK_SIZE as u64);
        blocks.min(max_blocks.into()) as u32
    }

    /// Whether there is anything left to read, if `ready` is what the source has.
    pub(super) fn needs_page(&self, ready: u64) -> bool {
        self.pages_needed(ready, 1) > 0
    }

    /// Reads as many of the `ready` bytes as fit in `lease`, and returns the pages that are
    /// complete: the full ones, or at the end, the last.
    ///
    /// It must not be cancelled, or bytes that cannot be read again would be lost.
    pub(super) async fn read(&mut self, ready: u64, mut lease: Option<Lease>) -> Result<Vec<Page>> {
        let mut pages = Vec::from_iter(std::iter::from_fn(|| lease.as_mut()?.page()));
        if let Some(first) = pages.first_mut() {
            first.extend(&std::mem::take(&mut self.partial));
        }
        if ready == 0 {
            return Ok(pages);
        }
        let pages = self.source.fill(self.offset, Pages::new(pages, ready)).await;
        let pages = pages.map_err(Error::source_failed)?;
        self.offset += pages.len() as u64;
        let mut pages = pages.into_filled();
        self.partial = pages.pop_if(|page| !page.is_full()).map_or_else(Vec::new, |it| it.to_vec());
        Ok(pages)
    }
}
