//! Reads any bytes as a test, so that proptest and the fuzzer can both make them up. Each function
//! panics if its test fails.

use bytes::Bytes;
use keelhaul_wire::{Code, Content, Decoder, Side, StreamId, Violation};

use super::endpoint::{ALLOWANCE, Action, Endpoint, Fault, Frame};

/// However `bytes` are cut, they decode alike, and what they decode to survives being encoded.
pub(crate) fn decode_anything(bytes: &[u8], piece: usize) {
    let whole = decode(bytes, bytes.len());
    assert_eq!(whole, decode(bytes, piece));
    let mut encoded = Vec::new();
    whole.0.iter().for_each(|frame| frame.clone().encode_whole(&mut encoded));
    assert_eq!(decode(&encoded, piece), (whole.0, None));
}

/// The frames in `bytes`, given to a decoder `piece` at a time, and what stopped it.
pub(crate) fn decode(bytes: &[u8], piece: usize) -> (Vec<Frame>, Option<Violation>) {
    let (mut decoder, mut frames) = (Decoder::default(), Vec::new());
    for mut piece in bytes.chunks(piece.max(1)) {
        loop {
            match decoder.decode(&mut piece) {
                Ok(Some(frame)) => frames.push(frame),
                Ok(None) => break assert!(piece.is_empty()),
                Err(violation) => return (frames, Some(violation)),
            }
        }
    }
    (frames, None)
}

/// Two honest ends do what `script` says. Nothing goes wrong, every stream can then be finished,
/// and all the credit comes back.
pub(crate) fn run_honest(script: &[u8]) {
    let (mut net, mut script) = (Net::new(), Script(script));
    while !script.0.is_empty() {
        net.step(&mut script).expect("honest peers agree");
    }
    net.wind_up().expect("honest peers can finish");
}

/// The same, with forged frames among the real ones. They may end the connection or spoil a body,
/// but no block arrives without a page, and no end has an unbounded amount to say.
pub(crate) fn run_hostile(script: &[u8]) {
    let (mut net, mut script) = (Net::new(), Script(script));
    while !script.0.is_empty() {
        let result =
            if script.below(8) == 0 { net.forge(&mut script) } else { net.step(&mut script) };
        assert_ne!(result, Err(Fault::Unbacked));
        if matches!(result, Err(Fault::Violation(_))) {
            return;
        }
        net.ends.iter().for_each(check_backlog);
    }
}

/// T-40: besides blocks, only a few frames are due for each stream and for the connection.
fn check_backlog(end: &Endpoint) {
    let mut wire = end.wire.clone();
    let most = 8 * (wire.open_streams() + 1);
    let frames = std::iter::from_fn(|| wire.poll_frame());
    let control = frames.filter(|frame| !matches!(frame.content, Content::Data { .. }));
    assert!(control.take(most + 1).count() <= most);
}

/// The client (0), the server (1), and the bytes on their way to each.
struct Net {
    ends: [Endpoint; 2],
    in_flight: [Vec<u8>; 2],
    decoders: [Decoder<Vec<u8>>; 2],
}

impl Net {
    fn new() -> Self {
        let ends = [Side::Client, Side::Server].map(Endpoint::new);
        let mut net = Self { ends, in_flight: Default::default(), decoders: Default::default() };
        net.ends[1].act(Action::Slots(3));
        net.settle().expect("slots can be granted");
        net
    }

    fn step(&mut self, script: &mut Script<'_>) -> Result<(), Fault> {
        let end = usize::from(script.below(2));
        match script.below(32) {
            0 => return self.settle(),
            1..8 => _ = (0..=script.below(4)).all(|_| self.write(end)),
            8..14 => self.read(end, script.below(80).into())?,
            _ => {
                let action = script.action(self.ends[end].wire.newest());
                self.ends[end].act(action);
            }
        }
        self.ends[end].check_backing()
    }

    /// Hands one end a frame that its peer did not write.
    fn forge(&mut self, script: &mut Script<'_>) -> Result<(), Fault> {
        let victim = &mut self.ends[usize::from(script.below(2))];
        let mut bytes = Vec::new();
        script.forgery(victim).encode_whole(&mut bytes);
        let (frames, _) = decode(&bytes, bytes.len());
        frames.into_iter().try_for_each(|frame| victim.receive(frame))?;
        victim.check_backing()
    }

    fn write(&mut self, end: usize) -> bool {
        let frame = self.ends[end].wire.poll_frame();
        frame.map(|frame| frame.encode_whole(&mut self.in_flight[1 - end])).is_some()
    }

    fn read(&mut self, end: usize, most: usize) -> Result<(), Fault> {
        let length = most.min(self.in_flight[end].len());
        let bytes: Vec<_> = self.in_flight[end].drain(..length).collect();
        let mut rest = &bytes[..];
        let mut verdict = Ok(());
        while let Some(frame) = self.decoders[end].decode(&mut rest).expect("it was encoded") {
            // Only a violation stops a connection, so only that may leave bytes unread.
            match self.ends[end].receive(frame) {
                Err(fault @ (Fault::Violation(_) | Fault::Unbacked)) => return Err(fault),
                result => verdict = verdict.and(result),
            }
        }
        verdict
    }

    /// Lets every frame arrive, and checks what must then hold.
    fn settle(&mut self) -> Result<(), Fault> {
        while self.write(0) | self.write(1) || self.in_flight.iter().any(|bytes| !bytes.is_empty())
        {
            self.read(0, usize::MAX)?;
            self.read(1, usize::MAX)?;
        }
        let [client, server] = &self.ends;
        client.check_at_rest(server).and(server.check_at_rest(client))
    }

    /// Finishes every stream with the least that T-24 asks of a receiver: one block at a time.
    fn wind_up(&mut self) -> Result<(), Fault> {
        for end in 0..2 {
            self.settle()?;
            self.ends[end].ids().for_each(|id| self.ends[end].act(Action::Finish(id)));
            self.settle()?;
            while let Some((&id, _)) = (self.ends[1 - end].streams.iter())
                .find(|(id, books)| books.is_wanted && **id != ALLOWANCE)
            {
                self.ends[1 - end].act(Action::Grant(id, 1));
                self.settle()?;
            }
        }
        self.ends[1].act(Action::Reclaim(ALLOWANCE));
        self.settle()?;
        for end in &self.ends {
            assert_eq!((end.wire.open_streams(), end.wire.balance().incoming.available()), (0, 0));
        }
        Ok(())
    }
}

struct Script<'a>(&'a [u8]);

impl Script<'_> {
    fn below(&mut self, bound: u8) -> u8 {
        self.0.split_off_first().map_or(0, |byte| byte % bound)
    }

    /// Mostly one of the newest few, so that the same streams are hit again and again.
    fn stream(&mut self, newest: StreamId) -> StreamId {
        match self.below(8) {
            0 => ALLOWANCE,
            back => StreamId(newest.0.saturating_sub(u32::from(back) % 4)),
        }
    }

    fn action(&mut self, newest: StreamId) -> Action {
        let id = self.stream(newest);
        match self.below(32) {
            0..4 => Action::Open { credit: self.below(3), whole: self.below(8).checked_sub(4) },
            4..12 => Action::Send(id),
            12..17 => Action::Grant(id, self.below(4)),
            17..21 => Action::Reclaim(id),
            21..23 => Action::Finish(id),
            23 => Action::Cancel(id),
            24 => Action::Head(id),
            25 => Action::Note(id),
            26 => Action::Expect(id, self.below(3)),
            27 => Action::Retract(id),
            28..=30 => Action::Slots(self.below(3)),
            31 if self.below(16) == 1 => Action::GoAway,
            _ => Action::Ping,
        }
    }

    /// Its counters are close to the victim's own, since anything else is refused at once.
    fn forgery(&mut self, victim: &Endpoint) -> Frame {
        let (newest, balance) = (victim.wire.newest(), victim.wire.balance());
        let stream = self.stream(newest);
        let (own, rise) = (self.counter(), self.counter());
        let (small, empty) = (u16::from(self.below(3)), Bytes::new());
        let content = match self.below(14) {
            0 => {
                let open = Content::Open {
                    drawn: small,
                    credit: own as u16,
                    request: empty,
                    is_reserved: false,
                };
                return Frame { stream: StreamId(newest.0 + 1), content: open };
            }
            1 => Content::Head(empty),
            2 => Content::Data { checksum: 0, block: vec![0] },
            3 => Content::End(empty),
            4 => Content::Note(empty),
            5 => Content::Close { code: Code(small), payload: empty },
            6 => Content::WindowUpdate {
                granted: own,
                connection_granted: balance.outgoing.granted + rise,
            },
            7 => Content::Want { granted: own, blocks: rise as u32 },
            8 => Content::Reclaim,
            9 => Content::Forfeit {
                forfeited: own,
                connection_forfeited: balance.incoming.forfeited + rise,
            },
            10 => {
                return Frame::connection(Content::Slots(StreamId(
                    newest.0.wrapping_add(own as u32),
                )));
            }
            11 => return Frame::connection(Content::Ping(own)),
            12 => return Frame::connection(Content::Pong(own)),
            _ => {
                let goaway = Content::GoAway { last: stream, code: Code(small), payload: empty };
                return Frame::connection(goaway);
            }
        };
        Frame { stream, content }
    }

    fn counter(&mut self) -> u64 {
        match self.below(16) {
            15 => (1 << 62) - 1 - u64::from(self.below(4)),
            small => u64::from(small % 4),
        }
    }
}
