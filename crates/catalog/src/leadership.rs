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

use crate::Catalog;
use crate::keys::Space;
use crate::records::Tenure;
use crate::routes::Place;
use crate::transact::Patience;
use crate::view::View;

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
    catalog: Catalog,
    key: Bytes,
    holder: String,
    token: u64,
    term: Duration,
}

impl Catalog {
    /// Waits until this process holds `office`, and then keeps renewing it.
    pub async fn lead(&self, office: &str, holder: &str, term: Duration) -> Leadership {
        let (catalog, key) = (self.clone(), Space::Office.key(office.as_bytes()));
        let office =
            Office { catalog, key, holder: holder.to_owned(), token: rand::random(), term };
        let expiry = office.win().await;
        let (alive, held) = watch::channel(());
        let renewing = tokio::spawn(office.clone().renew(expiry, alive));
        Leadership { office, held, renewing }
    }
}

impl Leadership {
    /// Resolves when another holds the office, or a term has passed without a renewal.
    pub async fn lost(&self) {
        let _ = self.held.clone().changed().await;
    }

    /// Hands the office over at once, if the catalog can be reached.
    pub async fn resign(self) {
        self.renewing.abort();
        let Office { catalog, key, token, term, .. } = &self.office;
        let vacate = |view: &mut View<'_>| {
            if view.get::<Tenure>(key)?.is_some_and(|tenure| tenure.token == *token) {
                view.remove(key.clone());
            }
            Ok(())
        };
        let patience = &mut Patience::until(Instant::now() + *term / BEATS);
        let _ = catalog.transact(Place::Root, patience, vacate).await;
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
    ) -> crate::Result<Option<Tenure>> {
        let claim = |view: &mut View<'_>| {
            let old = view.get::<Tenure>(&self.key)?;
            if !free(old.as_ref()) && old.as_ref().is_none_or(|old| old.token != self.token) {
                return Ok(Some(old.unwrap_or_default()));
            }
            let beat = old.map_or(0, |old| old.beat + 1);
            let tenure = Tenure { holder: self.holder.clone(), token: self.token, beat };
            view.put(self.key.clone(), &tenure);
            Ok(None)
        };
        self.catalog.transact(Place::Root, &mut Patience::until(deadline), claim).await
    }
}
