//! How full each purpose may make the budget, in percent.
//!
//! They are derived from the top. Each is the one above it, less a band that only the purposes above
//! can use. A wider band makes those purposes wait less when the budget is full, and every band comes
//! out of the surplus, which is what makes streams fast.
//!
//! The arithmetic is for the design's gateway: 1 GiB, of which 1% is 10 MiB, with 60 connections and
//! 7,680 streams. It shows that each band is enough for that load, not that it is the best size.

/// Requests to other nodes, links that were not paid for in advance, and the tables of a storage node.
/// Without them, no page that is held could be passed on.
pub(super) const ESSENTIAL: u64 = 100;

/// What a request holds while other nodes work for it. It is above all that pages can fill, since a
/// request that waits for it may hold some. The 1% above it is 10,000 such requests.
pub(super) const WORK: u64 = ESSENTIAL - 1;

/// Handshakes. They are above all that a tenant's connections and streams can fill, so that a full
/// server can still say that it is full. The 1% above is the work of 640 requests, at under a page each.
pub(super) const HANDSHAKE: u64 = WORK - 1;

/// A tenant that finds the server filled by others. The 1% above is 128 handshakes of 80 KiB.
pub(super) const NEWCOMER: u64 = HANDSHAKE - 1;

/// The pages of small requests, when the surplus has gone. They usually come back within
/// milliseconds, but a peer that does not read its socket keeps them. So this is the most that a
/// tenant can fill, unless it holds little, and the 3% above is for newcomers alone.
pub(super) const SMALL: u64 = NEWCOMER - 3;

/// The most that those pages take beyond the surplus: 200 bodies of 256 KiB, which is a quarter of a
/// second of the gateway's 750 operations a second, if every one were that large.
pub(super) const SMALL_SHARE: u64 = 5;

/// Connections, and what requests hold beyond their slots. They go further than streams, or a busy
/// server could never be joined, and a request that had just been given a slot would be refused.
pub(super) const CONNECTION: u64 = PROGRESS + 1;

/// The one page that a stream cannot move without. The 1% above is 64 connections of 160 KiB: all
/// those of a neighbour that has died. Small requests have all their share above it, so that bulk
/// cannot shut them out.
pub(super) const PROGRESS: u64 = SMALL - SMALL_SHARE;

/// Only streams whose readers wait get such a page. This is one for half of all streams at once.
const PROGRESS_BAND: u64 = 6;

/// Stream slots.
pub(super) const STREAM: u64 = PROGRESS - PROGRESS_BAND;

/// Larger windows and read-ahead. The 10% above is 26,000 slots of 4 KiB, so a gateway whose windows
/// have taken everything still admits three times its usual streams.
pub(super) const SURPLUS: u64 = STREAM - 10;

// Overhead is what is not pages. It lasts as long as its peer likes and cannot be taken back, so it
// has lower ceilings of its own, which leave room for pages.

/// Slots alone never take the last of the surplus.
pub(super) const STREAM_OVERHEAD: u64 = SURPLUS - 1;

/// The 4% more is for the names and metadata of the requests that come on those slots.
pub(super) const REQUEST_OVERHEAD: u64 = STREAM_OVERHEAD + 4;

/// The 2% more is 128 connections.
pub(super) const CONNECTION_OVERHEAD: u64 = REQUEST_OVERHEAD + 2;

/// Newcomers have what is left, short of the pages that admitted streams need in order to move.
pub(super) const NEWCOMER_OVERHEAD: u64 = PROGRESS - PROGRESS_BAND - 1;

/// A storage node's tables grow for appends that have their slots already, and those may have taken all
/// that slots can. The 14% more is enough for the open chunks of any one tenant. It leaves half of the
/// band for pages, and the slots come back as the appends end.
pub(super) const TABLE_OVERHEAD: u64 = PROGRESS - PROGRESS_BAND / 2;

const _: () = assert!(CONNECTION_OVERHEAD < NEWCOMER_OVERHEAD);
