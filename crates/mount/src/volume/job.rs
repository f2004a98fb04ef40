//! Saving what a job has done, once it has succeeded.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use rustix::io::Errno;

use super::Volume;
use super::state::Open;
use super::unsaved::Change;
use crate::{Error, Result};

/// How long a job's files may stay open after it has ended, as in a `tee` that it has left behind.
const CLOSING_TIME: Duration = Duration::from_secs(10);

const FILES_AT_ONCE: usize = 32;

const STILL_OPEN: Error =
    Error::Refused(Errno::BUSY, "a process that the job left is still writing it");

/// A commit that stopped before its end.
#[derive(Debug)]
pub struct Unfinished {
    /// The names that were saved, in order.
    pub saved: Vec<String>,
    /// The names that were removed, after all others were saved.
    pub removed: Vec<String>,
    /// The name whose change failed. The error says whether it may have been made all the same.
    pub failed: String,
    /// Why it failed.
    pub error: Error,
    /// How many other changes were not made.
    pub left: usize,
}

impl Volume {
    /// Saves every change: the files in the order in which they were last closed or renamed, and then
    /// the removals. None is saved until the cluster has the bytes of all the large ones.
    pub async fn commit(&self) -> Result<(), Box<Unfinished>> {
        let mut writing = self.writing.subscribe();
        _ = tokio::time::timeout(CLOSING_TIME, writing.wait_for(|count| *count == 0)).await;
        let changes = {
            let state = &mut *self.state.lock();
            for open in state.handles.values() {
                if let Open::Draft { written, can_write: true } = open {
                    written.draft.spoil(STILL_OPEN);
                }
            }
            state.unsaved.take_all()
        };
        let outcome = self.apply_all(&changes).await.map_err(|(done, failed, error)| {
            let names = |removed: bool| {
                let done =
                    changes[..done].iter().filter(|it| matches!(it.1, Change::Remove) == removed);
                done.map(|it| it.0.clone()).collect()
            };
            let (failed, left) = (changes[failed].0.clone(), changes.len() - done - 1);
            Box::new(Unfinished { saved: names(false), removed: names(true), failed, error, left })
        });
        changes.iter().for_each(|(_, change)| change.discard());
        outcome
    }

    /// An error comes with how many changes were made, and with the index of the one that failed.
    async fn apply_all(&self, changes: &[(String, Change)]) -> Result<(), (usize, usize, Error)> {
        let mut sends = Vec::new();
        for (index, (_, change)) in changes.iter().enumerate() {
            if let Change::Write(written) = change {
                let failed = move |error| (0, index, error);
                written.draft.seal().map_err(failed)?;
                sends.push(async move { written.draft.send().await.map(drop).map_err(failed) });
            }
        }
        stream::iter(sends).buffer_unordered(FILES_AT_ONCE).try_collect::<()>().await?;
        for (index, (name, change)) in changes.iter().enumerate() {
            let applied = match change {
                Change::Write(written) => written.draft.save(name).await.map(drop),
                Change::Move(_, version) if version.name == *name => Ok(()),
                Change::Move(_, version) => self.copy(version, name, None).await,
                Change::Remove => self.delete(name, None).await,
            };
            applied.map_err(|error| (index, index, error))?;
        }
        Ok(())
    }
}
