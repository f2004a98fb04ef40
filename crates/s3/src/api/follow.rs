//! A GET that follows a live upload.
//!
//! Its answer has no length, and so is chunked. The last chunk is sent only after the upload's commit:
//! on any failure the connection is reset without one, and no cache keeps what came.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, future};
use http::header::{ETAG, IF_MATCH, IF_RANGE, IF_UNMODIFIED_SINCE, LAST_MODIFIED};
use keelhaul_client::{Follow, FollowOptions, ObjectInfo};
use s3s::dto::{self, GetObjectInput, GetObjectOutput, StreamingBlob};
use s3s::{S3Request, S3Response, S3Result};
use sync_wrapper::SyncStream;

use super::caller::Caller;
use crate::access::{ByPrefixUrl, DOWNLOAD_OVERTIME};
use crate::body::PIECE_BYTES;
use crate::error::to_s3;
use crate::metadata;

/// The last byte of a range that has no known end (RFC 8673).
const FAR_END: u64 = (1 << 53) - 1;

/// A follow that has found its upload or its object.
pub(super) struct Followed {
    follow: Follow,
    /// The last byte that is asked for, unless all are.
    last: Option<u64>,
}

impl Followed {
    /// Gives `None` for a request that only an ordinary get can answer.
    pub(super) async fn begin(
        caller: &Caller,
        request: &S3Request<GetObjectInput>,
        url: &ByPrefixUrl,
        range: Option<dto::Range>,
    ) -> S3Result<Option<Self>> {
        let GetObjectInput { bucket, key, part_number, .. } = &request.input;
        let of_a_version = [IF_MATCH, IF_RANGE, IF_UNMODIFIED_SINCE];
        if part_number.is_some() || of_a_version.iter().any(|it| request.headers.contains_key(it)) {
            return Ok(None);
        }
        let (offset, last) = match range {
            None | Some(dto::Range::Int { first: 0, last: None }) => (0, None),
            Some(dto::Range::Int { first, last }) => (first, last.or(Some(FAR_END.max(first)))),
            Some(dto::Range::Suffix { .. }) => return Ok(None),
        };
        let options = FollowOptions { offset, wait: url.delivery().wait() };
        let follow = caller.client.follow(bucket, key, options).await.map_err(to_s3)?;
        // The upload may be newer than the URL's revocation.
        url.check_in_force().await?;
        Ok((follow.info().is_none() || last.is_none()).then_some(Self { follow, last }))
    }

    /// The object, if it is saved already. All of it is then asked for.
    pub(super) fn saved(&self) -> Option<&ObjectInfo> {
        self.follow.info()
    }

    /// The answer for an upload that goes on, but for its body.
    pub(super) fn live_answer(&self) -> S3Response<GetObjectOutput> {
        let metadata = Some(self.follow.metadata().clone());
        let (mut headers, output) =
            metadata::describe(&ObjectInfo { metadata, ..ObjectInfo::default() });
        headers.remove(ETAG);
        headers.remove(LAST_MODIFIED);
        let first = self.follow.offset();
        let content_range = self.last.map(|last| format!("bytes {first}-{last}/*"));
        S3Response::with_headers(GetObjectOutput { content_range, ..output }, headers)
    }

    pub(super) fn into_body(self, caller: &Caller, url: &ByPrefixUrl) -> StreamingBlob {
        let lease = Arc::clone(&caller.client);
        let overtime = if self.saved().is_some() { DOWNLOAD_OVERTIME } else { Duration::ZERO };
        let pieces = self.into_pieces().map_err(io::Error::from).boxed();
        let pieces = url.until_revoked(pieces, overtime, io::Error::other);
        StreamingBlob::wrap(SyncStream::new(pieces.inspect_ok(move |_| _ = &lease)))
    }

    /// What comes after a range is read too, since only the commit ends a follow well.
    fn into_pieces(self) -> impl Stream<Item = keelhaul_client::Result<Bytes>> {
        let first = self.follow.offset();
        let mut left = self.last.map_or(u64::MAX, |last| (last - first).saturating_add(1));
        self.follow.into_pieces(PIECE_BYTES).try_filter_map(move |mut piece| {
            piece.truncate(left.try_into().unwrap_or(usize::MAX));
            left -= piece.len() as u64;
            future::ok((!piece.is_empty()).then_some(piece))
        })
    }
}
