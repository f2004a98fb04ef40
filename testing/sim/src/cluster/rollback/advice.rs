//! The two problems that a rollback may rightly leave, and for which the operator does what the status
//! says. Each is mended only after the faults that explain it. Any other must end by itself.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use keelhaul_catalog::transport::recovery::Visit;
use keelhaul_catalog::transport::remote::protocol;
use keelhaul_keeper::status::Report;
use keelhaul_mux::tls::Dialect;
use keelhaul_mux::{Budget, Dialer};
use keelhaul_node::{Pem, Role};

use super::Rollbacks;
use crate::cluster::lost_notes::awaited_notes;

/// What has happened in the present rollback.
#[derive(Clone, Default)]
pub(super) struct Causes {
    /// The latest disks were put back, stopped too, and were salvaged. They have the unconfirmed puts of
    /// this time, whose chunks the copy may have collected while it served.
    pub(super) forked: Option<Range<Duration>>,
    /// A storage node that was added, and at once cut off from the members. It may be listed with no note.
    pub(super) newcomer: Option<&'static str>,
    /// A shard that was added, and the storage nodes that were at once cut off from it. So may those.
    pub(super) new_shard: Option<(u32, Vec<&'static str>)>,
    /// The storage nodes that have lost their disks.
    pub(super) emptied: Vec<&'static str>,
    /// Those that are on copies from when this rollback began, which may be before a new shard's first note.
    pub(super) gone_back: Vec<&'static str>,
}

impl Rollbacks<'_> {
    pub(super) async fn follow_advice(&self, status: &Report) {
        let Causes { forked, newcomer, new_shard, emptied, gone_back } =
            self.causes.borrow().clone();
        if let Some(time) = forked.filter(|_| !self.is_beyond_repair.get()) {
            for lost in &status.lost_objects {
                self.facts.delete_lost(&self.operator.client(), lost, &time).await;
            }
        }
        for (shard, awaited) in status.problems.iter().filter_map(|it| awaited_notes(it)) {
            let unmet = new_shard.iter().filter(|it| it.0 == shard).flat_map(|it| &it.1);
            let unmet = Vec::from_iter(unmet.chain(&newcomer).copied());
            let without_notes = BTreeSet::from_iter(emptied.iter().chain(&unmet).copied());
            if !emptied.is_empty() && !unmet.is_empty() && awaited == without_notes {
                self.operator.open_without(shard, &emptied).await;
            } else if new_shard.as_ref().is_some_and(|it| it.0 == shard)
                && awaited.iter().all(|it| gone_back.contains(it))
            {
                let mut without = Vec::new();
                for node in awaited {
                    without.extend(self.lacks_note(node, shard).await.then_some(node));
                }
                self.operator.open_without(shard, &without).await;
            }
        }
    }

    /// Whether a storage node itself says that it has no note of the shard's present members.
    async fn lacks_note(&self, node: &str, shard: u32) -> bool {
        let tls =
            Pem::load(&self.world.keeper_node()).and_then(|it| it.client_tls(Dialect::Recovery));
        let (tls, budget) = (tls.expect("a keeper's credentials"), Budget::new(64 << 20));
        let dialer = Dialer { tls, budget, config: protocol::transport() };
        let machine = self.world.machines().into_iter().find(|it| it.name == node);
        let address = machine.expect("it has gone back").address().to_string();
        let visit = Visit::begin(&dialer, Role::Storage, &address, &Default::default()).await;
        let members = self.world.roster.borrow().shards[shard as usize].clone();
        visit.is_ok_and(|visit| {
            let mut authors = visit.account.notes.iter().flat_map(|it| &it.author);
            !authors
                .any(|it| it.shard == shard && it.members.values().any(|it| members.contains(it)))
        })
    }
}
