//! Puts names back as they were (O-137).
//!
//! It lists their versions, and makes each old one current with a set, on the condition that the name
//! has not changed since it was listed. No bytes move, and what an undo replaces is kept like any version.

use std::collections::HashSet;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::stream::{self, BoxStream, Fuse};
use futures::{Stream, StreamExt, TryStreamExt};
use tokio::time::Instant;

use crate::{
    Client, Error, ErrorKind, ObjectInfo, Result, SetOptions, VersionEntry, VersionOptions,
    VersionPage,
};

/// Sets in flight. They share their shards' syncs, so many cost little more than one.
const PARALLEL_SETS: usize = 256;

/// So many names are planned before any is changed, at about 100 bytes each.
const PLANNED_NAMES: usize = 1 << 20;

/// A first page that takes longer may have been held up on its way to the gateway, whose clock is then read again.
const SLOW_PAGE: Duration = Duration::from_millis(100);

/// The state to go back to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UndoTo {
    /// This version of one name.
    Version(u64),
    /// What was there this long ago, by the gateways' clocks.
    Ago(Duration),
    /// What was there at this time, in Unix milliseconds.
    Time(u64),
}

/// Options for [`Client::undo`].
#[derive(Clone, Debug)]
pub struct UndoOptions {
    /// The name, or with `recursive` the prefix.
    pub name: String,
    /// Every name that begins with `name`.
    pub recursive: bool,
    /// The state to go back to.
    pub to: UndoTo,
    /// Only say what would be done.
    pub dry_run: bool,
}

/// What an undo did about one name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Undone {
    /// The object's name.
    pub name: String,
    /// The version that the name had then.
    pub version: u64,
    /// Of that version.
    pub size: u64,
    /// Whether it was put back.
    pub outcome: UndoOutcome,
}

/// Whether a version was put back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UndoOutcome {
    /// It was, as this new version.
    Restored(u64),
    /// It would be, but for `dry_run`.
    WouldRestore,
    /// The name has it already.
    Unchanged,
    /// The name was written while the undo ran, and was left alone.
    Changed,
    /// The version expired, or was removed, while the undo ran.
    Gone,
}

impl Client {
    /// Puts a name, or all under a prefix, back as it was. It gives an item for each name that then had
    /// a version which is still there, and leaves every other name alone. It may safely be repeated.
    ///
    /// It takes the rights to list, read and write.
    pub fn undo(
        &self,
        bucket: &str,
        options: UndoOptions,
    ) -> impl Stream<Item = Result<Undone>> + Send + use<> {
        self.undo_as_of(Instant::now().into_std(), bucket, options)
    }

    /// The same, as a part of a job that `began` earlier. What has been written since is left alone.
    pub fn undo_as_of(
        &self,
        began: std::time::Instant,
        bucket: &str,
        options: UndoOptions,
    ) -> impl Stream<Item = Result<Undone>> + Send + use<> {
        let (client, bucket, dry_run) = (self.clone(), bucket.to_owned(), options.dry_run);
        let overwritten = Arc::<OnceLock<String>>::default();
        let planner = stream::once(Planner::start(
            client.clone(),
            bucket.clone(),
            (options, began.into()),
            overwritten.clone(),
        ));
        let plans = planner.map_ok(|it| stream::try_unfold(it, Planner::next_steps)).try_flatten();
        let steps = plans.map_ok(|steps| stream::iter(steps.into_iter().map(Ok))).try_flatten();
        let take = move |step: Step| step.take(client.clone(), bucket.clone(), dry_run);
        let verdict =
            stream::once(async move { stream::iter(overwritten.get().map(|it| Err(spared(it)))) });
        steps.map_ok(take).try_buffer_unordered(PARALLEL_SETS).chain(verdict.flatten())
    }
}

/// Nothing tells a sound write over an undo's work from the same damage again, so the caller must choose.
fn spared(name: &str) -> Error {
    let reason = format!(
        "names such as {name:?} were put back before, and have been written since, so all but those \
         are done: to put those back again, go back to a time just after the earlier undo"
    );
    Error::new(ErrorKind::ConditionFailed, reason)
}

/// Tells which versions were written after an undo began.
#[derive(Clone, Copy)]
struct Meanwhile {
    /// The time until its first page came, by the clock of that page's gateway.
    began_ms: u64,
    ended_ms: u64,
    /// No clock is needed for what was written since that page was read. It is 0 if none was drawn.
    undo_number: u64,
}

impl Meanwhile {
    fn has(self, info: &ObjectInfo, undo_number: u64) -> bool {
        (1..=undo_number).contains(&self.undo_number)
            || self.began_ms < info.modified_ms && info.modified_ms <= self.ended_ms
    }
}

fn milliseconds(time: Duration) -> u64 {
    time.as_millis().try_into().unwrap_or(u64::MAX)
}

struct Step {
    /// As it would be in a dry run.
    undone: Undone,
    /// The `version` of the name's object or marker, when it was listed.
    latest: u64,
    /// That was made from the wanted version, so only their tags can differ.
    is_copy: bool,
}

impl Step {
    async fn take(self, client: Client, bucket: String, dry_run: bool) -> Result<Undone> {
        let Self { mut undone, latest, is_copy } = self;
        if is_copy {
            let metadata =
                async |id| match client.head_version(&bucket, &undone.name, id, None).await {
                    Err(error) if error.kind() == ErrorKind::VersionGone => Ok(None),
                    info => info.map(|it| Some(it.metadata.unwrap_or_default())),
                };
            let (now, then) = (metadata(latest).await?, metadata(undone.version).await?);
            if now.is_some() && now == then {
                undone.outcome = UndoOutcome::Unchanged;
            }
        }
        if dry_run || undone.outcome != UndoOutcome::WouldRestore {
            return Ok(undone);
        }
        let (version_id, if_latest) = (Some(undone.version), Some(latest));
        let options = SetOptions { version_id, if_latest, ..SetOptions::default() };
        let outcome = match client.set(&bucket, &undone.name, options).await {
            Ok(new) => UndoOutcome::Restored(new.version),
            Err(error) if error.kind() == ErrorKind::ConditionFailed => UndoOutcome::Changed,
            Err(error) if error.cause_kind() == ErrorKind::VersionGone => UndoOutcome::Gone,
            Err(error) => return Err(error),
        };
        Ok(Undone { outcome, ..undone })
    }
}

struct Planner {
    pages: Fuse<BoxStream<'static, Result<VersionPage>>>,
    /// A page that is asked for only to read the gateway's clock.
    first_entry: BoxStream<'static, Result<VersionPage>>,
    to: UndoTo,
    began: Instant,
    /// Known from the first page on.
    meanwhile: Option<Meanwhile>,
    /// The name whose versions are being listed.
    name: String,
    /// Its object or marker, until a step has been made for it or none is to be.
    latest: Option<ObjectInfo>,
    /// That was written after the undo began.
    is_newer: bool,
    /// It matters only if the name has an older version.
    doubt_of_latest: Result<()>,
    /// If it has an object that no undo made, the ids of the versions that were put back before that.
    put_back: Option<HashSet<u64>>,
    /// A name that was spared for that.
    overwritten: Arc<OnceLock<String>>,
    has_planned: bool,
    recursive: bool,
}

impl Planner {
    async fn start(
        client: Client,
        bucket: String,
        (options, began): (UndoOptions, Instant),
        overwritten: Arc<OnceLock<String>>,
    ) -> Result<Self> {
        let UndoOptions { name: prefix, recursive, to, dry_run } = options;
        if recursive && matches!(to, UndoTo::Version(_)) {
            return Err(Error::new(
                ErrorKind::Invalid,
                "a version belongs to one name, not to a prefix",
            ));
        }
        let settings = client.bucket_settings(&bucket).await?;
        if settings.pending_versioning.or(settings.versioning).is_none_or(|it| it.suspended) {
            let reason = "the bucket keeps no old versions; an undo needs that turned on";
            return Err(Error::new(ErrorKind::Invalid, reason));
        }
        let options = VersionOptions { prefix, exact: !recursive, ..VersionOptions::default() };
        let first_entry = client
            .version_pages(&bucket, VersionOptions { limit: 1, ..options.clone() }, false)
            .boxed();
        // One name's latest is on the first page.
        let pages = client.version_pages(&bucket, options, recursive && !dry_run).boxed().fuse();
        Ok(Self {
            pages,
            first_entry,
            to,
            began,
            meanwhile: None,
            name: String::new(),
            latest: None,
            is_newer: false,
            doubt_of_latest: Ok(()),
            put_back: None,
            overwritten,
            has_planned: false,
            recursive,
        })
    }

    async fn next_steps(mut self) -> Result<Option<(Vec<Step>, Self)>> {
        let mut steps = Vec::new();
        while steps.len() < PLANNED_NAMES
            && (self.recursive || !self.has_planned)
            && let asked = Instant::now()
            && let Some(page) = self.pages.try_next().await?
        {
            let meanwhile = self.meanwhile(&page, asked).await?;
            if let UndoTo::Ago(time) = self.to {
                self.to = UndoTo::Time(page.time_ms.saturating_sub(milliseconds(time)));
            }
            for entry in page.entries {
                self.expect_no_doubt(&entry)?;
                steps.extend(self.consider(entry, meanwhile));
            }
            self.has_planned |= !steps.is_empty();
        }
        if !self.has_planned && matches!(self.to, UndoTo::Version(_)) {
            return Err(Error::new(ErrorKind::VersionGone, "the name has no such version"));
        }
        Ok((!steps.is_empty()).then_some((steps, self)))
    }

    /// For a page that has just come.
    async fn meanwhile(&mut self, page: &VersionPage, asked: Instant) -> Result<Meanwhile> {
        if let Some(known) = self.meanwhile {
            return Ok(known);
        }
        let (took, began) = (asked.elapsed(), self.began);
        let start_by = |page: &VersionPage, asked: Instant| {
            page.time_ms.saturating_sub(milliseconds(asked - began))
        };
        let mut began_ms = start_by(page, asked);
        if took > SLOW_PAGE
            && let asked = Instant::now()
            && let Some(again) = self.first_entry.try_next().await?
        {
            began_ms = began_ms.min(start_by(&again, asked));
        }
        let ended_ms = page.time_ms.saturating_add(milliseconds(took) + 1);
        Ok(*self.meanwhile.insert(Meanwhile { began_ms, ended_ms, undo_number: page.undo_number }))
    }

    /// Fails if what is to be done about a name depends on a date that is in doubt.
    fn expect_no_doubt(&mut self, entry: &VersionEntry) -> Result<()> {
        let of_latest = std::mem::replace(&mut self.doubt_of_latest, Ok(()));
        if entry.name != self.name {
            self.doubt_of_latest = self.check_clocks(entry);
            return Ok(());
        }
        of_latest.and(self.latest.as_ref().map_or(Ok(()), |_| self.check_clocks(entry)))
    }

    /// Fails if a gateway's clock and a shard's disagree on whether `entry` came before the wanted time.
    fn check_clocks(&self, VersionEntry { name, object, .. }: &VersionEntry) -> Result<()> {
        if let (UndoTo::Time(time_ms), Some(info)) = (self.to, object)
            && let Some(committed_ms) = info.past.as_ref().and_then(|it| it.committed_ms)
            && (committed_ms <= time_ms) != (info.modified_ms <= time_ms)
        {
            let seconds = committed_ms.abs_diff(info.modified_ms).div_ceil(1000);
            let reason = format!(
                "version {} of {name:?} may be from before that time or after it, since two servers' \
                 clocks were {seconds} s apart, or its commit took as long: choose a time that is \
                 further from it, or a version",
                info.version
            );
            return Err(Error::new(ErrorKind::Invalid, reason));
        }
        Ok(())
    }

    /// The step for its name, if `entry` is the version to go back to.
    fn consider(&mut self, entry: VersionEntry, meanwhile: Meanwhile) -> Option<Step> {
        let VersionEntry { name, object, marker, replaced_ms, undo_number } = entry;
        let info = object?;
        if name != self.name {
            self.name.clone_from(&name);
            self.is_newer = meanwhile.has(&info, undo_number);
            self.latest =
                Some(if replaced_ms.is_none() { info.clone() } else { ObjectInfo::default() });
            let is_written = replaced_ms.is_none() && !marker && info.restored_from == 0;
            self.put_back = is_written.then(HashSet::new);
        }
        self.put_back.iter_mut().for_each(|ids| _ = ids.insert(info.restored_from));
        let is_wanted = match self.to {
            UndoTo::Version(number) => info.answers_to(number),
            UndoTo::Time(time_ms) => {
                let mut absences = info.past.iter().flat_map(|past| &past.absences);
                (info.modified_ms..replaced_ms.unwrap_or(u64::MAX)).contains(&time_ms)
                    && !absences.any(|it| (it.left_ms..it.returned_ms).contains(&time_ms))
            }
            UndoTo::Ago(_) => unreachable!("the first page has made it a time"),
        };
        let latest = self.latest.take_if(|_| is_wanted).filter(|_| !marker)?;
        let outcome = if latest.id() == info.id() {
            UndoOutcome::Unchanged
        } else if self.is_newer {
            UndoOutcome::Changed
        } else if matches!(self.to, UndoTo::Time(_))
            && self.put_back.as_ref().is_some_and(|ids| ids.contains(&info.id()))
        {
            self.overwritten.get_or_init(|| name.clone());
            UndoOutcome::Changed
        } else {
            UndoOutcome::WouldRestore
        };
        let undone = Undone { name, version: info.version, size: info.size, outcome };
        Some(Step { undone, latest: latest.version, is_copy: latest.restored_from == info.id() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn o_137_a_version_with_the_undos_number_is_later_whatever_its_date() {
        let has = |own, modified_ms, undo_number| {
            let meanwhile = Meanwhile { began_ms: 5000, ended_ms: 6000, undo_number: own };
            meanwhile.has(&ObjectInfo { modified_ms, ..ObjectInfo::default() }, undo_number)
        };
        for modified_ms in [1000, 30_000] {
            assert_eq!([0, 6, 7, 8].map(|it| has(7, modified_ms, it)), [false, false, true, true]);
            assert!(!has(0, modified_ms, 7));
        }
        assert!(has(7, 5500, 6));
    }
}
