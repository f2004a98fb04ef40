//! Notices that a cluster which is starting will not serve without an operator.

use keelhaul_keeper::status::Report;
use tokio::time::timeout;

use super::Cluster;
use crate::timers::ANSWER_TIMEOUT;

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
    /// Fails if the root is stopped, or waits only for storage nodes that do not run.
    pub(super) fn check_root(&self) -> Result<(), Stuck> {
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
        let running =
            Vec::from_iter(self.units.iter().map(|it| it.name.clone()).chain(self.removed()));
        let is_stuck = |problem: &String| {
            problem.starts_with("shard 0 has gone back")
                || problem.starts_with("shard 0 waits for the notes")
                    && !problem.split([' ', ',']).any(|word| running.iter().any(|it| it == word))
        };
        report.problems.into_iter().find(is_stuck).map_or(Ok(()), |problem| Err(Stuck(problem)))
    }
}
