//! The formats that the rules and the client share: keys, stored records, commands and replies.
//!
//! A record, a command or a reply is one byte that gives its format, and then protobuf.

pub mod clock;
pub mod commands;
pub mod footprint;
pub mod guard;
pub mod index;
pub mod keys;
pub mod live;
pub mod placement;
pub mod records;
pub mod referrer;
pub mod replies;
pub mod terms;
pub mod usage;
pub mod write_key;

use bytes::Bytes;
use prost::Message;

use crate::{Error, Result};

/// Raise it for a change that an older program could not safely ignore.
///
/// A record of an earlier format means what it did, and is left as it is. But the rules of format 1 would
/// change names without counting or indexing them, and knew of no kept versions. Those of format 2 would
/// ignore a write's retention, and an upload's retention and condition. Those of format 3 would overlook
/// some of a name's live uploads. Those of format 4 would drop a version's other id and its predecessor's date, and
/// leave a deleted bucket's places behind.
const FORMAT: u8 = 5;

pub fn encode(message: &impl Message) -> Bytes {
    let mut bytes = Vec::with_capacity(1 + message.encoded_len());
    bytes.push(FORMAT);
    message.encode_raw(&mut bytes);
    bytes.into()
}

/// Fields of the type `Bytes` share the memory of `bytes`.
pub fn decode<T: Message + Default>(bytes: &Bytes) -> Result<T> {
    match bytes.first() {
        Some(1..=FORMAT) => {
            T::decode(bytes.slice(1..)).map_err(|it| Error::Corrupt(it.to_string()))
        }
        Some(&format) if format > FORMAT => {
            Err(Error::Corrupt(format!("it has format {format}, which is newer than this program")))
        }
        _ => Err(Error::Corrupt("it has no format".into())),
    }
}

/// Decodes the value of a key that may be absent.
pub fn decode_value<T: Message + Default>(value: &Option<Bytes>) -> Result<Option<T>> {
    value.as_ref().map(decode).transpose()
}

/// Whether two values are one record. That of an older format is encoded again with the present one.
pub(crate) fn is_same(a: Option<&[u8]>, b: Option<&[u8]>) -> bool {
    match (a, b) {
        (Some([1..=FORMAT, a @ ..]), Some([1..=FORMAT, b @ ..])) => a == b,
        _ => a == b,
    }
}

#[cfg(test)]
mod tests {
    use super::records::Counter;
    use super::*;

    #[test]
    fn a_record_of_a_newer_format_is_refused() {
        let mut stored = encode(&Counter { value: 7 }).to_vec();
        stored[0] = FORMAT + 1;
        let error = decode::<Counter>(&stored.into()).unwrap_err().to_string();
        assert!(error.contains("format 6, which is newer"), "{error}");
    }
}
