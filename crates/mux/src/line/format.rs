//! The messages of a line, as bytes. Numbers are little-endian.
//!
//! ```text
//! tag: u32 | length: u32 | code: u16 | kind: u8 | blocks: u8 | `length` bytes | for each block:
//!     length: u16 | checksum: u32 | `length` bytes
//! ```
//!
//! A block of length 0 *withdraws* its message, and ends it. So a caller that gives up need not keep its pages
//! for a socket that has stopped halfway through them.

use std::vec;

use bytes::{Buf, Bytes};
use keelhaul_wire::{BLOCK_SIZE, Code, Violation};

use crate::budget::{Block, Lease, Page};

/// The most blocks of a call or an answer.
pub const MAX_CALL_BLOCKS: u32 = 64;
/// The most that it has beside those.
pub const MAX_CALL_BYTES: usize = 64 << 20;

pub(super) const HEADER_BYTES: usize = 12;
const BLOCK_HEADER_BYTES: usize = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    Call,
    Answer,
    Note,
    Ping,
    /// The answer to a ping, or the word of a server that has stopped reading for want of memory.
    Pong,
    /// The server refuses new calls.
    Leave,
    /// It has answered every call that it began, and closes.
    Bye,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Header {
    pub(super) tag: u32,
    pub(super) length: u32,
    pub(super) code: Code,
    pub(super) kind: Kind,
    pub(super) blocks: u8,
}

impl Header {
    pub(super) fn parse(bytes: [u8; HEADER_BYTES]) -> Result<Self, Violation> {
        use Kind::*;
        let mut bytes = &bytes[..];
        let (tag, length, code) =
            (bytes.get_u32_le(), bytes.get_u32_le(), Code(bytes.get_u16_le()));
        let kind = [Call, Answer, Note, Ping, Pong, Leave, Bye].get(usize::from(bytes[0])).copied();
        let (kind, blocks) = (kind.ok_or(Violation::UnknownFrame)?, bytes[1]);
        let (most_bytes, most_blocks) = match kind {
            Call | Answer => (MAX_CALL_BYTES, MAX_CALL_BLOCKS),
            Note => (BLOCK_SIZE, 0),
            Ping | Pong | Leave | Bye => (0, 0),
        };
        if length as usize > most_bytes || u32::from(blocks) > most_blocks {
            return Err(Violation::BadLength);
        }
        Ok(Self { tag, length, code, kind, blocks })
    }
}

/// What is left to write of a message.
pub(super) struct Outgoing {
    pub(super) header: Header,
    is_begun: bool,
    bytes: Bytes,
    blocks: vec::IntoIter<Block>,
    is_withdrawn: bool,
}

impl Outgoing {
    /// One that is too long gets a header that the peer refuses.
    pub(super) fn new(kind: Kind, tag: u32, code: Code, bytes: Bytes, blocks: Vec<Block>) -> Self {
        let length = bytes.len().try_into().unwrap_or(u32::MAX);
        let header =
            Header { tag, length, code, kind, blocks: blocks.len().try_into().unwrap_or(u8::MAX) };
        Self { header, is_begun: false, bytes, blocks: blocks.into_iter(), is_withdrawn: false }
    }

    pub(super) fn signal(kind: Kind) -> Self {
        Self::new(kind, 0, Code::OK, Bytes::new(), Vec::new())
    }

    /// Whether it would hold others up for longer than a block does.
    pub(super) fn is_long(&self) -> bool {
        self.header.blocks > 0 || self.header.length as usize > BLOCK_SIZE
    }

    /// Lets go of the blocks that have not been written.
    pub(super) fn withdraw(&mut self) {
        self.is_withdrawn |= std::mem::take(&mut self.blocks).len() > 0;
    }

    /// Adds to `out` until that has about `limit` bytes. Says whether all has been written.
    pub(super) fn write(&mut self, out: &mut Vec<u8>, limit: usize) -> bool {
        if !std::mem::replace(&mut self.is_begun, true) {
            let Header { tag, length, code, kind, blocks } = self.header;
            out.extend(tag.to_le_bytes());
            out.extend(length.to_le_bytes());
            out.extend(code.0.to_le_bytes());
            out.extend([kind as u8, blocks]);
        }
        let count = self.bytes.len().min(limit.saturating_sub(out.len()));
        out.extend_from_slice(&self.bytes[..count]);
        self.bytes.advance(count);
        if !self.bytes.is_empty() {
            return false;
        }
        while out.len() < limit
            && let Some(block) = self.blocks.next()
        {
            out.extend((block.len() as u16).to_le_bytes());
            out.extend(block.checksum().to_le_bytes());
            out.extend_from_slice(&block);
        }
        if self.is_withdrawn {
            out.extend([0; BLOCK_HEADER_BYTES]);
        }
        self.blocks.len() == 0
    }
}

/// Collects a few bytes that may come in pieces.
pub(super) struct Field<const N: usize>([u8; N], usize);

impl<const N: usize> Default for Field<N> {
    fn default() -> Self {
        Self([0; N], 0)
    }
}

impl<const N: usize> Field<N> {
    /// It is empty again when it has given its bytes.
    pub(super) fn fill(&mut self, input: &mut &[u8]) -> Option<[u8; N]> {
        let piece = take(input, N - self.1);
        self.0[self.1..][..piece.len()].copy_from_slice(piece);
        self.1 = (self.1 + piece.len()) % N;
        (self.1 == 0 && !piece.is_empty()).then_some(self.0)
    }
}

/// A message whose header has been read.
pub(super) struct Incoming {
    pub(super) header: Header,
    pub(super) bytes: Vec<u8>,
    pub(super) blocks: Vec<Block>,
    pub(super) is_withdrawn: bool,
    /// Without them, blocks are passed over.
    pages: Option<Lease>,
    blocks_left: u8,
    block_header: Field<BLOCK_HEADER_BYTES>,
    /// The block that is being read: its page, its checksum, and how many bytes are still to come.
    block: Option<(Option<Page>, u32, usize)>,
}

impl Incoming {
    pub(super) fn new(header: Header, pages: Option<Lease>) -> Self {
        Self {
            header,
            bytes: Vec::with_capacity((header.length as usize).min(4 * BLOCK_SIZE)),
            blocks: Vec::with_capacity(header.blocks.into()),
            is_withdrawn: false,
            pages,
            blocks_left: header.blocks,
            block_header: Field::default(),
            block: None,
        }
    }

    /// Frees its pages, and passes over the rest of its blocks.
    pub(super) fn discard(&mut self) {
        (self.pages, self.blocks) = (None, Vec::new());
        self.block.iter_mut().for_each(|(page, ..)| *page = None);
    }

    /// Takes what is its own from `input`, and says whether it is whole.
    pub(super) fn fill(&mut self, input: &mut &[u8]) -> Result<bool, Violation> {
        self.bytes.extend_from_slice(take(input, self.header.length as usize - self.bytes.len()));
        while self.blocks_left > 0 && !input.is_empty() {
            let Some((page, checksum, left)) = &mut self.block else {
                if let Some(header) = self.block_header.fill(input) {
                    self.begin_block(&header)?;
                }
                continue;
            };
            let piece = take(input, *left);
            *left -= piece.len();
            page.iter_mut().for_each(|page| _ = page.extend(piece));
            if *left == 0 {
                self.blocks.extend(page.take().map(|page| page.into_block(*checksum)));
                (self.block, self.blocks_left) = (None, self.blocks_left - 1);
            }
        }
        Ok(self.blocks_left == 0 && self.bytes.len() == self.header.length as usize)
    }

    fn begin_block(&mut self, mut header: &[u8]) -> Result<(), Violation> {
        match (usize::from(header.get_u16_le()), header.get_u32_le()) {
            (0, _) => (self.is_withdrawn, self.blocks_left) = (true, 0),
            (length @ ..=BLOCK_SIZE, checksum) => {
                let page = self.pages.as_mut().map(|it| it.page().ok_or(Violation::Overrun));
                self.block = Some((page.transpose()?, checksum, length));
            }
            _ => return Err(Violation::BadLength),
        }
        Ok(())
    }
}

fn take<'a>(input: &mut &'a [u8], most: usize) -> &'a [u8] {
    let piece;
    (piece, *input) = input.split_at(most.min(input.len()));
    piece
}

/// Reads messages in pieces of the size that the first byte gives. Each must then be written as it came.
#[cfg(fuzzing)]
pub fn fuzz(input: &[u8]) {
    let Some((&size, input)) = input.split_first() else { return };
    let account = crate::Budget::new(64 << 20).account("");
    let (mut field, mut incoming, mut written) = (Field::default(), None, Vec::new());
    for mut piece in input.chunks(usize::from(size) + 1) {
        while !piece.is_empty() {
            if incoming.is_none() {
                let Some(header) = field.fill(&mut piece) else { continue };
                let Ok(header) = Header::parse(header) else { return };
                incoming = Some(Incoming::new(header, account.try_lease(MAX_CALL_BLOCKS)));
            }
            let Some(Ok(is_whole)) = incoming.as_mut().map(|it| it.fill(&mut piece)) else {
                return;
            };
            if let Some(Incoming { header, bytes, blocks, is_withdrawn, .. }) =
                incoming.take_if(|_| is_whole)
            {
                if is_withdrawn {
                    return;
                }
                let mut message =
                    Outgoing::new(header.kind, header.tag, header.code, bytes.into(), blocks);
                assert!(message.write(&mut written, usize::MAX) && input.starts_with(&written));
            }
        }
    }
}
