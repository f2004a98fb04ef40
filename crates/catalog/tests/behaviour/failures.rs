//! Members that are killed, paused or damaged.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use keelhaul_catalog::transport::{Query, Role, ShardClient, ShardSet};
use keelhaul_catalog::{Catalog, Error, Options};
use keelhaul_lab::one_minute::eventually_some;
use keelhaul_model::cluster::{ClusterMap, Shard, Topology};
use keelhaul_model::object::condition::Test;
use keelhaul_model::object::{List, ListPage};
use tokio::time::sleep;

use crate::harness::{BUCKET, Shards, TIMEOUT, World, attempt, new_key, sample_rows};

/// Each writer counts with conditional puts, so a commit that is lost, doubled or misreported
/// breaks its chain; and another process must see each step at once.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p4_h_no_answer_is_stale_and_no_write_doubled_while_members_fail() {
    let world = World::on(Shards::start(2, 3)).await;
    let shards = &world.shards;
    let (writer, reader) = (world.gateway(), world.gateway());
    let (done, steps) = (AtomicBool::new(false), [(); 16].map(|()| AtomicU64::new(0)));
    let count = async |(name, step): (usize, &AtomicU64)| {
        let name = name.to_string();
        while !done.load(SeqCst) {
            let last = step.load(SeqCst);
            let test = if last == 0 { Test::Absent(true) } else { Test::Version(last) };
            assert_eq!(writer.put_if(&name, new_key(), test).await.unwrap().version, last + 1);
            assert_eq!(reader.version(&name).await, Some(last + 1));
            step.store(last + 1, SeqCst);
        }
    };
    let all_advance = async || {
        let targets = steps.each_ref().map(|step| step.load(SeqCst) + 5);
        while steps.iter().zip(targets).any(|(step, target)| step.load(SeqCst) < target) {
            sleep(Duration::from_millis(10)).await;
        }
    };
    let faults = async {
        for (shard, rank) in [(0, 0), (1, 0), (1, 1), (0, 0)] {
            all_advance().await;
            let _paused = shards.leader_first(shard).await[rank].pause();
            all_advance().await;
        }
        for shard in [0, 1] {
            all_advance().await;
            shards.leader_first(shard).await[0].kill();
        }
        all_advance().await;
        done.store(true, SeqCst);
    };
    tokio::join!(join_all(steps.iter().enumerate().map(count)), faults);
    let members = reader.probe_members().await;
    let count = |role| members.iter().filter(|(_, member)| member.state == Ok(role)).count();
    assert_eq!([Role::Leader, Role::Follower].map(count), [2, 2]);
}

/// The map's record, through a process of its own that asks nothing else, and so learns nothing else.
async fn read_map(root: &Arc<dyn ShardClient>) -> Bytes {
    let read = async || root.read(Query::keys(["Mmap".into()]), attempt()).await.ok();
    eventually_some("the shard answers", read).await.values.remove(0).unwrap()
}

/// Gives the map's record some bytes that can be looked for.
async fn mark_map(catalog: &Catalog, mark: &str) {
    let map = ClusterMap::from(Topology {
        cluster_id: mark.into(),
        ..ClusterMap::clone(&*catalog.map().await).topology
    });
    catalog.update_map(map).await.unwrap();
}

fn has_mark(record: &[u8], mark: &str) -> bool {
    record.windows(mark.len()).any(|bytes| bytes == mark.as_bytes())
}

/// The pause stops the old leader's clock, and the partition keeps the news from it, so it wakes
/// sure that it leads. Only the reader's witness knows better.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p4_h_a_deposed_leader_that_has_not_heard_is_not_believed() {
    let world = World::on(Shards::start(1, 3)).await;
    let (writer, reader) = (world.gateway(), world.shards.connect().root());
    mark_map(&writer, "the old one").await;
    assert!(has_mark(&read_map(&reader).await, "the old one"));

    let leader = world.shards.leader_first(0).await[0];
    let paused = leader.pause();
    leader.deafen();
    mark_map(&writer, "the new one").await;
    drop(paused);
    assert!(has_mark(&read_map(&reader).await, "the new one"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p4_h_a_process_that_knows_one_member_reads_the_latest_through_it() {
    let shards = Shards::start(1, 3);
    let options = Options { timeout: TIMEOUT, ..Options::default() };
    let through = |n| Catalog::new(Arc::new(shards.connect_to(n..n + 1)), options.clone());
    // This map lists no member, so that nobody learns of the others from it.
    let map = ClusterMap::from(Topology { shards: vec![Shard::default()], ..Topology::default() });
    through(0).create_map(map).await.unwrap();
    let readers = [0, 1, 2].map(|n| shards.connect_to(n..n + 1).root());
    for (n, mark) in ["the first", "the second", "the third"].into_iter().enumerate() {
        mark_map(&through(n), mark).await;
        for reader in &readers {
            assert!(has_mark(&read_map(reader).await, mark));
        }
    }
}

/// A process keeps the root's addresses from its config for ever, and those may be used again.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p4_a_a_member_of_another_shard_at_an_old_address_of_the_root_is_not_believed() {
    let world = World::start().await;
    world.gateway().put("a", new_key(), "bytes").await.unwrap();
    let [root, other] = [0, 1].map(|shard| world.shards.map()[shard].endpoints[0].clone());
    let get = async |endpoints, timeout| {
        let options = Options { timeout, ..Options::default() };
        let catalog = Catalog::new(Arc::new(world.shards.seek_root_at(endpoints)), options);
        catalog.objects().get(BUCKET, "a").await
    };
    let error = get(vec![other.clone()], Duration::from_secs(3)).await.unwrap_err();
    assert!(matches!(error, Error::Unavailable(_)), "{error:?}");
    for endpoints in [vec![root.clone(), other.clone()], vec![other, root]] {
        assert!(get(endpoints, TIMEOUT).await.unwrap().is_some());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p4_a_a_shard_without_a_quorum_gives_errors_and_the_other_carries_on() {
    let world = World::on(Shards::start(2, 3)).await;
    let shards = &world.shards;
    let gateway = world.gateway_with_timeout(Duration::from_secs(4));
    let names: Vec<_> = (0..16).map(|n| n.to_string()).collect();
    let put_all = || join_all(names.iter().map(|name| gateway.put(name, new_key(), "bytes")));
    assert!(put_all().await.iter().all(Result::is_ok));

    let followers = shards.leader_first(1).await.split_off(1);
    let paused = Vec::from_iter(followers.iter().map(|member| member.pause()));
    let all = List { bucket: BUCKET.name.into(), ..List::default() };
    let gets = join_all(names.iter().map(|name| gateway.objects().get(BUCKET, name)));
    let (puts, gets, list) =
        tokio::join!(put_all(), gets, gateway.objects().list(BUCKET.tenant, &all));
    assert!(matches!(list, Err(Error::Unavailable(_))));
    assert!(puts.iter().any(Result::is_ok) && puts.iter().any(Result::is_err));

    drop(paused);
    let reader = world.gateway();
    for ((name, put), get) in names.iter().zip(puts).zip(gets) {
        match (put, get) {
            (Ok(_), Ok(Some(_))) => assert_eq!(reader.version(name).await, Some(2)),
            (Err(Error::Unavailable(_)), Err(Error::Unavailable(_))) => {
                assert_eq!(reader.version(name).await, Some(1));
            }
            (Err(Error::Unknown(_)), Err(Error::Unavailable(_))) => {}
            outcomes => panic!("{outcomes:?}"),
        }
    }
}

/// Flips a bit in the middle of each table file under `folder`.
fn damage_tables(folder: &Path) {
    for path in folder.read_dir().unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            damage_tables(&path);
        } else if path.extension().is_some_and(|extension| extension == "sst") {
            let bytes = std::fs::read(&path).unwrap();
            let (file, middle) = (File::options().write(true).open(path).unwrap(), bytes.len() / 2);
            file.write_all_at(&[bytes[middle] ^ 1], middle as u64).unwrap();
        }
    }
}

/// A shard with a thousand objects, whose leader has one bad bit among them.
/// Also gives the page that a list of them must be.
async fn world_with_damage(size: usize) -> (World, ListPage) {
    let rows = sample_rows(1, (0..1000).map(|n| n.to_string()));
    let [whole, damaged] = [1, size].map(|size| {
        let mut shards = Shards::start(0, size);
        shards.add(|store| store.load(rows.clone()).unwrap());
        World { shards }
    });
    let page = list_all(&whole.gateway()).await.unwrap();
    assert_eq!(page.entries.len(), 1000);
    damage_tables(&damaged.shards.leader_first(0).await[0].config.data_dir);
    (damaged, page)
}

async fn list_all(catalog: &Catalog) -> Result<ListPage, Error> {
    let all = List { bucket: BUCKET.name.into(), ..List::default() };
    catalog.objects().list(BUCKET.tenant, &all).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p4_f_a_flipped_bit_is_read_from_another_member() {
    let (world, page) = world_with_damage(3).await;
    assert!(list_all(&world.gateway()).await == Ok(page));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p4_f_a_flipped_bit_in_the_only_copy_is_an_error() {
    let (world, _) = world_with_damage(1).await;
    let result = list_all(&world.gateway_with_timeout(Duration::from_secs(3))).await;
    assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
    let reason = world.shards.members(0)[0].reason_for_stopping().await;
    assert!(reason.contains("Damaged"), "{reason}");
}
