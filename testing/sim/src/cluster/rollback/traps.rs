//! Disasters in which only one safeguard is left, since the others have been destroyed. A history has one.

use std::time::Duration;

use futures::future::join;
use keelhaul_keeper::status::Report;
use keelhaul_node::Role;
use tokio::time::sleep;

use super::old_disks::{copy, put_in};
use super::{Machines, Rollbacks, paths_between};
use crate::cluster::faults::hold_down_during;
use crate::cluster::load::Excuse;
use crate::cluster::machine::Machine;
use crate::cluster::network::network;
use crate::cluster::operator::{Change, Operator, POLL};
use crate::cluster::verdict::{Check, count, require};
use crate::cluster::world::World;
use crate::kernel;

pub(in crate::cluster) async fn spring_trap(world: &World, operator: &Operator<'_>) {
    operator.await_settled().await;
    let it = Rollbacks::new(world, operator).await;
    let trap = async {
        sleep(POLL).await;
        match world.plan.trap {
            0 => it.lose_each_part_of_the_archive().await,
            1 => return it.go_back_beneath_the_gateways().await,
            2 => it.go_back_past_a_new_bucket().await,
            3 => it.recover_beside_a_member_that_lags().await,
            _ => it.recover_a_range_that_two_shards_claim().await,
        }
        it.facts.is_paused.set(true);
        it.facts.check_all(&operator.client(), !it.is_beyond_repair.get()).await;
    };
    tokio::select! {
        () = it.facts.run() => unreachable!("it never ends"),
        () = trap => {}
    }
}

fn wipe(machines: &Machines) {
    put_in(copy(machines).into_iter().map(|(machine, disk)| (machine, disk.emptied())));
}

impl Rollbacks<'_> {
    fn all(&self, role: Role) -> Machines {
        self.world.with_role(Some(role))
    }

    /// Returns once no write is under way.
    async fn write_and_pause(&self) {
        self.facts.write_everywhere().await;
        self.facts.is_paused.set(true);
        sleep(5 * POLL).await;
    }

    /// Only new snapshots keep the archive whole.
    async fn lose_each_part_of_the_archive(&self) {
        count("trap: every storage node went back in turn");
        let copies = copy(&self.all(Role::Storage));
        self.write_and_pause().await;
        for old in copies {
            self.operator.await_settled().await;
            put_in([old]);
        }
        self.operator.await_settled().await;
        wipe(&self.all(Role::Catalog));
        self.recover(None, &[]).await;
    }

    /// Only the gateways' marks show the loss. The readers go on asking them for what they have confirmed.
    async fn go_back_beneath_the_gateways(&self) {
        count("trap: every disk went back");
        let (since, copies) =
            (kernel::now(), copy(&[self.all(Role::Catalog), self.all(Role::Storage)].concat()));
        self.write_and_pause().await;
        self.facts.excuse(since, Excuse::NoEvidence);
        self.give_up_on_chunks();
        put_in(copies);
        self.all(Role::Keeper).iter().for_each(|keeper| keeper.kill());
        sleep(20 * POLL).await;
    }

    /// No witness hears the root, which commits new buckets and then forgets them.
    async fn go_back_past_a_new_bucket(&self) {
        count("trap: the root forgot a bucket");
        let root = self.world.shards().remove(0);
        let (copies, cut) = (copy(&root), paths_between(&root, &self.all(Role::Storage)));
        network().cut(&cut);
        sleep(3 * POLL).await;
        self.facts.is_paused.set(true);
        put_in(copies);
        [Role::Gateway, Role::Keeper].iter().flat_map(|it| self.all(*it)).for_each(|it| it.kill());
        network().mend(&cut);
        if !self.await_service().await {
            self.recover(None, &[]).await;
        }
    }

    /// There is no archive, so only the choice among the members keeps the writes.
    async fn recover_beside_a_member_that_lags(&self) {
        count("trap: a member lagged, and there was no archive");
        let behind = Vec::from_iter(self.world.shards().iter().map(|it| kernel::pick(it)));
        let cut = paths_between(&behind, &self.all(Role::Catalog));
        hold_down_during(&behind, Machine::kill, self.write_and_pause()).await;
        network().cut(&cut);
        self.give_up_on_chunks();
        wipe(&self.all(Role::Storage));
        let generation = || self.world.ledger.borrow().generation;
        let (earlier, recover) = (generation(), self.recover(None, &[]));
        let mend = async {
            while generation() == earlier {
                sleep(POLL / 10).await;
            }
            network().mend(&cut);
        };
        join(recover, mend).await;
    }

    /// A shard is back on disks from before it gave its ranges away, and no archive can bring it forward.
    async fn recover_a_range_that_two_shards_claim(&self) {
        count("trap: two shards claimed a range");
        let (since, copies) = (kernel::now(), copy(&self.world.shards()[1]));
        let change = kernel::pick(&[Change::AddShard, Change::RemoveShard]);
        require!(self.operator.make(change).await, Check::Recovery, "{change:?} does not suit");
        let revision = self.world.roster.borrow().revision;
        let has_moved =
            |it: &Report| it.healthy && it.changes.is_empty() && it.roster_revision == revision;
        self.operator.await_status(Check::Recovery, has_moved).await;
        self.write_and_pause().await;
        put_in(copies);
        let still_served = self.facts.renew(since).await;
        self.facts.excuse(Duration::ZERO, Excuse::GivenUp);
        self.facts.insist_on(&still_served);
        self.give_up_on_chunks();
        wipe(&self.all(Role::Storage));
        self.recover(None, &[]).await;
    }
}
