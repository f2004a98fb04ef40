//! Which writes get past the audit's fence.

use futures::future::BoxFuture;
use keelhaul_catalog::transport::ShardSet;
use keelhaul_catalog::{Body, Error, Holders};
use keelhaul_lab::one_minute::eventually_some;
use keelhaul_model::Epoch;
use keelhaul_model::chunk::Extent;
use keelhaul_model::cluster::{ClusterMap, Group};
use parking_lot::Mutex;

use crate::harness::{Gateway, Upload, World, attempt, key};

/// Storage nodes that have every chunk, or none.
#[derive(Default)]
pub(crate) struct Disks {
    are_wiped: bool,
    /// The sequence numbers of the chunks of each question.
    asked: Mutex<Vec<Vec<u32>>>,
}

impl Holders for Disks {
    fn have<'a>(
        &'a self,
        extents: &'a [Extent],
        is_new: &'a (dyn Fn(&Extent) -> bool + Sync),
    ) -> BoxFuture<'a, bool> {
        let new = extents.iter().filter(|it| is_new(it));
        self.asked.lock().push(new.map(|it| it.chunk.unwrap().id.unwrap().sequence).collect());
        Box::pin(async { !self.are_wiped })
    }
}

impl Disks {
    async fn checkpoint(&self, upload: &Upload) -> Result<bool, Error> {
        upload.write.checkpoint_with(upload.progress(), None, self).await
    }

    async fn commit(&self, Upload { write, sum, layout, .. }: Upload) -> Result<(), Error> {
        let body = Body { sum, layout, ..Body::default() };
        write.commit_with(body, None, self, || true).await.map(drop)
    }
}

/// Fences the catalog as an audit does.
async fn audit(keeper: &Gateway) {
    let next = ClusterMap::clone(&keeper.refresh_map().await.unwrap());
    keeper.raise_audit_fence(&keeper.update_map(next).await.unwrap()).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_h_an_earlier_attempt_names_no_chunk_that_the_disks_have_lost() {
    let world = World::start().await;
    let (keeper, gateway) = (world.gateway(), world.gateway_that_never_polls());
    let first_map = keeper.map().await;
    let upload = gateway.upload("a", key("k"), "bytes").await;
    audit(&keeper).await;
    // A former leader's fence may arrive late.
    keeper.raise_audit_fence(&first_map).await.unwrap();
    keeper.mend_audit_fence(&first_map).await.unwrap();

    let disks = Disks { are_wiped: true, ..Disks::default() };
    gateway.refresh_map().await.unwrap();
    assert_eq!(disks.checkpoint(&upload).await, Err(Error::Superseded));
    assert_eq!(upload.clone().finish().await, Err(Error::Superseded));
    assert_eq!(disks.commit(upload).await, Err(Error::Superseded));
    assert_eq!(keeper.version("a").await, None);
    disks.commit(gateway.upload("a", key("k"), "bytes").await).await.unwrap();
    assert_eq!(disks.asked.lock().len(), 2, "an attempt that began later has asked");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_h_an_earlier_attempt_asks_for_each_chunk_that_no_record_names() {
    let world = World::start().await;
    let (keeper, gateway, disks) = (world.gateway(), world.gateway(), Disks::default());
    let holder = gateway.upload("a", key("k"), "front").await;
    let other = gateway.upload("a", key("k"), "front").await;
    assert_eq!(disks.checkpoint(&holder).await, Ok(true));
    assert_eq!(disks.checkpoint(&other).await, Ok(false));
    audit(&keeper).await;

    assert_eq!(disks.checkpoint(&holder).await, Ok(true));
    // The second of these may have been half sealed when the first was asked for.
    let holder = holder.with("middle");
    assert_eq!(disks.checkpoint(&holder).await, Ok(true));
    assert_eq!(disks.checkpoint(&holder.with("end")).await, Ok(true));
    disks.commit(other.with("middle").with("end")).await.unwrap();
    assert_eq!(*disks.asked.lock(), [vec![1], vec![2], vec![0, 1, 2]]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_h_a_commit_that_outlives_its_gateway_does_not_pass_the_fence() {
    let world = World::start().await;
    let (keeper, disks) = (world.gateway(), Disks::default());
    audit(&keeper).await;
    // In the second round, the gateway lives to send it again after one fence, but not after the next.
    for (name, sent_before) in [("first", 0), ("second", 1)] {
        let gateway = world.gateway();
        gateway.refresh_map().await.unwrap();
        let upload = gateway.upload(name, key("k"), "bytes").await;
        if sent_before > 0 {
            audit(&keeper).await;
        }
        let mut pause = gateway.tap.pause_after(sent_before);
        tokio::select! {
            result = disks.commit(upload) => panic!("it was not held up: {result:?}"),
            () = pause.reached() => {}
        }
        audit(&keeper).await;

        for shard in world.shards.map() {
            let (shard, command) =
                (world.shards.connect().shard(&shard), gateway.tap.last_command());
            let arrive = async || shard.execute(command.clone(), attempt()).await.ok();
            eventually_some("the shard answers", arrive).await;
        }
        assert_eq!(keeper.version(name).await, None, "it was committed behind the audit");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_fence_whose_map_was_lost_is_replaced() {
    let world = World::start().await;
    let (keeper, gateway) = (world.gateway(), world.gateway());
    audit(&keeper).await;
    let map = gateway.refresh_map().await.unwrap();
    let mut lost = ClusterMap::clone(&map);
    lost.epoch = map.epoch.next();
    keeper.raise_audit_fence(&lost).await.unwrap();
    assert_eq!(gateway.put("a", key("k"), "bytes").await, Err(Error::Superseded));
    keeper.mend_audit_fence(&map).await.unwrap();
    gateway.put("a", key("k"), "bytes").await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_b_a_write_that_meets_the_fence_needs_the_root_only_if_a_group_has_changed() {
    let world = World::start().await;
    let (keeper, gateway) = (world.gateway(), world.gateway_that_never_polls());
    // The first look at the map starts its one poll, which must not pass for a read by the write.
    gateway.map().await;
    for (name, changes_a_group) in [("same", false), ("changed", true)] {
        let upload = gateway.upload(name, key("k"), "bytes").await;
        if changes_a_group {
            let mut next = ClusterMap::clone(&keeper.refresh_map().await.unwrap());
            next.groups.push(Group { epoch: Epoch(1), ..Group::default() });
            keeper.update_map(next).await.unwrap();
        }
        audit(&keeper).await;
        Disks::default().commit(upload).await.unwrap();
        let has_read_the_map = gateway.map().await.epoch == keeper.map().await.epoch;
        assert_eq!(has_read_the_map, changes_a_group);
    }
}
