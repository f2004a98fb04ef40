//! The application's end of a transfer: it makes what is uploaded, and checks what is downloaded.

use std::ops::Range;
use std::time::Instant;

use crate::content::{Content, OpId};
use crate::failure::Failure;
use crate::flow::Flow;
use crate::keys::Key;
use crate::live::{Broadcast, Delays};
use crate::meter::Meter;
use crate::object::Object;

/// The body of a put.
pub(crate) struct Producer<'a> {
    content: Content,
    flow: Flow,
    meter: Option<&'a Meter>,
    /// The store is not told the length in advance, if it can do without.
    pub unknown_length: bool,
    /// What a retry sends again is not counted again.
    produced: u64,
    /// When the last byte was first handed over.
    pub last_byte: Option<Instant>,
    /// Why the application stopped, if it did.
    pub halted: Option<Failure>,
}

impl<'a> Producer<'a> {
    pub(crate) fn new(content: Content, flow: Flow, meter: Option<&'a Meter>) -> Self {
        Self {
            content,
            flow,
            meter,
            unknown_length: false,
            produced: 0,
            last_byte: None,
            halted: None,
        }
    }

    pub(crate) fn length(&self) -> u64 {
        self.flow.length()
    }

    /// See [`Flow::ready`].
    pub(crate) async fn ready(&mut self, offset: u64) -> Result<u64, Failure> {
        self.flow.ready(offset).await.inspect_err(|failure| self.halted = Some(failure.clone()))
    }

    /// Fills `buffers` with bytes from `offset` that are ready.
    pub(crate) fn fill<'b>(
        &mut self,
        mut offset: u64,
        buffers: impl Iterator<Item = &'b mut [u8]>,
    ) {
        for buffer in buffers {
            self.content.fill(offset, buffer);
            offset += buffer.len() as u64;
        }
        if offset == self.length() {
            self.last_byte.get_or_insert_with(Instant::now);
        } else {
            self.count_to(offset);
        }
    }

    /// The store has the whole body. Its last piece counts only now: a small body is taken before
    /// there is a connection to send it on, and would be "delivered" to a store that is down.
    pub(crate) fn arrived(&mut self) {
        self.count_to(self.length());
    }

    fn count_to(&mut self, offset: u64) {
        if offset > self.produced {
            self.meter.inspect(|meter| meter.moved(offset - self.produced));
            self.produced = offset;
        }
    }
}

/// The body of a get.
pub(crate) struct Consumer<'a> {
    seed: u64,
    key: &'a Key<'a>,
    flow: Flow,
    meter: Option<&'a Meter>,
    /// The object offset of the body's first byte.
    start: u64,
    content: Option<Content>,
    /// How much of the body has arrived, and was right.
    pub checked: u64,
    /// How much of that the application has got through.
    consumed: u64,
    pub first_byte: Option<Instant>,
    pub found: Option<Object>,
}

impl<'a> Consumer<'a> {
    pub(crate) fn new(
        seed: u64,
        key: &'a Key<'a>,
        start: u64,
        flow: Flow,
        meter: Option<&'a Meter>,
    ) -> Self {
        let (content, first_byte, found) = (None, None, None);
        Self { seed, key, flow, meter, start, content, checked: 0, consumed: 0, first_byte, found }
    }

    pub(crate) fn is_slow(&self) -> bool {
        self.flow.is_slow()
    }

    /// The object offsets that are still to come.
    pub(crate) fn remaining(&self) -> Range<u64> {
        self.start + self.checked..self.start + self.flow.length()
    }

    /// Takes the store's description of the object. If a download resumes, the first one stands.
    pub(crate) fn begin(&mut self, found: Object) -> Result<(), Failure> {
        if self.found.is_none() {
            let write = self.found.insert(found).check(self.key)?;
            self.content = Some(Content::new(self.seed, &self.key.name, write));
        }
        Ok(())
    }

    /// Checks the next bytes. The caller can then free them, and call [`Self::consume`].
    pub(crate) fn check(&mut self, bytes: &[u8]) -> Result<(), Failure> {
        self.first_byte.get_or_insert_with(Instant::now);
        let Range { start, end } = self.remaining();
        let last = start + bytes.len() as u64;
        if last > end {
            return Err(Failure::Wrong(format!("the body goes on past offset {end}")));
        }
        if !self.content.as_ref().is_some_and(|content| content.matches(start, bytes)) {
            return Err(Failure::Wrong(format!("wrong bytes between offsets {start} and {last}")));
        }
        self.checked += bytes.len() as u64;
        Ok(())
    }

    /// Waits until the application wants more.
    pub(crate) async fn consume(&mut self) -> Result<(), Failure> {
        while self.consumed < self.checked {
            let bytes = self.flow.ready(self.consumed).await?.min(self.checked - self.consumed);
            self.consumed += bytes;
            self.meter.inspect(|meter| meter.moved(bytes));
        }
        Ok(())
    }

    /// The store says that the body is whole.
    pub(crate) fn end(&mut self) -> Result<(), Failure> {
        self.first_byte.get_or_insert_with(Instant::now);
        match self.flow.length() - self.checked {
            0 => Ok(()),
            missing => Err(Failure::Wrong(format!("the body ended {missing} bytes early"))),
        }
    }
}

/// The body of a follow, whose object is known only at its end.
pub(crate) struct Follower<'a> {
    pub consumer: Consumer<'a>,
    expected: Option<OpId>,
    pub followed: Option<OpId>,
    /// There are none if the follower itself is slow, or has found another upload than it expected.
    delays: Option<Delays<'a>>,
}

impl<'a> Follower<'a> {
    pub(crate) fn new(consumer: Consumer<'a>, expected: Option<&Broadcast>) -> Self {
        let flushes = expected.and_then(|it| it.flushes).filter(|_| !consumer.is_slow());
        let delays = flushes.zip(consumer.meter).map(|(it, meter)| Delays::new(it, meter));
        Self { consumer, expected: expected.map(|it| it.write), followed: None, delays }
    }

    /// Takes the attribute by which the upload names its write.
    pub(crate) fn begin(&mut self, write: Option<&str>) -> Result<(), Failure> {
        let Consumer { seed, key, .. } = self.consumer;
        let to_be = Object { size: key.size, write: write.map(Into::into), ..Object::default() };
        let write = *self.followed.insert(to_be.check(key)?);
        self.consumer.content = Some(Content::new(seed, &key.name, write));
        self.delays.take_if(|_| self.expected != self.followed);
        Ok(())
    }

    /// See [`Consumer::check`].
    pub(crate) fn check(&mut self, bytes: &[u8]) -> Result<(), Failure> {
        self.consumer.check(bytes)?;
        self.delays.iter_mut().for_each(|it| it.reached(self.consumer.checked));
        Ok(())
    }

    /// The store says that the upload has been committed, as `saved`.
    pub(crate) fn end(&mut self, saved: Object) -> Result<(), Failure> {
        self.consumer.begin(saved)?;
        self.consumer.end()
    }

    /// See [`Delays::give_up`].
    pub(crate) fn give_up(&mut self) {
        self.delays.iter_mut().for_each(Delays::give_up);
    }
}
