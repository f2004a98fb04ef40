//! What a client says about a stream when it opens it.

use bytes::Bytes;

use crate::budget::{Block, Lease};

/// A request, and all that should leave with it.
#[derive(Debug)]
pub struct Open {
    /// Up to [`MAX_MESSAGE`](crate::MAX_MESSAGE) bytes.
    pub request: Bytes,
    /// The start of the body. With `end`, it is the whole body, and leaves at once if the opening
    /// allowance covers it.
    pub body: Vec<Block>,
    /// The end mark.
    pub end: Option<Bytes>,
    /// The server's credit for its body.
    pub credit: Credit,
}

impl Open {
    /// A request with nothing else, so far.
    pub fn new(request: impl Into<Bytes>) -> Self {
        Self { request: request.into(), body: Vec::new(), end: None, credit: Credit::None }
    }
}

/// The credit that a request carries.
#[derive(Debug)]
pub enum Credit {
    /// No body is expected. A server that has one must ask.
    None,
    /// A first window, which then follows demand.
    Window,
    /// The same, but never of more than so many blocks. With 0, a block is asked for only when the
    /// reader is waiting for it, so a slow reader costs no page at all.
    Within(u32),
    /// These pages and no more. What arrives stays charged to the lease's account, so a gateway's
    /// reads count against the client that they are for.
    Exactly(Lease),
}
