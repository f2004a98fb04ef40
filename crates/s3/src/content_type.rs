//! Content types, from the extensions of names.

/// Players are strict about these, and the general table has older names for them, or none.
const STREAMING: &[(&str, &str)] = &[
    ("cmfa", "audio/mp4"),
    ("cmfv", "video/mp4"),
    ("m3u8", "application/vnd.apple.mpegurl"),
    ("m4a", "audio/mp4"),
    ("m4s", "video/iso.segment"),
    ("mpd", "application/dash+xml"),
    ("ts", "video/mp2t"),
];

/// The content type that the extension of `name` stands for, if it is a known one.
pub fn content_type_of(name: &str) -> Option<&'static str> {
    let (_, extension) = name.rsplit_once('.')?;
    let streaming = STREAMING.iter().find(|(known, _)| known.eq_ignore_ascii_case(extension));
    streaming.map(|(_, it)| *it).or_else(|| mime_guess::from_ext(extension).first_raw())
}
