//! Frames in and out of a TLS socket.

use std::io::{self, IoSlice, Write};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use keelhaul_wire::{ALPN, BLOCK_SIZE, Decoder, Frame};
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncWrite, AsyncWriteExt};
use tokio_rustls::TlsStream;

use crate::Loss;
use crate::budget::{Block, Buffer};
use crate::tcp::Tcp;

/// What a connection is charged, whatever it is doing:
///
/// | KiB | |
/// |---|---|
/// | 16 | TLS keys and state, and this crate's |
/// | 42 | one incoming TLS record, and one unfinished block or message |
/// | 36 | a small batch, encrypted and waiting for the kernel |
/// | 54 | the kernel's socket, with one and a half such batches in it |
/// | 12 | one stream slot |
///
/// What waits in the kernel's receive queue was sent on credit, and is paid for by that.
pub const CONNECTION_BYTES: u64 = 160 * 1024;

/// How much is read before the other direction, and other tasks, get a turn.
const READ_TURN_BYTES: usize = 8 * BLOCK_SIZE;

/// The same in frames. Every block takes a whole page, so tiny ones must be counted too.
const READ_TURN_FRAMES: usize = 64;

/// Frames that will be encrypted and written together. Blocks are not copied into it.
#[derive(Debug, Default)]
pub(crate) struct Batch {
    /// Everything but the blocks.
    bytes: Vec<u8>,
    /// Each block, and where in `bytes` it belongs.
    blocks: Vec<(usize, Block)>,
    size: usize,
    pub(crate) limit: usize,
}

impl Batch {
    pub(crate) fn push(&mut self, frame: Frame<Block>) {
        let before = self.bytes.len();
        if let Some(block) = frame.encode(&mut self.bytes) {
            self.size += block.len();
            self.blocks.push((self.bytes.len(), block));
        }
        self.size += self.bytes.len() - before;
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.size == 0
    }

    pub(crate) fn is_full(&self) -> bool {
        self.size >= self.limit
    }

    fn slices(&self) -> Vec<IoSlice<'_>> {
        let mut slices = Vec::with_capacity(2 * self.blocks.len() + 1);
        let mut start = 0;
        for (end, block) in &self.blocks {
            slices.extend([IoSlice::new(&self.bytes[start..*end]), IoSlice::new(block)]);
            start = *end;
        }
        slices.push(IoSlice::new(&self.bytes[start..]));
        slices
    }

    fn clear(&mut self) {
        self.bytes.clear();
        self.bytes.shrink_to(4096);
        self.blocks.clear();
        self.size = 0;
    }
}

pub(crate) struct Socket {
    tls: TlsStream<Tcp>,
    decoder: Decoder<Buffer>,
}

impl Socket {
    /// Takes over a socket whose TLS handshake is done.
    pub(crate) fn new(mut tls: TlsStream<Tcp>) -> Result<Self, Loss> {
        if tls.get_ref().1.alpn_protocol() != Some(ALPN) {
            return Err(Loss::WrongProtocol);
        }
        // The driver is the limit: it gives rustls one batch, and waits until that has gone.
        match &mut tls {
            TlsStream::Client(tls) => tls.get_mut().1.set_buffer_limit(None),
            TlsStream::Server(tls) => tls.get_mut().1.set_buffer_limit(None),
        }
        Ok(Self { tls, decoder: Decoder::default() })
    }

    /// Adds whole frames to `frames`. It is ready when the turn is over and more may be waiting.
    pub(crate) fn poll_read(
        &mut self,
        cx: &mut Context<'_>,
        frames: &mut Vec<Frame<Buffer>>,
    ) -> Poll<Result<(), Loss>> {
        self.tls.get_mut().0.reads_ahead = true;
        let mut taken = 0;
        while frames.len() < READ_TURN_FRAMES
            && (taken < READ_TURN_BYTES || self.tls.get_ref().0.has_read_ahead())
        {
            taken += ready!(self.poll_decode(cx, frames, READ_TURN_FRAMES))?;
        }
        Poll::Ready(Ok(()))
    }

    /// Reads exactly one frame, for the handshake.
    pub(crate) async fn read_one(&mut self) -> Result<Frame<Buffer>, Loss> {
        let mut frames = Vec::new();
        loop {
            std::future::poll_fn(|cx| self.poll_decode(cx, &mut frames, 1)).await?;
            if let Some(frame) = frames.pop() {
                return Ok(frame);
            }
        }
    }

    /// Decodes one TLS record, or until there are `most` frames. Returns how many bytes it took.
    fn poll_decode(
        &mut self,
        cx: &mut Context<'_>,
        frames: &mut Vec<Frame<Buffer>>,
        most: usize,
    ) -> Poll<Result<usize, Loss>> {
        let record = ready!(Pin::new(&mut self.tls).poll_fill_buf(cx))?;
        if record.is_empty() {
            return Poll::Ready(Err(Loss::HungUp));
        }
        let mut rest = record;
        while frames.len() < most
            && let Some(frame) = self.decoder.decode(&mut rest)?
        {
            frames.push(frame);
        }
        let taken = record.len() - rest.len();
        Pin::new(&mut self.tls).consume(taken);
        Poll::Ready(Ok(taken))
    }

    /// Encrypts a batch and empties it, which frees its pages.
    pub(crate) fn encrypt(&mut self, batch: &mut Batch) -> io::Result<()> {
        let mut writer = match &mut self.tls {
            TlsStream::Client(tls) => tls.get_mut().1.writer(),
            TlsStream::Server(tls) => tls.get_mut().1.writer(),
        };
        if writer.write_vectored(&batch.slices())? < batch.size {
            return Err(io::ErrorKind::WriteZero.into());
        }
        batch.clear();
        Ok(())
    }

    /// Is ready when all that was encrypted is with the kernel.
    pub(crate) fn poll_flush(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tls).poll_flush(cx)
    }

    /// Has the current runtime watch the socket, in place of the one that did.
    pub(crate) fn move_here(&mut self) -> io::Result<()> {
        self.tls.get_mut().0.move_here()
    }

    /// Keeps the kernel's queue in proportion to the size of a batch.
    pub(crate) fn fit_batches(&mut self, size: usize) -> io::Result<()> {
        self.tls.get_ref().0.limit_unsent(size / 2)
    }

    /// Writes one frame, outside the driver's turns.
    pub(crate) async fn write_one(&mut self, frame: Frame<Block>) -> io::Result<()> {
        let mut batch = Batch::default();
        batch.push(frame);
        self.encrypt(&mut batch)?;
        self.tls.flush().await
    }

    /// Closes this direction, and reads on until the peer closes the other. Closing with unread
    /// data would reset the connection, and could lose what was written last.
    pub(crate) async fn close(&mut self) -> io::Result<()> {
        self.tls.shutdown().await?;
        loop {
            match self.tls.fill_buf().await?.len() {
                0 => return Ok(()),
                unread => AsyncBufReadExt::consume(&mut self.tls, unread),
            }
        }
    }
}
