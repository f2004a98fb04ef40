//! What a leader tells keepers and operators of its proof.

use std::collections::BTreeSet;

use keelhaul_catalog::transport::Proof;
use keelhaul_model::note::{self, Standing};

use super::links::Link;
use super::{Phase, Prover};

impl Prover {
    pub(crate) fn standing(&self) -> Standing {
        let is_asking = matches!(self.phase, Phase::Asking(_));
        let listed = self.lists().chain(self.next_list().filter(|_| !is_asking));
        let silent = listed.flat_map(|list| &list.nodes).filter(|node| match self.phase {
            Phase::Asking(_) => !self.is_heard(node),
            Phase::Stopped => false,
            _ => !self.links.is(node, |link| Link::is_up(link) && link.noted > 0),
        });
        let silent = Vec::from_iter(BTreeSet::from_iter(silent.map(|node| node.name.clone())));
        let (shard, names) = (self.settings.shard, silent.join(", "));
        let is_settled = !self.has_changed && self.applied.position.index >= self.last_change;
        let (phase, problem) = match &self.history.stop {
            Some(note::Stop { reason, .. }) if is_settled || self.is_scouting => {
                (note::Phase::Stopped, format!("shard {shard} has gone back in time: {reason}"))
            }
            _ if is_asking && !silent.is_empty() => (
                note::Phase::Opening,
                format!("shard {shard} waits for the notes of storage nodes {names}"),
            ),
            _ if !self.is_open() => (note::Phase::Opening, format!("shard {shard} is opening")),
            _ if self.history.witnesses.is_none() => (
                note::Phase::Open,
                format!("shard {shard} waits for a keeper to give it storage nodes for its notes"),
            ),
            _ if !self.admits(Proof::Usual, true) => (
                note::Phase::Open,
                format!(
                    "shard {shard} can confirm no write, since storage nodes {names} take no notes"
                ),
            ),
            _ => (note::Phase::Open, String::new()),
        };
        Standing {
            phase: phase.into(),
            problem,
            witnesses: self.history.witnesses.clone(),
            is_changing: !is_settled || self.lists().count() > 1 || self.next_list().is_some(),
            silent,
            needed: self.links.nodes(),
            is_inherited: self.is_inherited(),
            // Only the driver knows these two.
            broken_links: Vec::new(),
            creation: 0,
            confirmed: self.confirmed_mark(),
            book: self.history.book,
            unarchived: self.history.unarchived,
            archived: self.confirmed_mark().map(|_| self.backlog.archived(&self.applied).mark),
            depends_on: self.history.depends_on.filter(|_| is_settled),
            doubts: self.history.doubts.clone(),
        }
    }
}
