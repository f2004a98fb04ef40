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

use super::retry::Retry;
use super::shard::Shard;
use crate::Result;
use crate::format::commands::{Entry, Swap};
use crate::format::keys::Space;
use crate::format::records::Tenure;

/// How many times in a term the holder renews, and a standby looks.
const BEATS: u32 = 5;

/// An office that this process holds. Dropping it lets the term run out.
#[derive(Debug)]
pub struct Leadership {
    office: Office,
    /// Closed when renewing stops.
    held: watch::Receiver<()>,
    renewing: JoinHandle<()>,
}

#[derive(Clone, Debug)]
struct Office {
    root: Shard,
    key: Bytes,
    holder: String,
    token: u64,
    term: Duration,
}

impl Leadership {
    pub(super) async fn win(root: Shard, office: &str, holder: &str, term: Duration) -> Self {
        let key = Space::Office.key(office.as_bytes());
        let office = Office { root, key, holder: holder.to_owned(), token: rand::random(), term };
        let expiry = office.win().await;
        let (alive, held) = watch::channel(());
        let renewing = tokio::spawn(office.clone().renew(expiry, alive));
        Self { office, held, renewing }
    }

    /// Resolves when another holds the office, or a term has passed without a renewal.
    pub async fn lost(&self) {
        let _ = self.held.clone().changed().await;
    }

    /// Hands the office over at once, if the catalog can be reached.
    pub async fn resign(self) {
        self.renewing.abort();
        let _ = self.office.vacate().await;
    }
}

impl Drop for Leadership {
    fn drop(&mut self) {
        self.renewing.abort();
    }
}

impl Office {
    /// Returns when the first term ends.
    async fn win(&self) -> Instant {
        let mut watched: Option<(Tenure, Instant)> = None;
        loop {
            let expiry = Instant::now() + self.term;
            let lapsed = watched.as_ref().filter(|(_, since)| since.elapsed() >= self.term);
            let lapsed = lapsed.map(|(tenure, _)| tenure);
            match self.claim(expiry, |tenure| tenure.is_none() || tenure == lapsed).await {
                Ok(None) => return expiry,
                Ok(Some(tenure)) if watched.as_ref().is_none_or(|(old, _)| *old != tenure) => {
                    watched = Some((tenure, Instant::now()));
                }
                Ok(Some(_)) => {}
                Err(error) => tracing::debug!(%error, "cannot stand for office"),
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

    /// Takes or renews the office if it is ours or `free`. Otherwise returns the other's tenure.
    async fn claim(
        &self,
        deadline: Instant,
        free: impl Fn(Option<&Tenure>) -> bool,
    ) -> Result<Option<Tenure>> {
        let retry = &mut Retry::until(deadline);
        loop {
            let old = self.root.get::<Tenure>(self.key.clone(), retry).await?;
            if !free(old.as_ref()) && old.as_ref().is_none_or(|old| old.token != self.token) {
                return Ok(Some(old.unwrap_or_default()));
            }
            let beat = old.as_ref().map_or(0, |old| old.beat + 1);
            let tenure = Tenure { holder: self.holder.clone(), token: self.token, beat };
            if self.replace(old.as_ref(), Some(&tenure), retry).await? {
                return Ok(None);
            }
        }
    }

    async fn vacate(&self) -> Result<()> {
        let retry = &mut Retry::until(Instant::now() + self.term / BEATS);
        while let Some(tenure) = self.root.get::<Tenure>(self.key.clone(), retry).await?
            && tenure.token == self.token
            && !self.replace(Some(&tenure), None, retry).await?
        {}
        Ok(())
    }

    async fn replace(
        &self,
        old: Option<&Tenure>,
        new: Option<&Tenure>,
        retry: &mut Retry,
    ) -> Result<bool> {
        let [checks, writes] = [old, new].map(|tenure| vec![Entry::new(self.key.clone(), tenure)]);
        self.root.swap(Swap { checks, writes, ..Swap::default() }, retry).await
    }
}
