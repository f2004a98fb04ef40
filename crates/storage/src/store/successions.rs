//! The pages in which the keeper of format 6 said what had replaced the versions that it collected. A
//! recovery reads them, until every shard has a snapshot in the archive.
//!
//! ```text
//! length u32 | page | CRC-32C of the page
//! ```

use std::collections::BTreeMap;
use std::io;

use bytes::{Buf, Bytes};
use keelhaul_catalog::transport::recovery::{Place, Successions};
use keelhaul_model::checksum::crc32c;

use super::salvage::Salvage;
use crate::disk::{Disk, Mode, Reach};

const MAX_PAGE_BYTES: usize = 2 << 20;
const FRAME_BYTES: usize = 8;

const PREFIX: &str = "successions-";

/// By number.
pub(super) fn files(disk: &dyn Disk) -> io::Result<BTreeMap<u64, String>> {
    let numbered = |name: String| Some((name.strip_prefix(PREFIX)?.parse().ok()?, name));
    Ok(disk.names()?.into_iter().filter_map(numbered).collect())
}

pub(super) fn remove_all(disk: &dyn Disk) -> io::Result<()> {
    files(disk)?.values().try_for_each(|name| disk.remove(name))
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
    use keelhaul_model::note::archive::frame;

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
    fn a_torn_or_damaged_page_costs_no_other() {
        let (disk, mut first, mut second) = (SimulatedDisk::new(0), Vec::new(), Vec::new());
        (0..4).for_each(|n| frame(&vec![n; MAX_PAGE_BYTES >> n], &mut first));
        first.extend([0, 0, 1, 0, 9]);
        frame(&[4], &mut second);
        for (name, bytes) in [("successions-0", first), ("successions-1", second)] {
            let file = disk.open(name, Mode::Create).unwrap();
            file.write_slice(&bytes, 0).and_then(|()| file.sync()).unwrap();
        }
        disk.flip("successions-0", 20);
        assert_eq!(first_bytes(&disk), [1, 2, 3, 4]);
    }
}
