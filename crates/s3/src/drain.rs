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
    /// The front has freed its ports.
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

    /// Waits until a connection is to be cut. The download of a saved version never is, however long it pauses:
    /// an encoder would take it for a short film. A request that follows one has its own time to finish.
    pub(crate) async fn overdue(&self, is_download: impl Fn() -> bool) {
        self.last_call().await;
        loop {
            let was_download = is_download();
            sleep(FINISHING_TIME).await;
            if !was_download && !is_download() {
                break;
            }
        }
        tracing::warn!("stopping with a request under way");
    }

    /// Goes through the stages after the first, until the last connection has been `served`.
    /// Balancers have `delay` to notice that the front is not ready.
    pub(crate) async fn run(&self, delay: Duration, served: impl Future<Output = ()>) {
        let refuse = async {
            sleep(delay).await;
            self.refusing.cancel();
        };
        tokio::join!(served, refuse);
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_download_outlasts_the_finishing_time() {
        let drain = Drain::new(CancellationToken::new());
        drain.refusing.cancel();
        let began = Instant::now();
        drain.overdue(|| false).await;
        assert_eq!(began.elapsed(), LAST_CALL + FINISHING_TIME);
        drain.overdue(|| began.elapsed() < Duration::from_hours(1)).await;
        assert!((3612..=3624).contains(&began.elapsed().as_secs()));
    }
}
