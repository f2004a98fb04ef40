//! Waiting for a scene to come about, by asking again and again.

use std::time::{Duration, Instant};

/// Long enough for a busy machine. It bounds a hang; it is not a speed target.
pub const TIMEOUT: Duration = Duration::from_secs(120);

const FIRST_PAUSE: Duration = Duration::from_millis(10);

/// Polls `condition` until it holds, and panics if it has not within [`TIMEOUT`].
#[track_caller]
pub fn wait_until(what: &str, condition: impl FnMut() -> bool) {
    assert!(comes_true(condition), "gave up waiting until {what}");
}

/// Its pauses grow, since many of its conditions start a process.
pub(crate) fn comes_true(mut condition: impl FnMut() -> bool) -> bool {
    let (deadline, mut pause) = (Instant::now() + TIMEOUT, FIRST_PAUSE);
    while !condition() {
        if Instant::now() > deadline {
            return false;
        }
        std::thread::sleep(pause);
        pause = (pause * 2).min(Duration::from_millis(250));
    }
    true
}

/// As [`wait_until`], for a test whose runtime must go on running its clients meanwhile.
pub async fn eventually(what: &str, condition: impl AsyncFnMut() -> bool) {
    eventually_within(TIMEOUT, what, condition).await;
}

/// As [`eventually`], where the limit is a part of what the test checks.
pub async fn eventually_within(
    limit: Duration,
    what: &str,
    mut condition: impl AsyncFnMut() -> bool,
) {
    repeat(limit, what, async || condition().await.then_some(())).await;
}

/// Repeats `attempt` until it gives something, and panics if it has not within [`TIMEOUT`].
pub async fn eventually_some<T>(what: &str, attempt: impl AsyncFnMut() -> Option<T>) -> T {
    repeat(TIMEOUT, what, attempt).await
}

/// The same waits with a limit of one minute, for suites in which that is a part of what is checked.
pub mod one_minute {
    use std::time::Duration;

    const LIMIT: Duration = Duration::from_secs(60);

    /// Waits until `condition` holds, and panics if it has not within a minute.
    pub async fn eventually(what: &str, condition: impl AsyncFnMut() -> bool) {
        super::eventually_within(LIMIT, what, condition).await;
    }

    /// Repeats `attempt` until it gives something, and panics if it has not within a minute.
    pub async fn eventually_some<T>(what: &str, attempt: impl AsyncFnMut() -> Option<T>) -> T {
        super::repeat(LIMIT, what, attempt).await
    }
}

async fn repeat<T>(limit: Duration, what: &str, mut attempt: impl AsyncFnMut() -> Option<T>) -> T {
    let poll = async {
        loop {
            if let Some(found) = attempt().await {
                return found;
            }
            tokio::time::sleep(FIRST_PAUSE).await;
        }
    };
    let found = tokio::time::timeout(limit, poll).await;
    found.unwrap_or_else(|_| panic!("gave up waiting until {what}"))
}
