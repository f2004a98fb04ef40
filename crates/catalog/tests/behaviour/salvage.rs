//! What a salvage keeps, at every step of a move and from shards of different ages.

use std::collections::BTreeMap;
use std::io::Cursor;
use std::path::Path;
use std::process::Command;

use keelhaul_catalog::{Backup, BucketName, Error, Progress, Salvage, Step, WriteRequest};

use crate::harness::{BUCKET, Gateway, World, key, new_key, request};
use crate::moves::{advance_to, begin, finish, names};

pub(crate) async fn survivors(world: &World) -> Salvage {
    Salvage::of(&world.shards.visit_all().await).await.unwrap().expect("a map")
}

pub(crate) async fn salvage(world: &World) -> Vec<u8> {
    let mut file = Vec::new();
    survivors(world).await.write(&mut file, &Progress::default()).await.unwrap();
    file
}

/// The size of each object, which tells its writes apart.
type Sizes = BTreeMap<String, u64>;

async fn sizes(gateway: &Gateway) -> Sizes {
    let mut sizes = Sizes::new();
    for name in names("n") {
        let object = gateway.objects().get(BUCKET, &name).await.unwrap();
        sizes.extend(object.map(|object| (name, object.info.size)));
    }
    sizes
}

/// Deletes a third of the names, and gives the others a size that they have not had.
async fn change_all(gateway: &Gateway, round: usize) -> Sizes {
    for (number, name) in names("n").iter().enumerate() {
        match (number + round) % 3 {
            0 => drop(gateway.remove(name, new_key()).await.unwrap()),
            _ => drop(gateway.put(name, new_key(), &"x".repeat(round)).await.unwrap()),
        }
    }
    sizes(gateway).await
}

/// Keeps a copy of the shard's folder, and gives what puts that back.
pub(crate) fn snapshot(world: &World, shard: usize) -> impl Fn(&World) + use<> {
    let copy = |from: &Path, to: &Path| {
        assert!(Command::new("cp").arg("-aT").args([from, to]).status().unwrap().success());
    };
    let kept = tempfile::tempdir().unwrap();
    world.shards.change_folder(shard, |folder| copy(folder, kept.path()));
    move |world| {
        world.shards.change_folder(shard, |folder| {
            std::fs::remove_dir_all(folder).unwrap();
            copy(kept.path(), folder);
        });
    }
}

/// The first move splits a range, and the second takes the new half back whole.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_salvage_has_each_name_as_its_owner_does_after_every_step_of_a_move() {
    let world = World::start().await;
    let (gateway, mut round, mut taken) = (world.gateway(), 1, Vec::new());
    let mut expected = change_all(&gateway, round).await;
    for _ in 0..2 {
        begin(&gateway, 2).await;
        while let Some(step) = gateway.moves().advance().await.unwrap() {
            // A write during the hand-over would take the next steps itself.
            if matches!(step, Step::Marked | Step::Copied | Step::Published | Step::Swept) {
                round += 1;
                expected = change_all(&gateway, round).await;
            }
            assert_eq!(survivors(&world).await.shards_that_lack_ranges().count(), 0, "{step:?}");
            taken.push((step, salvage(&world).await, expected.clone()));
        }
    }
    for (step, file, expected) in taken {
        assert_eq!(Backup::inspect(Cursor::new(&file)).unwrap().objects, expected.len() as u64);
        assert_eq!(sizes(&world.restore(file).await.0).await, expected, "after {step:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_old_root_costs_no_name_that_has_moved_off_it_and_its_lost_buckets_are_reported() {
    let world = World::start().await;
    let (gateway, late) = (world.gateway(), BucketName { name: "late", ..BUCKET });
    change_all(&gateway, 1).await;
    let put_back = snapshot(&world, 0);
    // All of the root's keys move, so it is the owner of none.
    let start = |map: &mut keelhaul_model::cluster::ClusterMap| map.shards[0].leaving = true;
    crate::moves::edit_map(&gateway, start).await;
    assert!(gateway.moves().plan().await.unwrap());
    finish(&gateway).await;
    let expected = change_all(&gateway, 2).await;
    gateway.buckets().create(late, new_key()).await.unwrap();
    for name in names("orphan") {
        let request = WriteRequest { bucket: late, ..request(&name, new_key()) };
        gateway.objects().begin(request).await.unwrap().commit(Default::default()).await.unwrap();
    }

    put_back(&world);
    let (count, first) = survivors(&world).await.orphans().await.unwrap();
    assert!(count == names("orphan").len() as u64 && first.unwrap().name.starts_with("orphan"));
    let (fresh, objects) = world.restore(salvage(&world).await).await;
    assert_eq!((sizes(&fresh).await, objects), (expected.clone(), expected.len() as u64));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_destination_that_survives_only_without_its_guard_gives_the_rows_that_had_arrived() {
    let world = World::start().await;
    let gateway = world.gateway();
    let expected = change_all(&gateway, 1).await;
    let put_back_before = snapshot(&world, 1);
    begin(&gateway, 2).await;
    advance_to(&gateway, Step::Frozen).await;
    let put_back_frozen = snapshot(&world, 1);
    finish(&gateway).await;

    put_back_before(&world);
    let lacking = Vec::from_iter(survivors(&world).await.shards_that_lack_ranges());
    assert_eq!(lacking, [keelhaul_model::ShardId(1)]);
    put_back_frozen(&world);
    assert_eq!(sizes(&world.restore(salvage(&world).await).await.0).await, expected);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p3_a_salvage_keeps_receipts_so_no_repeat_is_applied_again() {
    let world = World::start().await;
    let (gateway, dated, gone) =
        (world.gateway(), new_key(), BucketName { name: "gone", ..BUCKET });
    let first = gateway.put("a", key("first"), "first").await.unwrap();
    let second = gateway.put("a", dated, "second").await.unwrap();
    let deleted = gateway.remove("a", key("delete")).await.unwrap();
    gateway.put("a", new_key(), "last").await.unwrap();
    gateway.buckets().create(gone, key("make")).await.unwrap();
    gateway.buckets().delete(gone, new_key()).await.unwrap();

    let (fresh, _) = world.restore(salvage(&world).await).await;
    let last = fresh.version("a").await;
    assert_eq!(fresh.put("a", key("first"), "first").await, Ok(first));
    assert_eq!(fresh.put("a", dated, "second").await, Ok(second));
    assert_eq!(fresh.remove("a", key("delete")).await, Ok(deleted));
    fresh.buckets().create(gone, key("make")).await.unwrap();
    assert_eq!(fresh.objects().get(gone, "a").await.err(), Some(Error::BucketNotFound));
    assert_eq!(fresh.version("a").await, last);
}

/// Release 0.2.0 loaded one generation again after an interruption, with ranges that it may have cut anew.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_guard_that_a_load_has_left_behind_claims_no_name() {
    let world = World::start().await;
    let expected = change_all(&world.gateway(), 1).await;
    let (whole, generation) = (salvage(&world).await, crate::harness::now_ms() * 1000);
    world.shards.renew(generation);
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, &whole).unwrap();
    let mut first = Backup::inspect(file.reopen().unwrap()).unwrap();
    first.map.shards = world.shards.map();
    first.map.ranges.iter_mut().skip(1).for_each(|range| range.start = vec![0, 0, 1]);
    // It fails once it has written its guards.
    file.as_file().set_len(0).unwrap();
    world.gateway().restore(first, generation, &Progress::default()).await.unwrap_err();
    world.load(whole, generation).await;

    let (fresh, _) = world.restore(salvage(&world).await).await;
    assert_eq!(sizes(&fresh).await, expected);
}
