//! The headers `x-amz-meta-NAME`, whose text may be in the encoded words of RFC 2047.

use base64_simd::STANDARD as BASE64;
use http::HeaderMap;
use percent_encoding::percent_decode_str;
use s3s::{S3Result, s3_error};

use crate::headers::{self, USER_PREFIX};

pub(crate) fn in_headers(headers: &HeaderMap) -> S3Result<Vec<(String, String)>> {
    let entries = headers.keys().filter_map(|header| {
        let name = header.as_str().strip_prefix(USER_PREFIX).filter(|it| !it.is_empty())?;
        let text = headers::text(headers, header).unwrap_or_default();
        Some(decode(header.as_str(), text).map(|text| (name.to_owned(), text)))
    });
    entries.collect()
}

pub(crate) fn from_latin_1(bytes: &[u8]) -> String {
    bytes.iter().copied().map(char::from).collect()
}

/// What cannot be decoded is kept as it came, for its readers to decode.
fn decode(header: &str, text: String) -> S3Result<String> {
    let words = Vec::from_iter(text.split_ascii_whitespace().map(decode_word));
    if words.iter().all(Option::is_some) {
        Ok(words.into_iter().flatten().collect())
    } else if let [Some(_), .., Some(_)] = words[..] {
        Err(s3_error!(InvalidArgument, "{header} has plain text between its encoded words."))
    } else {
        // Some encoders leave spaces inside a word.
        Ok(decode_word(&text).unwrap_or(text))
    }
}

fn decode_word(word: &str) -> Option<String> {
    let fields = Vec::from_iter(word.strip_prefix("=?")?.strip_suffix("?=")?.split('?'));
    let [charset, encoding, text] = fields[..] else { return None };
    let bytes = match encoding {
        "B" | "b" => BASE64.decode_to_vec(text).ok()?,
        "Q" | "q" => {
            percent_decode_str(&text.replace('%', "%25").replace('=', "%").replace('_', " "))
                .collect()
        }
        _ => return None,
    };
    match &*charset.to_ascii_lowercase() {
        "utf-8" | "utf8" | "us-ascii" => String::from_utf8(bytes).ok(),
        "iso-8859-1" | "latin1" => Some(from_latin_1(&bytes)),
        _ => None,
    }
}
