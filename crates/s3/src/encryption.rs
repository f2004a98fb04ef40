//! S3's `AES256`, which is true of a cluster only if its operator has declared its disks encrypted.

use http::{HeaderMap, HeaderName, HeaderValue, Uri};
use s3s::{S3Result, s3_error};

use crate::accounts::Account;
use crate::query::parameters;

pub(crate) const HEADER: &str = "x-amz-server-side-encryption";
pub(crate) const AES256: &str = "AES256";

pub(crate) fn is_asked(headers: &HeaderMap, uri: &Uri) -> bool {
    headers.get_all(HEADER).iter().any(|it| it == AES256)
        || parameters(uri).any(|(name, value)| name == HEADER && value == AES256)
}

pub(crate) async fn expect(account: &Account, bucket: &str) -> S3Result<()> {
    match account.settings(bucket).await?.has_encrypted_disks {
        true => Ok(()),
        false => {
            Err(s3_error!(NotImplemented, "This cluster's disks have not been declared encrypted."))
        }
    }
}

/// What the answer to a write that has asked for it says.
pub(crate) fn confirmation() -> (HeaderName, HeaderValue) {
    (HeaderName::from_static(HEADER), HeaderValue::from_static(AES256))
}
