//! A download into memory.

use std::ops::Range;
use std::sync::Arc;
use std::{io, mem};

use bytes::{Bytes, BytesMut};
use parking_lot::Mutex;

use super::ranges::{LEAST_RANGE_BYTES, Sink};
use super::{Chunk, Download};
use crate::{Error, ErrorKind, Result};

impl Download {
    /// All the remaining bytes, in memory that is not part of the budget. If they are many, they come
    /// over all the pool's connections at once.
    pub async fn bytes(mut self) -> Result<Bytes> {
        let mut bytes = Vec::new();
        let size = usize::try_from(self.remaining()).unwrap_or(usize::MAX);
        let no_room =
            |_| Error::new(ErrorKind::Invalid, format!("{size} bytes do not fit in memory"));
        bytes.try_reserve_exact(size).map_err(no_room)?;
        if self.remaining() >= 2 * LEAST_RANGE_BYTES {
            // Boxed, so that the many small downloads do not carry room for it.
            return Box::pin(self.fill_in_ranges(Bytes::from(bytes).into())).await;
        }
        while let Some(chunk) = self.next().await? {
            bytes.extend_from_slice(&chunk);
        }
        Ok(bytes.into())
    }

    async fn fill_in_ranges(&mut self, mut room: BytesMut) -> Result<Bytes> {
        let mut pieces = Vec::new();
        let sink_for = |range: Range<u64>| {
            let rest = room.split_off((range.end - range.start) as usize);
            let piece = Piece(Arc::new(Mutex::new(mem::replace(&mut room, rest))));
            pieces.push(piece.0.clone());
            piece
        };
        let stopped = |error: io::Error| Error::new(ErrorKind::Cancelled, error.to_string());
        self.write_ranges(sink_for).await?.map_err(stopped)?;
        // They lie side by side, so this copies nothing.
        let mut whole = BytesMut::new();
        pieces.iter().for_each(|piece| whole.unsplit(mem::take(&mut piece.lock())));
        Ok(whole.freeze())
    }
}

struct Piece(Arc<Mutex<BytesMut>>);

impl Sink for Piece {
    async fn write(&mut self, chunks: Vec<Chunk>) -> io::Result<()> {
        let mut piece = self.0.lock();
        chunks.iter().for_each(|chunk| piece.extend_from_slice(chunk));
        Ok(())
    }
}
