//! What the catalog knows of a live upload, besides what any checkpoint holds.

use std::time::Duration;

use bytes::Bytes;
use keelhaul_model::Stamp;
use keelhaul_model::chunk::{Chunk, UploadId};
use keelhaul_model::object::Metadata;
use prost::Message;

/// The part of a checkpoint that is for followers.
#[derive(Clone, PartialEq, Message)]
#[prost(prost_path = "keelhaul_model::proto")]
pub struct Live {
    /// The client's `Put.live`. Attempts that share it send the same bytes.
    #[prost(fixed64, tag = "1")]
    pub writer: u64,
    /// Stands for one sequence of bytes: it changes whenever another writer has had the checkpoint.
    /// The rules set it.
    #[prost(fixed64, tag = "2")]
    pub id: u64,
    /// The attempt that recorded this, which may have lost the checkpoint since. The rules set it.
    #[prost(message, required, tag = "3")]
    pub attempt: UploadId,
    /// Orders what that attempt records.
    #[prost(uint64, tag = "4")]
    pub revision: u64,
    #[prost(message, optional, tag = "5")]
    pub metadata: Option<Metadata>,
    /// The chunks that follow the checkpoint's layout, with no sizes: each ends at the next one's
    /// origin. They are only a hint of where to read, and keep nothing from being collected.
    #[prost(message, repeated, tag = "6")]
    pub unsaved: Vec<Chunk>,
    #[prost(message, optional, tag = "7")]
    pub interruption: Option<Interruption>,
    /// The client has sent bytes since its gateway saw [`Listed::is_stale`].
    #[prost(bool, tag = "8")]
    pub has_grown: bool,
    /// If its client has given it up, the time after which it cannot be saved. The rules set it.
    #[prost(message, optional, tag = "9")]
    pub barred_ms: Option<Stamp>,
}

impl Live {
    /// Whether its followers may be told that it will not be saved (O-167), given the `age` of any stamp.
    pub fn is_barred(&self, age: impl Fn(Stamp) -> Duration) -> bool {
        self.barred_ms.is_some_and(|stamp| !age(stamp).is_zero())
    }
}

/// An attempt has ended with no commit. Another may yet resume the upload.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct Interruption {
    /// By its gateway's clock.
    #[prost(uint64, tag = "1")]
    pub date_ms: u64,
    /// How long followers wait for another.
    #[prost(uint32, tag = "2")]
    pub patience_ms: u32,
    /// The client is expected to try again, so new followers wait too.
    #[prost(bool, tag = "3")]
    pub may_resume: bool,
}

/// The live uploads of one name. There is no such record while there are none.
#[derive(Clone, PartialEq, Message)]
pub struct Roster {
    /// The latest, in the order in which they began.
    #[prost(message, repeated, tag = "5")]
    pub uploads: Vec<Listed>,
    /// How many earlier ones are [`Displaced`].
    #[prost(uint64, tag = "6")]
    pub displaced: u64,
    /// It rises whenever one of those changes in more than its stamp, so it is enough to watch the roster.
    #[prost(uint64, tag = "7")]
    pub revision: u64,
    /// It rises with each write of the name.
    #[prost(uint64, tag = "8")]
    pub writes: u64,
}

/// A live upload that has made room in its name's roster, and has a record of its own. It is not
/// challenged again, and shows by regular checkpoints that it is alive.
#[derive(Clone, PartialEq, Message)]
pub struct Displaced {
    #[prost(message, required, tag = "1")]
    pub upload: Listed,
    /// One that began later has a higher one. It is at most the roster's `revision`.
    #[prost(uint64, tag = "2")]
    pub rank: u64,
    /// The roster's, when `upload` was recorded.
    #[prost(uint64, tag = "3")]
    pub writes: u64,
}

impl Displaced {
    /// The upload as `roster` would list it.
    pub fn as_of(self, roster: &Roster) -> Listed {
        let Self { upload, writes, .. } = self;
        match writes < roster.writes {
            true => Listed { is_overtaken: true, is_stale: true, ..upload },
            false => upload,
        }
    }
}

/// A live upload in its name's roster. It is there only while it has a checkpoint.
#[derive(Clone, PartialEq, Message)]
#[prost(prost_path = "keelhaul_model::proto")]
pub struct Listed {
    /// The digest of its idempotency key.
    #[prost(bytes = "bytes", tag = "1")]
    pub key: Bytes,
    /// These three are as in its checkpoint.
    #[prost(fixed64, tag = "2")]
    pub id: u64,
    #[prost(uint64, tag = "3")]
    pub generation: u64,
    #[prost(message, optional, tag = "4")]
    pub interruption: Option<Interruption>,
    /// Since its last checkpoint, a rival has begun or ended, or the name has been written.
    #[prost(bool, tag = "5")]
    pub is_challenged: bool,
    /// The name has been written since it began.
    #[prost(bool, tag = "6")]
    pub is_overtaken: bool,
    /// These two are as in its checkpoint too.
    #[prost(fixed64, tag = "7")]
    pub writer: u64,
    #[prost(message, required, tag = "8")]
    pub attempt: UploadId,
    /// The name has been written since its client last sent bytes.
    #[prost(bool, tag = "9")]
    pub is_stale: bool,
    /// That of its checkpoint.
    #[prost(message, required, tag = "10")]
    pub stamp_ms: Stamp,
    /// Since when it has been challenged.
    #[prost(message, required, tag = "11")]
    pub challenged_ms: Stamp,
}
