//! A node that leaves the list during a rollback may take with it the mark of a write that was lost and
//! never confirmed. That mark rightly stops the shard if the node returns, and no other does.

use std::collections::BTreeSet;

use keelhaul_model::note::{HISTORY_KEY, History, Mark, Standing};
use keelhaul_shard::member::Store;
use prost::Message;

use super::world::World;

pub(super) struct LostMark {
    node: usize,
    mark: Mark,
}

impl World {
    /// Call it once the shard serves again.
    pub(super) fn note_lost_marks(&mut self, leavers: BTreeSet<usize>) {
        let leader = self.leader().and_then(|(seat, _)| self.members[seat].process.as_ref());
        let store = leader.expect("the shard serves").member.store();
        let row = store.get(HISTORY_KEY).ok().flatten().expect("it has had a reign");
        let history = History::decode(row).expect("the disk is sound");
        let last_write = store.applied().last_write;
        for node in leavers {
            let marks = self.nodes[node].disk.iter().filter_map(|it| it.note.as_ref()?.mark);
            let lost = marks.filter(|mark| history.lacks(mark, last_write));
            self.lost_marks.extend(lost.map(|mark| LostMark { node, mark }));
        }
    }

    pub(super) fn is_stopped_by_lost_mark(&self, standing: &Standing) -> bool {
        self.lost_marks.iter().any(|LostMark { node, mark: Mark { reign, write, .. } }| {
            let reason =
                format!("lacks write {write} of reign {reign}, which storage node {node} ");
            standing.problem.contains(&reason)
        })
    }
}
