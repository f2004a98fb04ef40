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

/// A download of a saved version may go on until it has not moved for this long, or up to twice as long.
/// An encoder would take one that is cut for a short film.
const STALL_TIME: Duration = Duration::from_secs(60);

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

    /// Waits until a connection is to be cut. `progress` counts its writes, while it has such a download.
    pub(crate) async fn overdue(&self, progress: impl Fn() -> Option<u64>) {
        self.last_call().await;
        sleep(FINISHING_TIME).await;
        while let before @ Some(_) = progress() {
            sleep(STALL_TIME).await;
            if progress() == before {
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
    async fn only_a_download_that_moves_outlasts_the_finishing_time() {
        let drain = Drain::new(CancellationToken::new());
        drain.refusing.cancel();
        let began = Instant::now();
        drain.overdue(|| None).await;
        assert_eq!(began.elapsed(), LAST_CALL + FINISHING_TIME);
        drain.overdue(|| Some((began.elapsed().as_secs() / 50).min(72))).await;
        assert!((3600..=3720).contains(&began.elapsed().as_secs()));
    }
}
