//! Whether this process could start again from its files as they are now.
//!
//! Health is leave to restart a node, and a running node needs none of those files.

use std::thread;
use std::time::Duration;

use parking_lot::Mutex;

/// Shorter shows a broken file sooner, and costs idle CPU.
const EVERY: Duration = Duration::from_secs(5);
/// Files are replaced one by one, so a failure counts only if it is still there after this long.
const AGAIN_AFTER: Duration = Duration::from_secs(1);

static OBSTACLE: Mutex<Option<String>> = Mutex::new(None);

/// Repeats `check` on a thread of its own, for as long as the process runs.
pub fn keep_checking(check: impl Fn() -> Result<(), String> + Send + 'static) {
    let repeat = move || {
        let mut has_failed = false;
        loop {
            thread::sleep(if has_failed { AGAIN_AFTER } else { EVERY });
            let failure = check().err();
            let had_failed = std::mem::replace(&mut has_failed, failure.is_some());
            // It travels in messages of a limited size.
            let describe = |why| format!("it could not start again: {why:.500}");
            let obstacle = failure.filter(|_| had_failed).map(describe);
            let earlier = std::mem::replace(&mut *OBSTACLE.lock(), obstacle.clone());
            if let Some(obstacle) = obstacle.filter(|it| earlier.as_ref() != Some(it)) {
                tracing::warn!("{obstacle}");
            }
        }
    };
    if let Err(error) = thread::Builder::new().name("next-start".into()).spawn(repeat) {
        tracing::warn!(%error, "this node's files will not be checked while it runs");
    }
}

/// For people: why the next start would fail, if it would.
pub fn obstacle() -> Option<String> {
    OBSTACLE.lock().clone()
}
