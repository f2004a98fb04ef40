//! Where each record is kept.
//!
//! A key is one byte that names its [`Space`], then a *position*. Shards own ranges of positions,
//! across all spaces, so everything about one name is on one shard and can move together. An
//! object's position is
//!
//! ```text
//! hash partition (1 byte) | lane and bucket id (8) | name, escaped | 0x00
//! ```
//!
//! and records that a name has several of add a suffix. No position begins with another, so a
//! suffix never disturbs the order of names. [`placement`] chooses the partition and the lane.

use bytes::{BufMut, Bytes};
use keelhaul_model::checksum::crc32c;
use keelhaul_model::chunk::{ChunkId, Owner, UploadId};
use keelhaul_model::{BucketId, Epoch, Version};
use prost::Message;

use super::placement::{self, Head, Runs};
use crate::{Error, Result};

/// The keys from `start` up to, but not including, `end`.
#[derive(Clone, PartialEq, Message)]
pub struct KeySpan {
    #[prost(bytes = "bytes", tag = "1")]
    pub start: Bytes,
    #[prost(bytes = "bytes", tag = "2")]
    pub end: Bytes,
}

impl KeySpan {
    /// The keys that begin with `start`, which must begin with a space's letter.
    pub fn of_prefix(start: Bytes) -> Self {
        Self { end: successor(&start).unwrap_or_default().into(), start }
    }
}

/// A key, and its value or absence.
#[derive(Clone, PartialEq, Message)]
pub struct Entry {
    #[prost(bytes = "bytes", tag = "1")]
    pub key: Bytes,
    #[prost(bytes = "bytes", optional, tag = "2")]
    pub value: Option<Bytes>,
}

impl Entry {
    pub fn new(key: Bytes, record: Option<&impl Message>) -> Self {
        Self { key, value: record.map(super::encode) }
    }

    pub fn absent(key: Bytes) -> Self {
        Self { key, value: None }
    }
}

/// The bytes of a position that come before the name.
pub const NAME_OFFSET: usize = size_of::<Head>();

// The root shard's records that there is one of. Their letter is `M`.
/// The map, but for its pages.
pub const MAP: Bytes = Bytes::from_static(b"Mmap");
/// The map's epoch, so that a poll which finds no change moves a few bytes.
pub const MAP_EPOCH: Bytes = Bytes::from_static(b"Mepoch");
/// The first map, while its guards are being written.
pub const DRAFT_MAP: Bytes = Bytes::from_static(b"Mdraft");
/// Stands in the way of a first map, while a backup is being restored.
pub const RESTORING: Bytes = Bytes::from_static(b"Mrestoring");
pub const LAST_BUCKET_ID: Bytes = Bytes::from_static(b"Mlast bucket id");
pub const LAST_UNDO_NUMBER: Bytes = Bytes::from_static(b"Mlast undo number");
/// The guard of the records that belong to no range.
pub const ROOT_GUARD: Bytes = Bytes::from_static(b"Mguard");

/// A kind of record. The letters are part of the stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Space {
    // These are keyed by position: see `BY_POSITION`.
    /// Live objects, and nothing else, so that a list never wades through the dead.
    Object = b'o',
    /// The versions that a bucket keeps, and its delete markers. The suffix puts the newest first.
    Kept = b'v',
    /// Suffix: the id of the first version that had the layout.
    Shared = b's',
    Tombstone = b't',
    /// Suffix: the digest of the idempotency key, or an alias that has been used.
    Receipt = b'r',
    /// The same, for the chosen keys whose retention time has passed, so that no purge need read them.
    OldReceipt = b'u',
    /// Suffix: the digest of the idempotency key.
    Checkpoint = b'c',
    /// Which of a name's checkpoints are of live uploads. One that is displaced has its key's digest as a suffix.
    Live = b'l',
    /// Suffix: the multipart upload's id.
    Multipart = b'm',
    /// Suffix: the multipart upload's id, and the part's number.
    Part = b'p',
    /// Suffix: the upload id.
    Fence = b'f',
    /// Suffix: see [`Note`].
    Garbage = b'g',

    /// By the start of its range.
    Guard = b'e',
    /// By the start of its range, and bucket id. With the suffix `g`, the bucket's generation, and
    /// with `f` and a number, an entry of its feed. Both halves of a range that is split get them all.
    BucketState = b'x',
    /// By the start of its range: see [`index`](super::index).
    Index = b'y',
    /// By the start of its range: see [`usage`](super::usage).
    Tally = b'z',

    // These belong to one shard, and never move.
    /// What has changed in a range that is departing: see [`MoveKeys`].
    Log = b'+',
    /// How far each move has come, by its epoch.
    Move = b'-',

    // The rest are in the root shard only.
    /// By tenant and name.
    Bucket = b'B',
    /// By tenant and name: the record of a bucket that was deleted.
    FormerBucket = b'F',
    /// By bucket id: see [`bucket_name`].
    BucketId = b'I',
    /// By tenant: how many names its buckets have had.
    BucketNames = b'N',
    /// By tenant and name: a bucket's settings.
    Settings = b'S',
    /// By tenant, name and route: how far a mirror into the bucket has got.
    Place = b'P',
    /// By tenant and name: where the bucket's log of revoked URLs ends.
    UrlLog = b'V',
    /// See [`revoked_url`].
    RevokedUrl = b'W',
    /// By tenant, name and the digest of the idempotency key.
    BucketReceipt = b'R',
    /// By tenant and a number: see [`refusal`].
    Refusal = b'U',
    /// By tenant: how many bytes its rows take here. By tenant and name: how many of those are places.
    Holding = b'H',
    /// By name.
    Election = b'L',
    /// The latest changes to the cluster map.
    MapDelta = b'D',
    /// By list and number: a page of one of the map's lists.
    MapPage = b'G',
}

impl Space {
    /// The spaces that are keyed by position, and so move with their range, in the order of keys.
    pub const BY_POSITION: [Self; 12] = [
        Self::Checkpoint,
        Self::Fence,
        Self::Garbage,
        Self::Live,
        Self::Multipart,
        Self::Object,
        Self::Part,
        Self::Receipt,
        Self::Shared,
        Self::Tombstone,
        Self::OldReceipt,
        Self::Kept,
    ];

    pub fn key(self, position: &[u8]) -> Bytes {
        self.suffixed(position, &[])
    }

    pub fn suffixed(self, position: &[u8], suffix: &[u8]) -> Bytes {
        [&[self as u8], position, suffix].concat().into()
    }

    /// The spaces whose records count towards a bucket's usage, in the order of keys.
    pub const COUNTED: [Self; 5] =
        [Self::Checkpoint, Self::Multipart, Self::Object, Self::Part, Self::Kept];

    /// The spaces whose keys begin with the start of their range, in the order of keys.
    pub const BY_RANGE: [Self; 3] = [Self::BucketState, Self::Index, Self::Tally];

    /// A key in one of those.
    pub fn in_range(self, range_start: &[u8], parts: &[&[u8]]) -> Bytes {
        let length = parts.iter().map(|part| part.len()).sum::<usize>();
        let mut key = Vec::with_capacity(range_start.len() + 2 + length);
        key.push(self as u8);
        escape(range_start, &mut key);
        key.push(0);
        parts.iter().for_each(|part| key.extend_from_slice(part));
        key.into()
    }

    /// The first key after this space.
    pub fn end(self) -> Bytes {
        vec![self as u8 + 1].into()
    }
}

/// The key of a range's guard. Epoch 0 stands for the records that belong to no range.
pub fn guard(range_start: &[u8], epoch: Epoch) -> Bytes {
    if epoch == Epoch(0) { ROOT_GUARD } else { Space::Guard.key(range_start) }
}

/// The key under which the root keeps the stamp of the last write that found no bucket (O-74). It is
/// that of any write, or of one with this object's name and key's digest.
///
/// A tenant has 65,536 such rows, so its writes cannot fill the root. Writes that share one only seem
/// to have been refused later than they were.
pub fn refusal(bucket: &[u8], write: Option<(&str, &[u8])>) -> Bytes {
    let (object, digest) = write.unwrap_or_default();
    let row = crc32c(&[bucket, digest, object.as_bytes()].concat()) as u16;
    Space::Refusal.suffixed(tenant_of(bucket), &row.to_be_bytes())
}

/// The key under which the root keeps the [`tuple()`] of the bucket that has this id, if it does.
pub fn bucket_name(bucket_id: BucketId) -> Bytes {
    Space::BucketId.key(&bucket_id.0.to_be_bytes())
}

/// The key of the revocation that has this number in the log of the bucket with this [`tuple()`].
pub fn revoked_url(bucket: &[u8], number: u64) -> Bytes {
    Space::RevokedUrl.suffixed(bucket, &number.to_be_bytes())
}

/// The tenant and the name in a bucket's [`tuple()`].
pub fn bucket_in(tuple: &[u8]) -> Result<(String, String)> {
    let (tenant, name) = tuple.split_at(tenant_of(tuple).len());
    unescape(tenant).zip(unescape(name)).ok_or_else(|| Error::Corrupt("a bucket's name".into()))
}

/// The first part of a bucket's [`tuple()`].
pub fn tenant_of(bucket: &[u8]) -> &[u8] {
    bucket.split_inclusive(|byte| *byte == 0).next().unwrap_or_default()
}

/// What the keys of a range's bucket states, generations and feeds begin with.
pub fn bucket_states(range_start: &[u8]) -> Vec<u8> {
    let mut prefix = Vec::with_capacity(range_start.len() + 16);
    prefix.push(Space::BucketState as u8);
    escape(range_start, &mut prefix);
    prefix.push(0);
    prefix
}

pub fn bucket_state(range_start: &[u8], bucket_id: BucketId) -> Bytes {
    let mut key = bucket_states(range_start);
    key.put_u64(bucket_id.0);
    key.into()
}

/// It lies beside the state's key, so that a move carries both.
pub fn generation(range_start: &[u8], bucket_id: BucketId) -> Bytes {
    [&bucket_state(range_start, bucket_id)[..], b"g"].concat().into()
}

/// It lies there too.
pub fn feed_entry(range_start: &[u8], bucket_id: BucketId, number: u64) -> Bytes {
    [&bucket_state(range_start, bucket_id)[..], b"f", &number.to_be_bytes()].concat().into()
}

/// The bucket's id and the entry's number, if what follows [`bucket_states`] in a key is a feed's.
pub fn parse_feed_entry(suffix: &[u8]) -> Option<(BucketId, u64)> {
    let (bucket_id, rest) = suffix.split_first_chunk()?;
    let number = rest.strip_prefix(b"f")?.try_into().ok()?;
    Some((BucketId(u64::from_be_bytes(*bucket_id)), u64::from_be_bytes(number)))
}

/// How many of a name's first folders a write of it is reported for.
const REPORTED_FOLDERS: usize = 8;

/// No record has this key. A shard reports it at each write of an object in the deepest folder that holds
/// all the names which begin with `prefix`, if there is such a folder.
pub fn folder_of(bucket_id: BucketId, prefix: &str) -> Option<Bytes> {
    let head = placement::head(0, bucket_id.0);
    folders_of(&Space::Object.suffixed(&head, &escaped(prefix.as_bytes()))).pop()
}

/// The keys of the [folders](folder_of) that are reported at a write of `key`.
pub fn folders_of(key: &[u8]) -> Vec<Bytes> {
    let folder = |position: &[u8]| {
        let bucket_id = bucket_id_at(position)?.0.to_be_bytes();
        let name = Some(&position[NAME_OFFSET..]).filter(|name| name.contains(&b'/'))?;
        Some(Bytes::from([&b"/"[..], &bucket_id, name].concat()))
    };
    let whole = key.strip_prefix(&[Space::Object as u8]).and_then(folder).unwrap_or_default();
    let ends = (NAME_OFFSET..whole.len()).filter(|&at| whole[at] == b'/');
    let folders = ends.take(REPORTED_FOLDERS).map(|at| whole.slice(..=at));
    Vec::from_iter(folders)
}

/// The keys of the move that has this epoch.
#[derive(Clone, Copy)]
pub struct MoveKeys(pub Epoch);

impl MoveKeys {
    /// On the destination: the epoch of the last move that began to arrive there.
    pub const LATEST: Bytes = Bytes::from_static(b"-latest");

    /// On the source: the epoch of the last move that it released. Waiters subscribe to it.
    pub const RELEASED: Bytes = Bytes::from_static(b"-released");

    /// On the destination: how far the move has come.
    pub fn arrival(self) -> Bytes {
        Space::Move.suffixed(b"arrival", &self.0.0.to_be_bytes())
    }

    /// On the source, from the release until its stale copy of the range has been removed.
    pub fn leftovers(self) -> Bytes {
        Space::Move.suffixed(b"leftovers", &self.0.0.to_be_bytes())
    }

    /// On the source, for ever, if the move was given up.
    pub fn called_off(self) -> Bytes {
        Space::Move.suffixed(b"called off", &self.0.0.to_be_bytes())
    }

    /// On the source: how many entries the log has.
    pub fn log_length(self) -> Bytes {
        Space::Log.key(&self.0.0.to_be_bytes())
    }

    /// On the source. The first has the number 0.
    pub fn log_entry(self, number: u64) -> Bytes {
        Space::Log.suffixed(&self.0.0.to_be_bytes(), &number.to_be_bytes())
    }

    /// The log's length and all its entries.
    pub fn log(self) -> KeySpan {
        KeySpan { start: self.log_length(), end: self.log_entry(u64::MAX) }
    }
}

/// Why some chunks may be garbage.
#[derive(Clone, Copy, Debug)]
pub enum Note {
    /// This version was replaced or deleted.
    Version(Version),
    /// This attempt gave up, or lost to another.
    Attempt(UploadId),
    /// The checkpoint that this attempt held was removed.
    Checkpoint(UploadId),
    /// A sweep found nothing that names this chunk.
    Suspect(ChunkId),
    /// The last version that had this shared layout has gone.
    Shared(u64),
}

/// The position of one object name.
#[derive(Clone, PartialEq, Eq, Message)]
pub struct NamePosition(#[prost(bytes = "bytes", tag = "1")] Bytes);

impl NamePosition {
    pub fn new(partitions: u32, bucket_id: BucketId, name: &str) -> Self {
        let mut position = Vec::with_capacity(NAME_OFFSET + name.len() + 1);
        position.extend(Runs::of(partitions, bucket_id, name).heads().flatten());
        escape(name.as_bytes(), &mut position);
        position.push(0);
        Self(position.into())
    }

    /// That with which a record's position begins.
    pub fn within(position: &[u8]) -> Self {
        let name = position.iter().skip(NAME_OFFSET).position(|byte| *byte == 0);
        let end = name.map_or(position.len(), |length| NAME_OFFSET + length + 1);
        Self(Bytes::copy_from_slice(&position[..end]))
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// A malformed position gets 0, which no bucket has.
    pub fn bucket_id(&self) -> BucketId {
        bucket_id_at(&self.0).unwrap_or_default()
    }

    pub fn object(&self) -> Bytes {
        Space::Object.key(&self.0)
    }

    pub fn kept(&self, id: u64) -> Bytes {
        Space::Kept.suffixed(&self.0, &kept_suffix(id))
    }

    /// Where a delete marker is for as long as it is the name's latest, so that a put can find it.
    pub fn marker(&self) -> Bytes {
        self.kept(u64::MAX)
    }

    pub fn shared(&self, number: u64) -> Bytes {
        Space::Shared.suffixed(&self.0, &number.to_be_bytes())
    }

    pub fn tombstone(&self) -> Bytes {
        Space::Tombstone.key(&self.0)
    }

    pub fn receipt(&self, digest: &[u8]) -> Bytes {
        Space::Receipt.suffixed(&self.0, digest)
    }

    pub fn checkpoint(&self, digest: &[u8]) -> Bytes {
        Space::Checkpoint.suffixed(&self.0, digest)
    }

    pub fn live(&self) -> Bytes {
        Space::Live.key(&self.0)
    }

    pub fn displaced(&self, digest: &[u8]) -> Bytes {
        Space::Live.suffixed(&self.0, digest)
    }

    pub fn fence(&self, upload: UploadId) -> Bytes {
        Space::Fence.suffixed(&self.0, &upload_bytes(upload))
    }

    pub fn multipart(&self, id: UploadId) -> Bytes {
        Space::Multipart.suffixed(&self.0, &upload_bytes(id))
    }

    pub fn part(&self, id: UploadId, number: u32) -> Bytes {
        Space::Part.suffixed(&self.0, &[&upload_bytes(id)[..], &number.to_be_bytes()].concat())
    }

    pub fn garbage(&self, note: Note) -> Bytes {
        let suffix = match note {
            Note::Version(version) => [&b"v"[..], &version.0.to_be_bytes()].concat(),
            Note::Shared(number) => [&b"l"[..], &number.to_be_bytes()].concat(),
            Note::Attempt(upload) => [&b"a"[..], &upload_bytes(upload)].concat(),
            Note::Checkpoint(upload) => [&b"c"[..], &upload_bytes(upload)].concat(),
            Note::Suspect(ChunkId { upload, sequence }) => {
                let upload = upload_bytes(upload.unwrap_or_default());
                [&b"s"[..], &upload, &sequence.to_be_bytes()].concat()
            }
        };
        Space::Garbage.suffixed(&self.0, &suffix)
    }
}

pub fn bucket_id_at(position: &[u8]) -> Option<BucketId> {
    position.first_chunk().copied().map(placement::bucket_of)
}

/// What follows a name's position in the key of a kept version.
pub fn kept_suffix(id: u64) -> [u8; 8] {
    (!id).to_be_bytes()
}

/// The name that a stored position belongs to.
pub fn owner_at(position: &[u8]) -> Result<Owner> {
    let parse = || {
        let bucket_id = bucket_id_at(position)?;
        Some(Owner { bucket_id, name: unescape(&position[NAME_OFFSET..])? })
    };
    parse().ok_or_else(|| Error::Corrupt(format!("key {}", position.escape_ascii())))
}

/// What follows the head in the positions of the names that begin with `prefix`. It is also a lower
/// bound for exactly those names that are not less than `prefix`.
pub fn escaped(prefix: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(prefix.len() + 1);
    escape(prefix, &mut bytes);
    bytes
}

/// `parts`, each escaped and ended with a zero: they sort as the tuple does.
pub fn tuple(parts: &[&[u8]]) -> Vec<u8> {
    let mut out = Vec::with_capacity(parts.iter().map(|part| part.len() + 1).sum());
    for part in parts {
        escape(part, &mut out);
        out.push(0);
    }
    out
}

/// Frees the zero byte to end a name with, keeping order and prefixes.
fn escape(bytes: &[u8], out: &mut Vec<u8>) {
    for &byte in bytes {
        match byte {
            0 | 1 => out.extend([1, byte + 1]),
            _ => out.push(byte),
        }
    }
}

/// The escaped name that `bytes` begin with.
pub fn unescape(bytes: &[u8]) -> Option<String> {
    let mut name = Vec::with_capacity(bytes.len());
    let mut bytes = bytes.iter();
    loop {
        match *bytes.next()? {
            0 => return String::from_utf8(name).ok(),
            1 => name.push(bytes.next()?.checked_sub(1)?),
            byte => name.push(byte),
        }
    }
}

/// The least byte string after all that begin with `prefix`, if there is one.
pub fn successor(prefix: &[u8]) -> Option<Vec<u8>> {
    let last = prefix.iter().rposition(|&byte| byte != u8::MAX)?;
    let mut next = prefix[..=last].to_vec();
    next[last] += 1;
    Some(next)
}

/// The least byte string after `bytes`.
pub fn just_after(bytes: &[u8]) -> Vec<u8> {
    [bytes, &[0]].concat()
}

pub fn upload_bytes(upload: UploadId) -> [u8; 16] {
    (u128::from(upload.started_ms) << 64 | u128::from(upload.random)).to_be_bytes()
}

pub fn upload_from(bytes: &[u8]) -> Option<UploadId> {
    let id = u128::from_be_bytes(bytes.try_into().ok()?);
    Some(UploadId { started_ms: (id >> 64) as u64, random: id as u64 })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const AWKWARD: &str = "[\\x00-\\x02a/\u{10ffff}]{0,5}";

    proptest! {
        #[test]
        fn positions_keep_order_prefixes_and_names(a in AWKWARD, b in AWKWARD) {
            let (at_a, at_b) = (NamePosition::new(1, BucketId(255), &a), NamePosition::new(1, BucketId(255), &b));
            prop_assert_eq!(at_a.0.cmp(&at_b.0), a.cmp(&b));
            prop_assert_eq!(at_a.0.starts_with(&at_b.0), a == b);
            // A suffix, such as a version, keeps the order of names.
            prop_assert_eq!(at_a.receipt(&[u8::MAX; 8]) < at_b.receipt(&[]), a < b);

            let bound = [&placement::head(0, 255)[..], &escaped(b.as_bytes())].concat();
            prop_assert_eq!(at_a.0 >= bound, a >= b);
            let within = at_a.0 >= bound && at_a.0 < successor(&bound).unwrap();
            prop_assert_eq!(within, a.starts_with(&b));

            let owner = owner_at(&at_a.receipt(&[0, 1, 2])[1..]).unwrap();
            prop_assert_eq!(owner, Owner { bucket_id: BucketId(255), name: a });
        }
    }

    #[test]
    fn a_write_is_reported_for_the_folder_of_every_prefix_that_it_has() {
        let name = "a/\0/c/d/e/f/g/h/i/j/k";
        let reported = folders_of(&NamePosition::new(16, BucketId(7), name).object());
        for end in 2..=name.len() {
            assert!(reported.contains(&folder_of(BucketId(7), &name[..end]).unwrap()), "{end}");
        }
        assert_eq!(folder_of(BucketId(7), "a"), None);
        for (bucket, prefix) in [(8, "a/"), (7, "b/"), (7, "a/b/")] {
            assert!(!reported.contains(&folder_of(BucketId(bucket), prefix).unwrap()));
        }
    }

    #[test]
    fn names_that_count_upwards_spread_over_the_partitions() {
        let mut counts = [0; 16];
        for n in 0..16_000 {
            let position = NamePosition::new(16, BucketId(1), &format!("job/7/segment-{n:06}.ts"));
            counts[usize::from(position.0[0])] += 1;
        }
        assert!(counts.iter().all(|count| (850..1150).contains(count)), "{counts:?}");
    }
}
