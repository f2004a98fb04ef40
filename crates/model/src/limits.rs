//! The sizes and names that every part of the system agrees on.

/// Whether a bucket may be called `name` (O-5).
pub fn is_bucket_name(name: &str) -> bool {
    let is_plain = |c: char| c.is_ascii_lowercase() || c.is_ascii_digit();
    let is_allowed = |c| is_plain(c) || "._-".contains(c);
    name.len() <= MAX_BUCKET_BYTES && name.starts_with(is_plain) && name.chars().all(is_allowed)
}

/// The longest bucket name.
const MAX_BUCKET_BYTES: usize = 63;

/// The longest object name, in bytes of UTF-8.
pub const MAX_NAME_BYTES: usize = 1024;

/// The longest idempotency key.
pub const MAX_KEY_BYTES: usize = 128;

/// The most that an object's [`Metadata`](crate::object::Metadata) may take when encoded.
pub const MAX_METADATA_BYTES: usize = 4096;

/// The largest object.
pub const MAX_OBJECT_BYTES: u64 = 1 << 40;

/// The most that a small operation moves. Those are kept from waiting behind bulk at every step.
pub const SMALL_BYTES: u64 = keelhaul_wire::SMALL_BLOCKS as u64 * crate::BLOCK_SIZE as u64;

/// The largest chunk. Small enough that a master spreads over many disks, and that little is
/// sent again after a gateway dies.
pub const MAX_CHUNK_BYTES: u32 = 32 << 20;

/// The most blocks that one append or read moves on a storage link.
pub const MAX_TRANSFER_BLOCKS: u32 = 64;

/// The most chunks whose growth one request waits for.
pub const MAX_AWAITED_CHUNKS: usize = 64;

/// The most requests that are open on one link to a storage node.
pub const MAX_LINK_STREAMS: u32 = 4096;

/// The most entries in a page of a list.
pub const MAX_LIST_ENTRIES: u32 = 1000;

/// The longest cursor of a feed.
pub const MAX_CURSOR_BYTES: usize = 6144;

/// The most that a [`Tag`](crate::object::Tag) may take when encoded. It must fit in an end mark.
pub const MAX_TAG_BYTES: usize = 224;

/// Of a mirror's mark, which a tag may have beyond that.
pub const MAX_MARK_BYTES: usize = 16;

/// The highest part number of a multipart upload. The lowest is 1.
pub const MAX_PARTS: u32 = 10_000;

/// The most parts in a page.
pub const MAX_LIST_PARTS: u32 = 128;

/// How long a bucket's settings may be acted on, from when they were asked for (O-122). It trades
/// the time that a change takes against reads of the root shard: two a second from each S3 front,
/// for each bucket in use.
pub const SETTINGS_LEASE: std::time::Duration = std::time::Duration::from_millis(500);

/// How long a gateway serves with no word from either the root shard or half of the storage nodes (O-79).
/// Longer gets through longer outages, and makes every recovery wait for longer.
pub const SHORT_LEASE: std::time::Duration = std::time::Duration::from_secs(10);

/// How long it serves with no word of revocations, or from half of the storage nodes. A recovery that
/// abandons a shard waits for this.
pub const LONG_LEASE: std::time::Duration = std::time::Duration::from_secs(90);

/// The largest roster, as JSON: enough for fifty thousand nodes.
pub const MAX_ROSTER_BYTES: usize = 8 << 20;

/// How many names one tenant's buckets may ever have had (O-50). Each leaves a few rows in the catalog
/// for good, so more lets a tenant take more room that no delete frees.
pub const MAX_BUCKET_NAMES: u64 = 100_000;

/// No object has this version, or a higher one.
pub const NO_VERSION: u64 = 1 << 63;

/// The numbers that a copy may choose as its alias (O-139). No version's own number gets this high.
pub const ALIASES: std::ops::Range<u64> = 1 << 62..NO_VERSION;

/// The name under which whoever manages a bucket may leave receipts (O-43).
pub const SETTINGS_NAME: &str = "?settings";

/// No bucket has this generation, so a write whose key is bound to it only asks for the true one (O-72).
pub const FIRST_QUESTION: u64 = u64::MAX;
/// The same, for a call that could not go on by the first answer, which may be from a cache (O-74).
pub const SECOND_QUESTION: u64 = FIRST_QUESTION - 1;

/// What an echo carries: nearly the most that a request can. A block could be longer, but a full gateway has no page.
pub const ECHO_BYTES: usize = 7 << 10;

/// The most folders of a name that a bucket can keep together (O-50).
pub const MAX_TOGETHER: u32 = 8;

/// How many a bucket keeps together if its maker does not say. `journal/stems.md` has the evidence.
pub const DEFAULT_TOGETHER: u32 = 2;
