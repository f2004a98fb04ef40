//! Reading a file at start-up, although the medium cannot give back all of it.
//!
//! What cannot be read is given as zeros. Everything in a superblock or a segment has a checksum,
//! so the caller then treats those bytes as it does any other damage.

use std::io;

use rustix::io::Errno;

use crate::disk::{File, Reach};

/// The kernel reads whole pages, so this is the least that can fail.
const PAGE_BYTES: u64 = 4096;

/// A disk may take seconds to give up on a sector. After so many, the rest of a failed read is not
/// tried page by page.
const MAX_BAD_PAGES: u32 = 16;

pub(super) struct Salvage<'a> {
    file: &'a dyn File,
    bad_pages: u32,
}

impl<'a> Salvage<'a> {
    pub(super) fn new(file: &'a dyn File) -> Self {
        Self { file, bad_pages: 0 }
    }

    /// Whether any read has been given zeros in place of the file's bytes.
    pub(super) fn has_gaps(&self) -> bool {
        self.bad_pages > 0
    }

    pub(super) fn size(&self) -> io::Result<u64> {
        self.file.size()
    }

    pub(super) fn read(&mut self, offset: u64, length: usize, reach: Reach) -> io::Result<Vec<u8>> {
        match self.file.read_vec(offset, length, reach) {
            Err(error) if is_damage(&error) => {}
            read => return read,
        }
        let mut bytes = Vec::with_capacity(length);
        while bytes.len() < length && self.bad_pages < MAX_BAD_PAGES {
            let at = offset + bytes.len() as u64;
            let piece = ((PAGE_BYTES - at % PAGE_BYTES) as usize).min(length - bytes.len());
            match self.file.read_vec(at, piece, reach) {
                Err(error) if is_damage(&error) => {
                    self.bad_pages += 1;
                    bytes.resize(bytes.len() + piece, 0);
                }
                read => bytes.extend(read?),
            }
        }
        bytes.resize(length, 0);
        Ok(bytes)
    }
}

/// Whether the medium or the file system is damaged there. Any other error, such as a lack of
/// memory or of permission, says nothing about the data, and must not make the node write it off.
pub(super) fn is_damage(error: &io::Error) -> bool {
    let errno = Errno::from_io_error(error);
    matches!(errno, Some(Errno::IO | Errno::BADMSG | Errno::NODATA | Errno::ILSEQ | Errno::UCLEAN))
}
