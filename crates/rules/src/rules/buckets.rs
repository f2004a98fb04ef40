//! Buckets' records in the root shard.
//!
//! The client's `Buckets` says how these steps make up a delete.

use std::ops::ControlFlow::{self, Break, Continue};

use keelhaul_model::checksum::crc32c;
use keelhaul_model::limits::{DEFAULT_TOGETHER, MAX_BUCKET_NAMES, SETTINGS_LEASE};
use keelhaul_model::object::BucketSettings;

use super::view::View;
use crate::context::Effect;
use crate::format::commands::{
    BeginBucketDelete, BucketRequest, DecideBucketDelete, NoteRefusal, WriteKey,
};
use crate::format::keys::{self, KeySpan, LAST_BUCKET_ID, Space};
use crate::format::placement::{depth_of, new_id};
use crate::format::records::{Bucket, Counter, DELETE_BUCKET, Outcome, Receipt};
use crate::format::replies::Reply;
use crate::{Error, Result};
use keelhaul_model::Stamp;

/// It is declined if it must wait a little.
pub(super) fn create(view: &mut View<'_>, request: &BucketRequest) -> Result<Reply> {
    if let Break(reply) = admit(view, request)? {
        return Ok(reply);
    }
    let BucketRequest { name, key, has_feed, settings, together } = request;
    if view.has(&Space::Bucket.key(name)) {
        return Ok(decide(view, name, key, request.creation(), Outcome::BucketExists));
    }
    view.need_room()?;
    let record = match view.get::<Bucket>(&Space::FormerBucket.key(name))? {
        Some(Bucket { id, .. }) if together.is_some_and(|it| it != depth_of(id).unwrap_or(0)) => {
            return Err(Error::Invalid(format!(
                "an earlier bucket of this name kept {} folders together, and so must this one: \
                 choose another name",
                depth_of(id).unwrap_or(0)
            )));
        }
        Some(former) if is_still_published(view, &former) => return Ok(Reply::DECLINED),
        Some(former) => Bucket { unpublished_ms: None, ..former },
        None => {
            count_name(view, name)?;
            // A root that loses writes counts from an earlier id again, while the other shards still
            // hold the later buckets' objects. With steps of one, another tenant would be given those.
            let step = 1 + u64::from(crc32c(&[&key.digest()[..], name].concat()));
            let least = view.count(&LAST_BUCKET_ID)?.saturating_add(step);
            // The last byte takes part in placing stems. It is the name's, so that a trial can be repeated.
            let number = least.saturating_add(0x100) & !0xff | u64::from(crc32c(name) as u8);
            let id = new_id(number, together.unwrap_or(DEFAULT_TOGETHER))
                .ok_or_else(|| Error::Invalid("no id is left for such a bucket".into()))?;
            view.put(LAST_BUCKET_ID, &Counter { value: number });
            view.put(keys::bucket_name(id), name);
            Bucket { id, ..Bucket::default() }
        }
    };
    let refused_ms = view.get::<Counter>(&keys::refusal(name, None))?.map(|it| it.value);
    view.put(
        Space::Bucket.key(name),
        &Bucket { created_ms: view.sent_ms, has_feed: *has_feed, refused_ms, ..record },
    );
    if let Some(first) = settings.clone() {
        let old = view.get::<BucketSettings>(&Space::Settings.key(name))?.unwrap_or_default();
        let (revision, revoked_urls) = (old.revision.saturating_add(1), old.revoked_urls);
        view.put(Space::Settings.key(name), &BucketSettings { revision, revoked_urls, ..*first });
    }
    let receipt = Receipt {
        request: request.creation(),
        outcome: Outcome::Done.into(),
        size: record.id.0,
        ..view.lasting_receipt(key)
    };
    Ok(keep(view, name, key, receipt))
}

/// Whether a front may take a new bucket of this name to be as public as the `former` one was.
fn is_still_published(view: &View<'_>, former: &Bucket) -> bool {
    // A stamp that is yet to come is of a root from before a restore.
    let deleted = former.unpublished_ms.map(Stamp).filter(|it| *it <= view.stamp_ms());
    deleted.is_some_and(|it| view.guard.age(view.context.clock, it) < SETTINGS_LEASE)
}

/// Counts a new name against its tenant. The count never falls, so a repeat meets the same refusal.
fn count_name(view: &mut View<'_>, name: &[u8]) -> Result<()> {
    let key = Space::BucketNames.key(keys::tenant_of(name));
    let used = view.count(&key)?;
    if used >= MAX_BUCKET_NAMES {
        return Err(Error::Invalid(format!(
            "this tenant's buckets have had {MAX_BUCKET_NAMES} names, so it can only use those again"
        )));
    }
    view.put(key, &Counter { value: used + 1 });
    Ok(())
}

/// Gives the record of the bucket that was deleted, if there was one.
pub(super) fn note_refusal(view: &mut View<'_>, note: &NoteRefusal) -> Result<Reply> {
    let NoteRefusal { bucket, object, key } = note;
    if view.has(&Space::Bucket.key(bucket)) {
        return Ok(Reply::DECLINED);
    }
    if key.keeps_refusal {
        view.need_room()?;
        decide(view, bucket, &key.of_refusal(object), DELETE_BUCKET, Outcome::BucketNotFound);
    }
    let Stamp(value) = view.stamp_ms();
    for row in [keys::refusal(bucket, None), keys::refusal(bucket, Some((object, &key.digest())))] {
        if view.count(&row)? < value {
            view.put(row, &Counter { value });
        }
    }
    Ok(view.get(&Space::FormerBucket.key(bucket))?.map_or(Reply::DONE, Reply::Bucket))
}

/// Gives the delete's result, or else the bucket's record. If no delete has marked that, the sender
/// has yet to examine the bucket. One that did not look empty is refused without being closed, so a
/// mistaken delete does not disturb its writers.
pub(super) fn begin_delete(view: &mut View<'_>, command: &BeginBucketDelete) -> Result<Reply> {
    if let Break(reply) = admit(view, &command.request)? {
        return Ok(reply);
    }
    let BucketRequest { name, key, .. } = &command.request;
    let Some(mut record) = view.get::<Bucket>(&Space::Bucket.key(name))? else {
        return Ok(decide(view, name, key, DELETE_BUCKET, Outcome::BucketNotFound));
    };
    if record.deleter.is_none() && command.examined == Some(record.id.0) {
        if !command.was_empty {
            return Ok(decide(view, name, key, DELETE_BUCKET, Outcome::BucketNotEmpty));
        }
        (record.closings, record.deleter) = (record.closings.saturating_add(1), Some(*key));
        view.put(Space::Bucket.key(name), &record);
    }
    Ok(Reply::Bucket(record))
}

/// Gives the bucket's record afterwards, if it has one.
pub(super) fn decide_delete(view: &mut View<'_>, command: DecideBucketDelete) -> Result<Reply> {
    let DecideBucketDelete { name, marked, was_empty } = command;
    let record = view.get::<Bucket>(&Space::Bucket.key(&name))?;
    // Closures are lifted only after the mark, so if it is still there they all held.
    let Some(key) = marked.deleter.filter(|_| record == Some(marked)) else {
        return Ok(record.map_or(Reply::DONE, Reply::Bucket));
    };
    let unmarked = Bucket { deleter: None, ..marked };
    if !was_empty {
        decide(view, &name, &key, DELETE_BUCKET, Outcome::BucketNotEmpty);
        view.put(Space::Bucket.key(&name), &unmarked);
        return Ok(Reply::Bucket(unmarked));
    }
    decide(view, &name, &key, DELETE_BUCKET, Outcome::Done);
    view.remove(Space::Bucket.key(&name));
    // A later bucket of this name has none of these settings, but revoked URLs stay so. Nor has it this
    // revision, or a change that is still on its way would fit it.
    let old = view.get::<BucketSettings>(&Space::Settings.key(&name))?.unwrap_or_default();
    let unpublished_ms = (!old.documents.is_empty()).then(|| view.stamp_ms().0);
    let (revision, revoked_urls) = (old.revision.saturating_add(1), old.revoked_urls);
    let settings = BucketSettings { revision, revoked_urls, ..BucketSettings::default() };
    view.put(Space::Settings.key(&name), &settings);
    let KeySpan { start, end } = KeySpan::of_prefix(Space::Place.key(&name));
    view.effects.push(Effect::DeleteSpan(start, end));
    let generation = marked.generation.saturating_add(1);
    view.put(Space::FormerBucket.key(&name), &Bucket { generation, unpublished_ms, ..unmarked });
    Ok(Reply::DONE)
}

/// Stops a request whose key has a result, or may have had one.
fn admit(view: &mut View<'_>, request: &BucketRequest) -> Result<ControlFlow<Reply>> {
    match view.get(&Space::BucketReceipt.suffixed(&request.name, &request.key.digest()))? {
        Some(receipt) => Ok(Break(Reply::Decided(receipt))),
        None => view.check_unexpired(&request.key).map(Continue),
    }
}

/// Gives `key` its result.
fn decide(
    view: &mut View<'_>,
    name: &[u8],
    key: &WriteKey,
    request: u64,
    outcome: Outcome,
) -> Reply {
    keep(view, name, key, Receipt { request, outcome: outcome.into(), ..view.lasting_receipt(key) })
}

fn keep(view: &mut View<'_>, name: &[u8], key: &WriteKey, receipt: Receipt) -> Reply {
    view.put(Space::BucketReceipt.suffixed(name, &key.digest()), &receipt);
    Reply::Decided(receipt)
}
