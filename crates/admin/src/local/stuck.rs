//! Notices that a cluster which is starting will not serve without an operator.

use std::time::Instant;

use keelhaul_catalog::transport::{Remote, ShardSet};
use keelhaul_keeper::status::Report;
use keelhaul_mux::tls::Dialect;
use keelhaul_node::{Pem, Role, config};
use keelhaul_shard::member::Waiting;
use tokio::time::timeout;

use super::Cluster;
use crate::deploy;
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
    /// Fails if the root is stopped, has lost its disks, or waits only for storage nodes that do not run or have
    /// no note. `waits_since` is kept between calls, and says since when nothing else has held it up.
    pub(super) fn check_root(&self, waits_since: &mut Option<Instant>) -> Result<(), Stuck> {
        let status = async {
            let status = self.client().ok()?.admin_status().await.ok()?;
            serde_json::from_str::<Report>(&status).ok()
        };
        if ask(self.has_root_lost_its_disks()) == Some(true) {
            let since = *waits_since.get_or_insert_with(Instant::now);
            let advice = "Put the disks back, or run `keelhaul recover`";
            let problem = format!("shard 0 cannot serve: {}. {advice}", Waiting::Operator);
            return if since.elapsed() > 2 * ANSWER_TIMEOUT { Err(Stuck(problem)) } else { Ok(()) };
        }
        let Some(report) = ask(status) else { return Ok(()) };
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

    /// It asks the members, since no gateway listens until the root has served.
    async fn has_root_lost_its_disks(&self) -> Option<bool> {
        let keeper = deploy::config_path(&self.dir, &self.topology.of(Role::Keeper).next()?.name);
        let keelhaul_keeper::Config { node, catalog, .. } = config::load(&keeper, &[]).ok()?;
        let tls = Pem::load(&node).ok()?.client_tls(Dialect::Node(node.generation)).ok()?;
        let members = Remote::new(catalog.endpoints, &tls).root().members().await;
        let reason = Waiting::Operator.to_string();
        Some(members.iter().all(|it| it.state.as_ref().is_err_and(|it| it.contains(&reason))))
    }
}

/// On a thread of its own, since the caller's may be a runtime's.
fn ask<T: Send>(question: impl Future<Output = Option<T>> + Send) -> Option<T> {
    let wait = || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().ok()?;
        runtime.block_on(async { timeout(ANSWER_TIMEOUT, question).await }).ok()?
    };
    std::thread::scope(|scope| scope.spawn(wait).join()).ok()?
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
