//! Lets a shard leave out of a scan the records that an audit has no need to look into.

use bytes::Bytes;
use keelhaul_model::GroupId;
use keelhaul_model::chunk::Extent;
use prost::Message;

use crate::Referrer;

/// Holds back the chunks of some groups. The default holds back none.
#[derive(Clone, PartialEq, Message)]
pub struct Sieve {
    /// A bit for each group, which is set if it is held back.
    #[prost(bytes = "bytes", tag = "1")]
    groups: Bytes,
}

impl Sieve {
    /// Takes, for each group in order, whether it is to be held back.
    pub fn new(groups: &[bool]) -> Self {
        let byte = |bits: &[bool]| bits.iter().rfold(0, |byte, &bit| byte << 1 | u8::from(bit));
        Self { groups: groups.chunks(8).map(byte).collect() }
    }

    /// Whether it holds back any group.
    pub fn holds_any(&self) -> bool {
        self.groups.iter().any(|byte| *byte != 0)
    }

    /// Whether it holds back this one.
    pub fn holds(&self, group: GroupId) -> bool {
        let at = group.index();
        self.groups.get(at / 8).is_some_and(|byte| byte >> (at % 8) & 1 == 1)
    }

    /// A manifest always passes, since it may list chunks of any group.
    pub fn passes(&self, extent: &Extent) -> bool {
        extent.depth > 0 || extent.chunk.is_none_or(|chunk| !self.holds(chunk.group))
    }

    /// Whether a row has any extent that passes. One that cannot be understood passes too.
    pub fn passes_row(&self, key: &[u8], value: &Bytes) -> bool {
        let layout = Referrer::of_key(key).and_then(|it| it.layout(value).ok());
        layout.is_none_or(|layout| layout.extents.iter().any(|it| self.passes(it)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn p1_h_it_holds_back_only_the_groups_that_it_was_given() {
        let groups = Vec::from_iter((0..19).map(|group| group % 3 == 0));
        let sieve = Sieve::new(&groups);
        for group in 0..40 {
            assert_eq!(sieve.holds(GroupId(group)), group < 19 && group % 3 == 0);
        }
        assert!(sieve.passes_row(b"o", &Bytes::from_static(b"\xff")));
    }
}
