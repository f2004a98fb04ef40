//! Bodies that are not objects, and are handled whole: reports, rosters and the like. Their blocks
//! are bound to salt 0 (O-10).

use keelhaul_model::checksum::BlockPosition;
use keelhaul_model::{BLOCK_SIZE, Error, ErrorKind};
use keelhaul_mux::Stream;

/// Sends `document` as credit allows, holding a page or so at a time.
pub async fn send(stream: &Stream, document: &[u8]) -> Result<(), keelhaul_mux::Error> {
    let mut position = BlockPosition { salt: 0, offset: 0 };
    for piece in document.chunks(BLOCK_SIZE) {
        while stream.room(0).await? == 0 {
            stream.flushed().await?;
        }
        if let Some(mut page) = stream.account().lease(1).await.page() {
            page.extend(piece);
            stream.send(page.into_block(position.checksum(piece)))?;
        }
        position = position.advance(piece.len() as u64);
    }
    Ok(())
}

/// Reads and verifies the rest of the peer's body, which may have up to `limit` bytes.
pub async fn receive(stream: &Stream, limit: usize) -> Result<Vec<u8>, Error> {
    receive_charging(stream, limit, |_| Ok(())).await
}

/// Like [`receive`], but before it takes so many more bytes of memory, it asks `charge`.
pub async fn receive_charging(
    stream: &Stream,
    limit: usize,
    charge: impl Fn(u64) -> Result<(), Error>,
) -> Result<Vec<u8>, Error> {
    let mut document = Vec::new();
    while let Some(block) = stream.recv().await.map_err(stream_error)? {
        let position = BlockPosition { salt: 0, offset: document.len() as u64 };
        if position.checksum(&block) != block.checksum() {
            return Err(ErrorKind::ChecksumMismatch.into());
        }
        if document.len() + block.len() > limit {
            return Err(Error::new(ErrorKind::Invalid, format!("a body has over {limit} bytes")));
        }
        let capacity = (document.len() + block.len()).next_power_of_two().min(limit);
        if capacity > document.capacity() {
            charge((capacity - document.capacity()) as u64)?;
            document.reserve_exact(capacity - document.len());
        }
        document.extend_from_slice(&block);
    }
    Ok(document)
}

/// The error with which the peer ended a stream; or, if it was lost, that the peer is unavailable.
pub fn stream_error(error: keelhaul_mux::Error) -> Error {
    match error {
        keelhaul_mux::Error::Closed { code, payload } => Error::decode(code, &payload),
        lost => Error::new(ErrorKind::Unavailable, lost.to_string()),
    }
}
