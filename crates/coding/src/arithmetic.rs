//! Reed-Solomon on one row of blocks: GF(2^8) with the polynomial 0x11d, and ISA-L's Cauchy matrix.
//!
//! These functions panic if they are given the wrong number of blocks, or an output of the wrong
//! length. Both follow from a chunk's geometry, and never from what a peer has sent.

use std::borrow::Cow;
use std::sync::LazyLock;

use keelhaul_model::BLOCK_SIZE;
use keelhaul_model::checksum::crc32c;
use keelhaul_model::chunk::Scheme;
use keelhaul_model::defect::Defect;
use rusty_erasure::{Coder, DecodePlan, Matrix};

const SHAPE: &str = "the blocks are those of one row";

/// Overwrites `parity`, whose blocks are all as long as the longest of the row's `data` blocks.
pub fn encode(scheme: Scheme, data: &[&[u8]], parity: &mut [&mut [u8]]) {
    assert_eq!((data.len(), parity.len()), (scheme.data(), scheme.parity()), "{SHAPE}");
    let padded: Vec<_> = data.iter().map(|block| pad(block, parity[0].len())).collect();
    let data: Vec<_> = padded.iter().map(|block| &**block).collect();
    if Defect::DirtyParity.is_planted() {
        // A page that is new holds zeros, and would hide the defect.
        parity.iter_mut().for_each(|block| block.fill(0xa5));
        for (index, block) in data.iter().enumerate() {
            coder(scheme).update(index, block, parity).expect(SHAPE);
        }
        return;
    }
    coder(scheme).encode(&data, parity).expect(SHAPE);
}

/// The CRC-32C of the checksums of a row's data blocks, in order and big-endian.
///
/// It is kept with the row's parity. Each of those checksums is the client's, bound to another
/// place, so a decoded row that has the same sum has the bytes that the client sent.
pub fn row_sum(checksums: impl Iterator<Item = u32>) -> u32 {
    crc32c(&checksums.flat_map(u32::to_be_bytes).collect::<Vec<_>>())
}

/// Computes the data blocks that one choice of pieces lacks.
pub struct Decoder {
    scheme: Scheme,
    sources: Vec<usize>,
    missing: Vec<usize>,
    plan: DecodePlan,
}

impl Decoder {
    /// `sources` are the indexes of as many different pieces as the scheme has data pieces.
    pub fn new(scheme: Scheme, sources: &[usize]) -> Self {
        assert_eq!(sources.len(), scheme.data(), "{SHAPE}");
        let present: Vec<_> = (0..scheme.pieces()).map(|index| sources.contains(&index)).collect();
        let missing: Vec<_> = (0..scheme.data()).filter(|&index| !present[index]).collect();
        let plan = coder(scheme).decode_plan(&present, &missing).expect("enough pieces");
        Self { scheme, sources: sources.to_vec(), missing, plan }
    }

    /// The indexes of the data pieces that are not among the sources, in order.
    pub fn missing(&self) -> &[usize] {
        &self.missing
    }

    /// Given a row's block from each source, overwrites one output for each missing piece. The
    /// outputs are as long as the row's parity, so that of a short block ends in zeros.
    pub fn decode(&self, blocks: &[&[u8]], outputs: &mut [&mut [u8]]) {
        let Some(length) = outputs.first().map(|output| output.len()) else { return };
        assert_eq!(blocks.len(), self.sources.len(), "{SHAPE}");
        let padded: Vec<_> = blocks.iter().map(|block| pad(block, length)).collect();
        let mut row = vec![None; self.scheme.pieces()];
        for (&index, block) in self.sources.iter().zip(&padded) {
            row[index] = Some(&**block);
        }
        coder(self.scheme).recover_with(&self.plan, &row, outputs).expect(SHAPE);
    }
}

/// A page holds an earlier block's bytes beyond its length, so padding is never read from it.
fn pad(block: &[u8], length: usize) -> Cow<'_, [u8]> {
    static ZEROS: [u8; BLOCK_SIZE] = [0; BLOCK_SIZE];
    match block.len() {
        0 => Cow::Borrowed(&ZEROS[..length]),
        full if full == length => Cow::Borrowed(block),
        short => Cow::Owned([block, &ZEROS[short..length]].concat()),
    }
}

fn coder(scheme: Scheme) -> &'static Coder {
    fn cauchy(scheme: Scheme) -> Coder {
        let coder = Matrix::cauchy(scheme.data(), scheme.parity()).and_then(rusty_erasure::coder);
        coder.expect("a scheme is far smaller than the field")
    }
    static RS_4_2: LazyLock<Coder> = LazyLock::new(|| cauchy(Scheme::Rs4Plus2));
    static RS_6_3: LazyLock<Coder> = LazyLock::new(|| cauchy(Scheme::Rs6Plus3));
    static RS_5_4: LazyLock<Coder> = LazyLock::new(|| cauchy(Scheme::Rs5Plus4));
    match scheme {
        Scheme::Rs4Plus2 => &RS_4_2,
        Scheme::Rs6Plus3 => &RS_6_3,
        Scheme::Rs5Plus4 => &RS_5_4,
        Scheme::Copies => panic!("copies have no parity"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_choice_of_pieces_gives_back_a_row_with_short_and_absent_blocks() {
        for scheme in [Scheme::Rs4Plus2, Scheme::Rs6Plus3, Scheme::Rs5Plus4] {
            let block = |(index, length): (usize, usize)| {
                (0..length).map(|at| (at * 7 + at / 251 + index * 31) as u8).collect::<Vec<_>>()
            };
            let lengths = [BLOCK_SIZE, BLOCK_SIZE, 77, 0, 0, 0].into_iter().take(scheme.data());
            let data: Vec<_> = lengths.enumerate().map(block).collect();
            // As dirty as a page that has been used before.
            let dirty = |count| vec![vec![0xa5; BLOCK_SIZE]; count];
            let mut parity = dirty(scheme.parity());
            encode(scheme, &slices(&data), &mut slices_mut(&mut parity));
            let row = [data.clone(), parity].concat();

            let choices = 0u32..1 << scheme.pieces();
            for choice in choices.filter(|bits| bits.count_ones() as usize == scheme.data()) {
                let sources: Vec<_> = (0..row.len()).filter(|at| choice >> at & 1 == 1).collect();
                let decoder = Decoder::new(scheme, &sources);
                let mut outputs = dirty(decoder.missing().len());
                let blocks: Vec<_> = sources.iter().map(|&index| &row[index][..]).collect();
                decoder.decode(&blocks, &mut slices_mut(&mut outputs));
                for (&index, output) in decoder.missing().iter().zip(outputs) {
                    assert!(output == *pad(&data[index], BLOCK_SIZE), "{index} from {sources:?}");
                }
            }
        }
    }

    fn slices(blocks: &[Vec<u8>]) -> Vec<&[u8]> {
        blocks.iter().map(Vec::as_slice).collect()
    }

    fn slices_mut(blocks: &mut [Vec<u8>]) -> Vec<&mut [u8]> {
        blocks.iter_mut().map(Vec::as_mut_slice).collect()
    }
}
