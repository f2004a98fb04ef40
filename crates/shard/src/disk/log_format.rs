//! As much of raft-engine's format as it takes to verify a file, which the engine has no call for.
//!
//! ```text
//! file    MAGIC, a version, from version 2 an alignment of 0, and then writes
//! write   its length and a byte of flags, the offset of its index, its entries, its index
//! ```
//!
//! The entries, if there are any, and the index each end with a CRC-32. From version 2, the file's
//! number is mixed into that of the index, so what a recycled file held before never passes.

use std::path::Path;

const MAGIC: &[u8] = b"RAFT-LOG-FILE-HEADER-9986AB3E47F320B394C8E84916EB0ED5";
const WRITE_HEADER_BYTES: usize = 16;

/// What a file's name says about it.
#[derive(Clone, Copy)]
pub(super) struct Name {
    number: u32,
    /// False for the files to which the engine moves old entries. It syncs those only now and then,
    /// and keeps the originals until it has.
    pub(super) is_synced_in_order: bool,
}

impl Name {
    /// `None` unless the file is one that holds writes.
    pub(super) fn of(path: &Path) -> Option<Self> {
        let (number, kind) = path.file_name()?.to_str()?.split_once('.')?;
        let number = Some(number).filter(|it| it.len() == 16)?.parse::<u64>().ok()? as u32;
        let is_synced_in_order = kind == "raftlog";
        (is_synced_in_order || kind == "rewrite").then_some(Self { number, is_synced_in_order })
    }
}

/// Where the first thing that is wrong with a file begins.
pub(super) fn first_flaw(file: &[u8], name: Name) -> Option<usize> {
    let (mut rest, signature) = match file.strip_prefix(MAGIC).and_then(take_number) {
        Some((1, writes)) => (writes, 0),
        Some((2, rest)) if rest.starts_with(&[0; 8]) => (&rest[8..], name.number),
        _ => return (!file.is_empty()).then_some(0),
    };
    while !rest.is_empty() {
        match Write::parse(rest).filter(|it| it.has_entries() && it.has_index(signature)) {
            Some(write) => rest = write.rest,
            None => return Some(file.len() - rest.len()),
        }
    }
    None
}

/// Whether `tail`, which begins with something broken, shows that another write was made after that.
/// A tenant's metadata can look like a write, but cannot hold the log's `secret`.
pub(super) fn has_later_write(tail: &[u8], name: Name, secret: &[u8]) -> bool {
    // A header begins with the high bytes of a length, which are zeros, and goes on with the low.
    let is_likely = |start: &usize| tail[*start] == 0 && tail[start + 3..start + 7] != [0; 4];
    let starts = (1..tail.len().saturating_sub(WRITE_HEADER_BYTES)).filter(is_likely);
    let mut writes = starts.filter_map(|start| Write::parse(&tail[start..]));
    writes.any(|write| {
        (write.has_index(name.number) || write.has_index(0))
            && write.index.windows(secret.len()).any(|bytes| bytes == secret)
    })
}

struct Write<'a> {
    entries: &'a [u8],
    index: &'a [u8],
    /// What follows it.
    rest: &'a [u8],
}

impl<'a> Write<'a> {
    fn parse(bytes: &'a [u8]) -> Option<Self> {
        let (length_and_flags, rest) = take_number(bytes)?;
        let index_offset = usize::try_from(take_number(rest)?.0).ok()?;
        // The only flag is for compression, which is switched off.
        let length = Some(length_and_flags >> 8).filter(|_| length_and_flags as u8 == 0)?;
        let (write, rest) = bytes.split_at_checked(usize::try_from(length).ok()?)?;
        let entries = write.get(WRITE_HEADER_BYTES..index_offset)?;
        Some(Self { entries, index: &write[index_offset..], rest })
    }

    fn has_entries(&self) -> bool {
        self.entries.is_empty() || is_whole(self.entries, 0)
    }

    fn has_index(&self, signature: u32) -> bool {
        is_whole(self.index, signature)
    }
}

fn is_whole(block: &[u8], signature: u32) -> bool {
    block.split_last_chunk().is_some_and(|(bytes, checksum)| {
        !bytes.is_empty() && crc32fast::hash(bytes) ^ signature == u32::from_le_bytes(*checksum)
    })
}

fn take_number(bytes: &[u8]) -> Option<(u64, &[u8])> {
    bytes.split_first_chunk().map(|(number, rest)| (u64::from_be_bytes(*number), rest))
}
