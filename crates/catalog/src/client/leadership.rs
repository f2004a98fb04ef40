//! Chooses one worker among several, by compare-and-swap alone.
//!
//! The holder keeps changing a record. A standby that sees it unchanged for a whole term takes it.
//! Each measures time on its own monotonic clock, so skew does not matter. A paused holder can
//! still overlap with its successor: this saves duplicate work, and nothing's safety rests on it.

use std::time::Duration;

use bytes::Bytes;
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};

use crate::Result;
use crate::format::commands::{Entry, Swap};
use crate::format::keys::Space;
use crate::format::records::LeaderRecord;
use crate::shard::Shard;
use crate::shard::retry::Retry;

/// Sends the commands of an election.
struct Candidate;

impl crate::shard::Sender for Candidate {}

/// How many times in a term the holder renews, and a standby looks.
const BEATS: u32 = 5;

/// An election that this process has won. Dropping it lets the term run out.
#[derive(Debug)]
pub struct Leadership {
    election: Election,
    /// Closed when renewing stops.
    held: watch::Receiver<()>,
    renewing: JoinHandle<()>,
}

#[derive(Clone, Debug)]
struct Election {
    root: Shard,
    key: Bytes,
    holder: String,
    token: u64,
    term: Duration,
}

impl Leadership {
    pub(super) async fn win(root: Shard, election: &str, holder: &str, term: Duration) -> Self {
        let key = Space::Election.key(election.as_bytes());
        let election =
            Election { root, key, holder: holder.to_owned(), token: rand::random(), term };
        let expiry = election.win().await;
        let (alive, held) = watch::channel(());
        let renewing = tokio::spawn(election.clone().renew(expiry, alive));
        Self { election, held, renewing }
    }

    /// Resolves when another process leads, or a term has passed without a renewal.
    pub async fn lost(&self) {
        let _ = self.held.clone().changed().await;
    }

    /// Resigns at once, if the catalog can be reached.
    pub async fn resign(self) {
        self.renewing.abort();
        let _ = self.election.vacate().await;
    }
}

impl Drop for Leadership {
    fn drop(&mut self) {
        self.renewing.abort();
    }
}

impl Election {
    /// Returns when the first term ends.
    async fn win(&self) -> Instant {
        let mut watched: Option<(LeaderRecord, Instant)> = None;
        loop {
            let expiry = Instant::now() + self.term;
            let lapsed = watched.as_ref().filter(|(_, since)| since.elapsed() >= self.term);
            let lapsed = lapsed.map(|(leader, _)| leader);
            match self.claim(expiry, |leader| leader.is_none() || leader == lapsed).await {
                Ok(None) => return expiry,
                Ok(Some(leader)) if watched.as_ref().is_none_or(|(old, _)| *old != leader) => {
                    watched = Some((leader, Instant::now()));
                }
                Ok(Some(_)) => {}
                Err(error) => tracing::debug!(%error, "cannot stand for election"),
            }
            sleep(self.term / BEATS).await;
        }
    }

    async fn renew(self, mut expiry: Instant, _alive: watch::Sender<()>) {
        loop {
            sleep(self.term / BEATS).await;
            let next = Instant::now() + self.term;
            match self.claim(expiry, |_| false).await {
                Ok(None) => expiry = next,
                _ => return,
            }
        }
    }

    /// Becomes or stays the leader if the record is ours or `free`. Otherwise returns the other leader's.
    async fn claim(
        &self,
        deadline: Instant,
        free: impl Fn(Option<&LeaderRecord>) -> bool,
    ) -> Result<Option<LeaderRecord>> {
        let retry = &mut Retry::until(deadline);
        loop {
            let old = self.root.get::<LeaderRecord>(self.key.clone(), retry).await?;
            if !free(old.as_ref()) && old.as_ref().is_none_or(|old| old.token != self.token) {
                return Ok(Some(old.unwrap_or_default()));
            }
            let beat = old.as_ref().map_or(0, |old| old.beat + 1);
            let leader = LeaderRecord { holder: self.holder.clone(), token: self.token, beat };
            if self.replace(old.as_ref(), Some(&leader), retry).await? {
                return Ok(None);
            }
        }
    }

    async fn vacate(&self) -> Result<()> {
        let retry = &mut Retry::until(Instant::now() + self.term / BEATS);
        while let Some(leader) = self.root.get::<LeaderRecord>(self.key.clone(), retry).await?
            && leader.token == self.token
            && !self.replace(Some(&leader), None, retry).await?
        {}
        Ok(())
    }

    async fn replace(
        &self,
        old: Option<&LeaderRecord>,
        new: Option<&LeaderRecord>,
        retry: &mut Retry,
    ) -> Result<bool> {
        let [checks, writes] = [old, new].map(|leader| vec![Entry::new(self.key.clone(), leader)]);
        self.root.swap(&Candidate, Swap { checks, writes, ..Swap::default() }, retry).await
    }
}
