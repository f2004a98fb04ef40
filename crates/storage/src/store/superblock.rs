//! The file that says whose folder this is, in what format, and its groups' minimum epochs.
//!
//! ```text
//! "KEELHAUL" | format u32 | length u32 | protobuf | CRC-32C of all before | zeros to a whole page
//! ```
//!
//! It holds that twice over, because a node that cannot read it cannot start. Its format number
//! governs every other file in the folder too.

use std::collections::BTreeMap;
use std::io;
use std::io::ErrorKind::{QuotaExceeded, StorageFull};

use bytes::{Buf, BufMut};
use keelhaul_catalog::transport::recovery::Tenure;
use keelhaul_model::checksum::crc32c;
use keelhaul_model::chunk::{Damage, LastMoves};
use keelhaul_model::level::{self, Formats};
use keelhaul_model::now_ms;
use keelhaul_model::{Epoch, GroupId};
use prost::Message;

use super::OpenError;
use super::files::FileId;
use super::salvage::Salvage;
use crate::disk::{Disk, Mode, Reach};

pub(crate) const NAME: &str = "superblock";
const NEXT_NAME: &str = "superblock.next";
const MAGIC: &[u8] = b"KEELHAUL";
pub(super) const PAGE_BYTES: usize = 4096;
pub(super) const FORMAT: u32 = Formats::at(level::OWN).storage;
/// Format 7 has no level and no pieces of 5+4, 6 has successions and no archive, 5 neither, 4 has its notes once in each file, 3 has no summaries, and 2 no notes either.
/// Such a folder gets the new number when it is opened.
const EARLIEST_FORMAT: u32 = 2;

#[derive(Clone, PartialEq, Message)]
pub(super) struct Superblock {
    #[prost(string, tag = "1")]
    pub(super) cluster_id: String,
    #[prost(string, tag = "2")]
    pub(super) node_name: String,
    #[prost(fixed64, tag = "3")]
    pub(super) disk_id: u64,
    /// For each group that has moved, the earliest epoch at which it may be sealed into.
    #[prost(btree_map = "uint32, uint64", tag = "4")]
    min_epochs: BTreeMap<u32, u64>,
    /// The node has read a cluster map, so a catalog that has none is not new, but lost.
    #[prost(bool, tag = "5")]
    pub(super) has_served: bool,
    /// The watermark that each catalog shard had reached, by shard id. Only format 2 wrote it.
    #[prost(btree_map = "uint32, uint64", tag = "6")]
    pub(super) watermarks: BTreeMap<u32, u64>,
    /// Chunks that were known to be damaged when this was last saved.
    #[prost(message, repeated, tag = "7")]
    pub(super) damage: Vec<Damage>,
    /// The latest moves of key ranges that a keeper had told of. Only format 2 wrote it.
    #[prost(message, optional, tag = "8")]
    pub(super) last_moves: Option<LastMoves>,
    /// More chunks may have been known to be damaged than `damage` names.
    #[prost(bool, tag = "9")]
    pub(super) has_unlisted_damage: bool,
    #[prost(message, optional, tag = "10")]
    pub(super) scrub_place: Option<ScrubPlace>,
    /// When the scrubber last ended a pass, in Unix milliseconds, or 0.
    #[prost(uint64, tag = "15")]
    pub(super) scrubbed_ms: u64,
    /// When the folder was made, or got format 6. The first pass is due a period after that.
    #[prost(uint64, tag = "16")]
    pub(super) formatted_ms: u64,
    #[prost(message, optional, tag = "20")]
    pub(super) tenure: Option<Tenure>,
    /// The cluster's [floor](level::floor), or 0 until the node has read a map that has one.
    #[prost(uint32, tag = "30")]
    pub(super) floor: u32,
}

/// The first entry that the scrubber's pass has not checked, and the segment at which that pass ends.
#[derive(Clone, Copy, PartialEq, Message)]
pub(super) struct ScrubPlace {
    #[prost(uint32, tag = "1")]
    pub(super) segment: u32,
    #[prost(uint32, tag = "2")]
    pub(super) entry: u32,
    #[prost(uint32, tag = "3")]
    pub(super) last_segment: u32,
}

impl Superblock {
    pub(super) fn min_epochs(&self) -> BTreeMap<GroupId, Epoch> {
        self.min_epochs.iter().map(|(&group, &epoch)| (GroupId(group), Epoch(epoch))).collect()
    }

    pub(super) fn raise_min_epoch(&mut self, group: GroupId, epoch: Epoch) {
        let min_epoch = self.min_epochs.entry(group.0).or_default();
        *min_epoch = epoch.0.max(*min_epoch);
    }

    /// Reads the superblock and checks that it is this node's, or formats an empty folder.
    pub(super) fn claim(
        disk: &dyn Disk,
        access: Mode,
        cluster_id: &str,
        node_name: &str,
    ) -> Result<Self, OpenError> {
        let file = match disk.open(NAME, access) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                check_empty(disk)?;
                let (cluster_id, node_name) = (cluster_id.to_owned(), node_name.to_owned());
                let new = Self {
                    cluster_id,
                    node_name,
                    disk_id: rand::random(),
                    formatted_ms: now_ms(),
                    ..Self::default()
                };
                new.save(disk)?;
                return Ok(new);
            }
            opened => opened?,
        };
        let bytes = Salvage::new(&*file).read(0, file.size()? as usize, Reach::Device)?;
        let (first, second) = bytes.split_at(bytes.len() / 2);
        let (format, payload) =
            unwrap(first).or_else(|| unwrap(second)).ok_or(OpenError::BadSuperblock)?;
        if !(EARLIEST_FORMAT..=FORMAT).contains(&format) {
            return Err(OpenError::OtherFormat(format));
        }
        let mut found = Self::decode(payload).map_err(|_| OpenError::BadSuperblock)?;
        if found.cluster_id != cluster_id {
            return Err(OpenError::OtherCluster(found.cluster_id));
        }
        if found.node_name != node_name {
            return Err(OpenError::OtherNode(found.node_name));
        }
        level::learn_of_folder(found.floor)?;
        if found.formatted_ms == 0 {
            found.formatted_ms = now_ms();
        }
        if (first != second || format != FORMAT)
            && let Err(error) = found.save(disk)
        {
            tracing::warn!(%error, "cannot renew the superblock");
        }
        Ok(found)
    }

    /// Replaces the superblock, durably and all at once. If the disk is full, the list of damage is
    /// cut to fit.
    pub(super) fn save(&self, disk: &dyn Disk) -> io::Result<()> {
        match replace(disk, &wrap(FORMAT, &self.encode_to_vec())) {
            Err(error) if matches!(error.kind(), StorageFull | QuotaExceeded) => {
                overwrite(disk, self).map_err(|_| error)
            }
            replaced => replaced,
        }
    }

    /// A half of no more than `length` bytes.
    fn fit(&self, length: u64) -> io::Result<Vec<u8>> {
        let mut cut = self.clone();
        loop {
            let half = wrap(FORMAT, &cut.encode_to_vec());
            if half.len() as u64 <= length {
                return Ok(half);
            } else if cut.damage.is_empty() {
                return Err(StorageFull.into());
            }
            cut.damage.truncate(cut.damage.len() / 2);
            cut.has_unlisted_damage = true;
        }
    }
}

fn replace(disk: &dyn Disk, half: &[u8]) -> io::Result<()> {
    let file = disk.open(NEXT_NAME, Mode::Create)?;
    file.write_slice(&half.repeat(2), 0)?;
    file.sync()?;
    disk.rename(NEXT_NAME, NAME)?;
    disk.sync()
}

/// Needs no free block, and a node that has none must save an epoch before it may drop a group. The
/// halves are written in turn, so one of them is whole at every moment.
fn overwrite(disk: &dyn Disk, superblock: &Superblock) -> io::Result<()> {
    let file = disk.open(NAME, Mode::Existing)?;
    let length = file.size()? / 2;
    let mut half = superblock.fit(length)?;
    half.resize(length as usize, 0);
    let is_first_whole = file.read_vec(0, half.len(), Reach::PastCache);
    let is_first_whole = is_first_whole.is_ok_and(|first| unwrap(&first).is_some());
    for offset in if is_first_whole { [length, 0] } else { [0, length] } {
        file.write_slice(&half, offset)?;
        file.sync()?;
    }
    // An earlier save may have renamed this file, and failed to make that durable.
    disk.sync()
}

/// A new file system, and a formatting that was cut short, leave files that do not count. Nor do
/// notes, which may have been saved just after the folder was emptied.
fn check_empty(disk: &dyn Disk) -> Result<(), OpenError> {
    let mut names = disk.names()?;
    names.retain(|name| !name.starts_with('.') && name != "lost+found" && name != NEXT_NAME);
    names.retain(|name| !super::notes::NAMES.contains(&name.as_str()));
    names.retain(|name| !name.starts_with(keelhaul_model::note::archive::PREFIX));
    if names.iter().any(|name| FileId::parse(name).is_some()) {
        return Err(OpenError::BadSuperblock);
    }
    names.pop().map_or(Ok(()), |name| Err(OpenError::Foreign(name)))
}

pub(super) fn wrap(format: u32, payload: &[u8]) -> Vec<u8> {
    let mut bytes = MAGIC.to_vec();
    bytes.put_u32(format);
    bytes.put_u32(payload.len() as u32);
    bytes.put_slice(payload);
    bytes.put_u32(crc32c(&bytes));
    bytes.resize(bytes.len().next_multiple_of(PAGE_BYTES), 0);
    bytes
}

pub(super) fn unwrap(bytes: &[u8]) -> Option<(u32, &[u8])> {
    let mut rest = bytes.strip_prefix(MAGIC)?;
    let format = rest.try_get_u32().ok()?;
    let length = rest.try_get_u32().ok()?;
    let (payload, mut rest) = rest.split_at_checked(length as usize)?;
    let covered = &bytes[..bytes.len() - rest.len()];
    (rest.try_get_u32().ok()? == crc32c(covered)).then_some((format, payload))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::simulated::SimulatedDisk;

    fn claim(disk: &dyn Disk) -> Result<Superblock, OpenError> {
        Superblock::claim(disk, Mode::Existing, "ours", "storage-0")
    }

    #[test]
    fn a_folder_serves_only_the_node_that_formatted_it() {
        let disk = SimulatedDisk::new(0);
        assert_eq!(claim(&disk).unwrap(), claim(&disk).unwrap());
        let other = Superblock::claim(&disk, Mode::Existing, "theirs", "storage-0");
        assert!(matches!(other, Err(OpenError::OtherCluster(id)) if id == "ours"));
        let other = Superblock::claim(&disk, Mode::Existing, "ours", "storage-1");
        assert!(matches!(other, Err(OpenError::OtherNode(name)) if name == "storage-0"));
    }

    #[test]
    fn another_format_is_refused() {
        for format in [EARLIEST_FORMAT - 1, FORMAT + 1] {
            let disk = SimulatedDisk::new(0);
            let file = disk.open(NAME, Mode::Create).unwrap();
            file.write_slice(&wrap(format, b"who knows").repeat(2), 0).unwrap();
            assert!(matches!(claim(&disk), Err(OpenError::OtherFormat(it)) if it == format));
        }
    }

    #[test]
    fn a_folder_of_the_earlier_format_opens_and_gets_the_new_number() {
        let disk = SimulatedDisk::new(0);
        let original = claim(&disk).unwrap();
        for format in EARLIEST_FORMAT..FORMAT {
            let earlier = wrap(format, &original.encode_to_vec());
            disk.open(NAME, Mode::Create).unwrap().write_slice(&earlier.repeat(2), 0).unwrap();
            assert_eq!(claim(&disk).unwrap(), original);
            let file = disk.open(NAME, Mode::Existing).unwrap();
            assert_eq!(unwrap(&file.read_vec(0, 4096, Reach::Device).unwrap()).unwrap().0, FORMAT);
        }
    }

    #[test]
    fn data_with_no_superblock_is_not_adopted() {
        let disk = SimulatedDisk::new(0);
        disk.open("0000000001.small", Mode::Create).unwrap();
        assert!(matches!(claim(&disk), Err(OpenError::BadSuperblock)));
    }

    #[test]
    fn p1_b_a_catalog_members_folder_is_not_taken_for_a_new_disk() {
        let disk = SimulatedDisk::new(0);
        for name in ["lost+found", NEXT_NAME, "log-1"] {
            disk.open(name, Mode::Create).unwrap();
        }
        assert!(matches!(claim(&disk), Err(OpenError::Foreign(name)) if name == "log-1"));
        disk.remove("log-1").unwrap();
        claim(&disk).unwrap();
    }

    #[test]
    fn an_unreadable_half_is_mended() {
        let disk = SimulatedDisk::new(0);
        let original = claim(&disk).unwrap();
        for offset in [0, 4096] {
            disk.set_unreadable(NAME, offset, true);
            assert_eq!(claim(&disk).unwrap(), original);
        }
    }

    #[test]
    fn one_damaged_half_is_mended_and_two_are_refused() {
        let disk = SimulatedDisk::new(0);
        let original = claim(&disk).unwrap();
        for offset in [9, 4096 + 20] {
            disk.flip(NAME, offset);
            assert_eq!(claim(&disk).unwrap(), original);
        }
        disk.flip(NAME, 20);
        disk.flip(NAME, 4096 + 20);
        assert!(matches!(claim(&disk), Err(OpenError::BadSuperblock)));
    }
}
