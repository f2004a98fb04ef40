//! The format of erasure-coded chunks. It does no I/O. `docs/design/coding.md` specifies it.
//!
//! A chunk's blocks are dealt into `k` data *pieces*, a *cell* of 16 blocks at a time. One cell for
//! each makes a *stripe*. The blocks at the same place in every piece make a *row*, and `m` pieces
//! of parity are computed row by row. Here `k` is 4, and the chunk has 74 blocks:
//!
//! ```text
//!                   piece 0   piece 1   piece 2   piece 3 | piece 4   piece 5
//! rows  0 to 15      0..16    16..32    32..48    48..64  | parity    parity
//! rows 16 to 18     64..67    67..70    70..73    73..74  | parity    parity
//! ```
//!
//! The last stripe has the smallest cells that hold it. A block that is short, or absent, counts as
//! if it were filled with zeros. All of this follows from a chunk's size and scheme.

mod arithmetic;
mod geometry;

pub use arithmetic::{Decoder, encode, row_sum};
pub use geometry::{BlockLocation, CELL_BLOCKS, CodedChunk, Geometry, chunk_salt, stripe_blocks};
