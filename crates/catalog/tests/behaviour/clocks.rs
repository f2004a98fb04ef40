//! Every wait is by the shard's own clock. No wall clock can shorten one, or block writes for long.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use keelhaul_catalog::evaluate::{Clock, Context, Effect, Keys, evaluate};
use keelhaul_catalog::{Error, Retention, WriteKey};
use keelhaul_lab::one_minute::eventually_some;
use keelhaul_model::object::{IdempotencyKey, List};

use crate::harness::{BUCKET, Gateway, Shards, World, key, new_key, now_ms, request};
use crate::moves::{begin, finish, names};

const HOUR: Duration = Duration::from_secs(3600);

fn dated(issued_ms: u64) -> WriteKey {
    let key =
        IdempotencyKey { id: rand::random::<[u8; 16]>().into(), issued_ms, ..Default::default() };
    WriteKey::new(&["encoder"], &key).unwrap()
}

async fn ages(gateway: &Gateway) -> Vec<Duration> {
    let all = List { bucket: BUCKET.name.into(), ..List::default() };
    gateway.objects().list_with_ages(BUCKET.tenant, &all).await.unwrap().ages
}

struct Store(BTreeMap<Bytes, Bytes>);

impl Keys for Store {
    fn get(&mut self, key: &[u8]) -> Option<Bytes> {
        self.0.get(key).cloned()
    }
}

/// Whether the keeper's last command would remove anything from `store`, at a leader with these clocks.
fn purges(keeper: &Gateway, store: &mut Store, clock: Clock, wall_ms: u64) -> bool {
    let context = Context { clock, wall_ms, ..Context::default() };
    let effects = evaluate(&keeper.tap.last_command(), store, &context).effects;
    effects.iter().any(|effect| matches!(effect, Effect::Delete(_)))
}

/// Its key and its upload are dated 1970, as those of a gateway that has lost the time would be.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p3_g_a_result_is_kept_for_its_time_however_old_its_dates_are() {
    let (name, wait) = ("a", Duration::from_secs(1));
    for (key, expected) in [(key("chosen"), Error::Superseded), (dated(1), Error::KeyExpired)] {
        let world = World::start().await;
        let (gateway, mut attempt, began) = (world.gateway(), request(name, key), Instant::now());
        attempt.upload.started_ms = 1;
        let put = async || gateway.start(attempt).await.with("once").finish().await;
        put().await.unwrap();
        gateway.remove(name, new_key()).await.unwrap();
        let is_forgotten = async || {
            gateway
                .purge_forgetting(Retention { brief: wait, lasting: wait }, Some(wait))
                .await
                .unwrap();
            put().await.err()
        };
        let refusal = eventually_some("the result is purged", is_forgotten).await;
        assert!(began.elapsed() >= wait);
        assert_eq!(refusal, expected);
        assert_eq!(gateway.version(name).await, None);
    }
}

/// The keeper's command is run again by hand, with other clocks than the real leader had.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p3_g_the_leader_purges_only_what_both_its_clocks_call_old() {
    let world = World::on(Shards::start(1, 1)).await;
    let (keeper, issued_ms) = (world.gateway(), now_ms() - 60_000);
    let before = world.clock(0).await;
    keeper.remove("a", dated(issued_ms)).await.unwrap();
    let (mut store, committed) = (Store(world.rows(0, 0..0x80).await), world.clock(0).await);
    let retention = Retention { brief: Duration::from_millis(500), lasting: HOUR };
    let is_purged = async || (keeper.purge(retention).await.unwrap().receipts > 0).then_some(());
    eventually_some("the receipt is purged", is_purged).await;

    let mut removes =
        |now_ms, wall_ms| purges(&keeper, &mut store, Clock { now_ms, ..committed }, wall_ms);
    let later_ms = committed.stamp_ms() + 500;
    assert!(removes(later_ms, now_ms()));
    assert!(!removes(before.now_ms + 499, u64::MAX), "a fast wall clock does not shorten the wait");
    assert!(!removes(later_ms, issued_ms + 499), "keys of that date may be in use");
}

/// The shard's clock is given a reading far ahead, as it would have if every member's ran fast.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p3_g_fast_monotonic_clocks_alone_do_not_purge_the_result_of_a_chosen_key() {
    let world = World::on(Shards::start(1, 1)).await;
    let keeper = world.gateway();
    keeper.purge_all().await;
    let before_ms = now_ms();
    keeper.remove("a", key("chosen")).await.unwrap();
    let (mut store, committed) = (Store(world.rows(0, 0..0x80).await), world.clock(0).await);
    let wait = Duration::from_millis(500);
    let retention = Retention { brief: wait, lasting: wait };
    let is_purged = async || (keeper.purge(retention).await.unwrap().receipts > 0).then_some(());
    eventually_some("the receipt is purged", is_purged).await;

    let clock = Clock { now_ms: committed.now_ms + 1_000_000, ..committed };
    assert!(purges(&keeper, &mut store, clock, now_ms()));
    assert!(!purges(&keeper, &mut store, clock, before_ms + 499));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p3_g_a_gateway_whose_clock_is_ahead_expires_no_other_key_or_upload() {
    let world = World::start().await;
    let (gateway, ahead_ms) = (world.gateway(), now_ms() + 60_000);
    for key in [dated(ahead_ms), key("chosen"), key("fenced")] {
        let mut attempt = request("a", key);
        attempt.upload.started_ms = ahead_ms;
        let upload = gateway.start(attempt).await.with("ahead");
        upload.clone().finish().await.unwrap();
        gateway.collector().fence(&upload.write.owner(), &[upload.id]).await.unwrap();
    }
    gateway.purge_all().await;
    gateway.put("a", new_key(), "bytes").await.unwrap();
}

/// The shards' clocks are far apart, so a range that took its new shard's time would age at once on
/// the way there, and stop ageing on the way back.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p4_d_a_move_makes_no_record_older_and_its_time_goes_on() {
    let world = World::start().await;
    let keeper = world.gateway();
    world.shards.restart(1, |_| std::thread::sleep(Duration::from_secs(3)));
    assert!(world.clock(0).await.now_ms > world.clock(1).await.now_ms + 1000);

    let began = Instant::now();
    for name in names("name").iter().chain(&names("name")) {
        keeper.put(name, new_key(), "bytes").await.unwrap();
    }
    let all_ages = async || {
        let notes = keeper.notes().await.into_iter().map(|note| note.age);
        let ages = Vec::from_iter(notes.chain(ages(&keeper).await));
        assert!(ages.iter().all(|age| *age <= began.elapsed()), "{ages:?}");
        ages.into_iter().min().unwrap()
    };
    for _ in 0..2 {
        world.pass(Duration::from_millis(600)).await;
        let before = all_ages().await;
        begin(&keeper, 8).await;
        finish(&keeper).await;
        assert!(all_ages().await + Duration::from_millis(100) >= before, "it loses only a tick");
        eventually_some("they age", async || (all_ages().await > before).then_some(())).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_keeps_every_age_and_stops_a_keeper_of_the_old_catalog() {
    let world = World::start().await;
    let (keeper, mut backup) = (world.gateway(), Vec::new());
    keeper.put("a", new_key(), "saved").await.unwrap();
    world.pass(Duration::from_secs(1)).await;
    let least = ages(&keeper).await[0];
    keeper.back_up(&mut backup).await.unwrap();
    let most = ages(&keeper).await[0];
    keeper.put("a", new_key(), "lost").await.unwrap();
    let notes = keeper.notes().await;

    (0..2).for_each(|shard| world.shards.wipe(shard));
    let is_late = async || (world.clock(0).await.now_ms >= 2000).then_some(());
    eventually_some("the new shards' clocks have passed the old stamps", is_late).await;
    let began = Instant::now();
    let (restorer, _) = world.load(backup, crate::harness::now_ms() * 1000).await;
    // The range's time is reached at its shard's next tick.
    world.pass(Duration::ZERO).await;
    assert!(ages(&restorer).await[0] >= least);
    let age = async || ages(&restorer).await.pop().filter(|age| *age > most);
    assert!(eventually_some("it ages", age).await <= most + began.elapsed());

    // P1.d: the version that this note is of is current again, so its chunks must stay.
    let removal = keeper.collector().remove_notes(&notes).await;
    assert!(matches!(removal, Err(Error::Conflict | Error::Unknown(_))), "{removal:?}");
}
