//! The writes that a note carries beyond its mark, and the random values of a reign.
//!
//! A tail may be replayed into the shard, and storage nodes may change no key. So each write has a
//! tag, which also ties it to its reign and to the write before it.

use aws_lc_rs::hmac;
use keelhaul_model::note::TailWrite;

/// Makes and checks the tags of one shard.
pub(super) struct Signer(hmac::Key);

impl Signer {
    pub(super) fn new(key: &[u8]) -> Self {
        Self(hmac::Key::new(hmac::HMAC_SHA256, key))
    }

    pub(super) fn sign(&self, reign_id: u64, write: TailWrite) -> TailWrite {
        TailWrite { tag: self.tag(reign_id, &write).as_ref().to_vec(), ..write }
    }

    pub(super) fn has_signed(&self, reign_id: u64, write: &TailWrite) -> bool {
        let tag = self.tag(reign_id, write);
        aws_lc_rs::constant_time::verify_slices_are_equal(tag.as_ref(), &write.tag).is_ok()
    }

    /// What nobody can guess who lacks the key, and is new for any other `numbers` or `bytes`.
    pub(super) fn digest(&self, numbers: [u64; 4], bytes: &[u8]) -> hmac::Tag {
        let mut context = hmac::Context::with_key(&self.0);
        numbers.iter().for_each(|number| context.update(&number.to_be_bytes()));
        context.update(bytes);
        context.sign()
    }

    fn tag(&self, reign_id: u64, write: &TailWrite) -> hmac::Tag {
        self.digest([reign_id, write.after, write.index, write.clock_ms], &write.entry)
    }
}

/// Those of `writes` that follow the write `last` without a gap, in order.
pub(super) fn following(writes: &[TailWrite], last: u64) -> impl Iterator<Item = &TailWrite> {
    let next = |after| writes.iter().find(|write| write.after == after);
    std::iter::successors(next(last), move |write| next(write.index))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn write(after: u64, index: u64) -> TailWrite {
        TailWrite { after, index, clock_ms: 5, entry: b"effects".into(), tag: Vec::new() }
    }

    #[test]
    fn a_write_that_a_storage_node_has_changed_or_moved_is_not_signed() {
        let signer = Signer::new(b"key");
        let signed = signer.sign(7, write(1, 2));
        assert!(signer.has_signed(7, &signed));
        assert!(!signer.has_signed(8, &signed) && !Signer::new(b"other").has_signed(7, &signed));
        let changes: [fn(&mut TailWrite); 4] =
            [|it| it.after = 0, |it| it.index = 3, |it| it.clock_ms = 6, |it| it.entry.push(0)];
        for change in changes {
            let mut changed = signed.clone();
            change(&mut changed);
            assert!(!signer.has_signed(7, &changed));
        }
    }

    #[test]
    fn a_replay_joins_the_tails_of_several_nodes_and_ends_at_a_gap() {
        let writes = [write(5, 8), write(1, 2), write(2, 5), write(5, 8), write(9, 11)];
        assert_eq!(Vec::from_iter(following(&writes, 2).map(|it| it.index)), [5, 8]);
    }
}
