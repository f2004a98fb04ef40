//! Cross-origin resource sharing: which other sites' pages a browser lets use a bucket.
//!
//! It grants no rights. A request that CORS allows still needs a signature, or a public object.

use http::header::{
    ACCESS_CONTROL_ALLOW_CREDENTIALS, ACCESS_CONTROL_ALLOW_HEADERS, ACCESS_CONTROL_ALLOW_METHODS,
    ACCESS_CONTROL_ALLOW_ORIGIN, ACCESS_CONTROL_EXPOSE_HEADERS, ACCESS_CONTROL_MAX_AGE,
    ACCESS_CONTROL_REQUEST_HEADERS, ACCESS_CONTROL_REQUEST_METHOD, ORIGIN,
};
use http::{HeaderMap, HeaderValue, Method, Request};
use s3s::dto::{CORSConfiguration, CORSRule};
use s3s::{S3Result, s3_error};
use wildmatch::WildMatch;

use crate::headers::{self, MAX_HEADERS};

const METHODS: [&str; 5] = ["GET", "HEAD", "PUT", "POST", "DELETE"];
const MAX_RULES: usize = 100;

/// What a page wants to do. A *preflight* is an OPTIONS request that asks before the real one.
pub(crate) struct CrossOrigin {
    origin: String,
    method: String,
    /// The headers that a preflight asks to send, in lower case.
    headers: Vec<String>,
}

impl CrossOrigin {
    pub(crate) fn of<B>(request: &Request<B>) -> Option<Self> {
        let text = |name| request.headers().get(name).and_then(|value| value.to_str().ok());
        let origin = text(ORIGIN)?.to_owned();
        if request.method() != Method::OPTIONS {
            return Some(Self {
                origin,
                method: request.method().to_string(),
                headers: Vec::new(),
            });
        }
        let list =
            headers::text(request.headers(), ACCESS_CONTROL_REQUEST_HEADERS).unwrap_or_default();
        let headers =
            list.split(',').map(|it| it.trim().to_ascii_lowercase()).filter(|it| !it.is_empty());
        let method = text(ACCESS_CONTROL_REQUEST_METHOD)?.to_owned();
        // No request can have more, and each one is tried against every rule.
        let headers: Vec<_> = headers.take(MAX_HEADERS + 1).collect();
        (headers.len() <= MAX_HEADERS).then_some(Self { origin, method, headers })
    }

    /// The headers for the answer, by the first rule that allows the request.
    pub(crate) fn allow(&self, cors: &CORSConfiguration) -> Option<HeaderMap> {
        let rule = cors.cors_rules.iter().find(|rule| self.fits(rule))?;
        let is_open = rule.allowed_origins.iter().any(|origin| origin == "*");
        let fields = [
            (
                ACCESS_CONTROL_ALLOW_ORIGIN,
                Some(if is_open { "*" } else { &self.origin }.to_owned()),
            ),
            (ACCESS_CONTROL_ALLOW_CREDENTIALS, (!is_open).then(|| "true".to_owned())),
            (ACCESS_CONTROL_ALLOW_METHODS, Some(rule.allowed_methods.join(", "))),
            (ACCESS_CONTROL_ALLOW_HEADERS, Some(self.headers.join(", "))),
            (ACCESS_CONTROL_EXPOSE_HEADERS, rule.expose_headers.as_ref().map(|it| it.join(", "))),
            (ACCESS_CONTROL_MAX_AGE, rule.max_age_seconds.map(|it| it.to_string())),
        ];
        let header = |text: String| HeaderValue::try_from(text).ok().filter(|it| !it.is_empty());
        Some(fields.into_iter().filter_map(|(name, text)| Some((name, header(text?)?))).collect())
    }

    fn fits(&self, rule: &CORSRule) -> bool {
        let allows = |patterns: &[String], text: &str| {
            patterns.iter().any(|it| WildMatch::new_case_insensitive(it).matches(text))
        };
        let headers = rule.allowed_headers.as_deref().unwrap_or_default();
        rule.allowed_methods.contains(&self.method)
            && allows(&rule.allowed_origins, &self.origin)
            && self.headers.iter().all(|name| allows(headers, name))
    }
}

/// Refuses the rules that S3 would.
pub(crate) fn validate(cors: &CORSConfiguration) -> S3Result<()> {
    if !(1..=MAX_RULES).contains(&cors.cors_rules.len()) {
        return Err(s3_error!(MalformedXML, "There must be from 1 to {MAX_RULES} rules."));
    }
    for rule in &cors.cors_rules {
        if let Some(method) = rule.allowed_methods.iter().find(|it| !METHODS.contains(&it.as_str()))
        {
            return Err(s3_error!(InvalidRequest, "CORS does not support the method {method}."));
        }
        let mut patterns = rule.allowed_origins.iter().chain(rule.allowed_headers.iter().flatten());
        if let Some(pattern) = patterns.find(|it| it.matches('*').count() > 1 || it.contains('?')) {
            return Err(s3_error!(InvalidRequest, "{pattern} may have one wildcard, which is *."));
        }
    }
    Ok(())
}
