//! A pipe, as the source of an upload.
//!
//! Its end of file is the same whether its writer has finished or failed.

use std::fs::File;
use std::io;

use keelhaul_client::{Client, ErrorKind, Key, Pages, ReaderSource, Source};

use super::writers::Writers;
use crate::remote::Url;

/// An object, and the key of the write to it.
type Spared<'a> = (&'a Client, &'a Url, Option<&'a Key>);

/// Its body fails at its end if one of its writers is known to have failed (P2.c).
pub(super) struct Pipe<'a> {
    bytes: ReaderSource<tokio::fs::File>,
    writers: Writers,
    spared: Option<Spared<'a>>,
}

impl<'a> Pipe<'a> {
    /// It does not empty the object `spared`. A writer that cannot even start is gone before we look.
    pub(super) fn new(file: File, spared: Option<Spared<'a>>) -> Self {
        let writers = Writers::of(&file).unwrap_or_default();
        super::local::widen_pipe(&file);
        Self { bytes: ReaderSource::new(file.into(), None), writers, spared }
    }
}

/// Why a body of `size` bytes is not to be saved.
async fn objection(
    writers: &Writers,
    spared: Option<Spared<'_>>,
    size: u64,
) -> io::Result<Option<String>> {
    if let Some(status) = writers.failure().await {
        return Ok(Some(format!(
            "the pipe's writer ended with {status}. To save its output all the same, write `(WRITER || true) |`"
        )));
    }
    let Some((client, url, key)) = spared.filter(|_| size == 0) else { return Ok(None) };
    // The write of a key that has a result changes nothing.
    if let Some(key) = key
        && matches!(client.recall(&url.bucket, &url.name, key).await, Ok(Some(_)))
    {
        return Ok(None);
    }
    let doubt = match client.head(&url.bucket, &url.name, None).await {
        Ok(object) if object.size == 0 => return Ok(None),
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        Ok(_) => "the object has bytes".into(),
        Err(error) => format!("the object may have bytes ({error})"),
    };
    Ok(Some(format!(
        "the pipe is empty, as when its writer cannot start, and {doubt}. To empty it, give --size 0"
    )))
}

impl Source for Pipe<'_> {
    fn size(&self) -> Option<u64> {
        None
    }

    fn is_replayable(&self) -> bool {
        false
    }

    async fn ready(&mut self, offset: u64) -> io::Result<u64> {
        let ready = self.bytes.ready(offset).await?;
        if ready == 0
            && let Some(message) = objection(&self.writers, self.spared, offset).await?
        {
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        Ok(ready)
    }

    async fn fill(&mut self, offset: u64, pages: Pages) -> io::Result<Pages> {
        self.bytes.fill(offset, pages).await
    }
}
