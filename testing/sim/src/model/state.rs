//! One state of a name, and all that can follow from it.
//!
//! Its times are the starts of calls, so each is no later than the commit that it stands for. A shard's
//! clock may stand still, so nothing here is ever sure to have expired.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{Answer, Call, Content, During, Listed, Op, Seen, Sum, Terms, Test};

/// A number that is known, or else only the least that it can be.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Number {
    pub(super) least: u64,
    pub(super) is_known: bool,
}

impl Number {
    fn next(self) -> Self {
        Self { least: self.least + 1, is_known: false }
    }

    fn is(self, number: u64) -> bool {
        self.is_known && self.least == number
    }

    fn learn(&mut self, number: u64) -> Option<()> {
        let fits = if self.is_known { number == self.least } else { number >= self.least };
        fits.then(|| *self = Self { least: number, is_known: true })
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Version {
    pub(super) id: Number,
    /// A marker has none.
    pub(super) content: Option<Content>,
    label: u64,
    tag: u64,
    pub(super) versioned: bool,
    written: Duration,
    replaced: Option<Duration>,
    retention: Duration,
}

impl Version {
    pub(super) fn seen(&self) -> Option<Seen> {
        Some(Seen { sum: self.content.as_ref()?.sum, label: self.label, tag: Some(self.tag) })
    }

    fn size(&self) -> Option<u64> {
        self.content.as_ref().map(|it| it.sum.0)
    }

    /// Whether no lock need protect it at `now` (O-136).
    fn may_be_free(&self, terms: &Terms, now: Duration) -> bool {
        let is_held = terms.versioning.is_some_and(|it| {
            it.locked && !self.replaced.is_some_and(|since| has_passed(since, it.keep_ms, now))
        });
        self.content.is_none() || (!is_held && now >= self.written + self.retention)
    }

    fn may_be_locked(&self, terms: &Terms) -> bool {
        let has_lock = terms.versioning.is_some_and(|it| it.locked) || !self.retention.is_zero();
        has_lock && self.content.is_some()
    }
}

/// A time of 0 never passes.
fn has_passed(since: Duration, time_ms: u64, now: Duration) -> bool {
    time_ms > 0 && now.saturating_sub(since) >= Duration::from_millis(time_ms)
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Upload {
    /// Of the call that began it, and so its label.
    pub(super) number: u64,
    pub(super) parts: BTreeMap<u32, Content>,
    begun: Duration,
    touched: Duration,
}

impl Upload {
    pub(super) fn sums(&self) -> Vec<(u32, Sum)> {
        self.parts.iter().map(|(number, part)| (*number, part.sum)).collect()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct State {
    /// Oldest first. The last is the latest.
    pub(super) versions: Vec<Version>,
    /// That of the latest, or of the last that there was.
    pub(super) number: Number,
    pub(super) upload: Option<Upload>,
    /// As in [`Answer::Changes`], once the feed has a reader.
    unread: Option<Vec<Option<u64>>>,
}

impl State {
    pub(super) fn object(&self) -> Option<&Version> {
        self.versions.last().filter(|it| it.content.is_some())
    }

    /// Each state to which one expiry may have led, after `since` and by `now`.
    pub(super) fn expiries(
        &self,
        terms: &Terms,
        upload_time: Duration,
        During(since, now): During,
    ) -> Vec<Self> {
        let (rule, mut next) = (terms.rule.clone().unwrap_or_default(), Vec::new());
        let keep_ms = terms.versioning.map_or(0, |it| it.keep_ms);
        let mut with = |change: &dyn Fn(&mut Self)| {
            next.push(self.clone());
            next.last_mut().map(change);
        };
        for (at, version) in self.versions.iter().enumerate() {
            let is_old = |since, by_rule| {
                has_passed(since, keep_ms, now)
                    || (by_rule && has_passed(since, rule.old_after_ms, now))
            };
            let is_due = match version.replaced {
                Some(since) => is_old(since, true) && version.may_be_free(terms, now),
                None if version.content.is_none() => {
                    at == 0 && is_old(version.written, rule.lone_markers)
                }
                None => false,
            };
            if is_due {
                with(&|it| drop(it.versions.remove(at)));
            }
        }
        if let Some(it) = self.object().filter(|it| has_passed(it.written, rule.after_ms, now)) {
            let due = it.written + Duration::from_millis(rule.after_ms);
            with(&|it| it.delete(terms, due.max(since)));
        }
        if let Some(upload) = &self.upload
            && (now >= upload.touched + upload_time
                || has_passed(upload.begun, rule.uploads_after_ms, now))
        {
            with(&|it| it.upload = None);
        }
        next
    }

    /// What it becomes, if `call` can have had this answer in it.
    pub(super) fn after(
        &self,
        (call, answer): (&Call, &Answer),
        terms: &Terms,
        during: During,
    ) -> Option<Self> {
        let mut next = self.clone();
        match (&call.op, answer) {
            (Op::List { .. }, Answer::Versions(listed)) => next.learn(listed)?,
            (Op::ReadFeed, Answer::NewCursor) => next.unread = Some(Vec::new()),
            (Op::Undo { id, .. }, Answer::Unchanged) => {
                (self.object()?.seen() == self.versions[self.find(Some(*id))?].seen())
                    .then_some(())?;
            }
            (Op::Remove { id }, Answer::Locked) => {
                self.versions[self.position(*id)?].may_be_locked(terms).then_some(())?;
            }
            (Op::Remove { id }, Answer::Done(_)) if self.position(*id).is_none() => {}
            _ => match (next.apply(call, terms, during), answer) {
                (_, Answer::Settled) | (Answer::Done(_), Answer::Done(None)) => {}
                (Answer::Done(_), Answer::Done(Some(id))) => {
                    next.versions.last_mut()?.id.learn(*id)?;
                    next.number.learn(*id)?;
                }
                (Answer::Read(right), Answer::Read(seen)) => {
                    (right == Seen { tag: seen.tag.or(right.tag), ..*seen }).then_some(())?;
                }
                (right, answer) => (right == *answer).then_some(())?,
            },
        }
        Some(next)
    }

    fn learn(&mut self, listed: &[Listed]) -> Option<()> {
        (listed.len() == self.versions.len() && listed.is_sorted_by(|a, b| a.id > b.id))
            .then_some(())?;
        for (version, listed) in self.versions.iter_mut().rev().zip(listed) {
            version.id.learn(listed.id)?;
            let sum = version.content.as_ref().map(|it| it.sum);
            let Version { versioned, retention, replaced, .. } = *version;
            let right =
                Listed { sum, versioned, retention, is_latest: replaced.is_none(), ..*listed };
            (right == *listed).then_some(())?;
        }
        listed.first().map_or(Some(()), |latest| self.number.learn(latest.number))
    }

    /// Carries a call out. Where a lock may have ended, it has.
    pub(super) fn apply(&mut self, call: &Call, terms: &Terms, during: During) -> Answer {
        let answer = match call.op {
            _ if !call.op.is_write() => self.read(&call.op),
            Op::Begin | Op::Part { .. } | Op::Complete { .. } | Op::Abort { .. } => {
                self.write_parts(call, terms, during.0)
            }
            _ => self.write(call, terms, during),
        };
        answer.unwrap_or(Answer::NotFound)
    }

    /// This and the next two give `None` if something is not found.
    fn write(&mut self, call: &Call, terms: &Terms, during: During) -> Option<Answer> {
        let (During(now, end), label) = (during, call.number);
        match call.op.clone() {
            Op::Put { test, .. } | Op::Delete { test, .. } if !self.passes(test) => {
                return Some(Answer::ConditionFailed);
            }
            Op::Put { retention: Some(_), .. } if terms.retention().is_none() => {
                return Some(Answer::Invalid);
            }
            Op::Put { content, retention, .. } => {
                let (content, retention) = (Some(content), retention.unwrap_or_default());
                self.push(Version { content, label, retention, ..Version::default() }, terms, now);
            }
            Op::Delete { always_mark, .. } => {
                if self.object().is_some() || (always_mark && terms.versioning.is_some()) {
                    self.delete(terms, now);
                }
            }
            Op::Relabel { id } => {
                let source = self.versions[self.find(id)?].clone();
                self.push(Version { label, retention: Duration::ZERO, ..source }, terms, now);
            }
            Op::Tag { id } => self.change_in_place(self.find(id)?, |it| it.tag = label),
            Op::Retain { id, time } => {
                let at = self.find(Some(id))?;
                if terms.retention().is_none() {
                    return Some(Answer::Invalid);
                } else if time < self.versions[at].retention {
                    return Some(Answer::Locked);
                }
                self.change_in_place(at, |it| it.retention = time);
            }
            Op::Undo { id, latest, by_library } => {
                let is_latest =
                    if self.versions.is_empty() { latest == 0 } else { self.number.is(latest) };
                if !by_library && !is_latest {
                    return Some(Answer::ConditionFailed);
                }
                let source = self.versions[self.find(Some(id))?].clone();
                let is_doomed = |it: &Version| !it.versioned && !terms.keeps_versions();
                if source.replaced.is_some() && self.object().is_some_and(is_doomed) {
                    return Some(Answer::Invalid);
                }
                self.push(Version { retention: Duration::ZERO, ..source }, terms, now);
            }
            Op::Remove { id } => {
                let at = self.position(id)?;
                if !self.versions[at].may_be_free(terms, end) {
                    return Some(Answer::Locked);
                }
                self.remove(at);
            }
            _ => unreachable!("it is of an upload, or no write"),
        }
        Some(Answer::Done(None))
    }

    fn write_parts(&mut self, call: &Call, terms: &Terms, now: Duration) -> Option<Answer> {
        match call.op.clone() {
            Op::Begin => {
                let parts = BTreeMap::new();
                self.upload = Some(Upload { number: call.number, parts, begun: now, touched: now });
            }
            Op::Part { upload, number, content } => {
                let upload = self.upload(upload)?;
                upload.parts.insert(number, content);
                upload.touched = now;
            }
            Op::Complete { upload: label, parts, test } => {
                let upload = self.upload(label)?;
                let content = Some(Content::join(parts.iter().map(|it| &upload.parts[&it.0])));
                if !self.passes(test) {
                    return Some(Answer::ConditionFailed);
                }
                self.upload = None;
                self.push(Version { content, label, ..Version::default() }, terms, now);
            }
            Op::Abort { upload } => drop(self.upload.take_if(|it| it.number == upload)?),
            _ => unreachable!("it is no write of an upload"),
        }
        Some(Answer::Done(None))
    }

    fn read(&mut self, op: &Op) -> Option<Answer> {
        Some(match op.clone() {
            Op::ListParts { upload } => Answer::Parts(self.upload(upload)?.sums()),
            Op::Get { id, range } => {
                let version = &self.versions[self.find(id)?];
                let mut seen = version.seen()?;
                if let Some(range) = range {
                    let bytes = version.content.as_ref()?.bytes();
                    seen.sum = Sum::of(&bytes[range.start as usize..range.end as usize]);
                }
                Answer::Read(seen)
            }
            Op::ReadFeed => Answer::Changes(self.unread.replace(Vec::new())?),
            _ => Answer::Done(None),
        })
    }

    fn passes(&self, test: Test) -> bool {
        match test {
            Test::None => true,
            Test::Absent => self.object().is_none(),
            Test::Number(number) => self.object().is_some() && self.number.is(number),
        }
    }

    fn position(&self, id: u64) -> Option<usize> {
        self.versions.iter().position(|it| it.id.is(id))
    }

    /// That of a version which is no marker; with no `id`, of the current one.
    fn find(&self, id: Option<u64>) -> Option<usize> {
        let at = id.map_or(self.versions.len().checked_sub(1), |id| self.position(id))?;
        self.versions[at].content.is_some().then_some(at)
    }

    fn upload(&mut self, number: u64) -> Option<&mut Upload> {
        self.upload.as_mut().filter(|it| it.number == number)
    }

    fn announce(&mut self, size: Option<u64>) {
        self.unread.iter_mut().for_each(|unread| unread.push(size));
    }

    /// Makes `new` the latest (O-130).
    fn push(&mut self, mut new: Version, terms: &Terms, now: Duration) {
        let old = self.versions.pop().filter(|old| old.versioned || terms.keeps_versions());
        self.versions.extend(old.map(|old| Version { replaced: Some(now), ..old }));
        self.number = self.number.next();
        if new.content.is_some() {
            new.retention = new.retention.max(terms.retention().unwrap_or_default());
            self.announce(new.size());
        }
        let (id, versioned) = (self.number, terms.keeps_versions());
        self.versions.push(Version { id, versioned, written: now, replaced: None, ..new });
    }

    fn delete(&mut self, terms: &Terms, now: Duration) {
        if self.object().is_some() {
            self.announce(None);
        }
        match terms.versioning {
            Some(_) => self.push(Version::default(), terms, now),
            None => self.versions.clear(),
        }
    }

    fn change_in_place(&mut self, at: usize, change: impl FnOnce(&mut Version)) {
        change(&mut self.versions[at]);
        if at + 1 == self.versions.len() {
            self.number = self.number.next();
            self.announce(self.versions[at].size());
        }
    }

    /// O-135.
    fn remove(&mut self, at: usize) {
        let old = self.versions.remove(at);
        if old.replaced.is_some() {
            return;
        }
        if let Some(next) = self.versions.last_mut() {
            (next.replaced, self.number) = (None, self.number.next());
        }
        let size = self.object().and_then(Version::size);
        if size.is_some() || old.content.is_some() {
            self.announce(size);
        }
    }
}
