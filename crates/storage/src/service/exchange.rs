//! The two ways in which a request comes: as a call if it is small, and otherwise as a stream.

use bytes::Bytes;
use keelhaul_model::limits::MAX_TRANSFER_BLOCKS;
use keelhaul_model::{Error, ErrorKind};
use keelhaul_mux::{Block, Call, Code, Lease, Page, ServerStream};

pub(super) enum Exchange {
    Call(Call),
    Stream(ServerStream),
}

impl Exchange {
    /// The blocks that have arrived: at least one, until the body has ended.
    pub(super) async fn receive(&mut self) -> Result<Vec<Block>, Error> {
        let mut blocks = Vec::new();
        match self {
            Self::Call(call) => blocks = std::mem::take(&mut call.blocks),
            Self::Stream(stream) => {
                stream
                    .recv_many(&mut blocks, MAX_TRANSFER_BLOCKS as usize)
                    .await
                    .map_err(cancelled)?;
            }
        }
        Ok(blocks)
    }

    /// Waits for between one and `most` pages whose blocks could leave soon. A call gets them all.
    pub(super) async fn pages(&self, most: u32) -> Result<Vec<Page>, Error> {
        match self {
            Self::Call(call) => Ok(pages_of(call.pages(most).await)),
            Self::Stream(stream) => Box::pin(pages_to_send(stream, most)).await,
        }
    }

    /// Sends some bytes ahead of the answer.
    pub(super) fn send_first(&self, bytes: Bytes) {
        match self {
            Self::Call(call) => call.send_note(bytes),
            Self::Stream(stream) => stream.send_head(bytes),
        }
    }

    pub(super) fn send(&mut self, block: Block) -> Result<(), Error> {
        match self {
            Self::Call(call) => call.blocks.push(block),
            Self::Stream(stream) => stream.send(block).map_err(cancelled)?,
        }
        Ok(())
    }

    pub(super) fn finish(self, code: Code, answer: Bytes) {
        match self {
            Self::Call(call) => call.finish(code, answer),
            Self::Stream(stream) => stream.finish(code, answer),
        }
    }
}

pub(super) async fn pages_to_send(stream: &ServerStream, most: u32) -> Result<Vec<Page>, Error> {
    // The reader has memory for them, and gives the credit only as the network has room.
    let room = stream.ready(most).await.map_err(cancelled)?;
    tokio::select! {
        biased;
        lease = stream.account().lease(most.min(room)) => Ok(pages_of(lease)),
        error = stream.closed() => Err(cancelled(error)),
    }
}

fn pages_of(mut lease: Lease) -> Vec<Page> {
    std::iter::from_fn(|| lease.page()).collect()
}

/// The caller has gone, so nobody will see this.
pub(super) fn cancelled(error: keelhaul_mux::Error) -> Error {
    Error::new(ErrorKind::Cancelled, error.to_string())
}
