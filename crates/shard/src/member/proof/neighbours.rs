//! A leader's notes on its *neighbours*, which are members of other shards.
//!
//! They are the only evidence left if the storage nodes go back together with the shard. But an outage
//! of one shard must stop no other, so no write waits for them, and an opening waits only briefly.

use std::time::Instant;

use keelhaul_model::note::{Mark, Note};

use super::{Backlog, Prover};
use crate::member::Action;

impl Prover {
    /// Of its last confirmed write. There is none until its reign is confirmed.
    pub(super) fn confirmed_mark(&self) -> Option<Mark> {
        let mark = self.mark().filter(|_| self.confirmed >= self.last_change)?;
        Some(self.history.written(Mark { write: mark.write.min(self.confirmed), ..mark }))
    }

    pub(super) fn has_tried_neighbours(&self) -> bool {
        let mut all = self.history.neighbours.iter().flat_map(|list| &list.nodes);
        all.all(|node| self.neighbours.is(node, |link| link.was_tried))
    }

    /// Nothing counts on any one list of them, so a change takes a single step.
    pub(super) fn change_neighbours<C>(&mut self, now: Instant, actions: &mut Vec<Action<C>>) {
        let Some(next) = &self.order.neighbours else { return };
        let is_new = match &self.history.neighbours {
            Some(present) => next.epoch >= present.epoch && next.nodes != present.nodes,
            None => !next.nodes.is_empty(),
        };
        if is_new && self.history.witnesses.is_some() {
            (self.history.neighbours, self.has_changed) = (self.order.neighbours.take(), true);
            self.follow_lists(now, actions);
        }
    }

    /// They are told only of confirmed writes, so they stop no shard that has kept its promises.
    pub(super) fn tell_neighbours<C>(&mut self, now: Instant, actions: &mut Vec<Action<C>>) {
        self.neighbours.ask(None, now, actions);
        if let mark @ Some(_) = self.confirmed_mark() {
            let notes = (self.confirmed, self.confirmed, || Note { mark, ..Note::default() });
            self.neighbours.send(std::iter::empty(), notes, &Backlog::default(), now, actions);
        }
    }
}
