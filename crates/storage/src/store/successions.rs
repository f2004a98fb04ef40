//! The pages in which the keeper says what has replaced the versions that it collects. Only a recovery
//! needs them.
//!
//! They are appended to numbered files, and the oldest file goes when there is no room for another.
//! Each process begins a file of its own, so nothing is ever written behind a torn page.
//!
//! ```text
//! length u32 | page | CRC-32C of the page
//! ```

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use keelhaul_catalog::transport::recovery::{Place, Successions};
use keelhaul_model::checksum::crc32c;

use super::salvage::Salvage;
use crate::disk::{Disk, File, Mode, Reach};

pub(crate) const MAX_PAGE_BYTES: usize = 2 << 20;
const FRAME_BYTES: usize = 8;

pub(crate) const PREFIX: &str = "successions-";

/// Their room is divided among so many.
const FILES: u64 = 16;

#[derive(Default)]
pub(super) struct SuccessionLog {
    /// With its length.
    open: Option<(Arc<dyn File>, u64)>,
}

impl SuccessionLog {
    pub(super) fn append(&mut self, disk: &dyn Disk, page: &[u8], room: u64) -> io::Result<()> {
        let (file, length) = match self.open.take().filter(|(_, length)| *length < room / FILES) {
            Some(open) => open,
            None => (begin_file(disk, room - room / FILES)?, 0),
        };
        let frame =
            [&(page.len() as u32).to_be_bytes(), page, &crc32c(page).to_be_bytes()].concat();
        file.write_slice(&frame, length)?;
        file.sync()?;
        self.open = Some((file, length + frame.len() as u64));
        Ok(())
    }
}

/// By number.
pub(super) fn files(disk: &dyn Disk) -> io::Result<BTreeMap<u64, String>> {
    let numbered = |name: String| Some((name.strip_prefix(PREFIX)?.parse().ok()?, name));
    Ok(disk.names()?.into_iter().filter_map(numbered).collect())
}

/// Keeps as many of the latest files as fit in `room`, and makes the next.
fn begin_file(disk: &dyn Disk, room: u64) -> io::Result<Arc<dyn File>> {
    let (files, mut taken) = (files(disk)?, 0);
    for name in files.values().rev() {
        let size = disk.open(name, Mode::ReadOnly)?.size()?;
        taken += size;
        if taken > room || size == 0 {
            disk.remove(name)?;
        }
    }
    let number = files.keys().next_back().map_or(0, |last| last + 1);
    let file = disk.open(&format!("{PREFIX}{number}"), Mode::Create)?;
    disk.sync().map(|()| file)
}

/// It passes over a damaged page, and over the rest of its file if the damage is to its length. Another
/// node has each page too.
pub(super) fn read(disk: &dyn Disk, from: Place) -> io::Result<Successions> {
    let Some((number, name)) = files(disk)?.split_off(&from.file).pop_first() else {
        return Ok(Successions::default());
    };
    let (file, start) =
        (disk.open(&name, Mode::ReadOnly)?, if number == from.file { from.offset } else { 0 });
    let length = file.size()?.saturating_sub(start).min((MAX_PAGE_BYTES + FRAME_BYTES) as u64);
    let mut rest = Bytes::from(Salvage::new(&*file).read(start, length as usize, Reach::Device)?);
    let (mut pages, mut next) = (Vec::new(), Place { file: number + 1, offset: 0 });
    while let Ok(size @ 1..) = rest.try_get_u32()
        && size as usize + 4 <= rest.len()
    {
        let (page, checksum) = (rest.split_to(size as usize), rest.get_u32());
        pages.extend((crc32c(&page) == checksum).then_some(page));
        next = Place { file: number, offset: start + length - rest.len() as u64 };
    }
    Ok(Successions { pages, next: Some(next) })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::simulated::SimulatedDisk;

    fn first_bytes(disk: &dyn Disk) -> Vec<u8> {
        let (mut found, mut place) = (Vec::new(), Some(Place::default()));
        while let Some(from) = place {
            let Successions { pages, next } = read(disk, from).unwrap();
            found.extend(pages.iter().map(|page| page[0]));
            place = next;
        }
        found
    }

    #[test]
    fn the_latest_pages_are_kept_within_their_room() {
        let (disk, mut log) = (SimulatedDisk::new(0), SuccessionLog::default());
        (0..200).for_each(|n| log.append(&disk, &[n; 92], 3200).unwrap());
        assert_eq!(first_bytes(&disk), Vec::from_iter(168..200));
    }

    #[test]
    fn a_torn_or_damaged_page_costs_no_other() {
        let (disk, mut log) = (SimulatedDisk::new(0), SuccessionLog::default());
        (0..4).for_each(|n| log.append(&disk, &vec![n; MAX_PAGE_BYTES >> n], u64::MAX).unwrap());
        let (file, length) = log.open.unwrap();
        file.write_slice(&[0, 0, 1, 0, 9], length).unwrap();
        SuccessionLog::default().append(&disk, &[4], u64::MAX).unwrap();
        disk.flip("successions-0", 20);
        assert_eq!(first_bytes(&disk), [1, 2, 3, 4]);
    }
}
