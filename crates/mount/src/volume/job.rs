//! Saving what a job has done, once it has succeeded.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use keelhaul_client::{Client, Condition, CopyOptions, DeleteOptions, ErrorKind};
use rustix::io::Errno;

use super::state::Open;
use super::unsaved::{Change, Pending};
use super::{Flaw, Volume, playlists};
use crate::read_ahead::Version;
use crate::{Error, Result};

/// The kernel tells of a file's last close only after its process has gone.
const CLOSING_TIME: Duration = Duration::from_secs(10);

const FILES_AT_ONCE: usize = 32;

const STILL_OPEN: Error =
    Error::Damaged(Errno::BUSY, "a process outside the job is still writing it");

/// A job's changes, of which none has been made. Dropping it gives them up.
pub struct Prepared<'a> {
    volume: &'a Volume,
    changes: Vec<(String, Pending)>,
}

/// Why none of a job's changes is made.
#[derive(Debug)]
pub enum Unprepared {
    /// Something went wrong while it ran.
    Spoiled(Flaw),
    /// The change of this name cannot be made.
    Refused(String, Error),
}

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
    /// Does all that can be done unseen, for a job whose processes have ended: it sends the bytes of the
    /// large files, and tries every condition. It is safe to cancel.
    pub async fn prepare(&self) -> Result<Prepared<'_>, Unprepared> {
        let mut writing = self.writing.subscribe();
        _ = tokio::time::timeout(CLOSING_TIME, writing.wait_for(|count| *count == 0)).await;
        let still_open = self.state.lock().handles.values().find_map(|open| match open {
            Open::Draft { written, can_write: true } => Some(written.inode),
            _ => None,
        });
        still_open.inspect(|inode| _ = self.report((*inode, ""), &STILL_OPEN));
        let mut changes = self.state.lock().unsaved.take_all();
        changes.retain(|(name, pending)| !pending.is_void(name));
        let changes = playlists::after_their_media(changes, self.bucket.content_type);
        let prepared = Prepared { volume: self, changes };
        if let Some(flaw) = self.flaw() {
            return Err(Unprepared::Spoiled(flaw));
        }
        prepared.send().await?;
        prepared.try_conditions().await?;
        Ok(prepared)
    }
}

impl Prepared<'_> {
    async fn send(&self) -> Result<(), Unprepared> {
        let mut sends = Vec::new();
        for (name, pending) in &self.changes {
            if let Change::Write(written) = &pending.change {
                written.draft.seal();
                let refused = |error| Unprepared::Refused(name.clone(), error);
                sends.push(async move { written.draft.send().await.map(drop).map_err(refused) });
            }
        }
        stream::iter(sends).buffer_unordered(FILES_AT_ONCE).try_collect().await
    }

    /// Each change tests its own again. But by then those before it are made.
    async fn try_conditions(&self) -> Result<(), Unprepared> {
        let mut tests = Vec::new();
        for (name, pending) in &self.changes {
            if let Change::Move(_, source) = &pending.change {
                tests.push(self.test(&source.name, Some(Condition::Version(source.info.version))));
            }
            if let Some(condition) = pending.condition().filter(|_| !pending.yields()) {
                tests.push(self.test(name, Some(condition)));
            }
        }
        if let ([], [(name, _), _, ..]) = (&tests[..], &self.changes[..]) {
            // Several changes are not begun while the cluster is away.
            tests.push(self.test(name, None));
        }
        stream::iter(tests).buffer_unordered(FILES_AT_ONCE).try_collect().await
    }

    async fn test(&self, name: &str, condition: Option<Condition>) -> Result<(), Unprepared> {
        let bucket = &self.volume.bucket;
        let needs_object = matches!(condition, Some(Condition::Version(_)));
        match bucket.client.head(&bucket.name, name, condition).await {
            Err(error) if needs_object || error.kind() != ErrorKind::NotFound => {
                Err(Unprepared::Refused(name.to_owned(), error.into()))
            }
            _ => Ok(()),
        }
    }

    /// Makes every change: the files in the order in which they were last closed or renamed, and then the
    /// removals. If there are several, it waits for the cluster with the job's `patience`.
    pub async fn commit(self) -> Result<(), Box<Unfinished>> {
        let client = &self.volume.bucket.client;
        let client = match &self.volume.job {
            Some(job) if self.changes.len() > 1 => &client.with_timeout(job.patience),
            _ => client,
        };
        let (mut saved, mut removed) = (Vec::new(), Vec::new());
        for (index, (name, pending)) in self.changes.iter().enumerate() {
            let made =
                if matches!(pending.change, Change::Remove) { &mut removed } else { &mut saved };
            match self.apply(client, name, pending).await {
                Ok(()) => made.push(name.clone()),
                Err(Error::Cluster(error))
                    if error.kind() == ErrorKind::ConditionFailed && pending.yields() => {}
                Err(error) => {
                    let (failed, left) = (name.clone(), self.changes.len() - index - 1);
                    return Err(Box::new(Unfinished { saved, removed, failed, error, left }));
                }
            }
        }
        Ok(())
    }

    async fn apply(&self, client: &Client, name: &str, pending: &Pending) -> Result<()> {
        let (bucket, condition) = (&self.volume.bucket.name, pending.condition());
        match &pending.change {
            Change::Write(written) => _ = written.draft.save(client, name, condition).await?,
            Change::Move(_, from) => {
                let options = CopyOptions { condition, ..self.copying(from, name) };
                client.copy(bucket, &from.name, bucket, name, options).await?;
            }
            Change::Remove => {
                let options = DeleteOptions { condition, ..DeleteOptions::default() };
                client.delete(bucket, name, options).await?;
            }
        }
        Ok(())
    }

    fn copying(&self, from: &Version, to: &str) -> CopyOptions {
        let type_of = self.volume.bucket.content_type;
        let mut metadata = from.info.metadata.clone().unwrap_or_default();
        // So `a.m3u8.tmp` becomes a playlist.
        if metadata.content_type == type_of(&from.name).unwrap_or_default() {
            type_of(to).unwrap_or_default().clone_into(&mut metadata.content_type);
        }
        let (metadata, based_on) = (Some(metadata), Some(from.info.version));
        CopyOptions { metadata, based_on, ..CopyOptions::default() }
    }
}

impl Drop for Prepared<'_> {
    fn drop(&mut self) {
        self.changes.iter().for_each(|(_, pending)| pending.change.discard());
    }
}
