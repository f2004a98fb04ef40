//! The fuzz target for what a storage node reads from its disk.

use super::*;
use crate::disk::Disk;
use crate::disk::simulated::SimulatedDisk;
use crate::store::superblock::Superblock;

/// Reads `input` as a superblock, and as a segment.
pub fn disk(input: &[u8]) {
    let disk = SimulatedDisk::new(0);
    let file = disk.open("superblock", Mode::Create).expect("a simulated file");
    file.write_slice(input, 0).expect("a simulated write");
    let _ = Superblock::claim(&disk, Mode::Existing, "c", "n");

    // A fuzzer cannot guess CRCs, so it may ask for them with an entry's last byte.
    let mut bytes = input.to_vec();
    for (entry, number) in bytes.chunks_exact_mut(ENTRY_BYTES).zip(0..) {
        if entry[ENTRY_BYTES - 1] % 2 == 0 {
            let crc = entry_crc(entry, 0, 0, number);
            entry[CRC_AT..DEAD_AT].copy_from_slice(&crc.to_be_bytes());
        }
    }
    file.write_slice(&bytes, 0).expect("a simulated write");
    for (_, sealed) in
        Table::read(&mut Salvage::new(&*file), 0, 0).expect("a simulated read").chunks
    {
        let start = sealed.offset as usize;
        let Some(bytes) = bytes.get_mut(start..start + record::length(&sealed)) else { continue };
        record::is_intact(&sealed, bytes);
        if let Some((crc, rest)) = bytes[..sealed.head_length.into()].split_first_chunk_mut() {
            *crc = record::head_crc(sealed.key, rest).to_be_bytes();
        }
        record::is_intact(&sealed, bytes);
        record::Head::parse(&sealed, bytes).map(|head| head.owner());
        record::rows(&sealed, record::table(&sealed, bytes)).for_each(|row| _ = row.slot.file());
    }
}
