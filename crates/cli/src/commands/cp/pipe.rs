//! A pipe, as the source of an upload.
//!
//! Its end of file is the same whether its writer has finished or failed.

use std::fs::File;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use keelhaul_client::{Client, ErrorKind, Key, Pages, ReaderSource, Source};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::task::spawn_blocking;

use super::writers::Writers;
use crate::remote::Url;

/// A wait that has been given up keeps its thread for so long.
const LONGEST_POLL: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };

/// An object that an empty pipe may not replace.
pub(super) struct Spared<'a> {
    pub(super) client: &'a Client,
    pub(super) url: &'a Url,
    /// That of the write to it.
    pub(super) key: Option<&'a Key>,
    pub(super) has_condition: bool,
    /// Set if the pipe has failed only because it is empty, and the token may not look at the object.
    pub(super) is_hidden: AtomicBool,
}

/// Its body fails at its end if one of its writers is known to have failed (P2.c).
pub(super) struct Pipe<'a> {
    bytes: ReaderSource<tokio::fs::File>,
    /// The same pipe, to wait for if another process has made it non-blocking.
    file: File,
    writers: Arc<Writers>,
    spared: Option<&'a Spared<'a>>,
    /// It may take a whole timeout, and so outlives a `ready` that is dropped.
    objection: Option<Shared<BoxFuture<'a, Option<String>>>>,
}

impl<'a> Pipe<'a> {
    /// It does not empty the object `spared`. A writer that cannot even start is gone before we look.
    pub(super) fn new(file: File, spared: Option<&'a Spared<'a>>) -> io::Result<Self> {
        let writers = Writers::of(&file).unwrap_or_default().into();
        super::local::widen_pipe(&file);
        let bytes = ReaderSource::new(file.try_clone()?.into(), None);
        Ok(Self { bytes, file, writers, spared, objection: None })
    }

    async fn read(&mut self, offset: u64) -> io::Result<u64> {
        loop {
            match self.bytes.ready(offset).await {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    let file = self.file.try_clone()?;
                    let wait =
                        move || poll(&mut [PollFd::new(&file, PollFlags::IN)], Some(&LONGEST_POLL));
                    _ = spawn_blocking(wait).await?;
                }
                ready => return ready,
            }
        }
    }
}

/// Why a body of `size` bytes is not to be saved.
async fn objection(
    writers: Arc<Writers>,
    spared: Option<&Spared<'_>>,
    size: u64,
) -> Option<String> {
    if let Some(status) = writers.failure().await {
        return Some(format!(
            "a writer in the pipeline ended with {status}. To save its output all the same, write \
             `(WRITER || true) |`. If it only feeds a loop, give the loop's commands `</dev/null`"
        ));
    }
    let Spared { client, url, key, has_condition, is_hidden } = spared.filter(|_| size == 0)?;
    let doubt = match client.head(&url.bucket, &url.name, None).await {
        Ok(object) if object.size == 0 => return None,
        Err(error) if error.kind() == ErrorKind::NotFound => return None,
        Ok(_) => "the object has bytes".into(),
        // A put with a condition of ours would use up the key.
        Err(error) if error.kind() == ErrorKind::Forbidden && !has_condition && key.is_none() => {
            is_hidden.store(true, Relaxed);
            return Some(emptiness("the token may not read the object"));
        }
        Err(error) => format!("the object may have bytes ({error})"),
    };
    // The write of a key that has a result changes nothing.
    if let Some(key) = key
        && matches!(client.recall(&url.bucket, &url.name, key).await, Ok(Some(_)))
    {
        return None;
    }
    Some(emptiness(&doubt))
}

pub(super) fn emptiness(doubt: &str) -> String {
    format!(
        "the pipe is empty, as when its writer cannot start, and {doubt}. To empty it, give --size 0"
    )
}

impl Source for Pipe<'_> {
    fn size(&self) -> Option<u64> {
        None
    }

    fn is_replayable(&self) -> bool {
        false
    }

    async fn ready(&mut self, offset: u64) -> io::Result<u64> {
        let ready = self.read(offset).await?;
        let object = || objection(self.writers.clone(), self.spared, offset).boxed().shared();
        if ready == 0
            && let Some(message) = self.objection.get_or_insert_with(object).clone().await
        {
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        Ok(ready)
    }

    async fn fill(&mut self, offset: u64, pages: Pages) -> io::Result<Pages> {
        self.bytes.fill(offset, pages).await
    }
}
