//! From the kernel's bytes to frames.

use std::cell::RefCell;
use std::ops::Range;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::SystemTime;

use keelhaul_env::net::TcpStream;
use keelhaul_tls::Records;
use keelhaul_wire::{BLOCK_SIZE, Decoder, Frame};
use tokio::io::{AsyncRead, ReadBuf};

use crate::Loss;
use crate::budget::Buffer;

thread_local! {
    /// Every connection of a thread reads into the same memory, which so stays in the cache.
    static SCRATCH: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

/// How much is read before the other direction, and other tasks, may run.
#[derive(Clone, Copy)]
pub(super) struct ReadQuota {
    bytes: usize,
    /// Every block takes a whole page, so tiny ones must be counted too.
    frames: usize,
    /// A frame may be cut into thousands of records, with a key update between each two.
    records: usize,
}

impl ReadQuota {
    const FULL: Self = Self { bytes: 272 * 1024, frames: 64, records: 128 };
    /// So short that an unauthenticated peer cannot make us keep much more than a record.
    pub(super) const ONE_FRAME: Self = Self { bytes: 4096, frames: 1, records: 16 };

    /// The quota for a peer that has credit for so many blocks. What is read and not decoded
    /// is kept, so it allows no more than that credit and the connection's charge have paid for.
    pub(super) fn with_credit(blocks: u64) -> Self {
        let paid_for = (blocks as usize).saturating_add(1).saturating_mul(BLOCK_SIZE + 64);
        Self { bytes: paid_for.min(Self::FULL.bytes), ..Self::FULL }
    }
}

#[derive(Default)]
pub(super) struct Inbox {
    /// What the last poll left: most often the start of a record, or nothing. After a flood of
    /// tiny frames it is the rest of one read, which the peer's credit has paid for.
    pub(super) kept: Vec<u8>,
    /// Bytes have come since this was last cleared, though perhaps no whole frame.
    pub(super) has_heard: bool,
    /// Whether the kernel notes when bytes arrive.
    pub(super) is_timed: bool,
    /// When the last did, if the last poll took all that there was.
    pub(super) arrived: Option<SystemTime>,
    cursor: Cursor,
    decoder: Decoder<Buffer>,
}

/// How far some bytes have been taken.
#[derive(Default)]
struct Cursor {
    /// Decrypted, and not yet decoded.
    plaintext: Range<usize>,
    next_record: usize,
}

impl Inbox {
    /// Adds whole frames to `frames`. It is ready when the quota is used up and more may be waiting.
    pub(super) fn poll_read(
        &mut self,
        cx: &mut Context<'_>,
        tcp: &mut TcpStream,
        records: &mut Records,
        frames: &mut Vec<Frame<Buffer>>,
        quota: ReadQuota,
    ) -> Poll<Result<(), Loss>> {
        let Self { kept, cursor, decoder, has_heard, is_timed, arrived } = self;
        if cursor.decode(kept, records, decoder, frames, quota)?.is_ready() {
            return Poll::Ready(Ok(()));
        }
        if cursor.next_record > 0 {
            *kept = cursor.keep(kept);
        }
        ready!(tcp.poll_read_ready(cx))?;

        SCRATCH.with_borrow_mut(|scratch| {
            let (start, most) = (kept.len(), kept.len() + quota.bytes);
            scratch.resize(scratch.len().max(most), 0);
            let (length, at) = if *is_timed {
                ready!(tcp.poll_read_timed(cx, &mut scratch[start..most]))?
            } else {
                let mut read = ReadBuf::new(&mut scratch[start..most]);
                ready!(Pin::new(&mut *tcp).poll_read(cx, &mut read))?;
                (read.filled().len(), None)
            };
            let end = start + length;
            if end == start {
                return Poll::Ready(Err(Loss::HungUp));
            }
            *has_heard = true;
            let bytes = &mut scratch[..end];
            bytes[..start].copy_from_slice(kept);
            let decoded = cursor.decode(bytes, records, decoder, frames, quota)?;
            *kept = cursor.keep(bytes);
            *arrived = at.filter(|_| decoded.is_pending());
            match decoded {
                Poll::Ready(()) => Poll::Ready(Ok(())),
                // After a short read this makes no system call, and only asks to be woken.
                Poll::Pending => tcp.poll_read_ready(cx).map_err(Loss::from),
            }
        })
    }
}

impl Cursor {
    /// Is ready when the quota is used up, and pending when it needs more bytes.
    fn decode(
        &mut self,
        bytes: &mut [u8],
        records: &mut Records,
        decoder: &mut Decoder<Buffer>,
        frames: &mut Vec<Frame<Buffer>>,
        mut quota: ReadQuota,
    ) -> Result<Poll<()>, Loss> {
        while frames.len() < quota.frames && quota.records > 0 {
            if self.plaintext.is_empty() {
                quota.records -= 1;
                let start = self.next_record;
                let Some(record) = records.open(&mut bytes[start..])? else {
                    return Ok(Poll::Pending);
                };
                self.plaintext = start + record.plaintext.start..start + record.plaintext.end;
                self.next_record += record.size;
            }
            let mut rest = &bytes[self.plaintext.clone()];
            frames.extend(decoder.decode(&mut rest)?);
            self.plaintext.start = self.plaintext.end - rest.len();
        }
        Ok(Poll::Ready(()))
    }

    /// Copies what has not been taken, and points into the copy.
    fn keep(&mut self, bytes: &[u8]) -> Vec<u8> {
        let unread = self.plaintext.len();
        let kept = [&bytes[self.plaintext.clone()], &bytes[self.next_record..]].concat();
        *self = Self { plaintext: 0..unread, next_record: unread };
        kept
    }
}

#[cfg(test)]
mod tests {
    use keelhaul_tls::MAX_OVERHEAD;
    use keelhaul_wire::Content;

    use super::*;
    use crate::budget::Block;
    use crate::socket::tests::pair;

    #[tokio::test]
    async fn p5_i_a_frame_in_tiny_records_takes_many_polls() {
        let [mut us, mut peer] = pair().await;
        let (mut plaintext, mut bytes) = (Vec::new(), Vec::new());
        let hello = vec![7; 4 * ReadQuota::FULL.records];
        let _ =
            Frame::<Block>::connection(Content::Hello(hello.clone().into())).encode(&mut plaintext);
        for byte in plaintext {
            let mut record = [0; 1 + MAX_OVERHEAD];
            let size = peer.seal(&[byte], &mut record).unwrap();
            bytes.extend(&record[..size]);
        }

        let Inbox { mut cursor, mut decoder, .. } = Inbox::default();
        let (mut frames, mut polls) = (Vec::new(), 0);
        while frames.is_empty() {
            let _ = cursor
                .decode(&mut bytes, &mut us, &mut decoder, &mut frames, ReadQuota::FULL)
                .unwrap();
            (bytes, polls) = (cursor.keep(&bytes), polls + 1);
        }
        assert_eq!(polls, 5);
        assert!(matches!(&frames[0].content, Content::Hello(payload) if *payload == hello));
    }
}
