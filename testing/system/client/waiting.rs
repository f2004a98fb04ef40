//! No operation waits for another's caller, or for a slot that it does not need.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures::future::{join_all, select_all};
use futures::poll;
use keelhaul_client::{GetOptions, Pages, PutOptions, Source};
use keelhaul_lab::farm::{BUCKET, Farm, connect};
use keelhaul_lab::one_minute::eventually;
use keelhaul_lab::{Cluster, MIB, random_bytes};

#[tokio::test(flavor = "multi_thread")]
async fn p5_d_a_future_that_is_no_longer_polled_holds_back_no_other() {
    let farm = Farm::single().await;
    let (small, large) = (random_bytes(1, 10), random_bytes(2, MIB));
    farm.put("frame", &small).await;
    // It can have no connection yet, so each of these joins a queue.
    farm.cluster.pause("serve");
    let (client, _) = connect(&farm.cluster, |_| {});
    let mut get = Box::pin(client.get(BUCKET, "frame", GetOptions::default()));
    let mut put = Box::pin(client.put(BUCKET, "late", large.clone(), PutOptions::default()));
    assert!(poll!(&mut get).is_pending() && poll!(&mut put).is_pending());
    farm.cluster.resume("serve");

    for body in [small.clone(), large.clone()] {
        client.put(BUCKET, "other", body, PutOptions::default()).await.unwrap();
    }
    assert_eq!(get.await.unwrap().bytes().await.unwrap(), small);
    put.await.unwrap();
    farm.assert_holds("late", &large).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_m_an_upload_that_turns_out_small_while_it_waits_takes_a_reserved_slot() {
    let farm = Farm::on(Cluster::builder().serve(), |config| config.connections = 1).await;
    farm.put("master", &random_bytes(3, MIB)).await;
    let slow = farm.client.with_read_ahead(0);
    let stall = async |_| slow.get(BUCKET, "master", GetOptions::default()).await.unwrap();
    let _stalled = join_all((0..128).map(stall)).await;

    let body = random_bytes(4, 40_000);
    let mut upload = farm.client.upload(BUCKET, "thumb", None, PutOptions::default());
    for piece in body.chunks(15_000) {
        tokio::time::sleep(Duration::from_millis(50)).await;
        upload.write(body.slice_ref(piece)).await.unwrap();
    }
    upload.finish().await.unwrap();
    farm.assert_holds("thumb", &body).await;
}

/// A large body of which no byte ever comes. It notes that a part of it has a stream.
#[derive(Clone, Default)]
struct Stuck(Arc<AtomicBool>);

impl Source for Stuck {
    fn size(&self) -> Option<u64> {
        Some(256 << 20)
    }

    fn is_replayable(&self) -> bool {
        true
    }

    async fn ready(&mut self, offset: u64) -> io::Result<u64> {
        if Some(offset) < self.size() {
            self.0.store(true, SeqCst);
            std::future::pending::<()>().await;
        }
        Ok(0)
    }

    async fn fill(&mut self, _: u64, _: Pages) -> io::Result<Pages> {
        unreachable!()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_j_many_parallel_puts_do_not_take_the_slots_from_each_other() {
    // At four parts each, they would want 400 slots of 256.
    let farm = Farm::on(Cluster::builder().serve(), |config| config.connections = 2).await;
    let sources = Vec::from_iter((0..100).map(|n| (n.to_string(), Stuck::default())));
    let puts = sources.iter().map(|(name, source)| {
        Box::pin(farm.client.put_parallel(BUCKET, name, source.clone(), PutOptions::default()))
    });
    let others = async {
        let have_begun = async || sources.iter().all(|(_, source)| source.0.load(SeqCst));
        eventually("each has a stream", have_begun).await;
        farm.put("other", &random_bytes(5, MIB)).await;
    };
    tokio::select! {
        (put, ..) = select_all(puts) => panic!("{put:?}"),
        () = others => {}
    }
}
