//! The ids of versions, and what a bucket's lock allows.

use crate::object::past::{Absence, Run};
use crate::object::{Edit, ObjectInfo, Versioning};

/// The attribute in which the S3 front keeps an object's tags.
pub const TAGS_ATTRIBUTE: &str = "s3:tagging";

/// So many runs of its earlier numbers are kept with a version, and as many absences.
/// Each return to being the latest adds one.
const MAX_RUNS: usize = 32;

impl ObjectInfo {
    /// The number that this version was first given. It gets a higher [`version`](Self::version)
    /// when it is tagged or becomes current again, and after a recovery.
    pub fn id(&self) -> u64 {
        if self.first_version == 0 { self.version } else { self.first_version }
    }

    /// The number that the copy which made it has chosen for it (O-139).
    pub fn alias(&self) -> Option<u64> {
        self.past.as_ref().map(|past| past.alias).filter(|alias| *alias != 0)
    }

    /// Gives it an [`alias`](Self::alias), unless that is 0.
    pub fn set_alias(&mut self, alias: u64) {
        if alias != 0 {
            self.past.get_or_insert_default().alias = alias;
        }
    }

    /// The id by which its writer knows it.
    pub fn alias_or_id(&self) -> u64 {
        self.alias().unwrap_or(self.id())
    }

    /// Whether a request that names the version `number` means this one.
    pub fn answers_to(&self, number: u64) -> bool {
        let mut earlier = self.past.iter().flat_map(|past| &past.numbers);
        number == self.version
            || number == self.id()
            || Some(number) == self.alias()
            || earlier.any(|run| (run.first..=run.last).contains(&number))
    }

    /// Gives it a higher `version`. It goes on answering to its own numbers, and not to those in between,
    /// which were other versions'.
    pub fn renumber(&mut self, version: u64) {
        let runs = &mut self.past.get_or_insert_default().numbers;
        match runs.last_mut() {
            Some(run) if run.last.saturating_add(1) == self.version => run.last = self.version,
            _ => runs.push(Run { first: self.version, last: self.version }),
        }
        runs.drain(..runs.len().saturating_sub(MAX_RUNS));
        (self.first_version, self.version) = (self.id(), version);
    }

    /// Notes that it is the latest again. If that makes too many absences, it counts as absent between the
    /// two oldest as well.
    pub fn end_absence(&mut self, left_ms: u64, returned_ms: u64) {
        let absences = &mut self.past.get_or_insert_default().absences;
        absences.push(Absence { left_ms, returned_ms });
        if absences.len() > MAX_RUNS {
            absences[0].left_ms = absences.remove(0).left_ms;
        }
    }

    /// The date on which its retention ends, in Unix milliseconds, if it has one.
    pub fn retained_until_ms(&self) -> Option<u64> {
        match self.retain_until_ms {
            0 if self.retention_ms == 0 => None,
            0 => Some(self.modified_ms.saturating_add(self.retention_ms)),
            named => Some(named),
        }
    }
}

impl Versioning {
    /// As `keep_ms`, it keeps versions until they are removed by hand.
    pub const FOREVER: u64 = u64::MAX;

    /// Why this may not be changed to `next`, if it may not (O-136).
    pub fn forbids(&self, next: &Self) -> Option<&'static str> {
        if self.locked && (!next.locked || next.keep_ms < self.keep_ms) {
            Some("the bucket is locked, so the time for which it keeps versions can only rise")
        } else if self.retention_ms.is_some() && next.retention_ms.is_none() {
            Some("retention cannot be disabled")
        } else if next.suspended && (next.locked || next.retention_ms.is_some()) {
            Some("a bucket with a lock or with retention cannot stop keeping versions")
        } else {
            None
        }
    }
}

impl Edit {
    /// Whether it only puts a version back, as O-137 has it.
    pub fn is_undo(&self) -> bool {
        let adds = self.add.as_ref().is_some_and(|it| !it.attributes.is_empty());
        self.version_id.is_some() && self.if_latest.is_some() && self.only_tags() && !adds
    }

    /// Whether it changes no more than may be changed in place.
    pub fn only_tags(&self) -> bool {
        let mut attributes =
            self.remove.iter().chain(&self.add).flat_map(|it| it.attributes.iter());
        !self.clear
            && self.content_type.is_none()
            && self.tag.is_none()
            && attributes.all(|(name, _)| name == TAGS_ATTRIBUTE)
    }
}
