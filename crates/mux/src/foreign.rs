//! How nodes part when their versions or generations differ: see [`Dialect`](crate::tls::Dialect).

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use keelhaul_wire::{Code, Content};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Loss;

const UNSUPPORTED: Code = Code(0x0212);
/// A refused node dials again several times a second.
const QUIET_FOR: Duration = Duration::from_secs(10);
const ADVICE: &str = "nodes work together only on one version of Keelhaul, and with the configs \
                      of the last `keelhaul recover`";

/// A server's refusals of such nodes.
#[derive(Default)]
pub(crate) struct Refusals {
    logged: Mutex<Option<Instant>>,
}

impl Refusals {
    /// The server logs the reason too, since an older caller may not show it.
    pub(crate) fn refuse(&self, own: &[u8], address: SocketAddr) -> (Code, Bytes) {
        let own = own.escape_ascii();
        let mut logged = self.logged.lock();
        if logged.is_none_or(|at| at.elapsed() >= QUIET_FOR) {
            *logged = Some(Instant::now());
            tracing::warn!(%address, "refused a node that does not speak {own}; {ADVICE}");
        }
        (UNSUPPORTED, format!("it speaks only {own}; {ADVICE}").into())
    }
}

/// What a caller that speaks `own` makes of the `reply` of a server that does not.
pub(crate) fn loss<B>(own: &[u8], reply: &Content<B>) -> Loss {
    let theirs = match reply {
        Content::GoAway { code: UNSUPPORTED, payload, .. } => String::from_utf8_lossy(payload),
        _ => format!("it runs an earlier version; {ADVICE}").into(),
    };
    Loss::Foreign(format!("the peer does not speak {}: {theirs}", own.escape_ascii()).into())
}
