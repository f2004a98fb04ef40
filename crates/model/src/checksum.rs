//! The three checksums: of a block, of a chunk, and of an object.

use crc_fast::{CrcAlgorithm, Digest};

use crate::object::PartInfo;

/// Where a block belongs: which body, and where in it.
///
/// A block's checksum is the CRC-32C of its bytes, XORed with the CRC-32C of its position. So
/// good bytes from another object or offset fail the check, and yet a gateway can move a
/// checksum to a new position without touching the part that the client computed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockPosition {
    /// Chosen at random for each body.
    pub salt: u64,
    /// Of the block's first byte.
    pub offset: u64,
}

impl BlockPosition {
    /// The checksum of `block` at this position.
    pub fn checksum(self, block: &[u8]) -> u32 {
        crc32c(block) ^ self.mask()
    }

    /// Turns the checksum of a block at this position into its checksum at `to`.
    pub fn rebind(self, checksum: u32, to: Self) -> u32 {
        checksum ^ self.mask() ^ to.mask()
    }

    /// The position `bytes` further on.
    #[must_use]
    pub fn advance(self, bytes: u64) -> Self {
        Self { salt: self.salt, offset: self.offset.wrapping_add(bytes) }
    }

    /// What a preview of the bytes at this position is bound to (O-162).
    #[must_use]
    pub fn for_preview(self) -> Self {
        Self { salt: !self.salt, ..self }
    }

    fn mask(self) -> u32 {
        let mut bytes = [0; 16];
        bytes[..8].copy_from_slice(&self.salt.to_be_bytes());
        bytes[8..].copy_from_slice(&self.offset.to_be_bytes());
        crc32c(&bytes)
    }
}

/// The CRC-32C of `bytes`.
pub fn crc32c(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}

/// The size and CRC-64/NVME of a body so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BodySum {
    /// In bytes.
    pub size: u64,
    /// CRC-64/NVME.
    pub checksum: u64,
}

impl BodySum {
    /// Adds `bytes` to the end of the body.
    pub fn update(&mut self, bytes: &[u8]) {
        self.checksum = continue_crc64(self.checksum, bytes);
        self.size += bytes.len() as u64;
    }

    /// The sum of these parts, one after another.
    pub fn of_parts(parts: &[PartInfo]) -> Self {
        let sums = parts.iter().map(|part| Self { size: part.size, checksum: part.checksum });
        sums.fold(Self::default(), Self::then)
    }

    /// The sum of this body followed by `next`.
    #[must_use]
    pub fn then(self, next: Self) -> Self {
        // Each byte that follows multiplies this body's checksum by x^8.
        let (mut shifted, mut power) = (self.checksum, ONE >> 8);
        for bit in 0..u64::BITS - next.size.leading_zeros() {
            if next.size >> bit & 1 == 1 {
                shifted = multiply(shifted, power);
            }
            power = multiply(power, power);
        }
        Self { size: self.size.saturating_add(next.size), checksum: shifted ^ next.checksum }
    }
}

/// The polynomial 1. A reflected CRC keeps its lowest power in the highest bit.
const ONE: u64 = 1 << 63;

/// Multiplies two polynomials, modulo that of CRC-64/NVME. The library combines checksums with
/// matrices, which is too slow for a gateway that has 10,000 parts to join.
fn multiply(a: u64, mut b: u64) -> u64 {
    const POLYNOMIAL: u64 = 0x9a6c_9329_ac4b_c9b5;
    let mut product = 0;
    for power in 0..64 {
        product ^= b * (a >> (63 - power) & 1);
        b = b >> 1 ^ (POLYNOMIAL * (b & 1));
    }
    product
}

/// A chunk's checksum: the CRC-64/NVME of its block checksums, in order and big-endian.
///
/// It covers every byte and its position, yet a storage node can check a seal against it
/// without reading the chunk back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ChunkSum(pub u64);

impl ChunkSum {
    /// Adds the next block's checksum.
    pub fn update(&mut self, block_checksum: u32) {
        self.0 = continue_crc64(self.0, &block_checksum.to_be_bytes());
    }
}

/// A finished CRC-64/NVME is its register inverted, so eight bytes are all the state there is to
/// keep for each of thousands of streams.
fn continue_crc64(so_far: u64, bytes: &[u8]) -> u64 {
    let mut digest = Digest::new_with_init_state(CrcAlgorithm::Crc64Nvme, !so_far);
    digest.update(bytes);
    digest.finalize()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sum(bytes: &[u8]) -> BodySum {
        let mut sum = BodySum::default();
        sum.update(bytes);
        sum
    }

    #[test]
    fn matches_the_published_check_values() {
        assert_eq!(crc32c(b"123456789"), 0xe306_9283);
        assert_eq!(sum(b"123456789").checksum, 0xae8b_1486_0a79_9888);
    }

    #[test]
    fn a_body_sums_the_same_however_it_is_cut() {
        let body: Vec<u8> = (0..70_000u32).map(|n| (n * 31 % 251) as u8).collect();
        for cut in [0, 1, 15, 16_384, 69_999, 70_000] {
            let (front, back) = body.split_at(cut);
            let mut continued = sum(front);
            continued.update(back);
            assert_eq!(continued, sum(&body));
            assert_eq!(sum(front).then(sum(back)), sum(&body));
        }
    }

    #[test]
    fn p1_g_sums_of_any_size_combine_as_the_library_has_it() {
        for size in [1, (4 << 30) + 1, (1 << 40) - 9] {
            let (front, back) = (sum(b"123456789"), BodySum { size, checksum: 77 });
            let expected =
                crc_fast::checksum_combine(CrcAlgorithm::Crc64Nvme, front.checksum, 77, size);
            assert_eq!(front.then(back).checksum, expected);
        }
    }

    #[test]
    fn a_block_checksum_is_bound_to_its_position() {
        let here = BlockPosition { salt: 7, offset: 16_384 };
        let checksum = here.checksum(b"frame");
        for there in [here.advance(16_384), BlockPosition { salt: 8, ..here }] {
            assert_ne!(there.checksum(b"frame"), checksum);
            assert_eq!(here.rebind(checksum, there), there.checksum(b"frame"));
        }
    }
}
