//! Which piece of a chunk a record has.

use keelhaul_coding::Geometry;
use keelhaul_model::chunk::Scheme;

/// Which piece a record has, in two bytes. The default is a whole copy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct PieceRole {
    scheme: u8,
    index: u8,
}

impl PieceRole {
    /// `None` unless this program knows the scheme, and that has such a piece.
    pub(super) fn new(scheme: i32, index: u32) -> Option<Self> {
        let pieces = Scheme::try_from(scheme).ok()?.pieces();
        ((index as usize) < pieces).then_some(Self { scheme: scheme as u8, index: index as u8 })
    }

    pub(super) fn from_bytes([scheme, index]: [u8; 2]) -> Option<Self> {
        Self::new(scheme.into(), index.into())
    }

    pub(super) fn to_bytes(self) -> [u8; 2] {
        [self.scheme, self.index]
    }

    pub(super) fn scheme(self) -> Scheme {
        Scheme::try_from(i32::from(self.scheme)).unwrap_or_default()
    }

    pub(super) fn index(self) -> usize {
        self.index.into()
    }

    pub(super) fn is_copy(self) -> bool {
        self == Self::default()
    }

    /// How many bytes it keeps of a chunk of `size`.
    pub(super) fn stored_size(self, size: u32) -> u32 {
        if self.is_copy() { size } else { self.geometry(size).piece_size(self.index()) }
    }

    /// How many row sums it keeps for a chunk of `size`.
    pub(super) fn row_sums(self, size: u32) -> usize {
        if self.is_copy() { 0 } else { self.geometry(size).row_sums(self.index()) as usize }
    }

    fn geometry(self, size: u32) -> Geometry {
        Geometry { scheme: self.scheme(), size }
    }
}
