//! How a URL for a prefix delivers a stream: what is live, what waits, and what a cache may keep.

use std::time::Duration;

use http::header::CACHE_CONTROL;
use http::{HeaderValue, StatusCode};
use prost::Message;
use s3s::HttpResponse;
use wildmatch::WildMatch;

use crate::setup_error::Error;

/// Each request that waits has one of the front's places, and a stream of a gateway's.
const MAX_WAIT: Duration = Duration::from_mins(10);

/// It is in every request's path, of which proxies take 8 KiB.
const MAX_ENCODED_BYTES: usize = 2048;

/// What a URL for a prefix asks of the front. It is signed with the URL.
#[derive(Clone, PartialEq, Message)]
pub struct Delivery {
    /// How long a GET waits for a name that does not exist yet.
    #[prost(uint64, tag = "1")]
    pub wait_ms: u64,
    /// The `Cache-Control` of objects, in place of their own. The first rule that matches counts.
    #[prost(message, repeated, tag = "2")]
    pub cache_found: Vec<CacheRule>,
    /// That of a 404. It is apart, since a segment may be kept for a year, and its absence may not.
    #[prost(message, repeated, tag = "3")]
    pub cache_missing: Vec<CacheRule>,
    /// Whether a PUT is a live upload.
    #[prost(bool, tag = "4")]
    pub live: bool,
    /// Whether a GET follows a live upload.
    #[prost(bool, tag = "5")]
    pub follow: bool,
}

/// A `Cache-Control` for the names that match a pattern.
#[derive(Clone, PartialEq, Message)]
pub struct CacheRule {
    #[prost(string, tag = "1")]
    pattern: String,
    #[prost(string, tag = "2")]
    value: String,
}

impl CacheRule {
    /// `pattern` is for the name after the prefix. In it, `*` is any text, and `?` any character.
    pub fn new(pattern: &str, value: &str) -> Result<Self, Error> {
        // `max-age=5` alone would otherwise pass for a pattern and its value.
        if !value.starts_with(char::is_alphabetic) || HeaderValue::from_str(value).is_err() {
            return Err(Error::Config(format!("{value:?} is not a value of Cache-Control")));
        }
        Ok(Self { pattern: pattern.into(), value: value.into() })
    }
}

impl Delivery {
    pub(crate) fn check(&self, methods: &[String]) -> Result<(), Error> {
        let allows = |method| methods.iter().any(|it| it == method);
        let problem = if self.wait() > MAX_WAIT {
            "a URL can wait for 10 minutes at most"
        } else if self.encoded_len() > MAX_ENCODED_BYTES {
            "a URL's rules for caches may have 2 KiB at most"
        } else if self.affects_reads() && !allows("GET") {
            "only a URL for GET can wait, follow or set Cache-Control"
        } else if self.live && !allows("PUT") {
            "only a URL for PUT can be live"
        } else {
            return Ok(());
        };
        Err(Error::Config(problem.into()))
    }

    pub(crate) fn wait(&self) -> Duration {
        Duration::from_millis(self.wait_ms)
    }

    /// A playlist is of no use in part, and a put of it that a later one overtook would fail its followers.
    pub(crate) fn is_live(&self, name: &str) -> bool {
        self.live && !matches!(name.rsplit_once('.'), Some((_, "mpd" | "m3u8")))
    }

    fn affects_reads(&self) -> bool {
        self.follow
            || self.wait_ms > 0
            || !self.cache_found.is_empty()
            || !self.cache_missing.is_empty()
    }

    /// Tells caches what to do with the answer to a read of `name`. A failure that no rule covers
    /// must not be kept: by default a CDN keeps a 404 for longer than a live segment is of use.
    pub(crate) fn label(&self, name: &str, answer: &mut HttpResponse) {
        if !self.affects_reads() {
            return;
        }
        let first = |rules: &[CacheRule]| {
            let rule = rules.iter().find(|it| WildMatch::new(&it.pattern).matches(name))?;
            HeaderValue::from_str(&rule.value).ok()
        };
        let never = Some(HeaderValue::from_static("no-store"));
        let value = match answer.status() {
            StatusCode::OK | StatusCode::PARTIAL_CONTENT | StatusCode::NOT_MODIFIED => {
                first(&self.cache_found)
            }
            StatusCode::NOT_FOUND => first(&self.cache_missing).or(never),
            _ => never,
        };
        if let Some(value) = value {
            answer.headers_mut().insert(CACHE_CONTROL, value);
        }
    }
}
