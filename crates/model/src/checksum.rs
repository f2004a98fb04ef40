//! The three checksums: of a block, of a chunk, and of an object.

use crc_fast::{CrcAlgorithm, Digest};

/// Where a block belongs: which body, and where in it.
///
/// A block's checksum is the CRC-32C of its bytes, XORed with the CRC-32C of its position. So
/// good bytes from another object or offset fail the check, and yet a gateway can move a
/// checksum to a new position without touching the part that the client computed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Position {
    /// Chosen at random for each body.
    pub salt: u64,
    /// Of the block's first byte.
    pub offset: u64,
}

impl Position {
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

    /// The sum of this body followed by `next`.
    #[must_use]
    pub fn then(self, next: Self) -> Self {
        let algorithm = CrcAlgorithm::Crc64Nvme;
        Self {
            size: self.size + next.size,
            checksum: crc_fast::checksum_combine(
                algorithm,
                self.checksum,
                next.checksum,
                next.size,
            ),
        }
    }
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
    fn a_block_checksum_is_bound_to_its_position() {
        let here = Position { salt: 7, offset: 16_384 };
        let checksum = here.checksum(b"frame");
        for there in [here.advance(16_384), Position { salt: 8, ..here }] {
            assert_ne!(there.checksum(b"frame"), checksum);
            assert_eq!(here.rebind(checksum, there), there.checksum(b"frame"));
        }
    }
}
