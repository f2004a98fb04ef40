//! The thread that syncs the notes. Every write to the catalog waits for it.

use std::sync::Arc;
use std::thread::{self, JoinHandle};

use keelhaul_mux::task;
use parking_lot::{Condvar, Mutex};
use tokio::sync::oneshot;

use super::{Core, Error};

type Waiter = oneshot::Sender<Result<(), Error>>;

#[derive(Default)]
pub(super) struct NoteSaver {
    wanted: Mutex<Wanted>,
    arrived: Condvar,
}

#[derive(Default)]
struct Wanted {
    /// The latest edition that any of the waiters needs.
    number: u64,
    waiters: Vec<Waiter>,
    is_closed: bool,
}

impl NoteSaver {
    pub(super) fn start(core: &Arc<Core>) -> std::io::Result<(Arc<Self>, JoinHandle<()>)> {
        let saver = Arc::new(Self::default());
        let (core, own) = (Arc::clone(core), Arc::clone(&saver));
        Ok((saver, thread::Builder::new().name("notes".into()).spawn(move || own.run(&core))?))
    }

    /// Returns once the edition with this number, or a later one, is durable.
    pub(super) async fn save(&self, number: u64) -> Result<(), Error> {
        let (waiter, saved) = oneshot::channel();
        {
            let mut wanted = self.wanted.lock();
            if wanted.is_closed {
                return Err(Error::Closed);
            }
            wanted.number = wanted.number.max(number);
            // While the disk hangs, callers give up and come again.
            wanted.waiters.retain(|waiter| !waiter.is_closed());
            wanted.waiters.push(waiter);
        }
        self.arrived.notify_one();
        saved.await.unwrap_or(Err(Error::Closed))
    }

    pub(super) fn close(&self) {
        self.wanted.lock().is_closed = true;
        self.arrived.notify_one();
    }

    fn run(&self, core: &Core) {
        while let Some((number, waiters)) = self.next() {
            let saved = core.notes.save(&*core.files.disk, number, core.log_room());
            if let Err(error @ Error::Disk(_)) = &saved {
                core.note_failure(error);
            }
            // This thread writes the replies, and wakes no other.
            task::run_woken(|| waiters.into_iter().for_each(|it| _ = it.send(saved.clone())));
        }
    }

    fn next(&self) -> Option<(u64, Vec<Waiter>)> {
        let mut wanted = self.wanted.lock();
        self.arrived.wait_while(&mut wanted, |it| it.waiters.is_empty() && !it.is_closed);
        let waiters = std::mem::take(&mut wanted.waiters);
        (!wanted.is_closed).then_some((wanted.number, waiters))
    }
}
