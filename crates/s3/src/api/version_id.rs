//! S3's version ids. One is a version's first number, a copy's alias, or `null` if it was written with versioning off.

use std::pin::pin;
use std::time::Duration;

use futures::{TryStreamExt, future};
use http::header::{ALLOW, CONTENT_TYPE};
use http::{HeaderMap, HeaderName, HeaderValue};
use keelhaul_client::{Error, ErrorKind, GetOptions, ObjectInfo, VersionOptions};
use s3s::header::{X_AMZ_DELETE_MARKER, X_AMZ_VERSION_ID};
use s3s::{S3Error, S3Response, S3Result, s3_error};
use tokio::time::timeout;

use super::caller::Caller;
use crate::error::{caused_by, to_s3};

pub(super) const NULL: &str = "null";

/// How long a 404 may wait to learn whether it is for a delete marker.
const MARKER_PATIENCE: Duration = Duration::from_secs(2);

/// For a header, which S3 leaves out for a version that has no id.
pub(super) fn of(object: &ObjectInfo) -> Option<String> {
    object.versioned.then(|| object.alias_or_id().to_string())
}

pub(super) fn header(id: Option<String>) -> Option<(HeaderName, HeaderValue)> {
    Some((X_AMZ_VERSION_ID, id?.try_into().ok()?))
}

pub(super) fn or_null(object: &ObjectInfo) -> String {
    of(object).unwrap_or_else(|| NULL.into())
}

pub(super) fn parse(id: &str) -> S3Result<u64> {
    let number = id.parse().ok().filter(|it: &u64| *it > 0 && it.to_string() == id);
    number.ok_or_else(|| s3_error!(InvalidArgument, "Invalid version id specified"))
}

/// The number of a name's newest version or marker that has no id.
pub(super) async fn find_null(caller: &Caller, bucket: &str, name: &str) -> S3Result<Option<u64>> {
    find_first(caller, (bucket, name), |it| !it.versioned).await
}

/// The number of a name's newest version or marker that `is_wanted`.
pub(super) async fn find_first(
    caller: &Caller,
    (bucket, name): (&str, &str),
    is_wanted: impl Fn(&ObjectInfo) -> bool,
) -> S3Result<Option<u64>> {
    let wanted = caller
        .client
        .list_versions(bucket, only(name))
        .try_filter_map(|entry| future::ok(entry.object.filter(&is_wanted).map(|it| it.id())));
    pin!(wanted).try_next().await.map_err(to_s3)
}

fn only(name: &str) -> VersionOptions {
    VersionOptions { prefix: name.to_owned(), exact: true, ..VersionOptions::default() }
}

/// The object, or the version of it, that a request is about.
#[derive(Clone, Copy)]
pub(super) struct Target<'a> {
    pub(super) bucket: &'a str,
    pub(super) name: &'a str,
    /// If there is none, the current version is meant.
    pub(super) id: Option<u64>,
    /// That version is meant even if it has gone, while it is within the grace time (O-35).
    pub(super) with_grace: bool,
}

impl<'a> Target<'a> {
    pub(super) async fn find(
        caller: &Caller,
        (bucket, name): (&'a str, &'a str),
        id: Option<&str>,
    ) -> S3Result<Self> {
        let null = async || match caller.account.settings(bucket).await?.has_versions {
            // By the time of a repeat, `null` may be another version.
            true if caller.attempt.is_keyed => {
                Err(s3_error!(NotImplemented, "The version null takes no Idempotency-Key."))
            }
            true => find_null(caller, bucket, name).await?.ok_or_else(no_such_version).map(Some),
            false => Ok(None),
        };
        let id = match id {
            None => None,
            // Boxed, so that ordinary requests do not carry room for it.
            Some(NULL) => Box::pin(null()).await?,
            Some(id) => Some(parse(id)?),
        };
        Ok(Self { bucket, name, id, with_grace: false })
    }

    pub(super) async fn head(self, caller: &Caller) -> S3Result<ObjectInfo> {
        let found = match self.id {
            // Only a get has the grace time.
            Some(_) if self.with_grace => {
                let download = caller.client.get(self.bucket, self.name, self.get_options());
                Box::pin(download).await.map(|it| it.info().clone())
            }
            None => caller.client.head(self.bucket, self.name, None).await,
            Some(id) => caller.client.head_version(self.bucket, self.name, id, None).await,
        };
        self.explain(caller, found).await
    }

    pub(super) fn get_options(self) -> GetOptions {
        let (version, version_id) = if self.with_grace { (self.id, None) } else { (None, self.id) };
        GetOptions { version, version_id, ..GetOptions::default() }
    }

    /// The id to answer with, for what was found.
    pub(super) fn shown(self, object: &ObjectInfo) -> Option<String> {
        of(object).or_else(|| self.id.map(|_| NULL.into()))
    }

    /// An answer about what was found, whose `output` has no field for its id.
    pub(super) fn answer<T>(self, object: &ObjectInfo, output: T) -> S3Response<T> {
        S3Response::with_headers(output, header(self.shown(object)).into_iter().collect())
    }

    /// Gives a request for this the error that S3 has for a missing version, or for a delete marker.
    pub(super) async fn explain<T>(self, caller: &Caller, result: Result<T, Error>) -> S3Result<T> {
        let error = match result {
            Ok(value) => return Ok(value),
            Err(error) => error,
        };
        let explained = match (error.kind(), self.id) {
            (ErrorKind::VersionGone, Some(_)) => no_such_version(),
            (ErrorKind::NotFound, Some(id)) => {
                let error = s3_error!(MethodNotAllowed, "That version is a delete marker.");
                let allow = HeaderMap::from_iter([(ALLOW, HeaderValue::from_static("DELETE"))]);
                about_marker(error, &id.to_string(), allow)
            }
            (ErrorKind::NotFound, None) => {
                let marker = timeout(MARKER_PATIENCE, Box::pin(self.current_marker(caller))).await;
                return Err(match marker {
                    Ok(Some(it)) => about_marker(to_s3(error), &or_null(&it), HeaderMap::new()),
                    _ => to_s3(error),
                });
            }
            _ => return Err(to_s3(error)),
        };
        Err(caused_by(explained, error))
    }

    /// A caller that may not list is told of none.
    async fn current_marker(self, caller: &Caller) -> Option<ObjectInfo> {
        caller.is_signed.then_some(())?;
        caller.account.settings(self.bucket).await.ok().filter(|it| it.has_versions)?;
        let latest = VersionOptions { limit: 1, ..only(self.name) };
        let page = caller.client.list_versions_page(self.bucket, &latest).await.ok()?;
        page.entries.into_iter().next().filter(|it| it.marker)?.object
    }
}

pub(super) fn no_such_version() -> S3Error {
    s3_error!(NoSuchVersion, "The specified version does not exist.")
}

fn about_marker(mut error: S3Error, id: &str, mut headers: HeaderMap) -> S3Error {
    headers.insert(CONTENT_TYPE, HeaderValue::from_static("application/xml"));
    headers.insert(X_AMZ_DELETE_MARKER, HeaderValue::from_static("true"));
    headers.extend(header(Some(id.to_owned())));
    error.set_headers(headers);
    error
}
