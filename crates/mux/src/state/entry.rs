//! What has arrived for one stream, and who is waiting for it.

use std::task::Waker;

use bytes::Bytes;

use super::window::Window;
use crate::budget::Charge;
use crate::{Error, Label};

/// What a task can wait for. The end of the stream wakes all of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Interest {
    /// A head, a block or the end mark.
    Read,
    /// Credit, or a shorter queue.
    Write,
    Note,
    End,
}

/// It lasts until the stream is closed on the wire and the application has let go of it.
#[derive(Debug)]
pub(super) struct Entry {
    /// Made when first needed: half of all streams never receive a block.
    pub(super) window: Option<Window>,
    /// Tells the driver that pages of `window` have been freed.
    pub(super) stream_waker: Option<Waker>,
    pub(super) is_starving: bool,

    /// These three are boxed, since a stream that is parked has none of them.
    pub(super) head: Option<Box<Bytes>>,
    pub(super) note: Option<Box<Bytes>>,
    pub(super) trailer: Option<Box<Bytes>>,
    /// How the stream ended; a successful answer is `Closed` with the code OK.
    pub(super) ending: Option<Error>,
    pub(super) end_sent: bool,
    pub(super) repeatable: Option<crate::Repeatable>,
    pub(super) is_reserved: bool,
    pub(super) label: Option<Label>,

    /// Writers are woken when no more than this many blocks are queued.
    pub(super) low_water: u32,
    waiters: Vec<(Interest, Waker)>,
    /// The stream's handle, and on a server, the task that serves it.
    pub(super) holders: u8,
    /// A client's charge for the stream. A server charges for its slot.
    _charge: Option<Charge>,
}

impl Entry {
    pub(super) fn new(window: Option<Window>, holders: u8, charge: Option<Charge>) -> Box<Self> {
        Box::new(Self {
            window,
            stream_waker: None,
            is_starving: false,
            head: None,
            note: None,
            trailer: None,
            ending: None,
            end_sent: false,
            repeatable: None,
            is_reserved: false,
            label: None,
            low_water: 0,
            // One task is the rule, and it waits for two things at most.
            waiters: Vec::with_capacity(2),
            holders,
            _charge: charge,
        })
    }

    pub(super) fn unread(&self) -> u32 {
        self.window.as_ref().map_or(0, |window| window.unread.len() as u32)
    }

    pub(super) fn check_open(&self) -> Result<(), Error> {
        self.ending.clone().map_or(Ok(()), Err)
    }

    pub(super) fn wait(&mut self, interest: Interest, waker: &Waker) {
        if !self.waiters.iter().any(|(kind, known)| *kind == interest && known.will_wake(waker)) {
            self.waiters.push((interest, waker.clone()));
        }
    }

    pub(super) fn is_awaited(&self, interest: Interest) -> bool {
        self.waiters.iter().any(|(kind, _)| *kind == interest)
    }

    pub(super) fn wake(&mut self, interest: Interest, wakes: &mut Vec<Waker>) {
        let woken = self.waiters.extract_if(.., |(kind, _)| *kind == interest);
        wakes.extend(woken.map(|(_, waker)| waker));
    }

    /// Ends the stream, unless it has ended. Blocks that have arrived stay if `keep_unread`.
    pub(super) fn end(&mut self, ending: Error, keep_unread: bool, wakes: &mut Vec<Waker>) {
        self.ending.get_or_insert(ending);
        if !keep_unread {
            (self.window, self.trailer) = (None, None);
        }
        self.window.as_mut().map(Window::close);
        wakes.extend(self.waiters.drain(..).map(|(_, waker)| waker));
    }
}
