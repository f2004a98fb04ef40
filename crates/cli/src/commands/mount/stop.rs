//! Whether `run` has been told to stop.
//!
//! Ctrl-C reaches the job too, which may exit with 0 before a handler of ours has run. So the signals are
//! blocked, and one that has been sent stays pending, where it can be seen at once.

use std::io;
use std::sync::Arc;

use nix::sys::signal::{SigSet, Signal};
use nix::sys::signalfd::{SfdFlags, SignalFd};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;
use tokio_util::sync::CancellationToken;

#[derive(Clone)]
pub(super) struct Stop {
    pending: Arc<SignalFd>,
    heard: CancellationToken,
}

impl Stop {
    /// Call it before any thread is started. A second signal ends the process at once.
    pub(super) fn listen() -> io::Result<Self> {
        let signals = SigSet::from_iter([Signal::SIGINT, Signal::SIGTERM]);
        signals.thread_block()?;
        let pending = Arc::new(SignalFd::with_flags(&signals, SfdFlags::SFD_CLOEXEC)?);
        let stop = Self { pending, heard: CancellationToken::new() };
        let own = stop.clone();
        std::thread::Builder::new().name("signals".to_owned()).spawn(move || {
            own.comes_within(None);
            own.heard.cancel();
            if signals.wait().and_then(|_| signals.wait()).is_ok() {
                keelhaul_node::process::exit(130);
            }
        })?;
        Ok(stop)
    }

    pub(super) fn is_asked(&self) -> bool {
        // In this order, since the signal is taken only after it has been heard.
        self.comes_within(Some(&Timespec::default())) || self.heard.is_cancelled()
    }

    pub(super) async fn asked(&self) {
        self.heard.cancelled().await;
    }

    /// Gives nothing if a signal has come by the time that `work` has ended.
    pub(super) async fn unless_asked<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        self.heard.run_until_cancelled(work).await.filter(|_| !self.is_asked())
    }

    /// If that cannot be told, it counts as yes.
    fn comes_within(&self, time: Option<&Timespec>) -> bool {
        retry_on_intr(|| poll(&mut [PollFd::new(&*self.pending, PollFlags::IN)], time)) != Ok(0)
    }
}
