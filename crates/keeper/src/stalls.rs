//! The members that repair keeps failing to fill, although they answer: they have no room, or cannot
//! reach the nodes that they are to copy from.

use std::collections::BTreeMap;
use std::time::Duration;

use keelhaul_model::{GroupId, NodeId};
use parking_lot::Mutex;
use tokio::time::Instant;

/// A failure that no other has followed for this long is forgotten. It allows for a repair that waits
/// for its turn, and then for each of its sources.
const MEMORY: Duration = Duration::from_secs(120);

/// When the first and the last of an unbroken run of failures came.
#[derive(Default)]
pub(crate) struct Stalls(Mutex<BTreeMap<(GroupId, NodeId), (Instant, Instant)>>);

impl Stalls {
    pub(crate) fn note_failure(&self, group: GroupId, member: NodeId) {
        let now = Instant::now();
        self.0.lock().entry((group, member)).or_insert((now, now)).1 = now;
    }

    pub(crate) fn note_progress(&self, group: GroupId, member: NodeId) {
        self.0.lock().remove(&(group, member));
    }

    /// Those that have failed for the `time` that their node is given. It forgets the members that do not `still_lack` chunks.
    pub(crate) fn lasting(
        &self,
        time: impl Fn(NodeId) -> Duration,
        still_lack: impl Fn(GroupId, NodeId) -> bool,
    ) -> Vec<(GroupId, NodeId)> {
        let mut stalls = self.0.lock();
        stalls
            .retain(|&(group, node), (_, last)| last.elapsed() < MEMORY && still_lack(group, node));
        let lasting =
            stalls.iter().filter(|((_, node), (first, last))| *last - *first >= time(*node));
        lasting.map(|(key, _)| *key).collect()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }
}
