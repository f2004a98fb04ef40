//! A request's query.

use http::Uri;
use percent_encoding::percent_decode_str;

/// The query's parameters as `s3s` decodes them, with their names in lower case.
pub(crate) fn parameters(uri: &Uri) -> impl Iterator<Item = (String, String)> {
    pairs(uri.query().unwrap_or_default()).map(|(name, value)| (name.to_ascii_lowercase(), value))
}

/// The names and values in text that is written as a query is.
pub(crate) fn pairs(text: &str) -> impl Iterator<Item = (String, String)> {
    let decode =
        |text: &str| percent_decode_str(&text.replace('+', " ")).decode_utf8_lossy().into_owned();
    text.split('&').filter(|pair| !pair.is_empty()).map(move |pair| {
        let (name, value) = pair.split_once('=').unwrap_or((pair, ""));
        (decode(name), decode(value))
    })
}

/// Whether [`pairs`] can decode it with no loss.
pub(crate) fn is_utf8(text: &str) -> bool {
    percent_decode_str(text).decode_utf8().is_ok()
}
