//! Free pages, kept for reuse. Allocators hand memory of this size back to the kernel, and faulting
//! it in again costs about as much as encrypting it.
//!
//! A thread first reuses the pages that it freed last. It has just encrypted them, so they are in
//! its own core's cache, and it takes no lock.
//!
//! No client waits for the lock of the shared pages, but turns to the allocator. A process that was
//! forked while another thread held that lock would wait for ever.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use keelhaul_wire::BLOCK_SIZE;
use parking_lot::Mutex;

use super::PAGE_BYTES;

/// All threads share up to this fraction of the process's budgets.
const SHARED_DIVISOR: u64 = 32;

/// A thread keeps this fraction of that, and no more than fits its cache.
const OWN_DIVISOR: usize = 16;
const MOST_OWN: usize = 64;

/// Shorter returns memory sooner after a burst, and has more bursts fault their pages in again.
const KEEP_FOR: Duration = Duration::from_millis(500);

/// So many pages (8 MiB) are never given back, so that bursts of an ordinary size always find them.
const ALWAYS_KEPT: usize = 512;

/// In pages.
static CAPACITY: AtomicUsize = AtomicUsize::new(0);

// Both have the warmest last.
static SHARED: Mutex<Shared> = Mutex::new(Shared { pages: Vec::new(), unused: 0, since: None });
thread_local! {
    static OWN: RefCell<VecDeque<Box<[u8]>>> = const { RefCell::new(VecDeque::new()) };
}

struct Shared {
    pages: Vec<Box<[u8]>>,
    /// So many of the coldest have not been taken `since` the last trim.
    unused: usize,
    since: Option<Instant>,
}

impl Shared {
    fn pop(&mut self) -> Option<Box<[u8]>> {
        let page = self.pages.pop();
        self.unused = self.unused.min(self.pages.len());
        page
    }
}

pub(super) fn take() -> Box<[u8]> {
    let own = OWN.try_with(|own| own.borrow_mut().pop_back()).ok().flatten();
    own.or_else(|| SHARED.try_lock()?.pop()).unwrap_or_else(|| vec![0; BLOCK_SIZE].into())
}

pub(super) fn give(page: Box<[u8]>) {
    let capacity = CAPACITY.load(Relaxed);
    let coldest = OWN.try_with(|own| {
        let mut own = own.borrow_mut();
        own.push_back(page);
        let is_over = own.len() > MOST_OWN.min(capacity / OWN_DIVISOR);
        own.pop_front_if(|_| is_over)
    });
    if let Ok(Some(page)) = coldest
        && let Some(mut shared) = SHARED.try_lock()
        && shared.pages.len() < capacity
    {
        shared.pages.push(page);
    }
}

/// Frees the shared pages that nobody has needed for half a second. It never returns.
///
/// They are charged to no tenant, so without this, what one tenant once used would be added to all
/// that it uses later (P5.l).
pub async fn trim_free_pages() {
    loop {
        tokio::time::sleep(KEEP_FOR).await;
        let unused = {
            let Shared { pages, unused, since } = &mut *SHARED.lock();
            // Each role of a process calls this.
            if since.is_some_and(|since| since.elapsed() < KEEP_FOR) {
                continue;
            }
            let count = pages.len().saturating_sub(ALWAYS_KEPT).min(*unused);
            let taken = Vec::from_iter(pages.drain(..count));
            (*unused, *since) = (pages.len(), Some(Instant::now()));
            taken
        };
        drop(unused);
    }
}

/// A budget of so many bytes has been made.
pub(super) fn widen(budget: u64) {
    CAPACITY.fetch_add(pages_for(budget), Relaxed);
}

/// It has gone.
pub(super) fn narrow(budget: u64) {
    let before = CAPACITY.fetch_sub(pages_for(budget), Relaxed);
    if let Some(mut shared) = SHARED.try_lock() {
        shared.pages.truncate(before - pages_for(budget));
    }
}

fn pages_for(budget: u64) -> usize {
    (budget / SHARED_DIVISOR / PAGE_BYTES) as usize
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::thread;

    use super::*;

    /// That is how a child finds it, if it was forked while another thread held the lock.
    #[test]
    fn nothing_waits_for_a_lock_that_is_never_released() {
        let (_held, (done, is_done)) = (SHARED.lock(), mpsc::channel());
        thread::spawn(move || {
            widen(1 << 30);
            Vec::from_iter((0..2 * MOST_OWN).map(|_| take())).into_iter().for_each(give);
            narrow(1 << 30);
            done.send(())
        });
        is_done.recv_timeout(Duration::from_secs(60)).expect("it waits for the lock");
    }
}
