//! Sets of part numbers.

/// A set of part numbers, as a bitmap. All 10,000 take 1,251 bytes, and so fit in a request.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PartSet(pub Vec<u8>);

impl PartSet {
    /// Whether `number` is in the set.
    pub fn contains(&self, number: u32) -> bool {
        self.0.get(number as usize / 8).is_some_and(|byte| byte >> (number % 8) & 1 == 1)
    }

    /// How many numbers are in the set.
    pub fn count(&self) -> u32 {
        self.0.iter().map(|byte| byte.count_ones()).sum()
    }
}

impl FromIterator<u32> for PartSet {
    fn from_iter<I: IntoIterator<Item = u32>>(numbers: I) -> Self {
        let mut bytes = Vec::new();
        for number in numbers {
            let index = number as usize / 8;
            bytes.resize(bytes.len().max(index + 1), 0);
            bytes[index] |= 1 << (number % 8);
        }
        Self(bytes)
    }
}
