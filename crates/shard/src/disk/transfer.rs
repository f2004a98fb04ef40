//! Sends a store's files to another member. Each is preceded by its name and its length.

use std::fs::File;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::{StreamExt, TryStreamExt};
use keelhaul_catalog::transport::remote::protocol;
use keelhaul_mux::{ClientStream, ServerStream};
use tokio::io::{AsyncBufReadExt, AsyncReadExt};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::{RocksStore, blocking};
use crate::engine::Database;
use crate::member::DiskError;

/// Files are read and written in pieces of this size, while the previous piece is on the network.
const PIECE_BYTES: u64 = 1 << 20;
/// How many files are synced while the next one arrives.
const PARALLEL_SYNCS: usize = 2;
/// A source whose disk hangs still answers pings, so a copy is given up after this long with no
/// bytes. Shorter would start a large copy over because of a disk that was only busy.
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

/// Sends a checkpoint of `store`, which it makes at `path`.
pub(super) async fn send(
    store: RocksStore,
    path: PathBuf,
    stream: &ServerStream,
    bytes_per_second: u64,
) -> io::Result<()> {
    let target = path.clone();
    let make_checkpoint = move || {
        // It is made here, so that it is removed even if the caller does not stay for it.
        let checkpoint = Temporary(Some(target.clone()));
        store.checkpoint(&target).map(|()| checkpoint)
    };
    let _checkpoint = blocking(make_checkpoint).await.map_err(io::Error::other)?;
    send_files(&path, stream, bytes_per_second).await
}

/// Makes a store at `path`, with the options of `own`.
pub(super) async fn receive(
    own: RocksStore,
    path: PathBuf,
    stream: ClientStream,
) -> io::Result<RocksStore> {
    tokio::fs::create_dir(&path).await?;
    let temporary = Temporary(Some(path.clone()));
    receive_files(&path, stream).await?;
    let copy = blocking(move || own.open_copy(&path)).await.map_err(io::Error::other)?;
    verify(&copy).await.map_err(io::Error::other)?;
    temporary.keep();
    Ok(copy)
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
