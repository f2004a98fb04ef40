//! Fills a member that the log no longer reaches back to, with the files of another member's store.
//!
//! The files travel on a connection of their own, so that Raft's messages never wait behind them.
//! Each is preceded by its name and its length. Meanwhile the leader keeps its log, because the
//! member that is being filled has acknowledged none of it.

use std::fs::File;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use keelhaul_catalog::engine::remote::protocol::{self, Operation, Request};
use keelhaul_mux::{ClientStream, Code, Credit, Open, ServerStream};
use prost::Message;
use tokio::io::{AsyncBufReadExt, AsyncReadExt};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::peers::Purpose;
use super::{Event, Run, blocking};
use crate::disk::RocksStore;
use crate::replica::{DiskError, MemberId, Store};

/// Files are read and written in pieces of this size, while the previous piece is on the network.
const PIECE_BYTES: u64 = 1 << 20;
/// How many files are synced while the next one arrives.
const PARALLEL_SYNCS: usize = 2;
/// How long to wait after a copy has failed, before another is asked for.
const RETRY_AFTER: Duration = Duration::from_millis(250);
/// The same, if it failed for want of room. Each attempt fills the disk, and loads the source's.
const RETRY_WHEN_FULL_AFTER: Duration = Duration::from_secs(5);
/// A source whose disk hangs still answers pings, so a copy is given up after this long with no bytes.
const STALLED_AFTER: Duration = Duration::from_secs(30);

/// A folder that is removed unless it is [kept](Self::keep).
struct Temporary(Option<PathBuf>);

impl Temporary {
    fn keep(mut self) {
        self.0 = None;
    }
}

impl Drop for Temporary {
    fn drop(&mut self) {
        if let (Some(path), Ok(runtime)) = (self.0.take(), tokio::runtime::Handle::try_current()) {
            runtime.spawn_blocking(|| std::fs::remove_dir_all(path));
        }
    }
}

impl Run {
    /// Serves a member that has asked for a copy. Dropping `stream` tells it that this has failed.
    pub(super) async fn send_store(&self, at_least: u64, stream: &ServerStream) {
        let status = *self.status.read();
        if status.waiting.is_some() || status.applied.position.index < at_least {
            return;
        }
        let (store, path) = (self.store(), self.folder.scratch());
        let target = path.clone();
        let make_checkpoint = move || {
            // It is made here, so that it is removed even if the caller does not stay for it.
            let checkpoint = Temporary(Some(target.clone()));
            store.checkpoint(&target).map(|()| checkpoint)
        };
        let sent = async {
            let _checkpoint = blocking(make_checkpoint).await.map_err(io::Error::other)?;
            send_files(&path, stream, self.server.config.refill_rate.0).await
        };
        match sent.await {
            Ok(()) => stream.finish(Code::OK, Bytes::new()),
            Err(error) => tracing::warn!(%error, "could not send the store to a member"),
        }
    }

    /// Copies the store of `source`, and gives the driver the result.
    pub(super) async fn copy_store(self: Arc<Self>, source: MemberId, at_least: u64) {
        let (from, began) = (self.member(source).name, Instant::now());
        tracing::info!(from, "copying another member's store");
        let copy = self.download(source, at_least).await;
        match &copy {
            Ok(copy) => {
                let (entry, took) = (copy.applied().position.index, began.elapsed());
                tracing::info!(from, entry, ?took, "copied another member's store");
            }
            Err(error) => {
                tracing::warn!(from, %error, "could not copy another member's store");
                let is_full = error.kind() == io::ErrorKind::StorageFull;
                if is_full {
                    // The source has all that these files had, and they are what takes the room.
                    let folder = self.folder.clone();
                    let _ = spawn_blocking(move || folder.remove_damaged()).await;
                }
                tokio::time::sleep(if is_full { RETRY_WHEN_FULL_AFTER } else { RETRY_AFTER }).await;
            }
        }
        self.tell(Event::Copied(copy.ok())).await;
    }

    async fn download(&self, source: MemberId, at_least: u64) -> io::Result<RocksStore> {
        let request =
            Request { operation: Some(Operation::CopyStore(at_least)), ..Request::default() };
        let open = Open::new(request.encode_to_vec());
        let connection = self.dial(&self.member(source), Purpose::Copy).await?;
        let stream = connection
            .open(Open { credit: Credit::Window, end: Some(Bytes::new()), ..open })
            .await?;

        let path = self.folder.new_store();
        tokio::fs::create_dir(&path).await?;
        let temporary = Temporary(Some(path.clone()));
        receive_files(&path, stream).await?;
        let own = self.store();
        let copy = blocking(move || own.open_copy(&path)).await.map_err(io::Error::other)?;
        verify(&copy).await.map_err(io::Error::other)?;
        temporary.keep();
        Ok(copy)
    }
}

/// The source's disk may have damaged a block that it has not read since. That must not spread.
async fn verify(copy: &RocksStore) -> Result<(), DiskError> {
    let starts = copy.boundaries()?;
    let ends = starts.iter().skip(1).cloned().map(Some).chain([None]).collect::<Vec<_>>();
    let parts = futures::stream::iter(starts.into_iter().zip(ends)).map(|(start, end)| {
        let copy = copy.clone();
        blocking(move || copy.verify(&start, end.as_deref()))
    });
    parts.buffer_unordered(keelhaul_node::machine::cores().div_ceil(2)).try_collect().await
}

async fn send_files(folder: &Path, stream: &ServerStream, bytes_per_second: u64) -> io::Result<()> {
    let (mut entries, began, mut sent) = (tokio::fs::read_dir(folder).await?, Instant::now(), 0);
    while let Some(entry) = entries.next_entry().await? {
        let (name, length) = (entry.file_name(), entry.metadata().await?.len());
        let name = name.as_encoded_bytes();
        let header = [&[name.len() as u8], name, &length.to_be_bytes()].concat();
        protocol::send_body(stream, &header).await?;

        let file = Arc::new(tokio::fs::File::open(entry.path()).await?.into_std().await);
        let read_piece = || {
            let file = file.clone();
            spawn_blocking(move || {
                let mut piece = Vec::with_capacity(PIECE_BYTES as usize);
                (&*file).take(PIECE_BYTES).read_to_end(&mut piece).map(|_| piece)
            })
        };
        let mut piece = read_piece().await??;
        while !piece.is_empty() {
            let next = read_piece();
            protocol::send_body(stream, &piece).await?;
            sent += piece.len() as u64;
            let due = began + Duration::from_secs_f64(sent as f64 / bytes_per_second as f64);
            if due > Instant::now() {
                tokio::time::sleep_until(due.into()).await;
            }
            piece = next.await??;
        }
    }
    Ok(())
}

/// Returns once every file is synced. The stream's end says that they were all sent.
async fn receive_files(folder: &Path, mut stream: ClientStream) -> io::Result<()> {
    let mut syncs = tokio::task::JoinSet::new();
    while !timeout(STALLED_AFTER, stream.fill_buf()).await??.is_empty() {
        let mut name = vec![0; stream.read_u8().await?.into()];
        stream.read_exact(&mut name).await?;
        let is_plain = |byte: &u8| byte.is_ascii_alphanumeric() || b".-".contains(byte);
        if !name.iter().all(is_plain) {
            return Err(io::Error::other("a file's name is not one of a store's"));
        }
        let path = folder.join(&*String::from_utf8_lossy(&name));
        let mut left = stream.read_u64().await?;

        let mut writing = spawn_blocking(|| File::create_new(path));
        while left > 0 {
            let mut piece = vec![0; left.min(PIECE_BYTES) as usize];
            left -= timeout(STALLED_AFTER, stream.read_exact(&mut piece)).await?? as u64;
            let mut file = writing.await??;
            writing = spawn_blocking(move || file.write_all(&piece).map(|()| file));
        }
        let file = writing.await??;
        if syncs.len() == PARALLEL_SYNCS {
            syncs.join_next().await.transpose()?.transpose()?;
        }
        syncs.spawn_blocking(move || file.sync_all());
    }
    stream.answer().await?;
    syncs.join_all().await.into_iter().collect()
}
