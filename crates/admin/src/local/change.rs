//! Growing and shrinking a local cluster.
//!
//! Each change is an edit of the topology file, and then [`Cluster::apply`], which makes the
//! cluster match that file from any state. So a command that was cut short can be run again.
//! Commands take turns, since each judges what is safe from a cluster that no other is changing.

use std::fs::{self, File};
use std::path::Path;

use anyhow::{Context, ensure};
use keelhaul_client::{Client, Config, ErrorKind};
use keelhaul_model::ShardId;
use keelhaul_model::cluster::policy_change::Change;
use keelhaul_node::{Role, Shutdown, files};
use rustix::process::Signal;

use super::{Cluster, TOPOLOGY, Unit, lock, plan, ports, stop};
use crate::change::{self, Applied, Losses};
use crate::deploy::{self, Node, Shards, Topology};
use crate::note;

/// What can be added.
#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Part {
    /// One more gateway.
    Gateway,
    /// One more storage node.
    Storage,
    /// One more keeper.
    Keeper,
    /// One more S3 front.
    S3,
    /// A catalog shard, with as many members as the root shard has
    Shard,
}

/// The file whose lock a command holds for the whole of its change.
const TURN: &str = "change.lock";

/// Waits until no other command is changing the cluster in `dir`. None will until the file is dropped.
pub(crate) fn take_turn(dir: &Path) -> anyhow::Result<File> {
    let turn = File::create(dir.join(TURN)).context(TURN)?;
    if turn.try_lock().is_err() {
        note!("waiting: another command is changing this cluster");
        turn.lock().context(TURN)?;
    }
    Ok(turn)
}

impl Cluster {
    /// Does `work` to the cluster in `dir`, once no other command is changing it.
    pub async fn change(
        dir: &Path,
        work: impl AsyncFnOnce(&mut Self) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let _turn = take_turn(&Self::open(dir)?.dir)?;
        work(&mut Self::open(dir)?).await
    }

    /// Adds `count` new parts to the topology, and gives their nodes' names.
    pub fn add(&mut self, part: Part, count: usize) -> anyhow::Result<Vec<String>> {
        self.edit(|dir, topology| {
            let known = topology.nodes.len();
            for _ in 0..count {
                topology.nodes.extend(match part {
                    Part::Gateway => vec![next_node(dir, topology, Role::Gateway)],
                    Part::Storage => vec![plan::in_smallest_zone(
                        topology,
                        next_node(dir, topology, Role::Storage),
                    )],
                    Part::Keeper => vec![next_node(dir, topology, Role::Keeper)],
                    Part::S3 => vec![next_node(dir, topology, Role::S3)],
                    Part::Shard => {
                        let shards = topology.shards();
                        plan::members(ShardId(shards.len() as u32), shards[&ShardId(0)].len())
                            .collect()
                    }
                });
            }
            let serves_s3 = topology.nodes.iter().any(|node| node.s3_port.is_some());
            let added = &mut topology.nodes[known..];
            if serves_s3 {
                plan::add_s3_ports(dir, added)?;
            }
            let ports = ports::claim_more(dir, added.len())?;
            for (node, port) in added.iter_mut().zip(ports) {
                node.port = port;
                Unit::prepare_home(dir, node)?;
            }
            Ok(added.iter().map(|node| node.name.clone()).collect())
        })
    }

    /// Adds two members with empty disks to `shard-N`, which has three, and gives their names.
    pub fn grow(&mut self, name: &str) -> anyhow::Result<Vec<String>> {
        self.edit(|dir, topology| {
            let members = topology.of(Role::Catalog).filter(|node| is_part_of(node, name));
            let shards = Vec::from_iter(members.map(|node| node.shard.unwrap_or_default()));
            ensure!(
                shards.len() == 3,
                "there is no {name:?} of three members; name one as `shard-N`"
            );
            let mut added = Vec::from_iter(plan::members(shards[0], 5).skip(shards.len()));
            for (node, port) in added.iter_mut().zip(ports::claim_more(dir, 2)?) {
                node.port = port;
                Unit::clear_home(dir, node)?;
            }
            let names = added.iter().map(|node| node.name.clone()).collect();
            topology.nodes.extend(added);
            Ok(names)
        })
    }

    /// Leaves a node, or `shard-N`, with no work and no data.
    /// With `give_up`, a storage node that is dead goes even if objects are lost with it.
    pub async fn drain(&mut self, name: &str, give_up: bool) -> anyhow::Result<Applied> {
        let before = self.topology.clone();
        self.edit(|_, topology| {
            let mut nodes =
                topology.nodes.iter_mut().filter(|node| is_part_of(node, name)).peekable();
            ensure!(nodes.peek().is_some(), "there is no node or shard {name:?}");
            for node in nodes {
                ensure!(
                    !give_up || node.role == Role::Storage,
                    "only a storage node can be given up"
                );
                node.drain = true;
            }
            Ok(())
        })?;
        let given_up = give_up.then(|| name.to_owned());
        let applied = self.apply(true, Losses::giving_up(given_up.as_slice())).await;
        let kind = |error: &anyhow::Error| error.downcast_ref().map(keelhaul_client::Error::kind);
        if applied.as_ref().is_err_and(|error| kind(error) == Some(ErrorKind::Invalid)) {
            // Left in the topology, it would have every later change refused too.
            self.edit(|_, topology| {
                *topology = before;
                Ok(())
            })?;
        }
        applied
    }

    /// Drains a node or a shard, stops it, and deletes its folder.
    pub async fn remove(&mut self, name: &str, give_up: bool) -> anyhow::Result<()> {
        let drained = self.drain(name, give_up).await?;
        let leaving =
            || self.topology.nodes.iter().zip(&self.units).filter(|(n, _)| is_part_of(n, name));
        let folders: Vec<_> =
            leaving().map(|(node, _)| deploy::node_dir(&self.dir, &node.name)).collect();
        let is_gateway = leaving().any(|(node, _)| node.role == Role::Gateway);
        let has_data =
            leaving().any(|(node, _)| matches!(node.role, Role::Storage | Role::Catalog));
        // Locked, so that a supervisor cannot start them again before the topology has lost them.
        self.edit(|dir, topology| {
            let units = Unit::all(dir, topology);
            let leaving = topology.nodes.iter().zip(&units).filter(|(n, _)| is_part_of(n, name));
            ensure!(
                leaving.clone().all(|(node, _)| node.drain),
                "{name} is kept, since the topology no longer drains it"
            );
            stop(&leaving.map(|(_, unit)| &unit.pid).collect::<Vec<_>>(), Signal::TERM)?;
            topology.nodes.retain(|node| !is_part_of(node, name));
            Ok(())
        })?;
        if has_data {
            // Only now that they have stopped can no later roster give them anything.
            let report = change::report(&self.client()?).await;
            report
                .and_then(|report| drained.expect_in_force(&report))
                .with_context(|| format!("{name} has been stopped, and its data is kept"))?;
        }
        for folder in folders {
            // Its disk may well be the reason for its removal.
            if let Err(error) = fs::remove_dir_all(&folder) {
                note!(
                    "warning: {} is not needed, and cannot be deleted: {error}",
                    folder.display()
                );
            }
        }
        if is_gateway {
            self.client()?.admin_policy(Some(Change::ForgetGateway(name.to_owned()))).await?;
        }
        self.apply(true, if give_up { Losses::GivenUp(&[]) } else { Losses::None }).await.map(drop)
    }

    /// Gives a catalog member a new address and an empty disk, as a new machine would have.
    pub fn replace(&mut self, name: &str) -> anyhow::Result<()> {
        self.edit(|dir, topology| {
            let units = Unit::all(dir, topology);
            let at = units.iter().position(|unit| unit.name == name && unit.role == Role::Catalog);
            let at = at.with_context(|| format!("there is no catalog member {name:?}"))?;
            let old = &units[at];
            let others = units.iter().filter(|it| it.shard == old.shard && it.name != name);
            let majority = others.clone().count() / 2 + 1;
            // If the old member led, they are electing another just now.
            let is_served = || others.clone().filter(|it| it.is_ready()).count() >= majority;
            ensure!(
                super::wait(2 * crate::timers::ANSWER_TIMEOUT, is_served),
                "{majority} other members of its shard must serve, to fill the new member"
            );
            stop(&[&old.pid], Signal::TERM)?;
            old.make_new()?;
            topology.nodes[at].port = ports::claim_more(dir, 1)?[0];
            Ok(())
        })
    }

    /// Starts the nodes that have never run, and has the cluster take up the topology's roster.
    pub async fn apply(&mut self, wait: bool, losses: Losses<'_>) -> anyhow::Result<Applied> {
        self.edit(|_, _| Ok(()))?;
        let new: Vec<_> = self.units.iter().filter(|unit| !unit.has_run()).collect();
        new.iter().try_for_each(|unit| self.spawn(unit).map(drop))?;
        self.await_ready(new, &Shutdown::new())?;
        let client = self.client()?;
        let applied = change::apply(&client, &self.dir, losses).await?;
        if wait {
            let is_whole = change::await_settled(&client, &applied).await?;
            if is_whole || matches!(losses, Losses::GivenUp(_)) {
                self.release_removed()?;
            }
        }
        Ok(applied)
    }

    /// Stops and starts every node in turn.
    pub async fn restart(&self, from: Option<&str>) -> anyhow::Result<()> {
        let restart = |nodes: &[&Node]| {
            let units =
                self.units.iter().filter(|it| nodes.iter().any(|node| node.name == it.name));
            self.hand_over(&Vec::from_iter(units.clone()))?;
            units.into_iter().try_for_each(|unit| self.start(&unit.name))
        };
        // An earlier run may have been cut short between a stop and a start.
        from.map(|name| self.start(name)).transpose()?;
        change::restart_in_turn(&self.client()?, &self.topology, from, restart).await
    }

    pub(super) fn client(&self) -> anyhow::Result<Client> {
        let config = Config::load(self.dir.join("client.toml"))?;
        Ok(Client::new(Config { for_operator: true, ..config })?)
    }

    /// Changes the topology file, and then all that is generated from it.
    fn edit<T>(
        &mut self,
        edit: impl FnOnce(&Path, &mut Topology) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let _lock = lock(&self.dir)?;
        let mut topology = Self::open(&self.dir)?.topology;
        ensure!(!topology.single_process, "that folder is for `keelhaul serve`");
        let result = edit(&self.dir, &mut topology)?;
        topology.check()?;
        files::write(&self.dir.join(TOPOLOGY), &toml::to_string(&topology)?)?;
        deploy::generate(&topology, &self.dir, Shards::Kept)?;
        *self = Self::open(&self.dir)?;
        Ok(result)
    }
}

/// A node that has left the topology may still be draining, so a name that has a folder is passed over.
fn next_node(dir: &Path, topology: &Topology, role: Role) -> Node {
    let number = |node: &Node| node.name.strip_prefix(&format!("{role}-"))?.parse::<u32>().ok();
    let mut next = topology.nodes.iter().filter_map(number).max().map_or(0, |last| last + 1);
    while Unit::is_home_used(dir, &format!("{role}-{next}")).unwrap_or(false) {
        next += 1;
    }
    plan::node(format!("{role}-{next}"), role, None)
}

fn is_part_of(node: &Node, name: &str) -> bool {
    match node.role {
        Role::Catalog => name == format!("shard-{}", node.shard.unwrap_or(ShardId(0))),
        _ => name == node.name,
    }
}
