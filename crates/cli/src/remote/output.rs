//! How objects are shown, to people and to scripts.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::io::{self, IoSlice, Write};
use std::os::fd::AsFd;
use std::time::{Duration, UNIX_EPOCH};

pub(crate) use keelhaul_admin::printable;
use keelhaul_client::{ObjectInfo, Written};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::retry_on_intr;
use serde_json::{Value, json};

/// Prints a line. Unlike `println!`, it does not panic when the reader has gone.
pub(crate) fn line(text: impl Display) -> io::Result<()> {
    let mut out = Blocking(io::stdout().lock());
    writeln!(out, "{text}")?;
    out.flush()
}

/// An output that waits for room, even if another process has made it non-blocking.
pub(crate) struct Blocking<W>(pub(crate) W);

impl<W: AsFd> Blocking<W> {
    fn retry<T>(&mut self, mut write: impl FnMut(&mut W) -> io::Result<T>) -> io::Result<T> {
        loop {
            match write(&mut self.0) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    retry_on_intr(|| poll(&mut [PollFd::new(&self.0, PollFlags::OUT)], None))?;
                }
                result => return result,
            }
        }
    }
}

impl<W: Write + AsFd> Write for Blocking<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.retry(|it| it.write(bytes))
    }

    fn write_vectored(&mut self, slices: &[IoSlice]) -> io::Result<usize> {
        self.retry(|it| it.write_vectored(slices))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.retry(W::flush)
    }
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
