//! How a front stops without failing a request.
//!
//! An encoder does not send a segment twice, and a balancer cannot repeat a body that it has passed
//! on. So a request that has reached the front must be served, and the others must go elsewhere.

use std::time::Duration;

use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

/// How long an open connection may still bring a request, which may already be on its way.
const LAST_CALL: Duration = Duration::from_millis(500);

/// How long requests then get to end. It covers the live upload of a segment of 10 s.
const FINISHING_TIME: Duration = Duration::from_secs(12);

/// The stages of a stop, in their order.
#[derive(Clone)]
pub(crate) struct Drain {
    /// The front says that it is not ready, and each answer closes its connection.
    pub(crate) announced: CancellationToken,
    /// New connections are refused.
    pub(crate) refusing: CancellationToken,
}

impl Drain {
    pub(crate) fn new(announced: CancellationToken) -> Self {
        Self { announced, refusing: CancellationToken::new() }
    }

    /// Waits until a connection that is idle from now on is to be closed. One that has more
    /// requests behind its present one is not idle.
    pub(crate) async fn last_call(&self) {
        self.refusing.cancelled().await;
        sleep(LAST_CALL).await;
    }

    /// Goes through the stages after the first, until the last connection has been `served`.
    /// Balancers have `delay` to notice that the front is not ready.
    pub(crate) async fn run(&self, delay: Duration, served: impl Future<Output = ()>) {
        let stages = async {
            sleep(delay).await;
            self.refusing.cancel();
            sleep(LAST_CALL + FINISHING_TIME).await;
            tracing::warn!("stopping with requests under way");
        };
        tokio::select! {
            () = stages => {}
            () = served => {}
        }
    }
}
