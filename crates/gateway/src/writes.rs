//! The writes of one connection that may yet take effect. A revocation is confirmed only once there are
//! none (O-55).

use std::time::Duration;

use keelhaul_model::{Error, ErrorKind};
use keelhaul_node::token::Rejected;
use parking_lot::Mutex;
use tokio::time::Instant;

/// For so long, a commit that was given up is taken to be still on its way. A socket that has been closed
/// stops resending well within it.
const DOUBT_TIME: Duration = Duration::from_secs(120);

#[derive(Default)]
pub(crate) struct Writes(Mutex<State>);

#[derive(Default)]
struct State {
    under_way: u32,
    is_forbidden: bool,
    /// When the last one ended with an unknown outcome.
    doubted: Option<Instant>,
}

impl Writes {
    /// [`Self::end`] must follow, even if this fails.
    pub(crate) fn begin(&self) -> Result<(), Error> {
        let mut state = self.0.lock();
        state.under_way += 1;
        match state.is_forbidden {
            true => Err(Error::new(ErrorKind::Unauthenticated, Rejected::Revoked.to_string())),
            false => Ok(()),
        }
    }

    pub(crate) fn end(&self, error: Option<&Error>) {
        let mut state = self.0.lock();
        state.under_way -= 1;
        if error.is_some_and(|it| it.kind == ErrorKind::OutcomeUnknown) {
            state.doubted = Some(Instant::now());
        }
    }

    /// Stops those that have arrived, and have yet to begin.
    pub(crate) fn forbid(&self) {
        self.0.lock().is_forbidden = true;
    }

    pub(crate) fn are_unsettled(&self) -> bool {
        let state = self.0.lock();
        state.under_way > 0 || state.doubted.is_some_and(|it| it.elapsed() < DOUBT_TIME)
    }
}
