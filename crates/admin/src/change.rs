//! Changing a running cluster, through a gateway: what `admin` and `cluster` commands share.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, bail, ensure};
use keelhaul_client::Client;
use keelhaul_keeper::Roster;
use keelhaul_keeper::status::{AdviceKind, NodeReport, Report};
use keelhaul_model::cluster::ShareDomains;
use keelhaul_model::cluster::policy_change::Change;
use keelhaul_node::{Role, files, http};

use crate::deploy::{self, Node, Topology};
use crate::ledger::Ledger;
use crate::note;
use crate::timers::{ANSWER_TIMEOUT, PROCESS_TIMEOUT, REFRESH};

/// Which missing objects a change may end with.
#[derive(Clone, Copy)]
pub enum Losses<'a> {
    /// None. An earlier attempt at the same change may be what lost them.
    None,
    /// Those that were known before, since it only adds nodes.
    Known,
    /// Those that go with the storage nodes of these names, which the operator has given up. They
    /// must be all that were left out, and cost no more than a failed change has said.
    GivenUp(&'a [String]),
}

impl<'a> Losses<'a> {
    /// What `--give-up` with these `names` allows.
    pub fn giving_up(names: &'a [String]) -> Self {
        if names.is_empty() { Self::None } else { Self::GivenUp(names) }
    }
}

/// The file, beside the roster, with the number of missing chunks that the last change failed for.
const TOLD: &str = "reported-loss";

/// The file with the names that have been given up since a change last ended with nothing missing.
const GIVEN_UP: &str = "given-up";

/// How many reports in a row may fail to come, each within the client's timeout, before a command
/// stops waiting. More would only delay the news that the cluster is down.
const MAX_MISSED_REPORTS: u32 = 10;

/// A restart stops one in so many of a role's machines at once, rounded up. With more at once it ends sooner,
/// and fewer coded groups have all their members meanwhile: here over half do.
const RESTART_STEPS: usize = 16;

/// A roster that the cluster has taken up, and may still be carrying out.
pub struct Applied {
    revision: u64,
    /// So many chunks may be lost or unreachable at the end.
    may_miss: u64,
    gives_up: bool,
    /// All that `--give-up` has named.
    named: Vec<String>,
    /// The names of the members that it has moved, by their new addresses.
    new_members: BTreeMap<String, String>,
    dir: PathBuf,
}

/// Gives the cluster the roster that was generated into `dir`.
pub async fn apply(client: &Client, dir: &Path, losses: Losses<'_>) -> anyhow::Result<Applied> {
    let roster = deploy::roster(dir)?.context("there is no roster: run `keelhaul generate`")?;
    let cluster_id = files::read(&dir.join("cluster-id"))?;
    let before = report(client).await?;
    if let Some(narrowing) = roster.narrowing_of(&before) {
        confirm(&narrowing)?;
    }
    let mut json = serde_json::to_value(&roster)?;
    let (told, mut gives_up, mut named) = (dir.join(TOLD), false, Vec::new());
    let may_miss = match losses {
        Losses::None => 0,
        Losses::Known => missing(&before),
        Losses::GivenUp(names) => {
            for name in names {
                let is_listed =
                    |node: &NodeReport| node.role == Role::Storage && node.name == *name;
                ensure!(
                    before.nodes.iter().any(is_listed)
                        || before.left_out.contains(name)
                        || deploy::holder(&deploy::node_dir(dir, name))
                            .is_ok_and(|it| it.role == Role::Storage && it.name == *name),
                    "there is no node {name:?} among the storage nodes, and no other can be given up"
                );
            }
            named = names.to_vec();
            let gone = note_gone(dir, names, (&before, &roster))?;
            gives_up = names.is_empty() || !gone.is_empty();
            json[Roster::GIVE_UP] = gone.into();
            let reported = files::read(&told).ok().and_then(|it| it.trim().parse().ok());
            if gives_up { reported.unwrap_or(u64::MAX) } else { 0 }
        }
    };
    client.admin_apply(cluster_id.trim(), &serde_json::to_vec(&json)?).await?;
    Ledger::edit(dir, |ledger| ledger.confirm_addresses(&roster))?;
    let mut new_members = roster.catalog_names;
    let of_old_shards = Vec::from_iter(roster.shards.iter().take(before.shards.len()).flatten());
    new_members.retain(|address, _| {
        of_old_shards.contains(&address) && before.nodes.iter().all(|node| node.address != *address)
    });
    Ok(Applied {
        revision: roster.revision,
        may_miss,
        gives_up,
        named,
        new_members,
        dir: dir.to_owned(),
    })
}

/// Those of `names` whose disks the cluster lacks, or is to do without. No other can account for a loss.
fn note_gone(
    dir: &Path,
    names: &[String],
    (report, roster): (&Report, &Roster),
) -> anyhow::Result<Vec<String>> {
    let stays = |node: &NodeReport| {
        node.up
            && roster
                .storage
                .get(&node.name)
                .is_some_and(|it| !it.drain && it.address == node.address)
    };
    let earlier = files::read(&dir.join(GIVEN_UP)).unwrap_or_default();
    let is_gone = |name: &&String| {
        report.left_out.contains(name)
            || earlier.lines().any(|it| it == *name)
            || !report.nodes.iter().any(|node| node.name == **name && stays(node))
    };
    let gone = Vec::from_iter(names.iter().filter(is_gone).cloned());
    let all = BTreeSet::from_iter(earlier.lines().chain(gone.iter().map(String::as_str)));
    files::write(&dir.join(GIVEN_UP), &Vec::from_iter(all).join("\n"))?;
    Ok(gone)
}

fn missing(report: &Report) -> u64 {
    report.lost_chunks + report.unreachable_chunks
}

/// Gives a warning, and at a terminal asks whether to go on. A script goes on.
fn confirm(warning: &str) -> anyhow::Result<()> {
    note!("warning: {warning}");
    ensure!(
        crate::ask("Go on?")? != Some(false),
        "the cluster is unchanged, but its topology file has the change: undo it there"
    );
    Ok(())
}

/// Lets pieces share failure domains, after telling the operator the gain and the price. At a terminal it
/// asks first, and a script must have `agreed`.
pub async fn share_domains(client: &Client, agreed: bool) -> anyhow::Result<()> {
    let report = report(client).await?;
    if report.pieces_share_domains {
        note!(
            "keelhaul: pieces share domains already, and large uploads are kept as {}",
            report.scheme
        );
        return Ok(());
    }
    match report.advice.iter().find(|it| it.kind == AdviceKind::ShareDomains) {
        Some(offer) => note!("{}.", offer.message),
        None => note!(
            "Large uploads would stay {} for now. With other nodes, or while repair has nowhere else to go, \
             a failure domain could hold one piece of a chunk fewer than its parity.",
            report.scheme
        ),
    }
    ensure!(
        agreed || crate::ask("This cannot be undone. Go on?")? == Some(true),
        "the cluster is unchanged. To change it, which cannot be undone, add --yes"
    );
    client.admin_policy(Some(Change::ShareDomains(ShareDomains {}))).await?;
    Ok(())
}

pub(crate) async fn report(client: &Client) -> anyhow::Result<Report> {
    serde_json::from_str(&client.admin_status().await?).context("a bad report")
}

/// Waits until all the moves that a roster calls for have ended, and every shard serves its keys
/// at the addresses that it gives. Only then may an operator wipe what the roster has left out.
///
/// A node may have answered with an empty disk or an old copy, so it also waits for the audit. It
/// fails if objects are then missing that may not be, and otherwise says whether none is.
pub async fn await_settled(client: &Client, applied: &Applied) -> anyhow::Result<bool> {
    let remaining = |report: &Report| {
        if report.roster_revision < applied.revision {
            return vec!["no keeper that answers has the roster".to_owned()];
        } else if report.roster_revision > applied.revision || !report.obstacles.is_empty() {
            return Vec::new();
        }
        let idle = report.shards.iter().filter(|shard| !shard.serves);
        let idle = idle.map(|it| {
            let start = format!("shard {} ", it.shard);
            let advice = report
                .problems
                .iter()
                .find(|it| it.starts_with(&start) && it.contains("`keelhaul "));
            advice.cloned().unwrap_or_else(|| format!("{start}does not serve its keys"))
        });
        let audit = report.audit_is_due.then(|| "the disks are being audited".to_owned());
        let is_sound = |address: &String| {
            report.nodes.iter().any(|it| it.address == *address && it.up && it.problem.is_none())
        };
        let empty = applied.new_members.iter().filter(|(address, _)| !is_sound(address));
        let empty = empty.map(|(address, name)| format!("{name} has yet to catch up at {address}"));
        report.changes.iter().cloned().chain(idle).chain(empty).chain(audit).collect()
    };
    let report = await_nothing(client, remaining).await?;
    applied.expect_in_force(&report)?;
    let (verdict, missing, told) =
        (applied.judge(&report), missing(&report), applied.dir.join(TOLD));
    if verdict.is_err() && missing > 0 {
        if let Err(error) = files::write(&told, &missing.to_string()) {
            note!("warning: {error}");
        }
    } else if missing == 0 || applied.gives_up {
        // If it stays, it costs no more than one needless refusal.
        let _ = std::fs::remove_file(&told);
    }
    verdict?;
    if missing == 0 && applied.dir.join(GIVEN_UP).exists() {
        std::fs::remove_file(applied.dir.join(GIVEN_UP))?;
    }
    if let Some(roster) = deploy::roster(&applied.dir)?.filter(|it| it.revision == applied.revision)
    {
        Ledger::edit(&applied.dir, |ledger| ledger.confirm(&roster))?;
    }
    Ok(missing == 0)
}

impl Applied {
    /// The end of a later roster's moves says nothing of this one's: it may have called them off.
    pub(crate) fn expect_in_force(&self, report: &Report) -> anyhow::Result<()> {
        let (own, other) = (self.revision, report.roster_revision);
        ensure!(
            own == other,
            "keep every disk: this command was for revision {own} of the roster, and revision {other} \
             has taken its place. To wait for that one, run `apply` again"
        );
        Ok(())
    }

    /// Fails unless the change may end as `report` shows.
    fn judge(&self, report: &Report) -> anyhow::Result<()> {
        ensure!(report.obstacles.is_empty(), "keep every disk: {}", report.obstacles.join("; "));
        let (missing @ 1.., may_miss) = (missing(report), self.may_miss) else { return Ok(()) };
        let objects = report.lost_objects.iter().chain(&report.unreachable_objects).take(5);
        let objects = Vec::from_iter(objects.map(|it| format!("{}/{}", it.bucket, it.name)));
        let loss = format!(
            "{missing} chunks cannot be found, of {} and any others that `admin status` lists",
            objects.join(", ")
        );
        let mut others = report.left_out.clone();
        others.retain(|name| !self.named.contains(name));
        others.sort();
        match (self.gives_up, missing > may_miss) {
            (false, true) => bail!(
                "keep every disk: {loss}. Put the disks that storage nodes had before back under their \
                 names, or delete those objects, or name the nodes whose disks are gone with --give-up"
            ),
            (true, true) => bail!(
                "keep every disk: {loss}. That is more than the {may_miss} that were reported before. \
                 To lose them all the same, run this again"
            ),
            (true, false) if !others.is_empty() => bail!(
                "keep every disk: {loss}. They may be on the disks of {}, which were left out and not \
                 given up, or have restarted and may be on old copies. Put their latest disks back under \
                 their names. If there are no others, name them too: `apply --give-up {}`",
                others.join(", "),
                others.join(",")
            ),
            (_, false) => note!("warning: {loss}"),
        }
        Ok(())
    }
}

/// Waits until any one of the topology's failure domains may be stopped. The cluster keeps copies
/// apart only by the domains that it has been told of, so those must be the same.
async fn await_leave_to_stop(client: &Client, topology: &Topology) -> anyhow::Result<Report> {
    let obstacles =
        |it: &Report| if it.may_stop_a_domain { Vec::new() } else { it.problems.clone() };
    let report = await_nothing(client, obstacles).await?;
    ensure!(
        keelhaul_model::level::served().contains(&report.level),
        "this program does not serve at the cluster's level, so nodes cannot be restarted on it in turn. \
         docs/operate/runbooks.md says how to upgrade"
    );
    let known: HashMap<_, _> =
        report.nodes.iter().filter_map(|it| Some((&it.name, it.domain.as_deref()?))).collect();
    for node in topology.of(Role::Storage) {
        let (name, domain) = (&node.name, topology.domain(node));
        ensure!(
            known.get(name).is_none_or(|known| *known == domain),
            "the cluster does not know that {name} is in failure domain {domain:?}; \
             apply the topology first"
        );
    }
    Ok(report)
}

/// Waits until `obstacles` finds none in a report, and meanwhile shows them. Gives that report.
///
/// A report that does not come in time is asked for again. The cluster is slowest to report just
/// when it has most to do.
pub(crate) async fn await_nothing(
    client: &Client,
    obstacles: impl Fn(&Report) -> Vec<String>,
) -> anyhow::Result<Report> {
    let (mut shown, mut missed) = (Vec::new(), 0);
    loop {
        let report = report(client).await;
        missed = if report.is_ok() { 0 } else { missed + 1 };
        let obstacles = match report {
            Ok(report) => match obstacles(&report) {
                obstacles if obstacles.is_empty() => return Ok(report),
                obstacles => obstacles,
            },
            Err(error) if may_pass(&error) && missed < MAX_MISSED_REPORTS => {
                vec![format!("there is no status: {error}")]
            }
            Err(error) => return Err(error.context("gave up waiting, since there is no status")),
        };
        if obstacles != shown {
            note!("waiting: {}", obstacles.join("; "));
            shown = obstacles;
        }
        tokio::time::sleep(REFRESH / 4).await;
    }
}

fn may_pass(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(|error: &keelhaul_client::Error| !error.is_lasting())
}

/// Calls `restart` on all nodes from the one called `from`, some at a time, and waits for leave to
/// stop a domain before each batch and after the last.
pub async fn restart_in_turn(
    client: &Client,
    topology: &Topology,
    from: Option<&str>,
    restart: impl Fn(&[&Node]) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let batches = batches(topology);
    let is_first = |batch: &Vec<&Node>| from.is_none_or(|it| batch.iter().any(|n| n.name == it));
    let first = batches.iter().position(is_first).context("there is no such node")?;
    // A cluster that is out of reach from the start is not waited for.
    let known = report(client).await?.nodes;
    for node in topology.staying(Role::Catalog).chain(topology.staying(Role::Storage)) {
        let (name, address) = (&node.name, topology.address(node));
        ensure!(
            known.iter().any(|it| it.role == node.role && it.address == address),
            "the cluster that answers has no {name} at {address}. Is the config that of another \
             cluster? If not, apply the topology first"
        );
    }
    for batch in &batches[first..] {
        let Report { rebuilt_nodes, .. } = await_leave_to_stop(client, topology).await?;
        let (dead, batch): (Vec<&Node>, Vec<_>) =
            batch.iter().partition(|node| rebuilt_nodes.contains(&node.name));
        dead.iter()
            .for_each(|it| note!("leaving out {}, which is dead and has been rebuilt", it.name));
        if batch.is_empty() {
            continue;
        }
        let names: Vec<_> = batch.iter().map(|node| node.name.as_str()).collect();
        note!("restarting {}", names.join(" "));
        // A front or a mirror that is down leaves the cluster healthy.
        let is_ready =
            |node| http::get(topology.metrics_address(node), "/readyz", ANSWER_TIMEOUT).is_ok();
        let watched = batch.iter().find(|node| node.role.is_client() && is_ready(node));
        restart(&batch)?;
        let began = Instant::now();
        while let Some(node) = watched.filter(|node| !is_ready(node)) {
            ensure!(began.elapsed() < PROCESS_TIMEOUT, "{} has not come back", node.name);
            tokio::time::sleep(REFRESH / 4).await;
        }
    }
    await_leave_to_stop(client, topology).await.map(drop)
}

/// Every chunk and every shard can do without one domain, so its nodes of those roles may go together. But a
/// large domain goes a few machines at a time: without a whole zone, a third of the disks would be idle, reads
/// would be decoded, and uploads would stay copies for good.
///
/// Nothing keeps gateways, fronts or keepers apart, so they go one by one. Keepers are
/// last, as they are the ones that begin to use a new format.
fn batches(topology: &Topology) -> Vec<Vec<&Node>> {
    let mut batches = Vec::new();
    for role in [Role::Catalog, Role::Storage] {
        let mut domains = BTreeMap::<_, BTreeMap<_, Vec<_>>>::new();
        for node in topology.of(role) {
            let machines = domains.entry(topology.domain(node)).or_default();
            machines.entry(&node.machine).or_default().push(node);
        }
        let at_once = domains.values().map(BTreeMap::len).sum::<usize>().div_ceil(RESTART_STEPS);
        for machines in domains.into_values().map(|it| Vec::from_iter(it.into_values())) {
            let evenly = machines.len().div_ceil(machines.len().div_ceil(at_once));
            batches.extend(machines.chunks(evenly).map(<[_]>::concat));
        }
    }
    for role in [Role::Gateway, Role::S3, Role::Mirror, Role::Keeper] {
        batches.extend(topology.of(role).map(|it| vec![it]));
    }
    batches
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The number of nodes in each batch, for machines of two disks.
    fn sizes(domains: usize, machines: usize) -> Vec<usize> {
        let (mut nodes, mut hosts) = (String::new(), String::new());
        for n in 0..domains * machines {
            hosts += &format!("m{n} = {{ host = 'm{n}', domain = 'd{}' }}\n", n % domains);
            for disk in 0..2 {
                nodes += &format!(
                    "{{ name = 's{n}-{disk}', role = 'storage', machine = 'm{n}', port = 1 }},"
                );
            }
        }
        let topology = toml::from_str(&format!("nodes = [{nodes}]\n[machines]\n{hosts}")).unwrap();
        let size = |batch: Vec<&Node>| {
            assert!(
                batch.iter().all(|it| Topology::domain(&topology, it) == topology.domain(batch[0]))
            );
            batch.len()
        };
        batches(&topology).into_iter().map(size).collect()
    }

    #[test]
    fn a_restart_stops_a_rack_whole_and_a_zone_a_few_machines_at_a_time() {
        assert_eq!(sizes(3, 4), [2; 12]);
        assert_eq!(sizes(3, 20), [8; 15]);
        assert_eq!(sizes(16, 13), [26; 16]);
    }
}
