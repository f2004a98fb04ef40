//! What a write asks for, reduced to the digests that its receipt keeps.

use keelhaul_model::chunk::UploadId;
use keelhaul_model::object::{Condition, Metadata, Retention};
use prost::Message;

use crate::format::write_key::digest;
use crate::{BucketName, WriteKey};

/// One attempt at a put or a copy.
#[derive(Clone, Copy, Debug)]
pub struct WriteRequest<'a> {
    /// Where to write.
    pub bucket: BucketName<'a>,
    /// The object's name.
    pub name: &'a str,
    /// The same for every attempt.
    pub key: WriteKey,
    /// What must be true of the object at the commit.
    pub condition: Option<Condition>,
    /// As the request gave it. It only identifies the request; the body says what is stored.
    pub metadata: Option<&'a Metadata>,
    /// What a copy copies.
    pub source: Option<Source<'a>>,
    /// The version of this same name that the attempt read its bytes from. If another write has
    /// come since, the attempt fails with `SourceChanged` and the key gets no result.
    /// It is no part of the request's digest, since each attempt may read another version.
    pub based_on: Option<u64>,
    /// For the version that it makes.
    pub retention: Option<&'a Retention>,
    /// New for every attempt.
    pub upload: UploadId,
}

/// The source of a copy. It only identifies the request: the caller reads it.
#[derive(Clone, Copy, Debug)]
pub struct Source<'a> {
    /// Its bucket.
    pub bucket: &'a str,
    /// Its name.
    pub name: &'a str,
    /// Its version, unless the current one is meant.
    pub version_id: Option<u64>,
    /// What must be true of it.
    pub condition: Option<Condition>,
    /// Identifies the request in place of that condition and of the metadata (O-71).
    pub purpose: Option<u64>,
    /// For the version that it makes, unless it is 0 (O-139). It is no part of the request.
    pub alias: u64,
}

impl WriteRequest<'_> {
    pub(crate) fn digest(&self) -> u64 {
        let digest = self.digest_without_version();
        match self.source.and_then(|source| source.version_id) {
            Some(id) => request_digest(&[&digest.to_be_bytes(), &id.to_be_bytes()]),
            None => digest,
        }
    }

    fn digest_without_version(&self) -> u64 {
        let condition = self.condition.unwrap_or_default().encode_to_vec();
        let metadata = self.metadata.map(Message::encode_to_vec).unwrap_or_default();
        let Some(source) = self.source else {
            return request_digest(&[b"put", &condition, &metadata]);
        };
        if let Some(purpose) = source.purpose {
            let (bucket, name) = (source.bucket.as_bytes(), source.name.as_bytes());
            return request_digest(&[
                b"copy for",
                &condition,
                &purpose.to_be_bytes(),
                bucket,
                name,
            ]);
        }
        request_digest(&[
            b"copy",
            &condition,
            // To a copy, no metadata means "the source's", which differs from empty metadata.
            &[u8::from(self.metadata.is_some())],
            &metadata,
            source.bucket.as_bytes(),
            source.name.as_bytes(),
            &source.condition.unwrap_or_default().encode_to_vec(),
        ])
    }
}

/// Short, because it is only compared with other requests that had the same key.
pub(crate) fn request_digest(parts: &[&[u8]]) -> u64 {
    digest(parts.iter().copied()) as u64
}
