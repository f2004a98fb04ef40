//! Reading, listing, changing and removing the versions that a name has.

use std::iter::repeat;

use keelhaul_model::Version;
use keelhaul_model::limits::ALIASES;
use keelhaul_model::object::{
    Condition, Edit, ListVersions, ObjectInfo, Retention, VersionEntry, VersionPage, VersionRemoved,
};
use prost::Message;

use super::history::History;
use super::list::{self, Listing, Merge};
use super::names::Names;
use super::objects::{Object, Objects};
use super::request::request_digest;
use super::router::{Destination, Router, Scan};
use crate::format::commands::{Intent, Removal, WriteStep};
use crate::format::keys::{self, Note};
use crate::format::records::{BucketState, Counter, GarbageRecord, Kept, Receipt};
use crate::format::{decode, decode_value};
use crate::map::routes::Range;
use crate::transport::{Query, Work};
use crate::{BucketName, Error, Result, WriteKey};

/// Between two numbers of a version lie those of newer ones that were removed. More gets past more of
/// those, and costs more for each read of a busy name's version that is gone.
const MOST_NOTES_SEARCHED: u32 = 32;

/// No row leads from an alias to its version, so a name's versions are searched, so many at a time.
const SEARCHED_FOR_ALIAS: u32 = 64;

/// One attempt at a set.
#[derive(Clone, Debug, Default)]
pub struct SetRequest {
    /// The same for every attempt.
    pub key: WriteKey,
    /// What must be true of the current object.
    pub condition: Option<Condition>,
    /// What to do.
    pub edit: Edit,
    /// See [`WriteRequest::based_on`](crate::WriteRequest::based_on).
    pub based_on: Option<u64>,
    /// Identifies the request in place of `edit` (O-71).
    pub purpose: Option<u64>,
    /// For the version that it makes or changes.
    pub retention: Option<Box<Retention>>,
    /// Fail with [`Error::WouldGrow`] in place of adding a version, unless it is an undo.
    pub is_at_quota: bool,
}

/// What one read shows of the versions around a number.
struct Nearby {
    /// The object or the delete marker.
    latest: Option<Kept>,
    /// The newest kept one whose id is not higher.
    kept: Option<Kept>,
    /// The one with that number, if it has been discarded and not yet collected.
    discarded: Option<Object>,
    /// Whether that has a shared layout.
    is_shared: bool,
}

impl Nearby {
    /// No id lies between a version's id and its number, so no other kept one could answer to `number`.
    fn listed(&self, number: u64) -> Option<&Kept> {
        // The row of one that is current again may have an earlier number, and earlier tags.
        let kept = self.kept.iter().filter(|it| it.replaced.is_some());
        self.latest.iter().chain(kept).find(|it| it.record.info.answers_to(number))
    }

    fn object(&self, number: u64) -> Result<Object> {
        match self.listed(number).ok_or(Error::VersionGone)? {
            Kept { is_marker: true, .. } => Err(Error::NotFound),
            Kept { record, .. } => {
                Ok(Object { info: record.info.clone(), layout: record.layout.clone() })
            }
        }
    }
}

impl Objects<'_> {
    /// A version that is current or kept, or that was discarded and has not been collected.
    pub async fn get_version(
        self,
        bucket: BucketName<'_>,
        name: &str,
        version: Version,
    ) -> Result<Object> {
        let mut nearby = self.nearby(bucket, name, version.0, false).await?;
        // Only a version that shares its chunks can have a note under one number, and be kept under another.
        if nearby.listed(version.0).is_none() && (nearby.discarded.is_none() || nearby.is_shared) {
            nearby = self.nearby(bucket, name, version.0, true).await?;
        }
        let mut found = nearby.object(version.0).ok().or(nearby.discarded);
        if found.is_none() {
            found = self.discarded(bucket, name, version).await?;
        }
        let mut object = found.ok_or(Error::VersionGone)?;
        if object.info.id() != version.0 && !ALIASES.contains(&version.0) {
            // A download goes on under the number with which it began.
            object.info.version = version.0;
        }
        Ok(object)
    }

    /// The discarded version that has had this number. Its note is under that, or under a later one of its own.
    pub(super) async fn discarded(
        self,
        bucket: BucketName<'_>,
        name: &str,
        version: Version,
    ) -> Result<Option<Object>> {
        let buckets = self.0.buckets();
        let retry = &mut buckets.router.retry();
        let (bucket, at) = buckets.locate(bucket, name, retry).await?;
        // An alias says nothing of its version's number, so all the name's notes are searched for it.
        let is_alias = ALIASES.contains(&version.0);
        let first = if is_alias { Version::NONE } else { version };
        let [mut from, until] = [first, Version(u64::MAX)].map(|it| at.garbage(Note::Version(it)));
        let limits = [1, MOST_NOTES_SEARCHED].into_iter();
        for limit in limits.chain(repeat(SEARCHED_FOR_ALIAS).take_while(|_| is_alias)) {
            let query = |range: &Range| Query {
                keys: vec![keys::generation(&range.start, bucket.id)],
                ..Query::span(from.clone(), keys::just_after(&until).into(), Some(limit))
            };
            let (.., answer) =
                buckets.router.read(Destination::At(at.as_bytes()), retry, query).await?;
            for (_, note) in &answer.rows {
                let object =
                    of_this_bucket(Some(decode(note)?), &answer.values[0])?.and_then(object_of);
                if object.as_ref().is_some_and(|it| it.info.answers_to(version.0)) {
                    return Ok(object);
                }
            }
            let Some((last, _)) = answer.rows.last() else { break };
            from = keys::just_after(last).into();
        }
        Ok(None)
    }

    /// A version that is current or kept (O-132).
    pub async fn get_listed(self, bucket: BucketName<'_>, name: &str, id: u64) -> Result<Object> {
        self.nearby(bucket, name, id, true).await?.object(id)
    }

    /// Makes a set, or replays the result that its key had (O-134).
    pub async fn set(
        self,
        bucket: BucketName<'_>,
        name: &str,
        request: SetRequest,
    ) -> Result<ObjectInfo> {
        let SetRequest { key, condition, mut edit, based_on, purpose, retention, is_at_quota } =
            request;
        let what = purpose.map_or_else(|| edit.encode_to_vec(), |it| it.to_be_bytes().into());
        let request =
            request_digest(&[b"set", &condition.unwrap_or_default().encode_to_vec(), &what]);
        if let Some(number) = edit.version_id {
            edit.version_id = Some(self.identify(bucket, name, number).await?.0);
        }
        let intent = Intent { key, request, condition, based_on, retention, ..Intent::default() };
        let (step, retry) =
            (|| WriteStep::set(edit.clone(), !is_at_quota), &mut self.0.router.retry());
        let receipt = self.decide((bucket, name), intent, step, retry).await?;
        Ok(ObjectInfo { tag: receipt.tag.as_deref().cloned(), ..receipt.untagged_info() })
    }

    /// Removes a version or a delete marker for good, or replays the result that `key` had (O-135).
    /// It fails with [`Error::SourceChanged`] if another write comes between its read and its commit.
    pub async fn remove_version(
        self,
        bucket: BucketName<'_>,
        name: &str,
        key: WriteKey,
        number: u64,
    ) -> Result<VersionRemoved> {
        let (id, latest) = self.identify(bucket, name, number).await?;
        let mut removal = Removal { id, latest: latest.unwrap_or(0), next: None };
        if latest.is_some() {
            let older = self.nearby(bucket, name, id.saturating_sub(1), true).await?.kept;
            removal.next = older.map(|it| it.record.info.id());
        }
        let request = request_digest(&[b"remove version", &number.to_be_bytes()]);
        let intent = Intent { key, request, ..Intent::default() };
        let (step, retry) = (|| WriteStep::RemoveVersion(removal), &mut self.0.router.retry());
        let Receipt { version, marker, .. } =
            self.decide((bucket, name), intent, step, retry).await?;
        Ok(VersionRemoved {
            found: version != Version::NONE || marker != 0,
            was_marker: marker != 0,
        })
    }

    /// One page of the versions in a tenant's bucket (O-133).
    pub async fn list_versions(self, tenant: &str, request: &ListVersions) -> Result<VersionPage> {
        let (buckets, time_ms) = (self.0.buckets(), self.0.wall_clock().now_ms());
        let (list, retry) = (request.list.clone().unwrap_or_default(), &mut buckets.router.retry());
        let bucket = buckets.resolve(BucketName { tenant, name: &list.bucket }, retry).await?;
        let (from, below) = start_of(request)?;
        let mut undo_number = 0;
        if request.begins_undo {
            let begun =
                Box::pin(buckets.begin_undo(BucketName { tenant, name: &list.bucket })).await;
            // A number that nobody gets changes nothing.
            undo_number = begun.map_err(|error| match error {
                Error::Unknown(reason) => Error::Unavailable(reason),
                error => error,
            })?;
        }
        // What follows the name in the position just after that version's.
        let suffix =
            below.map_or(Vec::new(), |id| [&[0], &keys::kept_suffix(id)[..], &[0]].concat());
        let merge = Merge { request: &list, from, suffix, exact: request.exact };
        let page = merge.page::<History>(buckets.router, bucket.id, retry).await?;
        if page.closed {
            buckets.current_record(&bucket, retry).await?;
        }
        let next = match (page.next, page.entries.last()) {
            (None, _) => Vec::new(),
            (_, Some(VersionEntry { name, object: Some(info), .. })) => {
                cursor(name.as_bytes(), info.id())
            }
            (Some(from), _) => cursor(&from, 0),
        };
        Ok(VersionPage { entries: page.entries, next, time_ms, undo_number })
    }

    /// The id of the version that answers to `number`, and its `version` if it is the latest. A write's
    /// receipt outlives its version and its bucket, so it is no error if those are missing.
    async fn identify(
        self,
        bucket: BucketName<'_>,
        name: &str,
        number: u64,
    ) -> Result<(u64, Option<u64>)> {
        let nearby = match self.nearby(bucket, name, number, true).await {
            Err(Error::BucketNotFound) => return Ok((number, None)),
            nearby => nearby?,
        };
        Ok(nearby.listed(number).map_or((number, None), |Kept { record, replaced, .. }| {
            (record.info.id(), replaced.is_none().then_some(record.info.version))
        }))
    }

    /// Kept versions are looked for only `with_kept`, since a scan costs the shard more than keys do.
    async fn nearby(
        self,
        bucket: BucketName<'_>,
        name: &str,
        number: u64,
        with_kept: bool,
    ) -> Result<Nearby> {
        let mut nearby =
            self.read_from(bucket, name, (number, number), with_kept.then_some(1)).await?;
        // Each read has the latest too, so a version that moves between two is not missed.
        while ALIASES.contains(&number)
            && nearby.listed(number).is_none()
            && let Some(below) =
                nearby.kept.as_ref().and_then(|it| it.record.info.id().checked_sub(1))
        {
            let next = self.read_from(bucket, name, (number, below), Some(SEARCHED_FOR_ALIAS));
            nearby = Box::pin(next).await?;
        }
        Ok(nearby)
    }

    /// Reads so many `kept` versions from the id `highest` down, and gives the one for `number`, or else the last.
    async fn read_from(
        self,
        bucket: BucketName<'_>,
        name: &str,
        (number, highest): (u64, u64),
        kept: Option<u32>,
    ) -> Result<Nearby> {
        let buckets = self.0.buckets();
        let retry = &mut buckets.router.retry();
        let (bucket, at) = buckets.locate(bucket, name, retry).await?;
        buckets.router.admit(Work::Read, &at, retry).await?;
        let query = |range: &Range| {
            let state = keys::bucket_state(&range.start, bucket.id);
            let mut query = Query::keys([
                state,
                at.object(),
                at.garbage(Note::Version(Version(number))),
                keys::generation(&range.start, bucket.id),
            ]);
            if kept.is_some() {
                query.keys.push(at.marker());
                query.span =
                    Query::span(at.kept(highest), keys::just_after(&at.kept(0)).into(), kept).span;
            }
            query.with_incidental(0)
        };
        let (.., answer) =
            buckets.router.read(Destination::At(at.as_bytes()), retry, query).await?;
        if BucketState::shows_closed(&answer.values[0])? {
            buckets.current_record(&bucket, retry).await?;
        }
        let latest = match decode_value(&answer.values[1])? {
            Some(record) => Some(Kept { record, is_marker: false, replaced: None }),
            None => answer.values.get(4).map_or(Ok(None), decode_value)?,
        };
        let note = of_this_bucket(decode_value(&answer.values[2])?, &answer.values[3])?;
        let mut kept = None::<Kept>;
        for (_, row) in &answer.rows {
            if kept.insert(decode(row)?).record.info.answers_to(number) {
                break;
            }
        }
        Ok(Nearby {
            is_shared: note.as_ref().is_some_and(|note| note.shared.is_some()),
            latest,
            kept,
            discarded: note.and_then(object_of),
        })
    }
}

/// `note`, unless it is of an earlier bucket of this name than the range's `generation` stands for.
fn of_this_bucket(
    note: Option<GarbageRecord>,
    generation: &Option<bytes::Bytes>,
) -> Result<Option<GarbageRecord>> {
    let generation = decode_value::<Counter>(generation)?.unwrap_or_default().value;
    Ok(note.filter(|note| note.generation.is_none_or(|it| it == generation)))
}

fn object_of(note: GarbageRecord) -> Option<Object> {
    Some(Object { info: note.info?, layout: note.layout })
}

impl Listing for History {
    type Entry = VersionEntry;

    fn name(entry: &VersionEntry) -> &str {
        &entry.name
    }

    fn directory(name: String) -> VersionEntry {
        VersionEntry { name, ..VersionEntry::default() }
    }

    async fn next(
        &mut self,
        router: &Router,
        names: &Names,
        limit: usize,
    ) -> Result<(Vec<VersionEntry>, Scan)> {
        let (versions, scan) = self.read_by_name(router, names, limit).await?;
        let entries = versions.into_iter().map(|(at, Kept { record, is_marker, replaced })| {
            Ok(VersionEntry {
                name: keys::owner_at(at.as_bytes())?.name,
                object: Some(ObjectInfo { metadata: None, ..record.info }),
                marker: is_marker,
                undo_number: record.undo_number,
                replaced_ms: replaced.map(|it| it.date_ms),
            })
        });
        Ok((entries.collect::<Result<_>>()?, scan))
    }
}

/// A cursor is an id, and then a list's cursor. With an id other than 0, the next page begins with
/// the older versions of that very name.
fn cursor(from: &[u8], id: u64) -> Vec<u8> {
    [&id.to_be_bytes()[..], &list::cursor(from)].concat()
}

/// The least name that a page may hold, and the id below which that name's versions must be.
pub(crate) fn start_of(request: &ListVersions) -> Result<(Vec<u8>, Option<u64>)> {
    let mut list = request.list.clone().unwrap_or_default();
    if list.cursor.is_empty() {
        let (from, name) = (list::first_name(&list)?, list.start_after.as_bytes());
        return Ok(match request.after_id {
            Some(id)
                if from == keys::just_after(name) && list.start_after.starts_with(&list.prefix) =>
            {
                (name.to_vec(), Some(id))
            }
            _ => (from, None),
        });
    }
    let parts = list.cursor.split_first_chunk().filter(|(_, rest)| !rest.is_empty());
    let (id, rest) =
        parts.ok_or_else(|| Error::Invalid("that is not a cursor of versions".into()))?;
    let (id, rest) = (u64::from_be_bytes(*id), rest.to_vec());
    list.cursor = rest;
    Ok((list::first_name(&list)?, Some(id).filter(|id| *id != 0)))
}
