//! Refuses a parameter that its operation would pass over.
//!
//! `s3s` chooses an operation by the first sub-resource that it knows, and reads only the parameters
//! that are spelt exactly as it expects.

use http::Uri;
use s3s::{S3Result, s3_error};

use crate::query::pairs;
use crate::unsupported::begins_as;

const VERSION_ID: &str = "versionId";

/// The parameters that writes act on. A write that is not here takes none.
const OWN: &[(&[&str], &[&str])] = &[
    (&["AbortMultipartUpload", "CompleteMultipartUpload"], &["uploadId"]),
    (&["CreateMultipartUpload"], &["uploads"]),
    (&["DeleteBucketCors", "PutBucketCors"], &["cors"]),
    (&["DeleteBucketLifecycle", "PutBucketLifecycleConfiguration"], &["lifecycle"]),
    (&["DeleteBucketPolicy", "PutBucketPolicy"], &["policy"]),
    (&["DeleteBucketTagging", "PutBucketTagging"], &["tagging"]),
    (&["DeleteObject"], &[VERSION_ID]),
    (&["DeleteObjects"], &["delete"]),
    (&["DeleteObjectTagging", "PutObjectTagging"], &["tagging", VERSION_ID]),
    (&["DeletePublicAccessBlock", "PutPublicAccessBlock"], &["publicAccessBlock"]),
    // The one read: `s3s` takes any get with an `uploadId` for it.
    (&["ListParts"], &["encoding-type", "max-parts", "part-number-marker", "uploadId"]),
    (&["PutBucketAcl"], &["acl"]),
    (&["PutBucketVersioning"], &["versioning"]),
    (&["PutObjectAcl"], &["acl", VERSION_ID]),
    (&["PutObjectLockConfiguration"], &["object-lock"]),
    (&["PutObjectRetention"], &["retention", VERSION_ID]),
    (&["UploadPart", "UploadPartCopy"], &["partNumber", "uploadId"]),
];

/// The beginnings of those that any request may have: signatures, copies of headers, and what is
/// meant for a log.
const COMMON: &[&str] =
    &["awsaccesskeyid", "cache-control", "content-", "expires", "response-", "signature", "x-"];

/// `s3s` takes a get for that of an object if it does not know its sub-resource, or not on an
/// object. S3 ignores any other parameter, and pages add them to get past a cache.
const SUB_RESOURCES: &[&str] = &[
    "abac",
    "accelerate",
    "analytics",
    "annotation",
    "attributes",
    "cors",
    "delete",
    "encryption",
    "intelligent-tiering",
    "inventory",
    "lifecycle",
    "location",
    "logging",
    "metadataconfiguration",
    "metadatatable",
    "metrics",
    "notification",
    "object-lock",
    "ownershipcontrols",
    "policy",
    "policystatus",
    "publicaccessblock",
    "replication",
    "requestpayment",
    "restore",
    "select",
    "session",
    "uploads",
    "versioning",
    "versions",
    "website",
];

/// Parameters of a list that may be empty. S3 keeps giving buckets new sub-resources, so any other
/// word with no value is taken for one.
const MAY_BE_EMPTY: &[&str] = &[
    "continuation-token",
    "delimiter",
    "encoding-type",
    "marker",
    "max-keys",
    "prefix",
    "start-after",
    "versionid",
];

pub(crate) fn check(operation: &str, is_write: bool, uri: &Uri) -> S3Result<()> {
    let own = OWN.iter().find(|(of, _)| of.contains(&operation)).map(|(_, names)| *names);
    for (spelt, value) in pairs(uri.query().unwrap_or_default()) {
        let name = &*spelt.to_ascii_lowercase();
        if spelt != VERSION_ID && name.replace(['-', '_'], "") == "versionid" {
            return Err(s3_error!(InvalidArgument, "?{spelt} must be spelt {VERSION_ID}."));
        }
        let is_known = match (operation, name) {
            _ if begins_as(name, COMMON) || own.is_some_and(|it| it.contains(&&*spelt)) => true,
            ("GetObject", _) => !value.is_empty() || !SUB_RESOURCES.contains(&name),
            ("ListObjects", _) => {
                let is_word = name.chars().all(|it| it.is_ascii_alphabetic() || it == '-');
                !value.is_empty() || !is_word || MAY_BE_EMPTY.contains(&name)
            }
            (_, "partnumber" | "uploadid") if is_write => {
                return Err(s3_error!(InvalidArgument, "A part needs partNumber and uploadId."));
            }
            (_, "versionid") if value.is_empty() => true,
            _ => !is_write && own.is_none(),
        };
        if !is_known {
            return Err(s3_error!(NotImplemented, "?{name} is not supported."));
        }
    }
    Ok(())
}
