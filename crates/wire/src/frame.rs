//! Frames, and how they are written.

use std::fmt;

use bytes::{BufMut, Bytes};

use crate::Code;

/// Type, flags, payload length and stream (T-5).
pub(crate) const HEADER_SIZE: usize = 8;

/// A stream's number. The client counts them from 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct StreamId(pub u32);

impl StreamId {
    /// Frames about the whole connection. In credit frames, it stands for the opening allowance.
    pub const CONNECTION: Self = Self(0);
}

impl fmt::Display for StreamId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// One frame. `B` holds a block's bytes, so that they can stay where they are.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Frame<B> {
    /// The stream that it is about.
    pub stream: StreamId,
    /// What it says.
    pub content: Content<B>,
}

/// What a frame says. The fields are those of the specification's table of frames.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
#[allow(missing_docs)]
pub enum Content<B> {
    /// The client's first frame: its credentials.
    Hello(Bytes),
    /// The server's first frame, if it accepts the client.
    Welcome(Bytes),
    /// Starts a stream. `drawn` blocks of the opening allowance become its upload credit, and
    /// `credit` is its first download credit. With `is_reserved` it is an OPEN_RESERVED.
    Open { drawn: u16, credit: u16, request: Bytes, is_reserved: bool },
    /// What the server has to say before its body.
    Head(Bytes),
    /// One block, which costs one credit.
    Data { checksum: u32, block: B },
    /// The client's end mark.
    End(Bytes),
    /// A small message that replaces the one before.
    Note(Bytes),
    /// The sender's last frame on a stream: the server's answer, or the client's cancel.
    Close { code: Code, payload: Bytes },
    /// Raises the credit of a stream, and of the connection with it.
    WindowUpdate { granted: u64, connection_granted: u64 },
    /// Having seen `granted`, the sender could send `blocks` more than it has credit for.
    Want { granted: u64, blocks: u32 },
    /// Asks for a stream's unspent credit back.
    Reclaim,
    /// Gives credit back.
    Forfeit { forfeited: u64, connection_forfeited: u64 },
    /// The client may open streams up to this one, not counting those in reserved slots.
    Slots(StreamId),
    /// The client may open this many streams in reserved slots, counted from the connection's start.
    ReservedSlots(u32),
    /// The client has callers waiting to open streams up to this one.
    WantSlots(StreamId),
    /// Asks for a sign of life.
    Ping(u64),
    /// Answers every ping up to this one.
    Pong(u64),
    /// The sender is leaving, and will not process streams after `last`.
    GoAway { last: StreamId, code: Code, payload: Bytes },
    /// CUT_OFF if true, and IN_TOUCH if false: whether another server would probably do better.
    CutOff(bool),
    /// Asks for the client's spare slots back.
    ReclaimSlots,
    /// The client gives up so many slots, and withdraws its WANT_SLOTS.
    ReturnSlots(u32),
    /// Begins a write, at `sent` by its sender's clock. `transit` is about the receiver's writes, or zero.
    /// `wait` is how long the sender has the connection's bulk wait for each turn. All are in microseconds.
    Times { sent: u64, transit: i64, wait: u32 },
    /// An optional frame from a later version.
    Ignored,
}

/// The type byte of each frame.
pub(crate) mod kind {
    pub(crate) const HELLO: u8 = 0x01;
    pub(crate) const WELCOME: u8 = 0x02;
    pub(crate) const GOAWAY: u8 = 0x03;
    pub(crate) const PING: u8 = 0x04;
    pub(crate) const PONG: u8 = 0x05;
    pub(crate) const SLOTS: u8 = 0x06;
    pub(crate) const WANT_SLOTS: u8 = 0x07;
    pub(crate) const RESERVED_SLOTS: u8 = 0x08;
    pub(crate) const RETURN_SLOTS: u8 = 0x09;
    pub(crate) const OPEN: u8 = 0x10;
    pub(crate) const HEAD: u8 = 0x11;
    pub(crate) const DATA: u8 = 0x12;
    pub(crate) const END: u8 = 0x13;
    pub(crate) const NOTE: u8 = 0x14;
    pub(crate) const CLOSE: u8 = 0x15;
    pub(crate) const OPEN_RESERVED: u8 = 0x16;
    pub(crate) const WINDOW_UPDATE: u8 = 0x20;
    pub(crate) const WANT: u8 = 0x21;
    pub(crate) const RECLAIM: u8 = 0x22;
    pub(crate) const FORFEIT: u8 = 0x23;
    /// This and higher types are ignored by those who do not know them.
    pub(crate) const FIRST_OPTIONAL: u8 = 0x80;
    pub(crate) const CUT_OFF: u8 = 0x90;
    pub(crate) const IN_TOUCH: u8 = 0x91;
    pub(crate) const RECLAIM_SLOTS: u8 = 0x92;
    pub(crate) const TIMES: u8 = 0x98;
}

impl<B> Frame<B> {
    /// A frame about the whole connection.
    pub fn connection(content: Content<B>) -> Self {
        Self { stream: StreamId::CONNECTION, content }
    }
}

impl<B: AsRef<[u8]>> Frame<B> {
    /// Appends the frame to `out`, except for a block's bytes: the block is returned, and must be
    /// written next. That saves copying it.
    #[must_use = "the block is part of the frame"]
    pub fn encode(self, out: &mut Vec<u8>) -> Option<B> {
        let start = out.len();
        out.put_u32(0);
        out.put_u32(self.stream.0);
        out[start] = self.content.encode(out);

        let block = match self.content {
            Content::Data { block, .. } => Some(block),
            _ => None,
        };
        let block_length = block.as_ref().map_or(0, |block| block.as_ref().len());
        let length = out.len() - start - HEADER_SIZE + block_length;
        let length = u16::try_from(length).expect("messages are limited before they are queued");
        out[start + 2..start + 4].copy_from_slice(&length.to_be_bytes());
        block
    }

    /// Appends the whole frame to `out`.
    #[doc(hidden)] // For tests.
    pub fn encode_whole(self, out: &mut Vec<u8>) {
        if let Some(block) = self.encode(out) {
            out.extend_from_slice(block.as_ref());
        }
    }
}

impl<B> Content<B> {
    /// Appends the fields, and returns the type byte.
    fn encode(&self, out: &mut Vec<u8>) -> u8 {
        let mut put = |kind, fields: &[&[u8]]| {
            fields.iter().for_each(|field| out.put_slice(field));
            kind
        };
        match self {
            Self::Hello(payload) => put(kind::HELLO, &[payload]),
            Self::Welcome(payload) => put(kind::WELCOME, &[payload]),
            Self::Open { drawn, credit, request, is_reserved } => {
                let kind = if *is_reserved { kind::OPEN_RESERVED } else { kind::OPEN };
                put(kind, &[&drawn.to_be_bytes(), &credit.to_be_bytes(), request])
            }
            Self::Head(payload) => put(kind::HEAD, &[payload]),
            Self::Data { checksum, .. } => put(kind::DATA, &[&checksum.to_be_bytes()]),
            Self::End(trailer) => put(kind::END, &[trailer]),
            Self::Note(payload) => put(kind::NOTE, &[payload]),
            Self::Close { code, payload } => put(kind::CLOSE, &[&code.0.to_be_bytes(), payload]),
            Self::WindowUpdate { granted, connection_granted: total } => {
                put(kind::WINDOW_UPDATE, &[&granted.to_be_bytes(), &total.to_be_bytes()])
            }
            Self::Want { granted, blocks } => {
                put(kind::WANT, &[&granted.to_be_bytes(), &blocks.to_be_bytes()])
            }
            Self::Reclaim => kind::RECLAIM,
            Self::Forfeit { forfeited, connection_forfeited: total } => {
                put(kind::FORFEIT, &[&forfeited.to_be_bytes(), &total.to_be_bytes()])
            }
            Self::Slots(limit) => put(kind::SLOTS, &[&limit.0.to_be_bytes()]),
            Self::ReservedSlots(limit) => put(kind::RESERVED_SLOTS, &[&limit.to_be_bytes()]),
            Self::WantSlots(limit) => put(kind::WANT_SLOTS, &[&limit.0.to_be_bytes()]),
            Self::Ping(number) => put(kind::PING, &[&number.to_be_bytes()]),
            Self::Pong(number) => put(kind::PONG, &[&number.to_be_bytes()]),
            Self::GoAway { last, code, payload } => {
                put(kind::GOAWAY, &[&last.0.to_be_bytes(), &code.0.to_be_bytes(), payload])
            }
            Self::CutOff(true) => kind::CUT_OFF,
            Self::CutOff(false) => kind::IN_TOUCH,
            Self::ReclaimSlots => kind::RECLAIM_SLOTS,
            Self::ReturnSlots(count) => put(kind::RETURN_SLOTS, &[&count.to_be_bytes()]),
            Self::Times { sent, transit, wait } => {
                let wait = &wait.to_be_bytes()[..if *wait == 0 { 0 } else { 4 }];
                put(kind::TIMES, &[&sent.to_be_bytes(), &transit.to_be_bytes(), wait])
            }
            Self::Ignored => kind::FIRST_OPTIONAL,
        }
    }
}
