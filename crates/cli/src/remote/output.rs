//! How objects are shown, to people and to scripts.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::io::{self, Write};
use std::time::{Duration, UNIX_EPOCH};

pub(crate) use keelhaul_admin::printable;
use keelhaul_client::{ObjectInfo, Written};
use serde_json::{Value, json};

/// Prints a line. Unlike `println!`, it does not panic when the reader has gone.
pub(crate) fn line(text: impl Display) -> io::Result<()> {
    writeln!(io::stdout().lock(), "{text}")
}

/// Says what has gone wrong. A log that cannot be written is no reason to stop.
pub(crate) fn complain(text: impl Display) {
    _ = writeln!(io::stderr().lock(), "keelhaul: {text}");
}

/// An object as JSON.
pub(crate) fn json(name: &str, object: &ObjectInfo) -> Value {
    let mut value = json!({
        "name": name,
        "version": object.version,
        "size": object.size,
        "checksum": checksum(object.checksum),
        "modified": time(object.modified_ms),
    });
    if let Some(metadata) = &object.metadata {
        value["content_type"] = json!(metadata.content_type);
        value["attributes"] = json!(metadata.attributes.to_map::<BTreeMap<_, _>>());
    }
    value
}

/// The object that a write made.
pub(crate) fn written(Written { version, size, checksum, modified_ms, .. }: Written) -> ObjectInfo {
    ObjectInfo { version, size, checksum, modified_ms, ..ObjectInfo::default() }
}

/// In hexadecimal, since many JSON readers would round a 64-bit number.
pub(crate) fn checksum(checksum: u64) -> String {
    format!("{checksum:016x}")
}

/// In UTC, as in RFC 3339.
pub(crate) fn time(unix_ms: u64) -> String {
    const LAST_MS_OF_9999: u64 = 253_402_300_799_999;
    let time = UNIX_EPOCH + Duration::from_millis(unix_ms.min(LAST_MS_OF_9999));
    humantime::format_rfc3339_seconds(time).to_string()
}
