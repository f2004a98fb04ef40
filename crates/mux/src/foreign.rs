//! How nodes part when their levels or generations differ: see [`Dialect`].

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use keelhaul_model::level;
use keelhaul_wire::{Code, Content};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Loss;
use crate::tls::Dialect;

const UNSUPPORTED: Code = Code(0x0212);
/// A refused node dials again several times a second.
const QUIET_FOR: Duration = Duration::from_secs(10);
const ADVICE: &str = "nodes work together only if their programs serve at the cluster's level, and \
                      with the configs of the last `keelhaul recover`";

/// A server's refusals of such nodes.
#[derive(Default)]
pub(crate) struct Refusals {
    logged: Mutex<Option<Instant>>,
}

impl Refusals {
    /// The server logs the reason too, since an older caller may not show it.
    pub(crate) fn refuse(&self, own: &[u8], address: SocketAddr) -> (Code, Bytes) {
        let (own, floor) = (own.escape_ascii(), level::floor());
        let mut logged = self.logged.lock();
        if logged.is_none_or(|at| at.elapsed() >= QUIET_FOR) {
            *logged = Some(Instant::now());
            tracing::warn!(%address, "refused a node that does not speak {own}, or any level from {floor}; {ADVICE}");
        }
        (UNSUPPORTED, format!("it speaks {own}, and no level below {floor}; {ADVICE}").into())
    }
}

/// What a server has said, if `reply` is one of its [`Refusals`].
pub(crate) fn refusal_in<B>(reply: &Content<B>) -> Option<&[u8]> {
    match reply {
        Content::GoAway { code: UNSUPPORTED, payload, .. }
            if Dialect::level_in(payload).is_some() =>
        {
            Some(payload)
        }
        _ => None,
    }
}

/// What a caller that speaks `own` makes of the `reply` of a server with which it has `agreed` on too little.
pub(crate) fn loss<B>(own: &[u8], agreed: &[u8], reply: &Content<B>) -> Loss {
    let refusal = refusal_in(reply).unwrap_or_default();
    let theirs = Dialect::level_in(refusal).or(Dialect::level_in(agreed)).unwrap_or(0);
    let verdict = if theirs < level::floor() {
        "it runs an earlier version, so it is too old for the cluster, or this program is too new"
    } else if theirs > level::newest() {
        "it runs a later version, so this program is too old for the cluster, or it is too new"
    } else {
        "it is of another generation"
    };
    let detail = if refusal.is_empty() { ADVICE.into() } else { String::from_utf8_lossy(refusal) };
    Loss::Foreign(
        format!("the peer does not speak {}: {verdict}: {detail}", own.escape_ascii()).into(),
    )
}
