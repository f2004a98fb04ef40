//! Judges a survey: whether a recovery may go ahead, what it would keep, and what it would lose.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use anyhow::{bail, ensure};
use keelhaul_catalog::Backup;
use keelhaul_model::now_ms;
use keelhaul_model::units::Time;
use keelhaul_node::Role;

use super::Recovery;
use super::survey::Survey;
use super::survivors::{Findings, Loss, Source, Survivors};
use crate::ledger::Post;
use crate::printable;

/// What a recovery would do. Its [`Display`](fmt::Display) is for the operator who must agree to it.
#[derive(Debug)]
pub struct Plan {
    /// Nodes that may still serve are left behind.
    pub leaves_island: bool,
    /// So that no token works both there and here.
    pub replaces_token_key: bool,
    /// Nobody can tell what was last revoked or made private, so all access is withdrawn.
    pub(super) begins_closed: bool,
    /// Some member still has a cluster map or a range of keys, or cannot be read, or did when an interrupted
    /// recovery salvaged it. The archive does not count.
    pub has_catalog: bool,
    /// A person has agreed to it, and to no greater loss however small.
    pub(super) is_binding: bool,
    /// The addresses of the members whose copies it was made from.
    pub(super) readable: BTreeSet<String>,
    /// What each shard is known to have lost.
    pub(super) losses: BTreeMap<u32, Loss>,
    lines: Vec<String>,
}

impl Plan {
    /// Whether some shard's survivors may lack confirmed writes.
    pub fn loses_writes(&self) -> bool {
        !self.losses.is_empty()
    }

    pub(super) async fn make(
        recovery: &Recovery,
        survey: &Survey,
    ) -> anyhow::Result<(Self, Option<Survivors>)> {
        let mut lines = silences(survey);
        let leaves_island = check_abandoned(recovery, survey, &lines)?;
        let Findings { survivors, readable, has_catalog, passed_over, replaces_token_key } =
            Findings::of(recovery, survey).await?;
        lines.extend(passed_over);
        let replaces_token_key = replaces_token_key || leaves_island;
        let losses =
            survivors.as_ref().map_or([(0, Loss::All)].into(), |it| it.record.losses.clone());
        let begins_closed = losses.get(&0) > Some(&Loss::Tail);

        let source = survivors.as_ref().map(|it| &it.source);
        if let (Some(Source::Earlier { .. }), Some(earlier)) = (source, &recovery.earlier) {
            lines.push(format!(
                "An earlier recovery or restore was interrupted, and is not gone on with. The best copy of the \
                 catalog is its salvage, {}.",
                earlier.path.display()
            ));
        }
        match (&recovery.backup, &survivors) {
            (Some(backup), _) => lines.extend(describe_restore(backup, source)),
            (None, Some(it)) if losses.get(&0) != Some(&Loss::All) => {
                lines.extend(it.record.lines.clone())
            }
            (None, _) => {
                let archive = match survey.reached(Role::Storage).next() {
                    Some(_) => "nor has the archive on the storage nodes that answer",
                    None => "and no storage node answers for the archive",
                };
                bail!(
                    "{}no member of the root shard has a cluster map, {archive}, so the buckets are lost. Put a \
                     member's folder back, or give a backup with --backup",
                    lines.iter().fold(String::new(), |all, line| all + line + "\n")
                )
            }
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
            leaves_island,
            replaces_token_key,
            begins_closed,
            has_catalog,
            is_binding: false,
            readable,
            losses,
            lines,
        };
        Ok((plan, survivors))
    }
}

fn describe_restore(
    Backup { map, objects, .. }: &Backup<()>,
    source: Option<&Source>,
) -> Vec<String> {
    let age_ms = now_ms().saturating_sub(map.keeper.restored.unwrap_or_default().backup_ms);
    let loss = format!(
        "Every shard goes back to the backup, which has {objects} objects and is {} old. \
         All later writes are lost.",
        Time::secs(age_ms / 1000)
    );
    let undo = source.map(|source| match source {
        Source::Earlier { is_in_stores: true } => {
            "The salvage's records are in the members' stores, so this restore cannot be undone, and keeps \
             no later version or retention. To avoid that, first run `recover` with no backup."
        }
        _ => "What survives is saved first. All that is revoked, private or locked in it stays so.",
    });
    [loss].into_iter().chain(undo.map(str::to_owned)).collect()
}

fn silences(survey: &Survey) -> Vec<String> {
    let silence = |(address, post): (&String, &Post)| {
        let why = survey.answers[address].as_ref().err()?;
        Some(format!("{} does not answer at {address}: {why}", post.name))
    };
    let name = |address| &survey.ledger.posts[address].name;
    let unreadable =
        survey.unreadable.iter().map(|(at, why)| format!("{} cannot be read: {why}", name(at)));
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

/// Fails unless the operator has given up every node that is unheard: one that has not shown what it has, and is
/// not known to be empty. Says whether most of some shard may still serve.
fn check_abandoned(
    recovery: &Recovery,
    survey: &Survey,
    silences: &[String],
) -> anyhow::Result<bool> {
    let posts = &survey.ledger.posts;
    for name in &recovery.abandon {
        let is_known = posts.iter().any(|(address, post)| Recovery::names(name, address, post));
        ensure!(is_known, "there is no member, shard or storage node {name:?} to abandon");
        let namesakes = survey.addresses_of(name);
        ensure!(
            namesakes.len() < 2 || namesakes.iter().all(|it| survey.answers[*it].is_err()),
            "{name} has had several addresses, and answers at one. Name those that you mean, of {}",
            namesakes.join(", ")
        );
    }
    ensure!(
        survey.answers.values().any(Result::is_ok),
        "{}\nno node answers, so nothing has been changed. Start the members and the storage nodes",
        silences.join("\n")
    );
    let is_unheard = |address: &String| {
        survey.answers[address].is_err() && !recovery.empty.contains(address)
            || survey.unreadable.contains_key(address)
    };
    let unheard = Vec::from_iter(posts.keys().filter(|it| is_unheard(it)));
    ensure!(
        unheard.iter().all(|it| recovery.abandons(it, &posts[*it])),
        "{}\nsome nodes are unheard. Start them, or give them up, with all that only they have: --abandon {}",
        silences.join("\n"),
        survey.names(unheard)
    );
    let is_loose = |address: &str, _: &Post| {
        survey.answers[address].is_err() && !recovery.stopped.contains(address)
    };
    Ok(survey.island(is_loose).iter().any(|it| it.1.role() == Role::Catalog))
}
