//! Turning bytes into frames, however the bytes are cut.

use std::mem;

use bytes::{Buf, Bytes};

use crate::frame::{HEADER_SIZE, kind};
use crate::{BLOCK_SIZE, Code, Content, Frame, MAX_MESSAGE, MAX_NOTE, StreamId, Violation};

/// Counters stay below this, so that sums of them cannot overflow (T-20).
const COUNTER_LIMIT: u64 = 1 << 62;

/// Where a decoder puts a block's bytes. `default` is called once for each block.
pub trait BlockBuffer: Default {
    /// Adds `bytes` to the end. The total is never more than [`BLOCK_SIZE`].
    fn append(&mut self, bytes: &[u8]);
}

impl BlockBuffer for Vec<u8> {
    fn append(&mut self, bytes: &[u8]) {
        self.extend_from_slice(bytes);
    }
}

/// Decodes frames. It holds at most one unfinished frame, and judges its length before it keeps
/// any of it.
#[derive(Debug, Default)]
pub struct Decoder<B> {
    state: State<B>,
    /// The start of a header, or of a frame's fields, that the input ended in.
    partial: Vec<u8>,
}

#[derive(Debug, Default)]
enum State<B> {
    #[default]
    Header,
    /// Everything in the payload but a block's bytes.
    Fields(Header),
    Block {
        stream: StreamId,
        checksum: u32,
        block: B,
        missing: usize,
    },
}

impl<B: BlockBuffer> Decoder<B> {
    /// Takes bytes from the front of `input` until a frame is whole, or none are left.
    ///
    /// After an error the decoder is of no further use.
    pub fn decode(&mut self, input: &mut &[u8]) -> Result<Option<Frame<B>>, Violation> {
        loop {
            match mem::take(&mut self.state) {
                State::Header => match self.gather(input, HEADER_SIZE, Header::parse) {
                    Some(header) => self.state = State::Fields(header?),
                    None => return Ok(None),
                },
                State::Fields(header) => {
                    let size = if header.kind == kind::DATA { 4 } else { header.length };
                    let Some(content) = self.gather(input, size, |bytes| header.content(bytes))
                    else {
                        self.state = State::Fields(header);
                        return Ok(None);
                    };
                    let stream = header.stream;
                    match content? {
                        Content::Data { checksum, block } => {
                            let missing = header.length - size;
                            self.state = State::Block { stream, checksum, block, missing };
                        }
                        content => return Ok(Some(Frame { stream, content })),
                    }
                }
                State::Block { stream, checksum, mut block, mut missing } => {
                    let piece = take(input, missing);
                    block.append(piece);
                    missing -= piece.len();
                    if missing > 0 {
                        self.state = State::Block { stream, checksum, block, missing };
                        return Ok(None);
                    }
                    return Ok(Some(Frame { stream, content: Content::Data { checksum, block } }));
                }
            }
        }
    }

    /// Parses the next `size` bytes once they have all come: in place, if they came together.
    fn gather<T>(
        &mut self,
        input: &mut &[u8],
        size: usize,
        parse: impl FnOnce(&[u8]) -> T,
    ) -> Option<T> {
        if self.partial.is_empty() && input.len() >= size {
            return Some(parse(take(input, size)));
        }
        self.partial.extend_from_slice(take(input, size - self.partial.len()));
        if self.partial.len() < size {
            return None;
        }
        let parsed = parse(&self.partial);
        self.partial.clear();
        Some(parsed)
    }
}

fn take<'a>(input: &mut &'a [u8], most: usize) -> &'a [u8] {
    let (taken, rest) = input.split_at(most.min(input.len()));
    *input = rest;
    taken
}

/// A header whose length and stream suit its type.
#[derive(Clone, Copy, Debug)]
struct Header {
    kind: u8,
    length: usize,
    stream: StreamId,
}

impl Header {
    fn parse(mut bytes: &[u8]) -> Result<Self, Violation> {
        let kind = bytes.get_u8();
        let _flags = bytes.get_u8(); // T-8: none is defined yet, and unknown ones are ignored.
        let length = usize::from(bytes.get_u16());
        let stream = StreamId(bytes.get_u32());

        // T-6.
        let lengths = match kind {
            kind::HELLO | kind::WELCOME | kind::HEAD => 0..=MAX_MESSAGE,
            kind::GOAWAY => 6..=6 + MAX_MESSAGE,
            kind::PING | kind::PONG => 8..=8,
            kind::SLOTS | kind::WANT_SLOTS | kind::RESERVED_SLOTS | kind::RETURN_SLOTS => 4..=4,
            kind::OPEN | kind::OPEN_RESERVED => 4..=4 + MAX_MESSAGE,
            kind::DATA => 5..=4 + BLOCK_SIZE,
            kind::END | kind::NOTE => 0..=MAX_NOTE,
            kind::CLOSE => 2..=2 + MAX_MESSAGE,
            kind::WINDOW_UPDATE | kind::FORFEIT => 16..=16,
            kind::WANT => 12..=12,
            kind::RECLAIM => 0..=0,
            kind::FIRST_OPTIONAL.. => 0..=MAX_MESSAGE,
            _ => return Err(Violation::UnknownFrame),
        };
        if !lengths.contains(&length) {
            return Err(Violation::BadLength);
        }
        let in_place = match kind {
            ..kind::OPEN => stream == StreamId::CONNECTION,
            kind::OPEN..kind::WINDOW_UPDATE => stream != StreamId::CONNECTION,
            _ => true,
        };
        if !in_place {
            return Err(Violation::BadStream);
        }
        Ok(Self { kind, length, stream })
    }

    /// Reads the fields. None can run short, because `parse` has checked the length.
    fn content<B: Default>(self, mut bytes: &[u8]) -> Result<Content<B>, Violation> {
        let rest = Bytes::copy_from_slice;
        Ok(match self.kind {
            kind::HELLO => Content::Hello(rest(bytes)),
            kind::WELCOME => Content::Welcome(rest(bytes)),
            kind::GOAWAY => Content::GoAway {
                last: StreamId(bytes.get_u32()),
                code: Code(bytes.get_u16()),
                payload: rest(bytes),
            },
            kind::PING => Content::Ping(bytes.get_u64()),
            kind::PONG => Content::Pong(bytes.get_u64()),
            kind::SLOTS => Content::Slots(StreamId(bytes.get_u32())),
            kind::WANT_SLOTS => Content::WantSlots(StreamId(bytes.get_u32())),
            kind::RESERVED_SLOTS => Content::ReservedSlots(bytes.get_u32()),
            kind::OPEN | kind::OPEN_RESERVED => Content::Open {
                drawn: bytes.get_u16(),
                credit: bytes.get_u16(),
                request: rest(bytes),
                is_reserved: self.kind == kind::OPEN_RESERVED,
            },
            kind::HEAD => Content::Head(rest(bytes)),
            kind::DATA => Content::Data { checksum: bytes.get_u32(), block: B::default() },
            kind::END => Content::End(rest(bytes)),
            kind::NOTE => Content::Note(rest(bytes)),
            kind::CLOSE => Content::Close { code: Code(bytes.get_u16()), payload: rest(bytes) },
            kind::WINDOW_UPDATE => Content::WindowUpdate {
                granted: counter(&mut bytes)?,
                connection_granted: counter(&mut bytes)?,
            },
            kind::WANT => Content::Want { granted: counter(&mut bytes)?, blocks: bytes.get_u32() },
            kind::RECLAIM => Content::Reclaim,
            kind::FORFEIT => Content::Forfeit {
                forfeited: counter(&mut bytes)?,
                connection_forfeited: counter(&mut bytes)?,
            },
            kind::CUT_OFF | kind::IN_TOUCH if self.stream == StreamId::CONNECTION => {
                Content::CutOff(self.kind == kind::CUT_OFF)
            }
            kind::RECLAIM_SLOTS if self.stream == StreamId::CONNECTION => Content::ReclaimSlots,
            kind::TIMES if self.stream == StreamId::CONNECTION && bytes.len() >= 16 => {
                let (sent, transit) = (bytes.get_u64(), bytes.get_i64());
                Content::Times { sent, transit, wait: bytes.try_get_u32().unwrap_or(0) }
            }
            kind::RETURN_SLOTS => Content::ReturnSlots(bytes.get_u32()),
            _ => Content::Ignored,
        })
    }
}

fn counter(bytes: &mut &[u8]) -> Result<u64, Violation> {
    Some(bytes.get_u64()).filter(|&value| value < COUNTER_LIMIT).ok_or(Violation::BadCounter)
}
