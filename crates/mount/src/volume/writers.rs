//! A draft with those who write it, and which of their closes saves it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use parking_lot::Mutex;
use rustix::io::Errno;
use tokio::sync::OnceCell;

use crate::draft::Draft;
use crate::read_ahead::Version;
use crate::{Error, Fate, Inode, Moment, Processes, Result, Thread};

const WRITER_FAILED: Error =
    Error::Refused(Errno::IO, "not saved, because its writer failed or was killed");

/// Beyond so many threads, each is asked about again.
const MOST_THREADS: usize = 1024;

/// Who sees a change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Owner {
    Job,
    Process(u32),
}

pub(super) struct Written {
    pub(super) inode: Inode,
    pub(super) owner: Owner,
    pub(super) draft: Draft,
    /// The object that had its name when it was opened.
    pub(super) replaces: Option<Arc<Version>>,
    /// Whether the cluster may have an object of its present name.
    pub(super) hides: AtomicBool,
    /// How many it has, and how many of them can write.
    pub(super) handles: Mutex<(isize, isize)>,
    /// Every close that finds itself the last waits for the same save.
    pub(super) saved: OnceCell<Result<()>>,
    pub(super) writers: Mutex<Writers>,
}

#[derive(Default)]
pub(super) struct Writers {
    opened_at: Option<Moment>,
    /// The process of each thread that has opened or written it.
    threads: BTreeMap<Thread, Option<u32>>,
    /// Those of them whose last close has not been heard of.
    processes: BTreeSet<u32>,
    has_holder_failed: bool,
}

impl Written {
    /// Gives the new [`handles`](Self::handles).
    pub(super) fn count_handle(&self, can_write: bool, more: isize) -> (isize, isize) {
        let mut handles = self.handles.lock();
        *handles = (handles.0 + more, handles.1 + if can_write { more } else { 0 });
        *handles
    }

    pub(super) fn note_writer(&self, processes: &dyn Processes, thread: Thread) {
        let writers = &mut *self.writers.lock();
        writers.opened_at.get_or_insert_with(|| processes.now());
        if writers.threads.len() >= MOST_THREADS {
            writers.threads.clear();
        }
        let process = writers.threads.entry(thread).or_insert_with(|| processes.process_of(thread));
        writers.processes.extend(*process);
    }

    /// Notes a close by `thread`. A job may well go on after a command that has failed, so only one that
    /// is killed counts there.
    pub(super) fn note_close(&self, processes: &dyn Processes, thread: Thread) {
        let fate = processes.fate(thread);
        if fate == Fate::Killed || fate == Fate::Failed && self.owner != Owner::Job {
            let writers = &mut *self.writers.lock();
            writers.has_holder_failed = true;
            if processes.process_of(thread).is_none_or(|it| writers.processes.contains(&it)) {
                self.draft.spoil(WRITER_FAILED);
            }
        }
    }

    /// Whether a descriptor that could write is left after a close by `thread`.
    pub(super) fn is_held(&self, processes: &dyn Processes, thread: Thread) -> bool {
        let writers = &mut *self.writers.lock();
        let mut known = Vec::from_iter(writers.processes.iter().copied().chain([thread]));
        known.dedup();
        let since = *writers.opened_at.get_or_insert_with(|| processes.now());
        let is_held = processes.is_written(self.inode, &known, since);
        if !is_held || !processes.writes(thread, self.inode) {
            let process = writers.threads.get(&thread).copied();
            let process = process.unwrap_or_else(|| processes.process_of(thread));
            writers.processes.retain(|it| Some(*it) != process);
        }
        // A process loses its descriptors before we are told, so a killed one's close may be on its way.
        if !is_held && writers.processes.iter().any(|it| processes.fate(*it) != Fate::Sound) {
            self.draft.spoil(WRITER_FAILED);
        }
        is_held
    }

    /// A shell opens the file for its command, which may fail before it has written anything.
    pub(super) fn note_last_close(&self) {
        if std::mem::take(&mut self.writers.lock().has_holder_failed) && self.draft.size() == 0 {
            self.draft.spoil(WRITER_FAILED);
        }
    }
}
