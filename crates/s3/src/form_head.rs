//! The parts of a form up to its file's first byte (RFC 7578).
//!
//! `s3s` reads only the spelling that browsers use, so it is given the same fields in that one.

use bytes::Bytes;

/// A field's name, in lower case, and its value.
pub(crate) type Field = (String, String);

pub(crate) struct FormHead {
    pub(crate) fields: Vec<Field>,
    /// All that was read, for `s3s`.
    pub(crate) respelt: Bytes,
}

impl FormHead {
    /// Gives `None` if `start` is malformed, or does not reach the file.
    pub(crate) fn parse(start: &[u8]) -> Option<Self> {
        let (mut boundary, mut rest) = split(start, "\r\n")?;
        while !boundary.starts_with("--") {
            (boundary, rest) = split(rest, "\r\n")?;
        }
        let (mut fields, mut text) = (Vec::new(), String::new());
        let delimiter = format!("\r\n{boundary}\r\n");
        loop {
            let (headers, content) = split(rest, "\r\n\r\n")?;
            let name = name_in(header(headers, "content-disposition")?)?.to_ascii_lowercase();
            text += &format!("{boundary}\r\nContent-Disposition: form-data; name=\"{name}\"\r\n");
            if name == "file" {
                text.extend(
                    header(headers, "content-type").map(|it| format!("Content-Type: {it}\r\n")),
                );
                return Some(Self {
                    fields,
                    respelt: [text.as_bytes(), b"\r\n", content].concat().into(),
                });
            }
            // With no boundary in a value, `s3s` can find no field that has not been found here.
            let (value, after) =
                split(content, &delimiter).filter(|it| !it.0.contains(boundary))?;
            text += &format!("\r\n{value}\r\n");
            fields.push((name, value.to_owned()));
            rest = after;
        }
    }
}

/// The text before `mark`, and the bytes after it.
fn split<'a>(bytes: &'a [u8], mark: &str) -> Option<(&'a str, &'a [u8])> {
    let at = bytes.windows(mark.len()).position(|it| it == mark.as_bytes())?;
    Some((str::from_utf8(&bytes[..at]).ok()?, &bytes[at + mark.len()..]))
}

fn header<'a>(headers: &'a str, wanted: &str) -> Option<&'a str> {
    let mut lines = headers.lines().filter_map(|line| line.split_once(':'));
    lines.find(|(name, _)| name.eq_ignore_ascii_case(wanted)).map(|(_, value)| value.trim())
}

fn name_in(disposition: &str) -> Option<&str> {
    let mut is_quoted = false;
    let parameters = disposition.split(|it| {
        is_quoted ^= it == '"';
        it == ';' && !is_quoted
    });
    let mut parameters = parameters.filter_map(|it| it.split_once('='));
    let (_, name) = parameters.find(|(key, _)| key.trim().eq_ignore_ascii_case("name"))?;
    Some(name.trim().trim_matches('"')).filter(|it| !it.contains('"'))
}
