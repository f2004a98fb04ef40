//! The indexes by time, through changes of the rules, splits, moves and a full shard.

use std::time::Duration;

use futures::future::join_all;
use keelhaul_catalog::{Due, Error, FeedReader, Indexes, Retention, Step};
use keelhaul_lab::one_minute::eventually_some;
use keelhaul_model::cluster::{ExpiryRule, ExpiryTarget};
use keelhaul_model::object::watch::From;
use keelhaul_model::object::{ChangeKind, List};
use keelhaul_model::units::Size;

use crate::feeds::with_feed;
use crate::harness::{BUCKET, Gateway, Shards, World, key, new_key};
use crate::moves::{advance_to, begin, finish, names};
use crate::multipart::{create_as, part};

const DAY_MS: u64 = 86_400_000;
const RETENTION: Retention = Retention { brief: Duration::from_secs(1), lasting: Duration::MAX };

fn rule(prefix: &str, after_ms: u64) -> ExpiryRule {
    ExpiryRule { prefix: prefix.into(), after_ms, ..ExpiryRule::default() }
}

/// Does what a keeper would with these rules, and says how many records it deleted.
async fn apply(world: &World, keeper: &Gateway, rules: &[ExpiryRule]) -> u32 {
    world.pass(Duration::from_millis(1)).await;
    let mut deleted = 0;
    for range in &keeper.refresh_map().await.unwrap().ranges {
        let mut indexes = Indexes::open(keeper, range, BUCKET).await.unwrap();
        if !indexes.suit(rules) {
            indexes.follow(rules).await.unwrap();
        }
        while indexes.build(rules).await.unwrap() {}
        for rule in rules {
            if let Due::Now(entries, _) = indexes.due(rule, None).await.unwrap() {
                deleted += indexes.expire(entries, RETENTION).await.unwrap().deleted;
            }
        }
    }
    deleted
}

async fn put_all(gateway: &Gateway, names: &[String]) {
    join_all(names.iter().map(async |it| gateway.put(it, new_key(), "x").await.unwrap())).await;
}

async fn index_rows(world: &World) -> usize {
    world.rows(0, b'y'..b'z').await.len() + world.rows(1, b'y'..b'z').await.len()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn expiry_reads_only_what_is_due_and_an_index_goes_with_its_rule() {
    let world = World::start().await;
    let keeper = world.gateway();
    for batch in Vec::from_iter((0..5000).map(|n| format!("masters/{n}"))).chunks(500) {
        put_all(&keeper, batch).await;
    }
    put_all(&keeper, &names("tmp/before")).await;
    assert_eq!(index_rows(&world).await, 0);
    let mut rules = vec![rule("", DAY_MS), rule("masters/", DAY_MS), rule("tmp/", DAY_MS)];
    assert_eq!(apply(&world, &keeper, &rules).await, 0);
    put_all(&keeper, &names("tmp/after")).await;
    assert_eq!(index_rows(&world).await, 5080 + 2);

    keeper.tap.counts();
    rules[2].after_ms = 1;
    assert_eq!(apply(&world, &keeper, &rules).await, 80);
    assert!(keeper.tap.counts().rows < 90);

    // What a longer prefix had goes to the shorter one.
    apply(&world, &keeper, &rules[..1]).await;
    assert_eq!((keeper.recount().await, index_rows(&world).await), (Ok(Vec::new()), 5000 + 2));
    apply(&world, &keeper, &[]).await;
    assert_eq!(index_rows(&world).await, 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p3_a_late_batch_spares_what_was_written_again_and_the_feed_has_each_delete() {
    let world = with_feed(Shards::start(1, 1)).await;
    let (keeper, names) = (world.gateway(), names("name"));
    apply(&world, &keeper, &[rule("", DAY_MS)]).await;
    put_all(&keeper, &names[1..]).await;
    let first = keeper.put(&names[0], key("first"), "x").await.unwrap();
    world.pass(Duration::from_millis(1)).await;
    let indexes = Indexes::open(&keeper, &keeper.map().await.ranges[0], BUCKET).await.unwrap();
    let Ok(Due::Now(entries, None)) = indexes.due(&rule("", 1), None).await else { panic!() };

    put_all(&keeper, &names[1..2]).await;
    assert_eq!(indexes.expire(entries.clone(), RETENTION).await.unwrap().deleted, 39);
    put_all(&keeper, &names[2..3]).await;
    assert_eq!(indexes.expire(entries, RETENTION).await.unwrap().deleted, 0);
    assert_eq!(keeper.put(&names[0], key("first"), "x").await, Ok(first));
    let versions = join_all(names[..4].iter().map(|name| keeper.version(name))).await;
    assert_eq!(versions, [None, Some(2), Some(2), None]);
    let retired = keeper.notes().await.iter().filter(|note| note.version.is_some()).count();
    assert_eq!((retired, keeper.recount().await), (40, Ok(Vec::new())));

    let feed = keeper.feeds().open(BUCKET, String::new(), Some(&From::Start(true))).await;
    let changes = feed.unwrap().read(FeedReader::PAGE_BYTES).await.unwrap().changes;
    assert_eq!(changes.iter().filter(|it| it.kind() == ChangeKind::Delete).count(), 39);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_index_follows_its_records_through_a_split_and_a_move() {
    let world = World::start().await;
    let keeper = world.gateway();
    apply(&world, &keeper, &[rule("", DAY_MS)]).await;
    for _ in 0..2 {
        put_all(&keeper, &names("copied")).await;
        begin(&keeper, 2).await;
        advance_to(&keeper, Step::Copied).await;
        put_all(&keeper, &names("logged")).await;
        // The source still has its stale copies.
        advance_to(&keeper, Step::Published).await;
        assert_eq!(apply(&world, &keeper, &[rule("", 1)]).await, 80);
        finish(&keeper).await;
        let all = List { bucket: BUCKET.name.into(), ..List::default() };
        assert_eq!(keeper.objects().list(BUCKET.tenant, &all).await.unwrap().entries, []);
        assert_eq!((keeper.recount().await, index_rows(&world).await), (Ok(Vec::new()), 3));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_e_a_new_rule_empties_a_full_shard_and_indexes_the_rest_later() {
    let world = World::on(Shards::start(1, 1)).await;
    put_all(&world.gateway(), &[names("tmp/"), names("kept/")].concat()).await;
    world.shards.restart(0, |config| config.quota = Some(Size(1)));
    let (keeper, rules) = (world.gateway(), [rule("tmp/", 1), rule("kept/", DAY_MS)]);
    eventually_some("it is full", async || keeper.put("filler", new_key(), "x").await.err()).await;
    assert_eq!(apply(&world, &keeper, &rules).await, 40);
    assert_eq!(world.rows(0, b'y'..b'z').await.len(), 1);

    world.shards.restart(0, |_| {});
    apply(&world, &keeper, &rules).await;
    assert_eq!(keeper.recount().await, Ok(Vec::new()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_upload_expires_by_its_beginning_however_busy_it_is() {
    let world = World::start().await;
    let keeper = world.gateway();
    let rules = [ExpiryRule { target: ExpiryTarget::Uploads.into(), ..rule("", 1000) }];
    keeper.put("a", new_key(), "x").await.unwrap();
    let id = create_as(&keeper, "a", new_key(), false).await.unwrap();
    world.pass(Duration::from_secs(1)).await;
    let send = async || part(&keeper, &id, 1, new_key(), "part").await.finish().await;
    send().await.unwrap();
    assert_eq!(apply(&world, &keeper, &rules).await, 1);
    assert_eq!((send().await, keeper.version("a").await), (Err(Error::UploadNotFound), Some(1)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p3_an_old_object_leaves_no_receipt_or_tombstone_and_its_put_is_not_applied_again() {
    let world = World::on(Shards::start(1, 1)).await;
    let (keeper, old_key) = (world.gateway(), new_key());
    keeper.put("a", old_key, "x").await.unwrap();
    world.pass(RETENTION.brief).await;
    assert_eq!(apply(&world, &keeper, &[rule("", 1)]).await, 1);
    assert_eq!(world.rows(0, b'r'..b'u').await.len(), 0);
    assert_eq!(keeper.put("a", old_key, "x").await, Err(Error::KeyExpired));
    assert_eq!(keeper.put("a", new_key(), "x").await.unwrap().version, 2);
}
