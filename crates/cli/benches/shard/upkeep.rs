//! The keeper's work on a shard: it removes the notes of replaced versions, and old receipts.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use futures::{StreamExt, stream};
use keelhaul_catalog::{Catalog, Cursor, Retention};
use parking_lot::Mutex;
use tokio::time::sleep;

const PARALLEL_PAGES: usize = 4;

#[derive(Default)]
pub(crate) struct Upkeep {
    notes: u64,
    receipts: u64,
    /// Of any note when it was removed. It grows without bound if collection does not keep up.
    oldest_note: Duration,
    /// How many records the last purge left although they had outlived their time by half.
    overdue: u64,
}

impl Upkeep {
    pub(crate) fn start(catalog: Catalog, grace: Duration) -> Arc<Mutex<Self>> {
        let totals = Arc::<Mutex<Self>>::default();
        let (runtime, shared) = (tokio::runtime::Handle::current(), totals.clone());
        // The keeper runs its jobs on one thread too.
        std::thread::spawn(move || {
            runtime
                .block_on(join(collect(&catalog, grace, &shared), purge(&catalog, grace, &shared)))
        });
        totals
    }

    pub(crate) fn report(&self) -> String {
        let Self { notes, receipts, oldest_note, overdue } = self;
        format!(
            "collected {notes} notes, the oldest after {oldest_note:?}; \
             purged {receipts} receipts, and left {overdue} overdue"
        )
    }
}

async fn collect(catalog: &Catalog, grace: Duration, totals: &Mutex<Upkeep>) {
    loop {
        sleep(grace / 4).await;
        let pages = stream::unfold(Some(Cursor::default()), |cursor| async move {
            let page = catalog.scanner().garbage(&cursor?).await.ok()?;
            Some((page.items, page.next))
        });
        let removals = pages.for_each_concurrent(PARALLEL_PAGES, |mut notes| async move {
            notes.retain(|note| note.age >= grace);
            if catalog.collector().remove_notes(&notes).await.is_ok() {
                let mut totals = totals.lock();
                totals.notes += notes.len() as u64;
                totals.oldest_note =
                    notes.iter().map(|it| it.age).fold(totals.oldest_note, Ord::max);
            }
        });
        removals.await;
    }
}

async fn purge(catalog: &Catalog, window: Duration, totals: &Mutex<Upkeep>) {
    loop {
        sleep(window / 4).await;
        if let Ok(purged) = catalog.purge(Retention { brief: window, lasting: 100 * window }).await
        {
            let mut totals = totals.lock();
            (totals.receipts, totals.overdue) = (totals.receipts + purged.receipts, purged.old);
        }
    }
}
