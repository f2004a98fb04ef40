//! The format of the archive's volumes: their names, and the frames that they are made of.
//!
//! ```text
//! length u32 | payload | CRC-32C of the payload
//! ```

use bytes::{Buf, BufMut, Bytes, BytesMut};

use super::{Shelf, Volume};
use crate::checksum::crc32c;

/// The name of each file of the archive begins with it.
pub const PREFIX: &str = "archive-";

/// No frame is longer, so a greater length is damage.
pub const MAX_FRAME_BYTES: usize = 32 << 20;

/// What a frame has besides its payload.
pub const FRAMING_BYTES: usize = 8;

/// Appends `payload` to `out`, as a frame.
pub fn frame(payload: &[u8], out: &mut Vec<u8>) {
    out.put_u32(payload.len() as u32);
    out.put_slice(payload);
    out.put_u32(crc32c(payload));
}

/// Takes a volume's bytes in order, and gives the payloads of its sound frames.
///
/// It passes over a damaged frame, and probably over the rest of the volume if the damage is to a length.
#[derive(Default)]
pub struct Frames(BytesMut);

impl Frames {
    /// Adds the next bytes, and gives the payloads that they complete.
    pub fn feed(&mut self, bytes: &[u8]) -> Vec<Bytes> {
        self.0.extend_from_slice(bytes);
        let mut payloads = Vec::new();
        while let Ok(length) = (&self.0[..]).try_get_u32().map(|it| it as usize) {
            if length > MAX_FRAME_BYTES {
                self.0.advance(4);
            } else if length + FRAMING_BYTES > self.0.len() {
                break;
            } else {
                self.0.advance(4);
                let (payload, checksum) = (self.0.split_to(length).freeze(), self.0.get_u32());
                payloads.extend((length > 0 && crc32c(&payload) == checksum).then_some(payload));
            }
        }
        payloads
    }
}

impl Volume {
    /// That of its file.
    pub fn name(&self) -> String {
        let Self { generation, shard, book, number, is_snapshot, .. } = self;
        let kind = if *is_snapshot { "snapshot" } else { "log" };
        format!("{PREFIX}{generation}-{shard}-{book:016x}-{number:016x}.{kind}")
    }

    /// The volume that has this name, if any could.
    pub fn named(name: &str) -> Option<Self> {
        let (numbers, kind) = name.strip_prefix(PREFIX)?.split_once('.')?;
        let mut numbers = numbers.split('-');
        let mut next = |radix| u64::from_str_radix(numbers.next()?, radix).ok();
        let volume = Self {
            generation: next(10)?,
            shard: next(10)?.try_into().ok()?,
            book: next(16)?,
            number: next(16)?,
            is_snapshot: kind == "snapshot",
            ..Self::default()
        };
        (volume.name() == name).then_some(volume)
    }
}

impl Shelf {
    /// The volumes of one creation of one shard.
    pub fn of_book(&self, book: u64) -> impl Iterator<Item = &Volume> + Clone {
        self.volumes.iter().filter(move |volume| volume.book == book)
    }

    /// Of all its logs.
    pub fn log_bytes(&self) -> u64 {
        self.volumes.iter().filter(|it| !it.is_snapshot).map(|it| it.bytes).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_damaged_or_torn_frame_costs_no_other() {
        let mut bytes = Vec::new();
        [&b"one"[..], b"two", b"three", b"torn"].iter().for_each(|it| frame(it, &mut bytes));
        bytes[16] ^= 1;
        bytes.pop();
        for step in [1, 5, 100] {
            let mut frames = Frames::default();
            let found = Vec::from_iter(bytes.chunks(step).flat_map(|it| frames.feed(it)));
            assert_eq!(found, [&b"one"[..], b"three"]);
        }
    }

    #[test]
    fn only_a_volumes_own_name_is_taken_for_one() {
        let volume = Volume { generation: 9, shard: 2, book: 7, number: !0, ..Volume::default() };
        assert_eq!(Volume::named(&volume.name()), Some(volume.clone()));
        assert_eq!(Volume::named(&(volume.name() + ".label")), None);
        assert_eq!(Volume::named("archive-1-2.log"), None);
    }
}
