//! Chooses among the copies of the catalog, and works out what the best of them lack.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::ensure;
use keelhaul_catalog::Salvage;
use keelhaul_catalog::transport::recovery::Visit;
use keelhaul_model::note::{History, KeptNote, Mark, Note, TailWrite, WitnessList};
use keelhaul_node::Role;
use serde::{Deserialize, Serialize};

use super::Recovery;
use super::earlier::{Earlier, RECORD, Record, Service, Tip};
use super::survey::{Copy, Survey};
use crate::ledger::Post;

/// The best that is left of a catalog.
pub(super) struct Survivors {
    pub(super) source: Source,
    pub(super) record: Record,
}

pub(super) enum Source {
    /// The members' stores and the archive.
    Nodes(Box<Salvage>),
    /// The salvage of an earlier run.
    Earlier { is_in_stores: bool },
}

/// What a survey has shown.
pub(super) struct Findings {
    pub(super) survivors: Option<Survivors>,
    /// The addresses of the members whose copies have been weighed.
    pub(super) readable: BTreeSet<String>,
    /// See [`Plan::has_catalog`](super::Plan::has_catalog).
    pub(super) has_catalog: bool,
    /// A line for each other generation of which there are copies.
    pub(super) passed_over: Vec<String>,
    /// An earlier run may have begun to do so.
    pub(super) replaces_token_key: bool,
}

/// The worse ones come later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize, Serialize)]
pub(super) enum Loss {
    /// Writes that were under way, and may have been confirmed.
    Tail,
    /// Among those is a change of the cluster map, or of a bucket's settings.
    TailOfSettings,
    /// Too few storage nodes have brought its notes for anyone to tell.
    Unknown,
    Writes,
    /// A key range that was moved to it, or that it had from the start.
    Range,
    /// Everything since an earlier recovery.
    Generation,
    All,
}

impl Findings {
    pub(super) async fn of(recovery: &Recovery, survey: &Survey) -> anyhow::Result<Self> {
        let service = match &recovery.earlier {
            Some(earlier) => earlier.service_since(survey).await?,
            None => Service::Some,
        };
        let is_wanted = |generation| recovery.generation.is_none_or(|it| it == generation);
        let earlier = recovery.earlier.as_ref().filter(|_| service != Service::Some);
        let earlier = earlier.filter(|it| is_wanted(it.record.generation));
        // These have only parts of loads.
        let unserved = earlier.map_or(&[][..], |it| &it.record.begun);
        let counts = |copy: &Copy| copy.tip.write > 0 && !unserved.contains(&copy.generation());
        let is_used = |address: &String| !recovery.abandons(address, &survey.ledger.posts[address]);
        let copies = survey.copies.iter().filter(|it| is_used(it.0) && counts(it.1));
        let readable = copies.clone().map(|it| it.0.clone()).collect();
        let has_catalog = !survey.unreadable.is_empty()
            || earlier.is_some_and(|it| it.record.has_catalog)
            || is_any_used(recovery, copies.clone().map(|it| it.1).collect()).await?;
        let rebuilt = survey.rebuilt.iter().filter(|it| counts(it));
        let copies = copies.map(|it| it.1).filter(|it| !is_outdone(survey, it)).chain(rebuilt);
        // The shards of two generations are never mixed.
        let generation = recovery.generation.or(copies.clone().map(Copy::generation).max());
        let generation = generation.unwrap_or(0);
        let best = best_copies(copies.clone().filter(|it| it.generation() == generation));
        let members = Vec::from_iter(best.iter().map(|it| it.member.clone()));
        let mut salvage = Salvage::of(&members).await?;

        let tenures = survey.answers.values().flatten().map(|it| it.account.tenure.generation);
        let known = tenures.chain([survey.ledger.generation]).filter(|it| !unserved.contains(it));
        let latest = known.chain(earlier.map(|it| it.record.generation)).max().unwrap_or(0);
        let mut losses = losses(survey, (generation, latest), &best, salvage.as_ref());
        if salvage.is_none() {
            losses.insert(0, Loss::All);
        }
        if let (Some(backup), None) = (&recovery.backup, &salvage) {
            salvage = Salvage::beside(backup, &members).await?;
        }
        let is_better = |Earlier { record, .. }: &&Earlier| {
            salvage.is_none()
                || !record.is_within(&best)
                || losses.iter().any(|(shard, loss)| record.losses.get(shard) < Some(loss))
        };
        let mut survivors = match (earlier.filter(is_better), salvage) {
            (Some(earlier), _) => {
                let is_weighed = |copy: &Copy| counts(copy) && is_wanted(copy.generation());
                check_none_is_ahead(recovery, survey, earlier, is_weighed)?;
                let source = Source::Earlier { is_in_stores: earlier.is_in_stores()? };
                Some(Survivors { source, record: earlier.record.clone() })
            }
            (None, Some(salvage)) => {
                let record = Record {
                    generation,
                    begun: unserved.into(),
                    tips: best.iter().map(|it| Tip::of(it)).collect(),
                    lines: describe(&best, &losses, &salvage).await?,
                    losses,
                    has_catalog,
                    ..Record::default()
                };
                Some(Survivors { source: Source::Nodes(salvage.into()), record })
            }
            (None, None) => None,
        };
        if service == Service::Unknown {
            survivors.iter_mut().for_each(|it| doubt(&mut it.record));
        }
        let replaces_token_key = earlier.is_some_and(|it| it.record.replaces_token_key);
        let chosen = survivors.as_ref().map_or(generation, |it| it.record.generation);
        let passed_over = describe_passed_over(copies.filter(|it| it.generation() != chosen));
        Ok(Self { survivors, readable, has_catalog, passed_over, replaces_token_key })
    }
}

const NO_LOSS: &str = "No confirmed write is known to be lost.";

/// Adds that a later generation may have served.
fn doubt(record: &mut Record) {
    let line = "Too little is left to tell whether the cluster has served since the interrupted recovery. \
                If it has, all the confirmed writes since then are lost.";
    let loss = record.losses.entry(0).or_insert(Loss::Unknown);
    *loss = Loss::Unknown.max(*loss);
    record.lines.retain(|it| it != line && it != NO_LOSS);
    record.lines.push(line.into());
}

/// A salvage cannot be mixed with other copies, so only an operator can choose if each has writes that the other lacks.
fn check_none_is_ahead(
    recovery: &Recovery,
    survey: &Survey,
    earlier: &Earlier,
    is_weighed: impl Fn(&Copy) -> bool,
) -> anyhow::Result<()> {
    let is_ahead = |copy: &Copy| is_weighed(copy) && earlier.record.is_behind(copy);
    let members = survey.copies.iter().filter(|it| is_ahead(it.1)).map(|it| it.0);
    let witnesses = survey.reached(Role::Storage).filter(|(_, it)| {
        let is_its = |copy: &&Copy| copy.generation() == it.account.tenure.generation;
        survey.rebuilt.iter().filter(is_its).any(is_ahead)
    });
    let ahead = members.chain(witnesses.map(|it| it.0));
    let names = survey.names(ahead.filter(|it| !recovery.abandons(it, &survey.ledger.posts[*it])));
    ensure!(
        names.is_empty(),
        "an interrupted recovery left the catalog in {}. Some nodes have writes that this file may lack, and it \
         may have writes that the nodes lack. To do without the file, remove {RECORD}. To do without those \
         nodes' writes, add --abandon {names}",
        earlier.path.display()
    );
    Ok(())
}

/// Whether its shard has been rebuilt from the archive.
fn is_outdone(survey: &Survey, copy: &Copy) -> bool {
    let is_its = |it: &&Copy| it.author().is_same_creation(copy.author());
    survey.rebuilt.iter().filter(is_its).any(|it| it.generation() == copy.generation())
}

fn describe_passed_over<'a>(copies: impl Iterator<Item = &'a Copy>) -> Vec<String> {
    let mut names = BTreeMap::<_, Vec<_>>::new();
    copies.for_each(|it| names.entry(it.generation()).or_default().push(&*it.member.account.name));
    let line = |(generation, names): (u64, Vec<&str>)| {
        format!(
            "Copies of generation {generation} are passed over: {}. To salvage only those, give --generation {generation}.",
            names.join(", ")
        )
    };
    names.into_iter().map(line).collect()
}

/// Whether any of the members' `copies` has a cluster map, or keys that the backup would replace.
async fn is_any_used(recovery: &Recovery, copies: Vec<&Copy>) -> anyhow::Result<bool> {
    let members = Vec::from_iter(copies.iter().map(|it| it.member.clone()));
    Ok(match &recovery.backup {
        _ if copies.iter().any(|it| it.map.is_some()) => true,
        Some(backup) => Salvage::beside(backup, &members).await?.is_some(),
        None => false,
    })
}

/// The copy with the latest reign and write of each creation of each shard, with the latest last.
fn best_copies<'a>(copies: impl Iterator<Item = &'a Copy>) -> Vec<&'a Copy> {
    let (mut copies, mut best) = (Vec::from_iter(copies), Vec::<&Copy>::new());
    copies.sort_by_key(|it| it.tip);
    for copy in copies.into_iter().rev() {
        if !best.iter().any(|it| it.author().is_same_creation(copy.author())) {
            best.insert(0, copy);
        }
    }
    best
}

/// `best` are of `generation`, and `latest` is the last that may have served.
fn losses(
    survey: &Survey,
    (generation, latest): (u64, u64),
    best: &[&Copy],
    salvage: Option<&Salvage>,
) -> BTreeMap<u32, Loss> {
    let of = |it: &Visit| it.account.tenure.generation;
    let lacking = salvage.into_iter().flat_map(Salvage::shards_that_lack_ranges);
    let mut losses = BTreeSet::from_iter(lacking.map(|shard| (shard.0, Loss::Range)));
    losses.extend(
        salvage.is_some_and(|it| has_forgotten_a_shard(it, best)).then_some((0, Loss::Writes)),
    );
    let gone = survey.ledger.posts.values().filter_map(Post::shard);
    let gone = gone.filter(|shard| best.iter().all(|it| it.author().shard != *shard));
    losses.extend(gone.map(|shard| (shard, Loss::All)));
    let witnesses = || survey.reached(Role::Storage).filter(|it| of(it.1) == generation);
    let nodes = survey.ledger.posts.values().filter(|post| post.role() == Role::Storage);
    let all_answer = witnesses().count() == nodes.count();
    for copy in best {
        let notes = BTreeMap::from_iter(witnesses().filter_map(|it| note_of(copy, it.1)));
        let neighbours = survey.reached(Role::Catalog).filter(|it| of(it.1) == generation);
        let mut confirmed = neighbours.filter_map(|it| note_of(copy, it.1)?.1.mark);
        let loss = match generation < latest {
            true => Some(Loss::Generation),
            false if confirmed.any(|it| copy.history.lacks(&it, copy.tip.write)) => {
                Some(Loss::Writes)
            }
            false => loss_of(&copy.history, copy.tip, &notes, all_answer),
        };
        losses.extend(loss.map(|loss| (copy.author().shard, loss)));
    }
    // Each shard's worst comes last.
    losses.into_iter().collect()
}

/// The name of a node, and its note of the shard of `copy`.
fn note_of<'a>(copy: &Copy, Visit { account, .. }: &'a Visit) -> Option<(&'a str, &'a Note)> {
    let is_its =
        |it: &&KeptNote| it.author.as_ref().is_some_and(|it| it.is_same_creation(copy.author()));
    Some((&account.name, account.notes.iter().find(is_its)?.note.as_ref()?))
}

/// That shows the root to have lost writes, even if no note does yet.
fn has_forgotten_a_shard(salvage: &Salvage, best: &[&Copy]) -> bool {
    let is_listed =
        |copy: &Copy| salvage.map.shards.iter().any(|it| it.id.0 == copy.author().shard);
    let is_ahead = |copy: &Copy| {
        salvage.ahead_of_the_map().any(|it| it.account.name == copy.member.account.name)
    };
    best.iter().any(|copy| !is_listed(copy) && is_ahead(copy))
}

/// Judges a copy by the `notes` of its shard, by their nodes' names, as a cold leader would.
///
/// A new shard confirms nothing until it has witnesses. Any nodes may have become those since the copy
/// was made, so it is cleared only if `all_answer`.
fn loss_of(
    history: &History,
    tip: Mark,
    notes: &BTreeMap<&str, &Note>,
    all_answer: bool,
) -> Option<Loss> {
    let is_new = all_answer && !history.is_inherited(tip.write);
    let mark = |note: &Note| note.mark.unwrap_or_default();
    let is_heard = |list: &WitnessList| list.is_enough(|node| notes.contains_key(&*node.name));
    let of_this_reign = notes.values().filter(|note| mark(note).reign_id == tip.reign_id);
    let tail = of_this_reign.flat_map(|note| &note.tail).filter(|it| it.index > tip.write);
    if history.stop.is_some() || notes.values().any(|note| history.lacks(&mark(note), tip.write)) {
        Some(Loss::Writes)
    } else if !history.witnesses.as_ref().map_or(is_new, is_heard)
        || !history.former_witnesses.iter().all(is_heard)
    {
        Some(Loss::Unknown)
    } else {
        tail.map(|it| if may_restrict(it) { Loss::TailOfSettings } else { Loss::Tail }).max()
    }
}

fn may_restrict(write: &TailWrite) -> bool {
    keelhaul_shard::member::effects_of(&write.entry)
        .is_none_or(|all| all.iter().any(Salvage::may_restrict))
}

async fn describe(
    best: &[&Copy],
    losses: &BTreeMap<u32, Loss>,
    salvage: &Salvage,
) -> anyhow::Result<Vec<String>> {
    let mut lines = Vec::new();
    for shard in
        BTreeSet::from_iter(best.iter().map(|it| it.author().shard).chain(losses.keys().copied()))
    {
        let Some(copy) = best.iter().rfind(|it| it.author().shard == shard) else {
            lines.push(format!(
                "shard {shard}: no copy is left, so the cluster lacks all its writes"
            ));
            continue;
        };
        let lack = losses.get(&shard).map(|loss| match loss {
            Loss::Tail | Loss::TailOfSettings => {
                "lacks the last few writes, which may have been confirmed"
            }
            Loss::Unknown => {
                "may lack confirmed writes, since too few storage nodes have its notes"
            }
            Loss::Writes | Loss::All => "lacks confirmed writes",
            Loss::Range => "lacks a key range, with its confirmed writes",
            Loss::Generation => "lacks all the confirmed writes since the last recovery",
        });
        let from = &copy.member.account.name;
        lines.push(match lack {
            Some(lack) => format!("shard {shard}: its best copy, on {from}, {lack}"),
            None => format!("shard {shard}: kept, as {from} has it"),
        });
    }
    if let (count, Some(first)) = salvage.orphans().await? {
        lines.push(format!(
            "{count} objects are lost with their buckets, among them {:?}",
            first.name
        ));
    }
    match (losses.is_empty(), losses.contains_key(&0)) {
        (true, _) => lines.push(NO_LOSS.into()),
        (_, true) => lines.push("The root's writes include revocations, limits and buckets' settings. Repeat the latest.".into()),
        _ => {}
    }
    Ok(lines)
}

#[cfg(test)]
mod tests {
    use keelhaul_model::note::Witness;

    use super::*;

    /// The entry that brought the new list may never have been committed.
    #[test]
    fn a_copy_from_during_a_change_of_witnesses_is_judged_by_both_lists() {
        let list = |name: &str| {
            let nodes = vec![Witness { name: name.into(), ..Witness::default() }];
            Some(WitnessList { nodes, epoch: 1 })
        };
        let (witnesses, former_witnesses) = (list("new"), list("old"));
        let mut history = History { witnesses, former_witnesses, ..History::default() };
        history.begin_reign(7, 0, true);
        let tip = history.tip(5);
        let note = &Note { mark: Some(tip), ..Note::default() };
        assert_eq!(loss_of(&history, tip, &[("new", note)].into(), true), Some(Loss::Unknown));
        assert_eq!(loss_of(&history, tip, &[("new", note), ("old", note)].into(), true), None);
    }

    #[test]
    fn a_copy_with_no_witnesses_is_cleared_only_if_it_is_new_and_no_node_can_know_more() {
        for (inherited, all_answer, loss) in
            [(0, true, None), (0, false, Some(Loss::Unknown)), (3, true, Some(Loss::Unknown))]
        {
            let mut history = History::default();
            history.begin_reign(7, inherited, true);
            let (tip, later) = (history.tip(5), Some(history.tip(6)));
            assert_eq!(loss_of(&history, tip, &BTreeMap::new(), all_answer), loss);
            let note = &Note { mark: later, ..Note::default() };
            assert_eq!(
                loss_of(&history, tip, &[("a", note)].into(), all_answer),
                Some(Loss::Writes)
            );
        }
    }
}
