//! Bounds what each tenant has in the root shard: buckets, their settings and receipts, places and revoked URLs.
//!
//! To a tenant that has its share, the root is as if it were full. Rows from before level 8, and those that a
//! restore has loaded, may be there beside the share.

use std::collections::BTreeMap;

use bytes::Bytes;
use keelhaul_model::level;

use super::view::View;
use crate::context::{Context, Effect};
use crate::format::commands::{Action, BeginBucketDelete, BucketRequest, NoteRefusal, RevokeUrl};
use crate::format::keys::{self, Space};
use crate::format::records::Counter;
use crate::{Error, Result};

/// 100,000 buckets fit with 5 KB of settings each.
const MAX_SHARE_BYTES: u64 = 512 << 20;

/// A share is at most this fraction of a member's quota.
const SHARES: u64 = 16;

/// A quota that is very low stops every tenant anyway, and must leave each the room to delete its buckets.
const MIN_SHARE_BYTES: u64 = 1 << 20;

/// What the store adds to each row, roughly.
const ROW_BYTES: usize = 32;

/// The spaces whose keys begin with a tenant, and in which it can have any number of rows.
const SPACES: [Space; 7] = [
    Space::Bucket,
    Space::FormerBucket,
    Space::Settings,
    Space::Place,
    Space::UrlLog,
    Space::RevokedUrl,
    Space::BucketReceipt,
];

/// How much the tenant that has caused a command had of the root, before that.
pub(super) struct Share {
    row: Bytes,
    held: u64,
    limit: u64,
}

impl Share {
    /// There is none unless `action` is one by which a tenant can add to the root.
    pub(super) fn of(view: &mut View<'_>, action: &Action) -> Result<Option<Self>> {
        let name = match action {
            Action::CreateBucket(BucketRequest { name, .. })
            | Action::BeginBucketDelete(BeginBucketDelete {
                request: BucketRequest { name, .. },
                ..
            })
            | Action::NoteRefusal(NoteRefusal { bucket: name, .. })
            | Action::RevokeUrl(RevokeUrl { bucket: name, .. }) => Some(&name[..]),
            Action::Swap(swap) if swap.needs_room => {
                swap.writes.first().and_then(|it| name_in(&it.key))
            }
            _ => None,
        };
        let Some(row) = name.map(row_of_tenant) else { return Ok(None) };
        Ok(Some(Self { held: view.count(&row)?, limit: limit(view.context), row }))
    }

    pub(super) fn is_used_up(&self) -> bool {
        self.held >= self.limit
    }

    /// The error for a command that has been refused for want of room.
    pub(super) fn refusal(&self) -> Error {
        Error::ShareUsedUp(format!(
            "this tenant's buckets, with their settings, revoked URLs and mirrors' places, have the {} MiB of the \
             catalog that one tenant may use: remove some",
            self.limit >> 20
        ))
    }
}

fn limit(context: &Context) -> u64 {
    (context.quota_bytes.unwrap_or(u64::MAX) / SHARES).clamp(MIN_SHARE_BYTES, MAX_SHARE_BYTES)
}

/// Adds to a command's effects the new counts. A full root still takes some rows, such as revocations, so this
/// fails if they would give the tenant of `share` more than twice that.
pub(super) fn settle(view: &mut View<'_>, share: Option<&Share>) -> Result<()> {
    if level::in_force() < 8 {
        return Ok(());
    }
    let (mut sizes, mut cleared) = (BTreeMap::new(), None);
    for effect in &view.effects {
        match effect {
            Effect::Put(key, value) if name_in(key).is_some() => {
                _ = sizes.insert(key.clone(), size(key, Some(value)))
            }
            Effect::Delete(key) if name_in(key).is_some() => _ = sizes.insert(key.clone(), 0),
            Effect::DeleteSpan(start, _) if is_place(start) => cleared = Some(start.slice(1..)),
            _ => {}
        }
    }
    let mut changes = BTreeMap::<Bytes, i64>::new();
    for (key, new) in sizes {
        let change = new - size(&key, view.bytes(&key).as_ref());
        let places = is_place(&key).then(|| row_of_places(&key[1..]));
        for row in places.into_iter().chain([row_of_tenant(&key[1..])]) {
            *changes.entry(row).or_default() += change;
        }
    }
    if let Some(name) = cleared {
        let bytes = view.count(&row_of_places(&name))?.cast_signed();
        for row in [row_of_places(&name), row_of_tenant(&name)] {
            *changes.entry(row).or_default() -= bytes;
        }
    }
    for (row, change) in changes.into_iter().filter(|(_, change)| *change != 0) {
        let value = view.count(&row)?.saturating_add_signed(change);
        match share.filter(|it| it.row == row && change > 0 && value > 2 * it.limit) {
            Some(share) => return Err(share.refusal()),
            None if value == 0 => view.remove(row),
            None => view.put(row, &Counter { value }),
        }
    }
    Ok(())
}

/// What follows the space in `key`, if its row counts.
fn name_in(key: &[u8]) -> Option<&[u8]> {
    let (space, name) = key.split_first()?;
    SPACES.iter().any(|it| *it as u8 == *space).then_some(name)
}

fn is_place(key: &[u8]) -> bool {
    key.first() == Some(&(Space::Place as u8))
}

fn size(key: &[u8], value: Option<&Bytes>) -> i64 {
    value.map_or(0, |value| (key.len() + value.len() + ROW_BYTES) as i64)
}

fn row_of_tenant(name: &[u8]) -> Bytes {
    Space::Holding.key(keys::tenant_of(name))
}

/// A bucket's places go all at once, unread, so their bytes are also counted apart.
fn row_of_places(name: &[u8]) -> Bytes {
    let (tenant, rest) = name.split_at(keys::tenant_of(name).len());
    Space::Holding.suffixed(tenant, keys::tenant_of(rest))
}
