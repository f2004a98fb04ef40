//! The salvage of a recovery that was cut short.
//!
//! Nodes set their old catalog aside as they enter a generation, so until the load has ended, that salvage may
//! be all that is left of it. The next run takes it as one more copy. It takes no wish of the earlier run's, and
//! asks the nodes whether anything has served since: the record may be from a copy of the folder.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow};
use keelhaul_catalog::{Backup, Filling, Salvage};
use keelhaul_model::note::{Author, Mark};
use keelhaul_node::{Role, files};
use serde::{Deserialize, Serialize};

use super::survey::{Copy, Survey};
use super::survivors::Loss;
use super::{GENERATION_GAP, Recovery, open};

pub(super) const RECORD: &str = "recovery.json";

/// What a salvage was made from, and what it lacks. The cluster's folder has it until a load has ended.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Record {
    /// The one that it is the salvage of.
    pub(super) generation: u64,
    /// The number in its file's name.
    pub(super) file: u64,
    /// The generations that have been begun since.
    pub(super) begun: Vec<u64>,
    /// What the last of those was begun without.
    pub(super) abandoned: Vec<String>,
    pub(super) tips: Vec<Tip>,
    pub(super) losses: BTreeMap<u32, Loss>,
    /// What a plan says of it.
    pub(super) lines: Vec<String>,
    /// See [`Plan::has_catalog`](super::Plan::has_catalog).
    pub(super) has_catalog: bool,
    /// That may have been done in part.
    pub(super) replaces_token_key: bool,
}

/// How far one copy went.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub(super) struct Tip {
    shard: u32,
    creation: BTreeMap<u64, u64>,
    reign: u64,
    write: u64,
    reign_id: u64,
}

impl Tip {
    pub(super) fn of(copy: &Copy) -> Self {
        let (Author { shard, creation, .. }, Mark { reign, write, reign_id }) =
            (copy.author().clone(), copy.tip);
        Self { shard, creation, reign, write, reign_id }
    }

    /// Its mark, if `copy` is of the same creation of the same shard.
    fn beside(&self, copy: &Copy) -> Option<Mark> {
        let Self { shard, creation, reign, write, reign_id } = self.clone();
        let is_same =
            copy.author().is_same_creation(&Author { shard, creation, ..Author::default() });
        is_same.then_some(Mark { reign, write, reign_id })
    }
}

/// The record that releases up to 0.2.0 left.
#[derive(Deserialize)]
struct FormerRecord {
    generation: u64,
    backup: Option<PathBuf>,
    #[serde(default)]
    abandon: Vec<String>,
    replaces_token_key: bool,
    #[serde(default)]
    begins_closed: bool,
    done: String,
}

impl FormerRecord {
    fn convert(self, dir: &Path) -> anyhow::Result<Option<Record>> {
        let path = salvage_path(dir, self.generation);
        if self.done == "loaded" || !path.try_exists()? {
            return Ok(None);
        }
        let salvage = Backup::inspect(open(&path)?).with_context(|| path.display().to_string())?;
        // A restore may have saved the other shards under the buckets of its backup.
        let loss = if self.backup.is_some() { Loss::All } else { Loss::Unknown };
        Ok(Some(Record {
            generation: salvage.map.origin,
            file: self.generation,
            begun: vec![self.generation],
            abandoned: self.abandon,
            tips: Vec::new(),
            losses: self.begins_closed.then_some((0, loss)).into_iter().collect(),
            lines: vec!["It lacks whatever the plan of that recovery showed.".into()],
            has_catalog: true,
            replaces_token_key: self.replaces_token_key,
        }))
    }
}

impl Record {
    /// Puts `record` in the place of any that `dir` has.
    pub(super) fn store(dir: &Path, record: Option<&Self>) -> anyhow::Result<()> {
        let path = dir.join(RECORD);
        match record {
            Some(record) => files::write(&path, &serde_json::to_string_pretty(record)?)?,
            None if path.try_exists()? => {
                fs::remove_file(path)?;
                files::sync_folder(dir)?;
            }
            None => {}
        }
        Ok(())
    }

    pub(super) fn path(&self, dir: &Path) -> PathBuf {
        salvage_path(dir, self.file)
    }

    /// Whether `best` have every write that the salvage has.
    pub(super) fn is_within(&self, best: &[&Copy]) -> bool {
        let has = |tip: &Tip, copy: &Copy| {
            copy.generation() == self.generation && tip.beside(copy).is_some_and(|it| copy.has(&it))
        };
        self.tips.iter().all(|tip| best.iter().any(|copy| has(tip, copy)))
    }

    /// Whether `copy` has writes that the salvage lacks.
    pub(super) fn is_behind(&self, copy: &Copy) -> bool {
        let mut marks = self.tips.iter().filter_map(|tip| tip.beside(copy));
        copy.generation() > self.generation
            || copy.generation() == self.generation && marks.all(|mark| mark < copy.tip)
    }
}

/// The salvage of an earlier run that is not known to have ended.
pub struct Earlier {
    pub(super) record: Record,
    pub(super) path: PathBuf,
    /// It is no error that it cannot be read, unless it is needed.
    pub(super) file: Result<Backup<()>, String>,
}

/// Whether a cluster has served since a salvage was made.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Service {
    None,
    Unknown,
    /// The salvage is then only an old backup.
    Some,
}

impl Earlier {
    pub(super) fn find(dir: &Path) -> anyhow::Result<Option<Self>> {
        if !dir.join(RECORD).try_exists()? {
            return Ok(None);
        }
        let text = files::read(&dir.join(RECORD))?;
        let record = match serde_json::from_str::<FormerRecord>(&text) {
            Ok(former) => former.convert(dir)?,
            Err(_) => Some(serde_json::from_str(&text).context(RECORD)?),
        };
        Ok(record.map(|record| {
            let path = record.path(dir);
            let inspect = || anyhow::Ok(Backup::inspect(open(&path)?)?.closed());
            Self { file: inspect().map_err(|why| format!("{why:#}")), record, path }
        }))
    }

    /// Fails if the file cannot be used.
    pub(super) fn is_in_stores(&self) -> anyhow::Result<bool> {
        let file = self.file.as_ref().map_err(|why| {
            anyhow!(
                "an interrupted recovery left the catalog in {}: {why}. Put that file back. To do without \
                 it, remove it and {RECORD}",
                self.path.display()
            )
        })?;
        Ok(!file.homes().is_empty())
    }

    pub(super) async fn service_since(&self, survey: &Survey) -> anyhow::Result<Service> {
        let Record { begun, abandoned, .. } = &self.record;
        // Every generation and epoch from before the salvage is below this, and every later one above.
        let then = begun.first().map_or(0, |it| it.saturating_sub(GENERATION_GAP / 2));
        let copies = survey.copies.values().chain(&survey.rebuilt);
        let later = Vec::from_iter(copies.filter(|it| it.generation() > then));
        let (mut is_root_begun, mut is_other_filled) = (false, false);
        for copy in &later {
            let filling = Salvage::filling_of(&copy.member).await?;
            is_root_begun |= copy.author().shard == 0 && filling != Filling::Empty;
            is_other_filled |= copy.author().shard != 0 && filling == Filling::Filled;
        }
        let mut accounts = survey.answers.values().flatten().map(|it| &it.account);
        let is_foreign = |other: u64| other > then && !begun.contains(&other);
        // A load ends by writing the map, and no shard is filled before the root has been begun.
        if later.iter().any(|it| it.map.is_some())
            || is_other_filled && !is_root_begun
            || is_foreign(survey.ledger.generation)
            || accounts.any(|it| is_foreign(it.tenure.generation) || it.epoch > then)
        {
            return Ok(Service::Some);
        }
        // So the copies of the root have no map. The notes say whether that root is all there.
        let witnesses = survey.reached(Role::Storage).map(|it| &it.1.account);
        let mut notes = witnesses.filter(|it| it.tenure.generation > then).flat_map(|it| &it.notes);
        let is_root_short = notes.any(|kept| {
            let mark = kept.note.as_ref().and_then(|it| it.mark).unwrap_or_default();
            kept.author.as_ref().filter(|it| it.shard == 0 && mark.write > 0).is_some_and(
                |author| {
                    !later.iter().any(|it| it.author().is_same_creation(author) && it.has(&mark))
                },
            )
        });
        let unheard = survey.island(|address, post| {
            post.role() == Role::Storage
                && survey.answers[address].is_err()
                && !abandoned.iter().any(|name| Recovery::names(name, address, post))
        });
        Ok(if is_root_short || !unheard.is_empty() { Service::Unknown } else { Service::None })
    }
}

/// That of the recovery which begins the generation `successor`.
pub(super) fn salvage_path(dir: &Path, successor: u64) -> PathBuf {
    dir.join(format!("salvage-{successor}.backup"))
}

/// Those of the generation `origin` and of later ones, in order. The last may lack a bucket that is locked, if
/// an earlier restore was of a file from before that.
pub(super) fn salvages_since(dir: &Path, origin: u64) -> anyhow::Result<Vec<PathBuf>> {
    let successor = |path: &Path| -> Option<u64> {
        path.file_name()?.to_str()?.strip_prefix("salvage-")?.strip_suffix(".backup")?.parse().ok()
    };
    let mut paths =
        fs::read_dir(dir)?.map(|it| Ok(it?.path())).collect::<anyhow::Result<Vec<_>>>()?;
    paths.retain(|path| successor(path) > Some(origin));
    paths.sort_by_key(|path| successor(path));
    Ok(paths)
}
