//! Terms that reach a range twice, late or in any order.

use keelhaul_model::BucketId;
use keelhaul_model::object::Versioning;
use keelhaul_rules::evaluate::Keys;
use keelhaul_rules::format::commands::{Action, WriteKey};
use keelhaul_rules::format::guard::{AuditFence, Guard};
use keelhaul_rules::format::records::{Bucket, BucketState, Counter};
use keelhaul_rules::format::replies::Reply;
use keelhaul_rules::format::terms::{BucketTerms, Terms};
use keelhaul_rules::format::{decode_value, keys};
use proptest::prelude::*;
use proptest::sample::Index;

use crate::Shard;

const ID: BucketId = BucketId(1);
/// What stands for the start of the one range, whose epoch is 0.
const RANGE: &[u8] = b"guard";

#[derive(Clone, Copy, Debug)]
enum Change {
    Revoke,
    Audit,
    AddFeed,
    Keep(u64),
    /// It finds the bucket empty, and the bucket is made again with or without a feed. Or it does not.
    Delete(Option<bool>),
}

fn change() -> impl Strategy<Value = Change> {
    prop_oneof![
        Just(Change::Revoke),
        Just(Change::Audit),
        Just(Change::AddFeed),
        (1..9_u64).prop_map(Change::Keep),
        any::<Option<bool>>().prop_map(Change::Delete),
    ]
}

/// What the root shard has decided.
#[derive(Default)]
struct Root {
    record: Bucket,
    versioning: Option<Versioning>,
    revoked_in: u64,
    audit_fence: Option<AuditFence>,
}

impl Root {
    /// The terms that are spread for the change of this `number`, one after another.
    fn decide(&mut self, change: Change, number: u64) -> Vec<Terms> {
        let bucket = BucketTerms::from(self.record);
        match change {
            Change::Revoke => {
                self.revoked_in = number;
                vec![Terms { revoked_in: number, ..Terms::default() }]
            }
            Change::Audit => {
                self.audit_fence = Some(AuditFence { epoch: number, ..AuditFence::default() });
                vec![Terms { audit_fence: self.audit_fence, ..Terms::default() }]
            }
            Change::AddFeed => {
                self.record.has_feed = true;
                vec![BucketTerms { adds_feed: true, ..bucket }.into()]
            }
            Change::Keep(keep_ms) => {
                self.versioning = Some(Versioning { keep_ms, ..Versioning::default() });
                vec![BucketTerms { versioning: self.versioning, revision: number, ..bucket }.into()]
            }
            Change::Delete(remade) => {
                self.record.closings += 1;
                let marked = Bucket { deleter: Some(WriteKey::from_digest(1, 0)), ..self.record };
                if let Some(has_feed) = remade {
                    self.record.generation += 1;
                    (self.record.has_feed, self.versioning) = (has_feed, None);
                }
                [marked, self.record].map(|record| BucketTerms::from(record).into()).into()
            }
        }
    }

    fn check(&self, shard: &mut Shard) {
        let guard = shard.get(&keys::guard(&[], Default::default()));
        let guard: Guard = decode_value(&guard).expect("a guard").unwrap_or_default();
        assert_eq!((guard.revoked_in, guard.audit_fence), (self.revoked_in, self.audit_fence));
        let state = shard.get(&keys::bucket_state(RANGE, ID));
        let state = BucketState::decode_or_new(&state, &guard, false).expect("a state");
        assert!(!state.is_closed());
        assert_eq!((state.has_feed, state.versioning), (self.record.has_feed, self.versioning));
        let generation = decode_value::<Counter>(&shard.get(&keys::generation(RANGE, ID)));
        assert_eq!(generation.expect("a count").unwrap_or_default().value, self.record.generation);
    }
}

proptest! {
    #[test]
    fn a_range_has_the_latest_terms_and_earlier_ones_change_nothing(
        steps in prop::collection::vec((change(), any::<[Index; 4]>()), 1..20),
    ) {
        let mut root = Root { record: Bucket { id: ID, ..Bucket::default() }, ..Root::default() };
        let (mut shard, mut sent) = (Shard::default(), Vec::new());
        for (number, (change, repeats)) in (1..).zip(steps) {
            for terms in root.decide(change, number) {
                prop_assert_eq!(shard.run(Action::Adopt(terms.clone())), Ok(Reply::DONE));
                sent.push(terms);
                let rows = shard.rows.clone();
                for repeat in repeats {
                    shard.run(Action::Adopt(repeat.get(&sent).clone())).expect("a repeat");
                    prop_assert_eq!(&shard.rows, &rows);
                }
            }
            root.check(&mut shard);
        }
    }
}
