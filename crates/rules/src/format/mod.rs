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
use keelhaul_model::checksum::crc32c;
use keelhaul_model::level::{self, Formats};
use prost::Message;

use crate::{Error, Result};

/// The highest that this program reads.
///
/// A record of an earlier format means what it did, and is left as it is. But the rules of format 1 would
/// change names without counting or indexing them, and knew of no kept versions. Those of format 2 would
/// ignore a write's retention, and an upload's retention and condition. Those of format 3 would overlook
/// some of a name's live uploads. Those of format 4 would drop a version's other id and its predecessor's date, and
/// leave a deleted bucket's places behind. Those of format 5 would misread the code 5+4. Those of format 6
/// would give one alias to two versions, and not count what tenants have in the root.
fn newest() -> u8 {
    Formats::at(level::newest()).catalog
}

/// Whether `format` is that of a later level which a debug build plays. It ends in a checksum.
const fn is_rehearsed(format: u8) -> bool {
    cfg!(debug_assertions) && format > Formats::at(level::OWN).catalog
}

/// In the format of the level in force.
pub fn encode(message: &impl Message) -> Bytes {
    let format = Formats::at(level::in_force()).catalog;
    let mut bytes = Vec::with_capacity(1 + message.encoded_len());
    bytes.push(format);
    message.encode_raw(&mut bytes);
    if is_rehearsed(format) {
        bytes.extend(crc32c(&bytes).to_be_bytes());
    }
    bytes.into()
}

/// Fields of the type `Bytes` share the memory of `bytes`.
pub fn decode<T: Message + Default>(bytes: &Bytes) -> Result<T> {
    T::decode(bytes.slice_ref(payload(bytes)?)).map_err(|it| Error::Corrupt(it.to_string()))
}

fn payload(bytes: &[u8]) -> Result<&[u8]> {
    match bytes {
        [] | [0, ..] => Err(Error::Corrupt("it has no format".into())),
        [format, ..] if *format > newest() => {
            Err(Error::Corrupt(format!("it has format {format}, which is newer than this program")))
        }
        [format, ..] if is_rehearsed(*format) => match bytes.split_last_chunk() {
            Some((all @ [_, rest @ ..], sum)) if *sum == crc32c(all).to_be_bytes() => Ok(rest),
            _ => Err(Error::Corrupt("it fails its checksum".into())),
        },
        [_, rest @ ..] => Ok(rest),
    }
}

/// Decodes the value of a key that may be absent.
pub fn decode_value<T: Message + Default>(value: &Option<Bytes>) -> Result<Option<T>> {
    value.as_ref().map(decode).transpose()
}

/// Whether two values are one record. That of an older format is encoded again with the present one.
pub fn is_same(a: Option<&[u8]>, b: Option<&[u8]>) -> bool {
    match (a.map(payload), b.map(payload)) {
        (Some(Ok(a)), Some(Ok(b))) => a == b,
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
        stored[0] = newest() + 1;
        let error = decode::<Counter>(&stored.into()).unwrap_err().to_string();
        assert!(error.contains("format 8, which is newer"), "{error}");
    }
}
