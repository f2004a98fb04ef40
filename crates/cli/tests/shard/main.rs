//! A catalog shard of real processes, alone.

#![allow(clippy::unwrap_used)]

mod harness;

use harness::{BUCKET, Shard, put};
use rustix::process::Signal;

#[tokio::test(flavor = "multi_thread")]
async fn p1_b_each_member_in_turn_loses_its_disk() {
    for size in [3, 5] {
        let mut shard = Shard::start(size, "").await;
        let catalog = shard.catalog();
        for index in 0..size {
            assert_eq!(put(&catalog, "state").await.unwrap().version, index as u64 + 1);
            let member = &mut shard.members[index];
            member.stop(Signal::KILL);
            std::fs::remove_dir_all(&member.data_dir).unwrap();
            member.start();
            shard.wait_until_healthy().await;
        }
        let object = catalog.objects().get(BUCKET, "state").await.unwrap().unwrap();
        assert_eq!(object.info.version, size as u64);
    }
}
