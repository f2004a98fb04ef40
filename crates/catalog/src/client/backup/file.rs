//! The format of a backup.
//!
//! ```text
//! "KEELHAUL CATALOG" | format u32 | row | row | ... | a row with no key
//! row     length u32 | protobuf | CRC-32C of the protobuf, XOR the row's number
//! ```
//!
//! From format 3, rows are numbered on from the format's number, so that the checksums cover that too.
//!
//! A salvage that has left its records in [parcels](super::parcel) begins with "KEELHAUL SALVAGE", so that no
//! program takes it for a backup of an empty catalog.

use std::io::{self, Read, Write};

use bytes::{Buf, Bytes};
use keelhaul_model::checksum::crc32c;
use keelhaul_model::level::{self, Formats};
use prost::Message;

use super::error::BackupError;

const MAGIC: &[u8; 16] = b"KEELHAUL CATALOG";
const MAGIC_OF_PARCELS: &[u8; 16] = b"KEELHAUL SALVAGE";
/// Format 1 had no kept versions, 2 no dates of retentions, 3 no rows of mirrors' places, and 4 no level. They are read in
/// the same way.
const FORMAT: u32 = Formats::at(level::OWN).backup;

/// As much as a catalog member takes in one request.
const MAX_ROW_BYTES: u32 = 8 << 20;

/// A key and its value, as a shard has them.
#[derive(Clone, PartialEq, Message)]
pub(crate) struct Row {
    #[prost(bytes = "bytes", tag = "1")]
    pub(crate) key: Bytes,
    #[prost(bytes = "bytes", tag = "2")]
    pub(crate) value: Bytes,
    /// An object's age when it was read. Its stamp means nothing to another shard's clock.
    #[prost(uint64, tag = "3")]
    pub(crate) age_ms: u64,
}

pub(crate) struct Writer<W> {
    out: W,
    rows: u32,
}

impl Writer<Vec<u8>> {
    /// For rows that are encoded on another thread, and [appended](Writer::append) to a file.
    pub(crate) fn aside() -> Self {
        Self { out: Vec::new(), rows: 0 }
    }
}

impl<W: Write> Writer<W> {
    pub(crate) fn start(out: W) -> io::Result<Self> {
        Self::start_with(out, MAGIC)
    }

    pub(crate) fn start_for_parcels(out: W) -> io::Result<Self> {
        Self::start_with(out, MAGIC_OF_PARCELS)
    }

    fn start_with(mut out: W, magic: &[u8; 16]) -> io::Result<Self> {
        out.write_all(&[&magic[..], &FORMAT.to_be_bytes()].concat())?;
        Ok(Self { out, rows: FORMAT })
    }

    pub(crate) fn add(&mut self, row: Row) -> io::Result<()> {
        let row = row.encode_to_vec();
        self.rows = self.rows.wrapping_add(1);
        self.out.write_all(&(row.len() as u32).to_be_bytes())?;
        self.out.write_all(&row)?;
        self.out.write_all(&(crc32c(&row) ^ self.rows).to_be_bytes())
    }

    pub(crate) fn add_all(&mut self, rows: Vec<Row>) -> io::Result<()> {
        rows.into_iter().try_for_each(|row| self.add(row))
    }

    /// Adds all the rows that a [`Writer::aside`] has been given.
    pub(crate) fn append(
        &mut self,
        Writer { out: mut bytes, rows }: Writer<Vec<u8>>,
    ) -> io::Result<()> {
        let mut rest = &mut bytes[..];
        for own in 1..=rows {
            let length = (&*rest).get_u32() as usize;
            let checksum;
            (checksum, rest) = rest[4 + length..].split_at_mut(4);
            self.rows = self.rows.wrapping_add(1);
            let renumbered = (&*checksum).get_u32() ^ own ^ self.rows;
            checksum.copy_from_slice(&renumbered.to_be_bytes());
        }
        self.out.write_all(&bytes)
    }

    pub(crate) fn finish(mut self) -> io::Result<()> {
        self.add(Row::default())
    }
}

pub(crate) struct Reader<R> {
    input: R,
    rows: u32,
}

impl<R: Read> Reader<R> {
    pub(crate) fn start(input: R) -> Result<Self, BackupError> {
        let (mut reader, mut magic) = (Self { input, rows: 0 }, [0; 16]);
        reader.fill(&mut magic)?;
        match reader.number()? {
            _ if ![MAGIC, MAGIC_OF_PARCELS].contains(&&magic) => Err(BackupError::Damaged),
            1 | 2 => Ok(reader),
            rows @ 3..=FORMAT => Ok(Self { rows, ..reader }),
            format => Err(BackupError::NewerFormat(format)),
        }
    }

    /// `None` at the end mark.
    pub(crate) fn next(&mut self) -> Result<Option<Row>, BackupError> {
        let length = Some(self.number()?).filter(|&length| length <= MAX_ROW_BYTES);
        let mut bytes = vec![0; length.ok_or(BackupError::Damaged)? as usize];
        self.fill(&mut bytes)?;
        self.rows = self.rows.wrapping_add(1);
        if self.number()? != crc32c(&bytes) ^ self.rows {
            return Err(BackupError::Damaged);
        }
        let row = Row::decode(Bytes::from(bytes)).map_err(|_| BackupError::Damaged)?;
        Ok(Some(row).filter(|row| !row.key.is_empty()))
    }

    fn number(&mut self) -> Result<u32, BackupError> {
        let mut bytes = [0; 4];
        self.fill(&mut bytes).map(|()| u32::from_be_bytes(bytes))
    }

    fn fill(&mut self, bytes: &mut [u8]) -> Result<(), BackupError> {
        self.input.read_exact(bytes).map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof => BackupError::Damaged,
            _ => error.into(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count(file: &[u8]) -> Result<usize, BackupError> {
        let mut reader = Reader::start(file)?;
        std::iter::from_fn(|| reader.next().transpose())
            .try_fold(0, |sum, row| row.map(|_| sum + 1))
    }

    #[test]
    fn a_backup_that_is_cut_damaged_or_of_a_newer_format_is_refused() {
        let mut file = Vec::new();
        let mut writer = Writer::start(&mut file).unwrap();
        for key in ["a", "b"] {
            writer.add(Row { key: key.into(), value: "value".into(), age_ms: 7 }).unwrap();
        }
        writer.finish().unwrap();
        assert_eq!(count(&file).unwrap(), 2);
        for at in 0..file.len() {
            let mut damaged = file.clone();
            damaged[at] ^= 1;
            assert!(count(&file[..at]).is_err() && count(&damaged).is_err(), "byte {at}");
        }
        file[19] += 1;
        assert!(matches!(count(&file), Err(BackupError::NewerFormat(it)) if it == FORMAT + 1));
    }
}
