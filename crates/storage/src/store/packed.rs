//! A run of chunks, each in as few bytes as the run allows: 27 for the usual piece.
//!
//! Neighbours in a column were uploaded at about the same time, and their records lie close together. So
//! each field is kept as its distance from the run's least, in as many bits as the greatest distance needs.
//! All rows of a run are equally long, so it can be searched and edited without being unpacked.

use keelhaul_model::chunk::{ChunkId, UploadId};
use prost::Message;

use super::chunk::ChunkKey;
use super::piece_role::PieceRole;
use super::sealed::Sealed;

const FIELDS: usize = 10;
const MOST_BITS: [u8; FIELDS] = [64, 64, 32, 32, 64, 16, 32, 32, 32, 16];

/// A field is loaded as part of a word this long, so as many zeros follow the last row.
const WORD_BYTES: usize = size_of::<u128>();

/// A run grows by this many rows at a time.
const GROWTH: usize = 16;
/// A removal shrinks a run that has so many to spare. New chunks go to other runs, and need that memory.
const MOST_SPARE: usize = 4;

type Fields = [u64; FIELDS];

pub(super) struct Packed {
    bases: Fields,
    widths: [u8; FIELDS],
    row_bytes: u8,
    count: u16,
    rows: Vec<u8>,
}

/// A run as a [summary](super::summary) stores it.
#[derive(Clone, PartialEq, Message)]
pub(super) struct StoredRun {
    #[prost(uint64, repeated, tag = "1")]
    bases: Vec<u64>,
    #[prost(bytes, tag = "2")]
    widths: Vec<u8>,
    #[prost(uint32, tag = "3")]
    count: u32,
    #[prost(bytes, tag = "4")]
    rows: Vec<u8>,
}

impl Packed {
    pub(super) fn new(chunks: &[Sealed]) -> Self {
        let (mut bases, mut most) = ([u64::MAX; FIELDS], [0; FIELDS]);
        for fields in chunks.iter().map(split) {
            for (at, field) in fields.into_iter().enumerate() {
                (bases[at], most[at]) = (bases[at].min(field), most[at].max(field));
            }
        }
        let width =
            |at: usize| (u64::BITS - most[at].saturating_sub(bases[at]).leading_zeros()) as u8;
        let widths = std::array::from_fn(width);
        let (row_bytes, count) = (row_bytes(widths), chunks.len() as u16);
        let rows = vec![0; chunks.len() * usize::from(row_bytes) + WORD_BYTES];
        let mut packed = Self { bases, widths, row_bytes, count, rows };
        chunks.iter().enumerate().for_each(|(place, sealed)| packed.write(place, split(sealed)));
        packed
    }

    /// `None` unless it has the rows that it claims. What they say is not checked.
    pub(super) fn load(StoredRun { bases, widths, count, rows }: StoredRun) -> Option<Self> {
        let fit =
            |widths: &[u8; FIELDS]| widths.iter().zip(MOST_BITS).all(|(&it, most)| it <= most);
        let widths = widths.try_into().ok().filter(fit)?;
        let (bases, count) = (bases.try_into().ok()?, count.try_into().ok()?);
        let packed = Self { bases, widths, row_bytes: row_bytes(widths), count, rows };
        (packed.rows.len() == packed.start_of(packed.len()) + WORD_BYTES).then_some(packed)
    }

    pub(super) fn into_stored(self) -> StoredRun {
        let Self { bases, widths, count, rows, .. } = self;
        StoredRun { bases: bases.into(), widths: widths.into(), count: count.into(), rows }
    }

    pub(super) fn len(&self) -> usize {
        self.count.into()
    }

    /// The memory that it has allocated.
    pub(super) fn bytes(&self) -> usize {
        self.rows.capacity()
    }

    pub(super) fn get(&self, place: usize) -> Sealed {
        join(self.read(place))
    }

    pub(super) fn from(&self, place: usize) -> impl Iterator<Item = Sealed> {
        (place..self.len()).map(|place| self.get(place))
    }

    /// Where `key` is, or else would be, if the run is sorted.
    pub(super) fn search(&self, key: ChunkKey) -> Result<usize, usize> {
        let (wanted, mut low, mut high) = (split_key(key), 0, self.len());
        while low < high {
            let middle = low.midpoint(high);
            if self.read(middle) < wanted { low = middle + 1 } else { high = middle }
        }
        if low < self.len() && self.read(low) == wanted { Ok(low) } else { Err(low) }
    }

    pub(super) fn insert(&mut self, place: usize, sealed: &Sealed) {
        let fields = split(sealed);
        if (0..FIELDS).any(|at| fields[at].wrapping_sub(self.bases[at]) > mask(self.widths[at])) {
            let mut chunks = Vec::from_iter(self.from(0));
            chunks.insert(place, *sealed);
            *self = Self::new(&chunks);
            return;
        }
        let (start, end, length) = (self.start_of(place), self.rows.len(), self.start_of(1));
        if end + length > self.rows.capacity() {
            self.rows.reserve_exact(GROWTH * length);
        }
        self.rows.resize(end + length, 0);
        self.rows.copy_within(start..end, start + length);
        self.count += 1;
        self.write(place, fields);
    }

    pub(super) fn remove(&mut self, place: usize) {
        self.rows.drain(self.start_of(place)..self.start_of(place + 1));
        self.count -= 1;
        if self.rows.capacity() - self.rows.len() >= self.start_of(MOST_SPARE) {
            // Shrinking it in place leaves the allocator with scraps that are too small for any run.
            self.rows = self.rows.clone();
        }
    }

    fn start_of(&self, place: usize) -> usize {
        place * usize::from(self.row_bytes)
    }

    /// The first `N` fields of a row.
    fn read<const N: usize>(&self, place: usize) -> [u64; N] {
        let (mut fields, mut bit) = ([0; N], self.start_of(place) * 8);
        for (at, field) in fields.iter_mut().enumerate() {
            let word = self.rows[bit / 8..].first_chunk().expect("zeros follow the last row");
            let distance = (u128::from_le_bytes(*word) >> (bit % 8)) as u64 & mask(self.widths[at]);
            *field = self.bases[at].wrapping_add(distance);
            bit += usize::from(self.widths[at]);
        }
        fields
    }

    fn write(&mut self, place: usize, fields: Fields) {
        let (mut words, mut bit) = ([0u64; 8], 0);
        for (at, field) in fields.into_iter().enumerate() {
            let shifted = u128::from(field.wrapping_sub(self.bases[at])) << (bit % 64);
            words[bit / 64] |= shifted as u64;
            words[bit / 64 + 1] |= (shifted >> 64) as u64;
            bit += usize::from(self.widths[at]);
        }
        let (start, length, bytes) =
            (self.start_of(place), self.start_of(1), words.map(u64::to_le_bytes));
        self.rows[start..][..length].copy_from_slice(&bytes.as_flattened()[..length]);
    }
}

fn row_bytes(widths: [u8; FIELDS]) -> u8 {
    widths.into_iter().map(u32::from).sum::<u32>().div_ceil(8).max(1) as u8
}

fn mask(width: u8) -> u64 {
    u64::MAX.unbounded_shr(u64::BITS - u32::from(width))
}

fn split_key(key: ChunkKey) -> [u64; 3] {
    let ChunkId { upload, sequence } = key.into();
    let UploadId { started_ms, random } = upload.unwrap_or_default();
    [started_ms, random, sequence.into()]
}

fn split(sealed: &Sealed) -> Fields {
    let Sealed { key, size, checksum, role, segment, entry, offset, head_length } = *sealed;
    let [started_ms, random, sequence] = split_key(key);
    // Offsets fall as a segment fills, and a field that rises can stay within its width.
    let [size, segment, entry, offset] = [size, segment, entry, !offset].map(u64::from);
    let [role, head] = [u16::from_be_bytes(role.to_bytes()), head_length].map(u64::from);
    [started_ms, random, sequence, size, checksum, role, segment, entry, offset, head]
}

fn join(fields: Fields) -> Sealed {
    let [started_ms, random, sequence, size, checksum, role, segment, entry, offset, head] = fields;
    Sealed {
        key: ChunkKey::new(UploadId { started_ms, random }, sequence as u32),
        size: size as u32,
        checksum,
        role: PieceRole::from_bytes((role as u16).to_be_bytes()).unwrap_or_default(),
        segment: segment as u32,
        entry: entry as u32,
        offset: !(offset as u32),
        head_length: head as u16,
    }
}
