//! What a writer can learn of where its blocks come from.

use keelhaul_mux::{Delay, ServerStream};

/// The sender of a body.
pub trait Source {
    /// Whether it can send no more until earlier blocks have been passed on. A replica that keeps it
    /// waiting is left behind (P5.f).
    fn is_blocked(&self) -> bool;

    /// Why the writer has not been given the next block. A stripe's time runs only while that is the sender's doing.
    fn delay(&self) -> Delay;
}

impl Source for ServerStream {
    fn is_blocked(&self) -> bool {
        self.peer_credit() == 0
    }

    fn delay(&self) -> Delay {
        (**self).delay()
    }
}

/// Blocks that wait for this process itself, which says whether it is blocked.
pub struct OwnSource(pub bool);

impl Source for OwnSource {
    fn is_blocked(&self) -> bool {
        self.0
    }

    fn delay(&self) -> Delay {
        Delay::Reader
    }
}
