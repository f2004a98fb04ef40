//! What particular clients need, or cannot be trusted with. ffmpeg has [its own module](crate::ffmpeg).

use http::HeaderMap;
use http::header::USER_AGENT;

use crate::headers;

/// A request's `User-Agent`, in lower case.
pub(crate) struct Agent(String);

impl Agent {
    pub(crate) fn of(headers: &HeaderMap) -> Self {
        Self(headers::text(headers, USER_AGENT).unwrap_or_default().to_ascii_lowercase())
    }

    /// See [`crate::retries`], which also knows that SDK by its ids.
    pub(crate) fn is_sdk_for_cpp(&self) -> bool {
        self.0.contains("aws-sdk-cpp")
    }

    /// That SDK does with libcurl. A program that gives itself another name may have another HTTP client too.
    pub(crate) fn follows_redirects(&self) -> bool {
        self.is_sdk_for_cpp() && !self.hides_retries()
    }

    /// AWS's CRT client retries beneath the SDK, and so sends `attempt=1` each time.
    pub(crate) fn hides_retries(&self) -> bool {
        self.0.contains("crts3nativeclient")
    }

    /// s3fs-fuse can give a copied part no condition. But where it only means to change metadata, it
    /// begins its upload with `x-amz-metadata-directive`.
    pub(crate) fn marks_changes_of_metadata(&self) -> bool {
        self.0.starts_with("s3fs/")
    }

    /// Java's Netty client takes one for the final answer, and that for the answer to its next request.
    pub(crate) fn misreads_interim_answers(&self) -> bool {
        self.0.contains("netty")
    }

    /// AWS's SDK 1 for Java takes `content-length` for metadata, and sends it back in a copy.
    pub(crate) fn needs_capitals(&self) -> bool {
        self.0.contains("aws-sdk-java/1.")
    }

    /// That of `ListObjects`, which other clients decode, and by which they ask for the next page.
    pub(crate) fn leaves_prefix_encoded(&self) -> bool {
        self.0.contains("botocore")
    }
}
