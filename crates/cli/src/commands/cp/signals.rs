//! SIGINT and SIGTERM, for an upload that has followers to tell or a program to stop.
//!
//! Ctrl-C also ends the upload's source, and the end of file that follows must never pass for the body's
//! end (P2.c). A handler could run too late for that. So the signals are blocked, and one that has been
//! sent stays pending, where any thread can see it at once.

use std::io;

use keelhaul_client::{Pages, Source};
use nix::sys::signal::{SigSet, SigmaskHow, Signal};
use nix::sys::signalfd::{SfdFlags, SignalFd};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;
use tokio::task::spawn_blocking;

/// Those that are not ignored, as SIGINT is in a script's background job.
pub(super) fn signals() -> SigSet {
    [Signal::SIGINT, Signal::SIGTERM].into_iter().filter(|it| !is_ignored(*it)).collect()
}

#[allow(unsafe_code, reason = "no safe wrapper reads a signal's action")]
fn is_ignored(signal: Signal) -> bool {
    // SAFETY: all zeros is a valid action.
    let mut action: libc::sigaction = unsafe { std::mem::zeroed() };
    // SAFETY: with no new action it changes nothing, and writes only to `action`.
    let result = unsafe { libc::sigaction(signal as i32, std::ptr::null(), &raw mut action) };
    result == 0 && action.sa_sigaction == libc::SIG_IGN
}

/// Call it before any thread is started.
pub(super) fn block() -> io::Result<()> {
    Ok(signals().thread_block()?)
}

/// Starts a process that does not inherit the block.
pub(super) fn unblocked<T>(spawn: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
    let before = signals().thread_swap_mask(SigmaskHow::SIG_UNBLOCK)?;
    let child = spawn();
    before.thread_set_mask()?;
    child
}

/// Returns when one has been sent.
pub(super) async fn pending() -> io::Result<()> {
    spawn_blocking(|| comes_within(None)).await?.map(drop)
}

fn comes_within(time: Option<&Timespec>) -> io::Result<bool> {
    let signals = SignalFd::with_flags(&signals(), SfdFlags::SFD_CLOEXEC)?;
    Ok(retry_on_intr(|| poll(&mut [PollFd::new(&signals, PollFlags::IN)], time))? > 0)
}

/// A pipe that never ends once a signal has been sent.
pub(super) struct Interruptible<S>(pub(super) S);

impl<S: Source> Source for Interruptible<S> {
    fn size(&self) -> Option<u64> {
        None
    }

    fn is_replayable(&self) -> bool {
        false
    }

    async fn ready(&mut self, offset: u64) -> io::Result<u64> {
        match self.0.ready(offset).await {
            Ok(0) | Err(_) if comes_within(Some(&Timespec::default()))? => {
                std::future::pending().await
            }
            ready => ready,
        }
    }

    async fn fill(&mut self, offset: u64, pages: Pages) -> io::Result<Pages> {
        self.0.fill(offset, pages).await
    }
}
