//! Notices that a cluster which is starting will not serve without an operator.

use std::time::Instant;

use keelhaul_keeper::status::Report;
use tokio::time::timeout;

use super::Cluster;
use crate::timers::{ANSWER_TIMEOUT, PROCESS_TIMEOUT};

/// What the root shard has said of itself.
#[derive(Debug)]
pub(super) struct Stuck(String);

impl std::fmt::Display for Stuck {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}. The nodes are left running", self.0)
    }
}

impl std::error::Error for Stuck {}

impl Cluster {
    /// Fails if the root is stopped, or waits only for storage nodes that do not run or have no note.
    /// `waits_since` is kept between calls, and says since when all of those could have answered.
    pub(super) fn check_root(&self, waits_since: &mut Option<Instant>) -> Result<(), Stuck> {
        let ask = || {
            let runtime =
                tokio::runtime::Builder::new_current_thread().enable_all().build().ok()?;
            let status = async {
                timeout(ANSWER_TIMEOUT, self.client().ok()?.admin_status()).await.ok()?.ok()
            };
            serde_json::from_str::<Report>(&runtime.block_on(status)?).ok()
        };
        // The caller's thread may be a runtime's.
        let Ok(Some(report)) = std::thread::scope(|scope| scope.spawn(ask).join()) else {
            return Ok(());
        };
        let find = |start: &str| report.problems.iter().find(|it| it.starts_with(start));
        if let Some(problem) = find("shard 0 has gone back") {
            return Err(Stuck(problem.clone()));
        }
        let since = waits_since.take().unwrap_or_else(Instant::now);
        let Some(problem) = find("shard 0 waits for the notes") else { return Ok(()) };
        let is_named = |name: &String| mentions(problem, name);
        let named = Vec::from_iter(self.units.iter().filter(|it| is_named(&it.name)));
        if named.iter().any(|it| it.is_opening()) || self.removed().iter().any(is_named) {
            return Ok(());
        }
        *waits_since = Some(since);
        if named.is_empty() || since.elapsed() > PROCESS_TIMEOUT / 2 {
            return Err(Stuck(problem.clone()));
        }
        Ok(())
    }
}

/// Whether `name` is a word of `text`, at the end of a sentence too.
fn mentions(text: &str, name: &str) -> bool {
    text.split([' ', ',']).any(|word| word == name || word.strip_suffix('.') == Some(name))
}

#[test]
fn the_last_node_that_a_shard_waits_for_is_named_too() {
    let problem = "shard 0 waits for the notes of storage nodes storage-10, storage-2. It serves";
    let named = ["storage-1", "storage-10", "storage-2"].map(|it| mentions(problem, it));
    assert_eq!(named, [false, true, true]);
}
