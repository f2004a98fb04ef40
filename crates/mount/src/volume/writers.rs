//! Who may use a job's folder, and what has spoiled the job.

use std::collections::BTreeSet;

use rustix::io::Errno;
use rustix::process::Signal;

use super::{Job, Volume};
use crate::{Error, Fate, Handle, Inode, Result, Thread};

const READ_ONLY: Error = Error::Refused(
    Errno::ROFS,
    "a mount is read-only: write with `keelhaul run`, which saves a job's files if it succeeds",
);
const STRANGER: Error =
    Error::Refused(Errno::ACCESS, "only the job's own processes may use its folder");
const KILLED: Error =
    Error::Damaged(Errno::IO, "a process was killed while it had the file open for writing");
const HIDDEN: Error = Error::Damaged(
    Errno::IO,
    "a process ended with the file open for writing, and may have been killed: \
     the kernel hides how one ends that has changed its user or has capabilities",
);

/// The first thing that went wrong with a job.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{}: {error}", url.escape_debug())]
pub struct Flaw {
    url: String,
    error: Error,
}

impl Volume {
    /// Gives the number that a call on an inode, or on a name in it, is to fail with. Every error must
    /// pass through here before its program hears of it.
    ///
    /// Programs take a failed read for the end of their input, and a failed lookup for a missing file,
    /// and then exit with 0. So an error that a local disk would not give spoils the whole job.
    pub fn report(&self, (inode, name): (Inode, &str), error: &Error) -> Errno {
        if !matches!(error, Error::Plain(_)) {
            let flaw = Flaw { url: self.url(inode, name), error: error.clone() };
            // A number says little.
            tracing::warn!("{flaw}");
            if !matches!(error, Error::Refused(..)) {
                self.state.lock().flaw.get_or_insert(flaw);
            }
        }
        error.errno()
    }

    /// Why the job must not be saved.
    pub fn flaw(&self) -> Option<Flaw> {
        self.state.lock().flaw.clone()
    }

    /// Whether one of these processes, or a descendant, has changed anything.
    pub fn has_writer_among(&self, processes: &BTreeSet<u32>) -> bool {
        !self.state.lock().writers.is_disjoint(processes)
    }

    /// Fails unless there is a job.
    pub(crate) fn job(&self) -> Result<&Job> {
        self.job.as_ref().ok_or(READ_ONLY)
    }

    /// Fails if the job is spoiled, so that it does not work on in vain.
    pub(super) fn check(&self) -> Result<()> {
        self.state.lock().flaw.as_ref().map_or(Ok(()), |it| Err(it.error.errno().into()))
    }

    pub(super) fn admit_reader(&self, thread: Thread) -> Result<()> {
        if self.job.is_some() && self.lineage(thread)?.is_empty() { Err(STRANGER) } else { Ok(()) }
    }

    pub(super) fn admit_writer(&self, thread: Thread) -> Result<()> {
        let lineage = self.lineage(thread)?;
        if lineage.is_empty() {
            return Err(STRANGER);
        }
        self.state.lock().writers.extend(lineage.into_iter().chain([thread]));
        self.check()
    }

    /// Notes a write through a handle, which its thread may have inherited.
    pub(super) fn note_write(&self, thread: Thread) -> Result<()> {
        if self.state.lock().writers.insert(thread) {
            let lineage = self.lineage(thread)?;
            self.state.lock().writers.extend(lineage);
        }
        self.check()
    }

    /// Notes that `thread` closes a descriptor that can write. It need not have written yet: a shell
    /// opens a file for its command.
    pub(super) fn note_close(&self, thread: Thread) -> Result<()> {
        match self.job()?.processes.fate(thread).map_err(Error::of_proc)? {
            Fate::Sound => self.check(),
            // So ends the first command of `seq 1000000 | head -1`, which has inherited the job's log.
            Fate::Killed(signal)
                if signal == Signal::PIPE.as_raw() && !self.is_writer(thread)? =>
            {
                Ok(())
            }
            Fate::Killed(_) => Err(KILLED),
            Fate::Hidden => Err(HIDDEN),
        }
    }

    /// Notes that `thread` has touched a page of a handle that can write, or left a gap in its file for pages
    /// to fill. A mapping outlasts its descriptor, and the kernel does not say who ends it.
    pub(super) fn note_mapper(&self, thread: Thread, handle: Handle) -> Result<()> {
        let is_needless =
            |id| self.state.lock().mappers.get(&handle).is_none_or(|it| it.contains_key(&id));
        if is_needless(thread) {
            return Ok(());
        }
        let processes = &self.job()?.processes;
        let process = match processes.lineage(thread) {
            // The kernel's reads ahead can outlast the thread that they are for.
            Err(error) if is_gone(&error) => None,
            lineage => lineage.map_err(Error::of_proc)?.first().copied(),
        };
        if let Some(process) = process.filter(|it| !is_needless(*it))
            && let Some(followed) = processes.follow(process).map_err(Error::of_proc)?
        {
            self.state.lock().mappers.entry(handle).or_default().insert(process, followed);
        }
        Ok(())
    }

    /// Fails if a handle that is being released has outlasted a mapper that was killed.
    pub(super) fn judge_mappers(&self, handle: Handle) -> Result<()> {
        let mappers = self.state.lock().mappers.remove(&handle).unwrap_or_default();
        mappers.values().try_for_each(|fate| match fate().map_err(Error::of_proc)? {
            Fate::Sound => Ok(()),
            Fate::Hidden => Err(HIDDEN),
            Fate::Killed(..) => Err(KILLED),
        })
    }

    fn is_writer(&self, thread: Thread) -> Result<bool> {
        let process = self.lineage(thread)?.first().copied();
        Ok(process.is_none_or(|it| self.state.lock().writers.contains(&it)))
    }

    fn lineage(&self, thread: Thread) -> Result<Vec<u32>> {
        self.job()?.processes.lineage(thread).map_err(Error::of_proc)
    }
}

fn is_gone(error: &std::io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::NOENT | Errno::SRCH))
}
