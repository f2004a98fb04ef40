//! From frames to the kernel's bytes.

use std::cell::RefCell;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use keelhaul_env::net::TcpStream;
use keelhaul_tls::{MAX_OVERHEAD, MAX_PLAINTEXT, Records};
use keelhaul_wire::{Content, Frame};
use tokio::io::AsyncWrite;

use crate::budget::{Block, Buffer};
use crate::local;

/// A shorter block is cheaper to copy than to give a TLS record of its own.
const WORTH_A_RECORD: usize = 6 * 1024;

thread_local! {
    /// Every connection of a thread encrypts into the same memory, which so stays in the cache.
    static SCRATCH: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

/// Frames that will be encrypted and written together. Blocks are not copied into it.
#[derive(Default)]
pub(crate) struct Batch {
    /// Everything but the blocks.
    bytes: Vec<u8>,
    /// Each block, and where in `bytes` it belongs.
    blocks: Vec<(usize, Block)>,
    /// In place of those two, for a peer in this process.
    local: Option<Vec<Frame<Buffer>>>,
    size: usize,
    /// It has a frame that is of use to the peer without those that follow.
    is_urgent: bool,
    pub(crate) limit: usize,
}

impl Batch {
    /// A batch whose frames are handed over as they are.
    pub(crate) fn local() -> Self {
        Self { local: Some(Vec::new()), ..Self::default() }
    }

    /// Empties such a batch.
    pub(crate) fn take_local(&mut self) -> Vec<Frame<Buffer>> {
        self.size = 0;
        self.local.as_mut().map(std::mem::take).unwrap_or_default()
    }

    pub(crate) fn push(&mut self, frame: Frame<Block>) {
        if let Some(frames) = &mut self.local {
            let (frame, size) = local::as_received(frame);
            self.size += size;
            return frames.push(frame);
        }
        self.is_urgent |= !matches!(
            frame.content,
            Content::Data { .. }
                | Content::Open { drawn: 1.., .. }
                | Content::Want { .. }
                | Content::Times { .. }
        );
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

    /// Whether its last packet may wait to be filled by the next batch. Where packets are large, each batch would
    /// otherwise end in one that is nearly empty, and costs as much as a full one.
    pub(super) fn is_part(&self) -> bool {
        self.is_full() && !self.is_urgent
    }

    /// Gives its bytes to `seal` in order, at most a record's worth at a time, and empties itself.
    fn drain<E>(&mut self, mut seal: impl FnMut(&[u8]) -> Result<(), E>) -> Result<(), E> {
        let mut seal = |bytes: &[u8]| bytes.chunks(MAX_PLAINTEXT).try_for_each(&mut seal);
        let short =
            self.blocks.iter().map(|(_, block)| block.len()).filter(|it| *it < WORTH_A_RECORD);
        let (mut start, mut gathered) =
            (0, Vec::with_capacity(self.bytes.len() + short.sum::<usize>()));
        for (end, block) in self.blocks.drain(..) {
            gathered.extend_from_slice(&self.bytes[start..end]);
            start = end;
            if block.len() < WORTH_A_RECORD {
                gathered.extend_from_slice(&block);
            } else {
                seal(&gathered).and_then(|()| seal(&block))?;
                gathered.clear();
            }
        }
        gathered.extend_from_slice(&self.bytes[start..]);
        self.bytes.clear();
        self.bytes.shrink_to(4096);
        (self.size, self.is_urgent) = (0, false);
        seal(&gathered)
    }
}

/// What has been encrypted, and that the kernel has not taken yet.
#[derive(Default)]
pub(super) struct Outbox {
    bytes: Vec<u8>,
    taken: usize,
}

impl Outbox {
    pub(super) fn write(
        &mut self,
        tcp: &TcpStream,
        records: &mut Records,
        batch: &mut Batch,
        is_part: bool,
    ) -> io::Result<()> {
        SCRATCH.with_borrow_mut(|scratch| {
            let mut size = 0;
            batch.drain(|plaintext| {
                scratch.resize(scratch.len().max(size + plaintext.len() + MAX_OVERHEAD), 0);
                size += records.seal(plaintext, &mut scratch[size..])?;
                Ok::<_, io::Error>(())
            })?;
            let write = if is_part { TcpStream::try_write_part } else { TcpStream::try_write };
            let taken = match self.bytes.is_empty().then(|| write(tcp, &scratch[..size])) {
                Some(Ok(taken)) => taken,
                Some(Err(error)) if error.kind() != io::ErrorKind::WouldBlock => return Err(error),
                _ => 0,
            };
            self.bytes.extend_from_slice(&scratch[taken..size]);
            Ok(())
        })
    }

    /// Adds whole records, behind those that are waiting.
    pub(super) fn append(&mut self, records: &[u8]) {
        self.bytes.extend_from_slice(records);
    }

    pub(super) fn poll_flush(
        &mut self,
        cx: &mut Context<'_>,
        tcp: &mut TcpStream,
    ) -> Poll<io::Result<()>> {
        while self.taken < self.bytes.len() {
            match ready!(Pin::new(&mut *tcp).poll_write(cx, &self.bytes[self.taken..]))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                taken => self.taken += taken,
            }
        }
        *self = Self::default();
        Poll::Ready(Ok(()))
    }
}
