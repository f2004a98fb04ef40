//! Judges a survey: whether a recovery may go ahead, what it would keep, and what it would lose.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use anyhow::{bail, ensure};
use keelhaul_catalog::transport::recovery::Visit;
use keelhaul_catalog::{Backup, Salvage};
use keelhaul_model::note::{History, KeptNote, Mark, Note, TailWrite, WitnessList};
use keelhaul_model::now_ms;
use keelhaul_model::units::Time;
use keelhaul_node::Role;

use super::Recovery;
use super::survey::{Copy, Survey};
use crate::ledger::Post;
use crate::printable;

/// What a recovery would do. Its [`Display`](fmt::Display) is for the operator who must agree to it.
#[derive(Debug)]
pub struct Plan {
    /// Nodes that may still serve are left behind, so no token may work both there and here.
    pub replaces_token_key: bool,
    /// Nobody can tell what was last revoked or made private, so all access is withdrawn.
    pub(super) begins_closed: bool,
    /// Some member still has a cluster map or a range of keys, or cannot be read. The archive does not count.
    pub has_catalog: bool,
    /// A person has agreed to it, and to no greater loss however small.
    pub(super) is_binding: bool,
    /// The addresses of the members whose copies it was made from.
    pub(super) readable: BTreeSet<String>,
    /// What each shard is known to have lost.
    pub(super) losses: BTreeMap<u32, Loss>,
    lines: Vec<String>,
}

/// The worse ones come later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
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

impl Plan {
    /// Whether some shard's survivors may lack confirmed writes.
    pub fn loses_writes(&self) -> bool {
        !self.losses.is_empty()
    }

    pub(super) async fn make(
        recovery: &Recovery,
        survey: &Survey,
    ) -> anyhow::Result<(Self, Option<Salvage>)> {
        let mut lines = silences(survey);
        let replaces_token_key = check_abandoned(recovery, survey, &lines)?;

        let is_used = |address: &String| !recovery.abandons(address, &survey.ledger.posts[address]);
        let copies = survey.copies.iter().filter(|it| is_used(it.0) && it.1.tip.write > 0);
        let readable = copies.clone().map(|it| it.0.clone()).collect();
        // The shards of two generations are never mixed.
        let of = |it: &Visit| it.account.tenure.generation;
        let has_catalog = !survey.unreadable.is_empty()
            || is_any_used(recovery, copies.clone().map(|it| it.1).collect()).await?;
        let is_outdone = |copy: &Copy| {
            let is_its = |it: &&Copy| it.author().is_same_creation(copy.author());
            survey.rebuilt.iter().filter(is_its).any(|it| of(&it.member) == of(&copy.member))
        };
        let copies = copies.map(|it| it.1).filter(|it| !is_outdone(it)).chain(&survey.rebuilt);
        let generation = copies.clone().map(|it| of(&it.member)).max().unwrap_or(0);
        let best = best_copies(copies.filter(|it| of(&it.member) == generation));
        let members = Vec::from_iter(best.iter().map(|it| it.member.clone()));
        let mut salvage = Salvage::of(&members).await?;

        let losses = losses(survey, generation, &best, salvage.as_ref());
        let begins_closed = salvage.is_none() || losses.get(&0) > Some(&Loss::Tail);
        if let (Some(backup), None) = (&recovery.backup, &salvage) {
            salvage = Salvage::beside(backup, &members).await?;
        }
        match (&recovery.backup, &salvage) {
            (Some(Backup { map, objects, .. }), _) => {
                let age_ms =
                    now_ms().saturating_sub(map.keeper.restored.unwrap_or_default().backup_ms);
                lines.push(format!(
                    "Every shard goes back to the backup, which has {objects} objects and is {} old. \
                     All later writes are lost.",
                    Time::secs(age_ms / 1000)
                ));
                lines.extend(salvage.is_some().then(|| {
                    "What survives is saved first. All that is revoked, private or locked in it stays so."
                        .to_owned()
                }));
            }
            (None, Some(salvage)) => lines.extend(describe(&best, &losses, salvage).await?),
            (None, None) => bail!(
                "{}no member of the root shard has a cluster map, nor has the archive, so the buckets are lost. Put a \
                 member's folder back, or give a backup with --backup",
                lines.iter().fold(String::new(), |all, line| all + line + "\n")
            ),
        }
        if begins_closed {
            lines.push(
                "The root may have lost revocations and buckets' settings. So every bucket will be made \
                 private. The token key will be replaced. Every client needs a new token."
                    .into(),
            );
        } else if replaces_token_key {
            let why = "since abandoned members may still serve";
            lines.push(format!(
                "The token key will be replaced, {why}. Every client needs a new token."
            ));
        }
        let plan = Self {
            replaces_token_key,
            begins_closed,
            has_catalog,
            is_binding: false,
            readable,
            losses,
            lines,
        };
        Ok((plan, salvage))
    }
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

fn silences(survey: &Survey) -> Vec<String> {
    let silence = |(address, post): (&String, &Post)| {
        let why = survey.answers[address].as_ref().err()?;
        Some(format!("{} does not answer at {address}: {why}", post.name))
    };
    let unreadable =
        survey.unreadable.iter().map(|(name, why)| format!("{name} cannot be read: {why}"));
    survey.ledger.posts.iter().filter_map(silence).chain(unreadable).collect()
}

impl fmt::Display for Plan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.lines.iter().try_for_each(|line| writeln!(f, "{}", printable(line)))?;
        f.write_str(
            "The cluster stops meanwhile. Every object gets a new version, and unfinished uploads and feeds' cursors end.",
        )
    }
}

/// Fails unless the operator has given up all that cannot be retired, and could go on without the
/// rest. Says whether that includes most of a shard.
fn check_abandoned(
    recovery: &Recovery,
    survey: &Survey,
    silences: &[String],
) -> anyhow::Result<bool> {
    let posts = &survey.ledger.posts;
    let addresses_of = |name: &str| {
        Vec::from_iter(posts.iter().filter(|it| it.1.name == name).map(|it| it.0.as_str()))
    };
    for name in &recovery.abandon {
        let is_known = posts.iter().any(|(address, post)| Recovery::names(name, address, post));
        ensure!(is_known, "there is no member, shard or storage node {name:?} to abandon");
        let namesakes = addresses_of(name);
        ensure!(
            namesakes.len() < 2 || namesakes.iter().all(|it| survey.answers[*it].is_err()),
            "{name} has had several addresses, and answers at one. Name those that you mean, of {}",
            namesakes.join(", ")
        );
    }
    let is_loose = |address: &str, _: &Post| {
        survey.answers[address].is_err() && !recovery.stopped.contains(address)
    };
    let island = survey.island(is_loose);
    let replaces_token_key = island.iter().any(|it| it.1.role() == Role::Catalog);
    // A shard that is merely stopped is no island, but it may have the only copies of its keys.
    let answers = |shard| {
        survey.reached(Role::Catalog).any(|it| posts[it.0].shard() == shard)
            || survey.rebuilt.iter().any(|it| Some(it.author().shard) == shard)
    };
    let unheard = posts
        .iter()
        .filter(|it| recovery.backup.is_none() && it.1.shard().is_some() && !answers(it.1.shard()));
    let needed = BTreeMap::from_iter(island.into_iter().chain(unheard));
    let names = needed.iter().map(|(address, post)| match addresses_of(&post.name).len() {
        1 => post.name.as_str(),
        _ => address.as_str(),
    });
    let names = Vec::from_iter(BTreeSet::from_iter(names)).join(",");
    ensure!(
        needed.iter().all(|(address, post)| recovery.abandons(address, post)),
        "{}\ntoo few nodes answer. Start them, or give them up, with all that only they have: --abandon {names}",
        silences.join("\n")
    );
    Ok(replaces_token_key)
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

/// `best` are of `generation`.
fn losses(
    survey: &Survey,
    generation: u64,
    best: &[&Copy],
    salvage: Option<&Salvage>,
) -> BTreeMap<u32, Loss> {
    let of = |it: &Visit| it.account.tenure.generation;
    let latest = survey.answers.values().flatten().map(of).fold(survey.ledger.generation, u64::max);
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
        (true, _) => lines.push("No confirmed write is known to be lost.".into()),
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
