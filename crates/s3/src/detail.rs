//! What the front stores in a [`Tag`], so that it needs no records of its own.

use keelhaul_client::{ObjectInfo, PartInfo, Tag};
use keelhaul_model::limits::{MAX_PARTS, MAX_TAG_BYTES};
use prost::Message;

use crate::checksum::{Algorithm, Checksum};

/// The `detail` of an object's, a part's or a multipart upload's tag.
#[derive(Clone, PartialEq, Message)]
pub(crate) struct Detail {
    /// An upload's has no digest yet, and `parts` says only whether it is to be composite.
    #[prost(message, optional, tag = "1")]
    pub(crate) checksum: Option<Checksum>,
    /// How many parts an object was made of; 0 if it was put whole.
    #[prost(uint32, tag = "2")]
    pub(crate) parts: u32,
    /// Their sizes. Left out if they vary too much to fit, and the object then has one part.
    #[prost(message, repeated, tag = "3")]
    runs: Vec<Run>,
    /// Of a part that was copied from the object which it is for: the version that was read. The
    /// completion must replace no other, or it would undo the write that came in between.
    #[prost(uint64, optional, tag = "4")]
    pub(crate) based_on: Option<u64>,
    /// Of an upload that was begun with a condition: how its id ends. See [`crate::upload_id`].
    #[prost(string, tag = "5")]
    pub(crate) id_suffix: String,
    /// Of an upload that was begun with a retention. Up to `195dfb0a`, the cluster kept none for it.
    #[prost(uint64, optional, tag = "6")]
    pub(crate) retain_until_ms: Option<u64>,
    /// Of a part that was copied with neither a condition nor a version's id.
    #[prost(message, optional, tag = "7")]
    pub(crate) found: Option<Found>,
    /// Of an upload whose client has shown that it writes new content, and not a copy of the whole.
    #[prost(bool, tag = "8")]
    pub(crate) may_cut: bool,
    /// Of a part that was copied: the id of its source's version, if the answer names one.
    #[prost(string, optional, tag = "9")]
    pub(crate) source_id: Option<String>,
}

/// The whole object that a part's source turned out to be.
#[derive(Clone, Copy, PartialEq, Message)]
pub(crate) struct Found {
    /// A digest of its bucket and name.
    #[prost(fixed64, tag = "1")]
    pub(crate) name: u64,
    #[prost(fixed64, tag = "2")]
    pub(crate) checksum: u64,
    #[prost(uint64, tag = "3")]
    pub(crate) size: u64,
}

/// Neighbouring parts of one size.
#[derive(Clone, Copy, PartialEq, Message)]
struct Run {
    #[prost(uint64, tag = "1")]
    size: u64,
    #[prost(uint32, tag = "2")]
    count: u32,
}

impl Detail {
    pub(crate) fn new(checksum: Option<Checksum>, parts: &[PartInfo]) -> Self {
        let runs = parts.chunk_by(|a, b| a.size == b.size);
        let runs = runs.map(|run| Run { size: run[0].size, count: run.len() as u32 }).collect();
        Self { checksum, parts: parts.len() as u32, runs, ..Self::default() }
    }

    /// Other writers may keep anything in a tag, so what cannot be read counts as empty.
    pub(crate) fn of(tag: Option<&Tag>) -> Self {
        let detail = tag.and_then(|tag| Self::decode(&*tag.detail).ok());
        detail.filter(|it| it.parts <= MAX_PARTS).unwrap_or_default()
    }

    pub(crate) fn into_tag(mut self, etag: String) -> Tag {
        let mut tag = Tag { etag, detail: self.encode_to_vec(), ..Tag::default() };
        if tag.encoded_len() > MAX_TAG_BYTES {
            self.runs.clear();
            tag.detail = self.encode_to_vec();
        }
        tag
    }

    /// That of an object. If the sizes of its parts were not kept, it has one.
    pub(crate) fn of_object(object: &ObjectInfo) -> Self {
        let detail = Self::of(object.tag.as_ref());
        if detail.parts == 0 || !detail.runs.is_empty() {
            return detail;
        }
        Self { parts: 1, runs: vec![Run { size: object.size, count: 1 }], ..detail }
    }

    pub(crate) fn part_sizes(&self) -> impl Iterator<Item = u64> {
        let sizes =
            self.runs.iter().flat_map(|run| std::iter::repeat_n(run.size, run.count as usize));
        sizes.take(MAX_PARTS as usize)
    }
}

/// The checksum that an object's writer chose. As in S3, the default is CRC-64/NVME, which is also
/// Keelhaul's own: so a client can verify even an object that did not come through a front.
pub(crate) fn checksum_of(object: &ObjectInfo) -> Checksum {
    // Another writer's detail may parse by chance, and an SDK would then reject the download.
    let is_plausible = |it: &Checksum| it.algorithm() != Algorithm::Crc64Nvme && it.has_digest();
    let chosen = Detail::of(object.tag.as_ref()).checksum.filter(is_plausible);
    chosen.unwrap_or_else(|| Checksum::from_crc(Algorithm::Crc64Nvme, object.checksum))
}
