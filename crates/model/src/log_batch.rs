//! The names of the objects that an access log is saved in (O-183).

use std::fmt;
use std::time::{Duration, UNIX_EPOCH};

use crate::object::LogTo;

/// A gateway saves a batch at least this often, even with nothing in it, so that silence means loss.
pub const HEARTBEAT: Duration = Duration::from_secs(60);

/// One gateway's records of the requests that ended in some time.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LogBatch {
    /// The gateway's name.
    pub gateway: String,
    /// Where its previous batch ended, unless there is a gap.
    pub from_ms: u64,
    /// Names sort by this.
    pub until_ms: u64,
    /// The gateway was stopping, or the log had been turned off.
    pub is_last: bool,
}

impl LogTo {
    /// What the names of the batches of `bucket` begin with.
    pub fn folder_of(&self, bucket: &str) -> String {
        format!("{}{bucket}/", self.prefix)
    }
}

impl LogBatch {
    /// Reads what follows the folder in a batch's name.
    pub fn parse(name: &str) -> Option<Self> {
        let (until, rest) = name.strip_suffix(".jsonl")?.split_once('_')?;
        let (span, gateway) = rest.split_once('_')?;
        let (span_ms, mark) = span.split_once("ms")?;
        let until = humantime::parse_rfc3339(until).ok()?.duration_since(UNIX_EPOCH).ok()?;
        let until_ms = until.as_millis() as u64;
        let from_ms = until_ms.checked_sub(span_ms.parse().ok()?)?;
        Some(Self { gateway: gateway.to_owned(), from_ms, until_ms, is_last: mark == "-last" })
    }
}

impl fmt::Display for LogBatch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { gateway, from_ms, until_ms, is_last } = self;
        let mark = if *is_last { "-last" } else { "" };
        write!(f, "{}_{}ms{mark}_{gateway}.jsonl", timestamp(*until_ms), until_ms - from_ms)
    }
}

/// As in RFC 3339, in UTC and with milliseconds. The texts sort as their times do.
pub fn timestamp(unix_ms: u64) -> impl fmt::Display {
    const LAST_MS_OF_9999: u64 = 253_402_300_799_999;
    let since = Duration::from_millis(unix_ms.min(LAST_MS_OF_9999));
    humantime::format_rfc3339_millis(UNIX_EPOCH + since)
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        #[test]
        fn o_183_a_name_gives_its_batch_back(
            gateway: String, from_ms in 0..1_u64 << 45, span in 0..1_u64 << 45, is_last: bool
        ) {
            let batch = LogBatch { gateway, from_ms, until_ms: from_ms + span, is_last };
            assert_eq!(LogBatch::parse(&batch.to_string()), Some(batch));
        }
    }
}
