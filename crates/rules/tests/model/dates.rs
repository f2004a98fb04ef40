//! A version that is dated no later than an earlier one of its name says so, or a cache would take it for that one.

use keelhaul_model::chunk::UploadId;
use keelhaul_model::object::ObjectInfo;
use keelhaul_rules::format::decode;
use keelhaul_rules::format::records::Record;

use crate::{Call, Shard, position};

fn write(shard: &mut Shard, is_put: bool) -> Option<ObjectInfo> {
    let call = Call { id: shard.now_ms, name: 0, is_put, test: None, issued_ms: 0 };
    let upload = UploadId { started_ms: shard.wall_ms(), random: call.id };
    shard.run(call.attempt(upload)).expect("a write");
    shard.rows.get(&position(0).object()).map(|it| decode::<Record>(it).expect("a record").info)
}

#[test]
fn p4_a_a_put_that_is_dated_before_a_deleted_version_knows_of_that_ones_date() {
    for is_purged in [false, true] {
        let mut shard = Shard::default();
        let first = write(&mut shard, true).expect("an object");
        shard.now_ms += 5000;
        write(&mut shard, false);
        if is_purged {
            shard.purge();
        }
        shard.lag_ms = shard.now_ms + 100;
        let second = write(&mut shard, true).expect("an object");
        assert!(second.modified_ms <= first.modified_ms);
        assert_eq!(second.former_ms(), Some(first.modified_ms), "purged: {is_purged}");
    }
}

#[test]
fn a_clock_that_was_fast_spoils_no_date_once_its_tombstones_have_gone() {
    let mut shard = Shard { lead_ms: 24 * crate::HOUR_MS, ..Shard::default() };
    write(&mut shard, true);
    write(&mut shard, false);
    shard.purge();
    shard.lead_ms = 0;
    assert_eq!(write(&mut shard, true).expect("an object").former_ms(), None);
}
