//! The page that a connection can have whatever the others hold (P5.g).
//!
//! Credit that a peer neither spends nor gives back stays taken until its connection is closed, and a
//! few such peers can hold every page that there is. So a server may set one page aside for each
//! connection. That connection's streams take turns with it when they can get no other.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::task::{Context, Poll};
use std::{fmt, mem};

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::{Budget, Charge, PAGE_BYTES, Purpose, QueueEntry};

/// It is overhead while it lies idle. Like its connection it always counts as lasting.
#[derive(Debug)]
pub(crate) struct OwnPage {
    /// Its `bytes` are zero while the page is lent.
    charge: Mutex<Charge>,
    /// Has a permit while the page is not lent.
    turn: Arc<Semaphore>,
}

impl OwnPage {
    /// For a connection that has just been admitted. There is room unless that one took the last of
    /// the reserve for newcomers.
    pub(crate) fn set_aside(budget: &Budget) -> Option<Arc<Self>> {
        let charge = Mutex::new(budget.take(Purpose::Newcomer, PAGE_BYTES)?);
        Some(Arc::new(Self { charge, turn: Arc::new(Semaphore::new(1)) }))
    }

    /// Stops counting the page as overhead. The caller answers for it until it is [put back](Self::put_back).
    pub(super) fn lend(&self, turn: OwnedSemaphorePermit) {
        turn.forget();
        let mut charge = self.charge.lock();
        let bytes = mem::take(&mut charge.bytes);
        charge.budget.0.overhead.fetch_sub(bytes, SeqCst);
    }

    /// Takes a page that would otherwise go back to the budget.
    pub(super) fn put_back(&self) {
        {
            let mut charge = self.charge.lock();
            charge.bytes = PAGE_BYTES;
            charge.budget.0.overhead.fetch_add(PAGE_BYTES, SeqCst);
        }
        self.turn.add_permits(1);
    }
}

/// The memory for the page that a stream cannot move without.
#[derive(Debug)]
pub(crate) enum FirstPage {
    Shared(Charge),
    Own(OwnedSemaphorePermit),
}

type Turn = Pin<Box<dyn Future<Output = Option<OwnedSemaphorePermit>> + Send + Sync>>;

/// A wait for the connection's own page or for one of the budget's, whichever comes first.
pub(crate) struct PageWait {
    own: Option<Turn>,
    shared: Option<QueueEntry>,
}

impl PageWait {
    /// It joins the budget's queue, by `enqueue`, only if the own page is not to be had at once.
    pub(super) fn new(own: Option<&OwnPage>, enqueue: impl FnOnce() -> QueueEntry) -> Self {
        let taken = own.and_then(|it| it.turn.clone().try_acquire_owned().ok());
        let shared = taken.is_none().then(enqueue);
        let own = own.map(|it| it.turn.clone()).map(|turn| -> Turn {
            Box::pin(async {
                if taken.is_some() { taken } else { turn.acquire_owned().await.ok() }
            })
        });
        Self { own, shared }
    }
}

impl Future for PageWait {
    type Output = FirstPage;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<FirstPage> {
        if let Some(Poll::Ready(charge)) = self.shared.as_mut().map(|it| it.poll_unpin(cx)) {
            return Poll::Ready(FirstPage::Shared(charge));
        }
        let own = self.own.as_mut().map_or(Poll::Pending, |it| it.poll_unpin(cx));
        own.map(|turn| FirstPage::Own(turn.expect("the semaphore is never closed")))
    }
}

impl fmt::Debug for PageWait {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("PageWait").finish_non_exhaustive()
    }
}
