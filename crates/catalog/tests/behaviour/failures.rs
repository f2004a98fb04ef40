//! Members that are killed, paused or damaged.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use keelhaul_catalog::Error;
use keelhaul_catalog::engine::{Cluster, Engine, Etcd, Query, Transaction};
use keelhaul_model::object::List;
use keelhaul_model::object::condition::Test;
use rustix::process::Signal;
use tokio::time::sleep;

use crate::harness::{BUCKET, Shards, World, new_key};

/// Each writer counts with conditional puts, so a commit that is lost, doubled or misreported
/// breaks its chain; and another process must see each step at once.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p4_h_no_answer_is_stale_and_no_write_doubled_while_members_fail() {
    let shards = Arc::new(Shards::start(2));
    let world = World::etcd(shards.clone()).await;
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
            let member = shards.leader_first(shard)[rank];
            member.signal(Signal::STOP);
            all_advance().await;
            member.signal(Signal::CONT);
        }
        for shard in [0, 1] {
            all_advance().await;
            shards.leader_first(shard)[0].signal(Signal::KILL);
        }
        all_advance().await;
        done.store(true, SeqCst);
    };
    tokio::join!(join_all(steps.iter().enumerate().map(count)), faults);
    let members = reader.probe_members().await;
    assert_eq!(members.iter().filter(|(_, _, result)| result.is_ok()).count(), 4);
}

/// One key, through a process of its own that asks nothing else, and so learns nothing else.
struct Register(Arc<dyn Engine>);

impl Register {
    fn new(shards: &Shards, endpoints: std::ops::Range<usize>) -> Self {
        Self(Etcd::new(shards.map()[0].endpoints[endpoints].to_vec(), &shards.tls).root())
    }

    async fn set(&self, value: &'static str) {
        let writes = vec![("register".into(), Some(value.into()))];
        while self
            .0
            .commit(Transaction { writes: writes.clone(), ..Default::default() })
            .await
            .is_err()
        {}
    }

    async fn get(&self) -> Option<Bytes> {
        loop {
            let query = Query { keys: vec!["register".into()], span: None };
            if let Ok(mut answer) = self.0.read(query).await {
                return answer.values.remove(0);
            }
        }
    }
}

/// The pause stops the old leader's clock, and the partition keeps the news from it, so it wakes
/// sure that it leads. Only the reader's witness knows better.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p4_h_a_deposed_leader_that_has_not_heard_is_not_believed() {
    let shards = Shards::start_with_relays();
    let (writer, reader) = (Register::new(&shards, 0..3), Register::new(&shards, 0..3));
    writer.set("old").await;
    assert_eq!(reader.get().await.unwrap(), "old");

    let leader = shards.leader_first(0)[0];
    leader.signal(Signal::STOP);
    leader.isolate();
    writer.set("new").await;
    leader.signal(Signal::CONT);
    assert_eq!(reader.get().await.unwrap(), "new");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p4_h_a_process_that_knows_one_member_reads_the_latest_through_it() {
    let shards = Shards::start(1);
    let through = [0, 1, 2].map(|n| Register::new(&shards, n..n + 1));
    for (writer, value) in through.iter().zip(["a", "b", "c"]) {
        writer.set(value).await;
        for reader in &through {
            assert_eq!(reader.get().await.unwrap(), value);
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p4_a_a_shard_without_a_quorum_gives_errors_and_the_other_carries_on() {
    let shards = Arc::new(Shards::start(2));
    let world = World::etcd(shards.clone()).await;
    let gateway = world.gateway_with_patience(Duration::from_secs(4));
    let names: Vec<_> = (0..16).map(|n| n.to_string()).collect();
    let put_all = || join_all(names.iter().map(|name| gateway.put(name, new_key(), "bytes")));
    assert!(put_all().await.iter().all(Result::is_ok));

    let followers = shards.leader_first(1).split_off(1);
    followers.iter().for_each(|member| member.signal(Signal::STOP));
    let all = List { bucket: BUCKET.name.into(), ..List::default() };
    let gets = join_all(names.iter().map(|name| gateway.get(BUCKET, name)));
    let (puts, gets, list) = tokio::join!(put_all(), gets, gateway.list(BUCKET.tenant, &all));
    assert!(matches!(list, Err(Error::Unavailable(_))));
    assert!(puts.iter().any(Result::is_ok) && puts.iter().any(Result::is_err));

    followers.iter().for_each(|member| member.signal(Signal::CONT));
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

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p4_f_a_flipped_bit_is_read_from_another_member() {
    let world = World::shared_etcd().await;
    let (healthy, unlucky) = (world.gateway(), world.gateway());
    unlucky.tap.damaging.store(true, SeqCst);
    let all = List { bucket: BUCKET.name.into(), ..List::default() };
    for version in 1..=5 {
        assert_eq!(unlucky.put("a", new_key(), "bytes").await.unwrap().version, version);
        assert_eq!(unlucky.get(BUCKET, "a").await, healthy.get(BUCKET, "a").await);
        assert_eq!(unlucky.list("farm", &all).await, healthy.list("farm", &all).await);
    }
}

#[tokio::test]
async fn p4_f_a_flipped_bit_in_the_only_copy_is_an_error() {
    let world = World::embedded().await;
    world.gateway().put("a", new_key(), "bytes").await.unwrap();
    let unlucky = world.gateway_with_patience(Duration::from_millis(200));
    assert_eq!(unlucky.version("a").await, Some(1));
    unlucky.tap.damaging.store(true, SeqCst);
    let error = unlucky.get(BUCKET, "a").await.unwrap_err();
    assert!(error.to_string().contains("damaged"), "{error}");
}
