//! Feeds of changes, and waiting for a name, through moves, failovers, trims and restores.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use keelhaul_catalog::transport::{Query, ShardSet};
use keelhaul_catalog::{Backup, Error, FeedReader, Progress, Step, Waiter};
use keelhaul_lab::one_minute::eventually_some;
use keelhaul_model::cluster::{ClusterMap, Topology};
use keelhaul_model::object::condition::Test;
use keelhaul_model::object::watch::From;
use keelhaul_model::object::{Change, ChangeKind, ChangePage};
use prost::Message;
use tokio::time::timeout;

use crate::harness::{BUCKET, Gateway, Shards, TIMEOUT, World, attempt, key, new_key, now_ms};
use crate::moves::{advance_to, begin, edit_map, finish, names};

/// Each name's changes, in order.
type Changes = BTreeMap<String, Vec<(ChangeKind, u64)>>;

const START: From = From::Start(true);

/// A world whose bucket has had a feed from the first.
pub(crate) async fn with_feed(shards: Shards) -> World {
    let world = World { shards };
    let keeper = world.gateway();
    keeper.create_map(world.map()).await.unwrap();
    keeper.buckets().create_with_feed(BUCKET, new_key()).await.unwrap();
    world
}

async fn page(gateway: &Gateway, prefix: &str, from: Option<&From>) -> Result<ChangePage, Error> {
    gateway.feeds().open(BUCKET, prefix.to_owned(), from).await?.read(FeedReader::PAGE_BYTES).await
}

async fn now(gateway: &Gateway) -> From {
    From::Cursor(page(gateway, "", None).await.unwrap().cursor)
}

/// Reads to the end of the feed, and moves `from` there.
async fn drain(gateway: &Gateway, from: &mut From) -> Result<Vec<Change>, Error> {
    let mut changes = Vec::new();
    loop {
        let page = page(gateway, "", Some(from)).await?;
        changes.extend(page.changes);
        *from = From::Cursor(page.cursor);
        if !page.more {
            return Ok(changes);
        }
    }
}

fn by_name(changes: &[Change]) -> Changes {
    let mut all = Changes::new();
    for change in changes {
        all.entry(change.name.clone()).or_default().push((change.kind(), change.version));
    }
    all
}

/// Puts every name, deletes every third, and notes what was done.
async fn change_all(gateway: &Gateway, names: &[String], done: &mut Changes) {
    let change = async |(index, name): (usize, &String)| {
        let version = gateway.put(name, new_key(), "bytes").await.unwrap().version;
        let deleted = if index % 3 == 0 { gateway.remove(name, new_key()).await } else { Ok(None) };
        let deleted = deleted.unwrap().map(|version| (ChangeKind::Delete, version));
        (name.clone(), [(ChangeKind::Put, version)].into_iter().chain(deleted))
    };
    for (name, changes) in join_all(names.iter().enumerate().map(change)).await {
        done.entry(name).or_default().extend(changes);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn o_102_a_feed_has_one_entry_for_each_write_that_changed_something() {
    let world = with_feed(World::empty().shards).await;
    let gateway = world.gateway();
    let mut place = now(&gateway).await;
    gateway.tap.lose_next_answer();
    let first = gateway.put("in/a", key("first"), "bytes").await.unwrap();
    assert_eq!(gateway.put("in/a", key("first"), "bytes").await, Ok(first));
    gateway.put_if("in/a", new_key(), Test::Absent(true)).await.unwrap_err();
    gateway.remove("in/none", new_key()).await.unwrap();
    gateway.remove("in/a", new_key()).await.unwrap();
    gateway.put("out/b", new_key(), "bytes").await.unwrap();

    let inside = page(&gateway, "in/", Some(&place)).await.unwrap().changes;
    let seen = Vec::from_iter(inside.iter().map(|it| (&*it.name, it.kind(), it.version, it.size)));
    assert_eq!(seen, [("in/a", ChangeKind::Put, 1, 5), ("in/a", ChangeKind::Delete, 1, 0)]);
    assert_eq!(drain(&gateway, &mut place).await.unwrap().len(), 3);
    assert_eq!(drain(&gateway, &mut place).await.unwrap(), []);
    assert_eq!(page(&gateway, "", None).await.unwrap().changes, []);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_bucket_with_no_feed_stores_nothing_for_one() {
    let world = World::start().await;
    let gateway = world.gateway();
    change_all(&gateway, &names("name"), &mut Changes::new()).await;
    assert_eq!(page(&gateway, "", None).await, Err(Error::NoFeed));
    assert_eq!(
        gateway.buckets().create_with_feed(BUCKET, key("first")).await,
        Err(Error::KeyReused)
    );
    for shard in 0..2 {
        assert_eq!(world.rows(shard, b'x'..b'y').await.len(), 0);
    }
}

/// Every name changes after each step of two splits and a move. One reader keeps up, through
/// gateways with old and new maps. Others go on afterwards from cursors that it was given on the way.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn o_103_every_cursor_gives_each_names_changes_once_and_in_order_through_moves() {
    let world = with_feed(World::empty().shards).await;
    let (keeper, readers) = (world.gateway(), [(); 3].map(|()| world.gateway()));
    let (names, mut done) = (names("name"), Changes::new());
    let (mut place, mut seen, mut turn) = (now(&keeper).await, Vec::new(), 0);
    for partition in [2, 5, 2] {
        begin(&keeper, partition).await;
        while let Some(step) = keeper.moves().advance().await.unwrap() {
            // A write now would lift the freeze, or finish the move.
            if !matches!(step, Step::Frozen | Step::Released | Step::Activated) {
                change_all(&keeper, &names, &mut done).await;
                turn += 1;
                seen.extend(drain(&readers[turn % 3], &mut place).await.unwrap());
            }
        }
    }
    assert_eq!(keeper.map().await.ranges.len(), 4);
    assert_eq!(by_name(&seen), done);
    assert_eq!(by_name(&drain(&keeper, &mut START.clone()).await.unwrap()), done);
    for (index, change) in seen.iter().enumerate().step_by(37) {
        let rest = drain(&keeper, &mut From::Cursor(change.cursor.clone())).await.unwrap();
        assert_eq!(by_name(&rest), by_name(&seen[index + 1..]), "after change {index}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn o_103_a_feed_outlives_a_split_among_the_names_of_one_partition() {
    let world = World::empty();
    let (keeper, names, mut done) = (world.gateway(), names("name"), Changes::new());
    let mut map = ClusterMap::from(Topology { partitions: 1, ..world.map().topology });
    let second = map.shards.pop().unwrap();
    keeper.create_map(map).await.unwrap();
    keeper.buckets().create_with_feed(BUCKET, new_key()).await.unwrap();
    let mut place = now(&keeper).await;
    change_all(&keeper, &names, &mut done).await;
    edit_map(&keeper, |map| map.shards.push(second)).await;
    assert_eq!(keeper.moves().plan().await, Ok(true));
    finish(&keeper).await;
    change_all(&keeper, &names, &mut done).await;
    assert_eq!(by_name(&drain(&keeper, &mut place).await.unwrap()), done);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn o_105_a_cursor_that_needs_a_trimmed_change_is_refused_and_one_at_the_end_is_not() {
    let world = with_feed(World::empty().shards).await;
    let (keeper, names) = (world.gateway(), names("name"));
    let mut behind = now(&keeper).await;
    // More than a page of the trim in each range.
    for _ in 0..45 {
        change_all(&keeper, &names, &mut Changes::new()).await;
    }
    let mut at_end = behind.clone();
    let count = drain(&keeper, &mut at_end).await.unwrap().len() as u64;
    assert_eq!(keeper.feeds().trim(TIMEOUT).await, Ok(0));
    assert_eq!(keeper.feeds().trim(Duration::ZERO).await, Ok(count));
    assert_eq!(world.rows(0, b'x'..b'y').await.len(), 1);

    let mut done = Changes::new();
    change_all(&keeper, &names, &mut done).await;
    assert_eq!(drain(&keeper, &mut behind).await, Err(Error::CursorExpired));
    assert_eq!(by_name(&drain(&keeper, &mut at_end).await.unwrap()), done);
    assert_eq!(by_name(&drain(&keeper, &mut START.clone()).await.unwrap()), done);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_reader_from_the_start_begins_with_what_is_kept_when_it_reads() {
    let world = with_feed(World::empty().shards).await;
    let keeper = world.gateway();
    keeper.put("old", new_key(), "body").await.unwrap();
    let mut reader = keeper.feeds().open(BUCKET, String::new(), Some(&START)).await.unwrap();
    assert_eq!(keeper.feeds().trim(Duration::ZERO).await, Ok(1));
    keeper.put("new", new_key(), "body").await.unwrap();
    let page = reader.read(FeedReader::PAGE_BYTES).await.unwrap();
    assert_eq!(Vec::from_iter(by_name(&page.changes).into_keys()), ["new"]);
}

/// The writer and the reader keep what they first learnt of the bucket.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn o_106_a_feed_goes_on_in_a_new_bucket_of_its_name_unless_one_between_had_none() {
    let world = World::start().await;
    let (admin, writer, reader) = (world.gateway(), world.gateway(), world.gateway());
    let put_and_delete = async || {
        writer.put("a", new_key(), "bytes").await.unwrap();
        writer.remove("a", new_key()).await.unwrap();
        admin.buckets().delete(BUCKET, new_key()).await.unwrap();
    };
    assert_eq!(page(&reader, "", None).await, Err(Error::NoFeed));
    put_and_delete().await;

    admin.buckets().create_with_feed(BUCKET, new_key()).await.unwrap();
    let mut place = now(&reader).await;
    for _ in 0..2 {
        put_and_delete().await;
        assert_eq!(drain(&reader, &mut place).await.unwrap().len(), 2);
        assert_eq!(drain(&reader, &mut place).await, Err(Error::BucketNotFound));
        admin.buckets().create_with_feed(BUCKET, new_key()).await.unwrap();
        assert_eq!(drain(&reader, &mut place).await.unwrap(), []);
    }

    admin.buckets().delete(BUCKET, new_key()).await.unwrap();
    admin.buckets().create(BUCKET, new_key()).await.unwrap();
    assert_eq!(drain(&reader, &mut place).await, Err(Error::NoFeed));
    put_and_delete().await;
    admin.buckets().create_with_feed(BUCKET, new_key()).await.unwrap();
    assert_eq!(drain(&reader, &mut place).await, Err(Error::CursorExpired));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn o_105_a_restore_voids_every_cursor_and_begins_the_feed_with_each_object() {
    let world = with_feed(World::empty().shards).await;
    let (keeper, names) = (world.gateway(), names("name"));
    let mut cursors = vec![now(&keeper).await];
    change_all(&keeper, &names, &mut Changes::new()).await;
    let mut backup = Vec::new();
    let objects = keeper.back_up(&mut backup).await.unwrap();
    cursors.push(now(&keeper).await);
    begin(&keeper, 2).await;
    finish(&keeper).await;
    cursors.push(now(&keeper).await);

    let (restorer, _) = world.restore(backup).await;
    let mut done = Changes::new();
    for name in &names {
        let put = |version| (name.clone(), vec![(ChangeKind::Put, version)]);
        done.extend(restorer.version(name).await.map(put));
    }
    assert_eq!(done.len() as u64, objects);
    change_all(&restorer, &names, &mut done).await;
    assert_eq!(by_name(&drain(&restorer, &mut START.clone()).await.unwrap()), done);
    for mut cursor in cursors {
        assert_eq!(drain(&restorer, &mut cursor).await, Err(Error::CursorExpired));
    }
}

/// A waiter for each name, which has been told to read again for the last time until a change.
async fn park(gateway: &Gateway, names: &[String]) -> Vec<Waiter> {
    let park = async |name: &String| {
        let mut waiter = Waiter::default();
        assert_eq!(gateway.objects().get_or_follow(BUCKET, name, &mut waiter).await, Ok(None));
        waiter.changed().await.unwrap();
        assert_eq!(gateway.objects().get_or_follow(BUCKET, name, &mut waiter).await, Ok(None));
        waiter
    };
    join_all(names.iter().map(park)).await
}

/// Reads only when a waiter says so, until every name exists.
async fn find_all(gateway: &Gateway, names: &[String], waiters: Vec<Waiter>) {
    let find = async |(name, mut waiter): (&String, Waiter)| loop {
        // After an error, a client sends its request again.
        let _ = waiter.changed().await;
        if gateway.objects().get_or_follow(BUCKET, name, &mut waiter).await.unwrap().is_some() {
            return;
        }
    };
    timeout(TIMEOUT, join_all(names.iter().zip(waiters).map(find)))
        .await
        .expect("a waiter slept on");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn o_100_a_waiter_is_woken_by_its_own_name_and_by_no_other() {
    let world = World::start().await;
    let (gateway, writer, wanted) = (world.gateway(), world.gateway(), names("wanted"));
    let (mut first, mut second) = (park(&gateway, &wanted).await, park(&gateway, &wanted).await);
    change_all(&writer, &names("other"), &mut Changes::new()).await;
    writer.purge_all().await;
    assert!(first.iter_mut().all(|waiter| waiter.changed().now_or_never().is_none()));

    // Two waiters for a name share one subscription, which must outlast either.
    drop(first);
    writer.put(&wanted[0], new_key(), "bytes").await.unwrap();
    find_all(&gateway, &wanted[..1], vec![second.remove(0)]).await;
    assert!(second.iter_mut().all(|waiter| waiter.changed().now_or_never().is_none()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn o_100_a_write_between_a_waiters_read_and_its_subscription_is_not_missed() {
    let world = World::start().await;
    let (gateway, name, mut waiter) = (world.gateway(), ["a".to_owned()], Waiter::default());
    assert_eq!(gateway.objects().get_or_follow(BUCKET, "a", &mut waiter).await, Ok(None));
    world.gateway().put("a", new_key(), "bytes").await.unwrap();
    find_all(&gateway, &name, vec![waiter]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn o_100_waiters_follow_their_range_to_another_shard() {
    let world = with_feed(World::empty().shards).await;
    let (gateway, keeper, names) = (world.gateway(), world.gateway(), names("name"));
    let waiters = park(&gateway, &names).await;
    let mut reader = gateway.feeds().open(BUCKET, String::new(), None).await.unwrap();
    reader.read(FeedReader::PAGE_BYTES).await.unwrap();
    assert_eq!(reader.changed().now_or_never(), None);
    // The source keeps its stale copy, and nothing is written to that.
    begin(&keeper, 2).await;
    advance_to(&keeper, Step::Published).await;
    join_all(names.iter().map(|name| keeper.put(name, new_key(), "bytes"))).await;

    find_all(&gateway, &names, waiters).await;
    let mut seen = 0;
    while seen < names.len() {
        timeout(TIMEOUT, reader.changed()).await.unwrap().unwrap();
        seen += reader.read(FeedReader::PAGE_BYTES).await.unwrap().changes.len();
    }
}

/// Half of the prefixes are folders. The others share one with every name that is written.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn o_104_idle_watchers_share_one_reader_and_each_gets_its_own_change() {
    const WATCHERS: usize = 200;
    let world = with_feed(World::empty().shards).await;
    let (gateway, writer) = (world.gateway_that_never_polls(), world.gateway());
    let prefixes = Vec::from_iter((0..WATCHERS).map(|n| format!("in/{n}{}", ["/", "-"][n % 2])));
    let mut readers = Vec::new();
    for prefix in &prefixes {
        let mut reader = gateway.feeds().open(BUCKET, prefix.clone(), None).await.unwrap();
        reader.read(FeedReader::PAGE_BYTES).await.unwrap();
        readers.push(reader);
    }
    gateway.tap.counts();
    let watch = async |mut reader: FeedReader| loop {
        reader.changed().await.unwrap();
        let page = reader.read(FeedReader::PAGE_BYTES).await.unwrap();
        if !page.changes.is_empty() {
            return page;
        }
    };
    let write = async {
        for number in 0..100 {
            writer.put(&format!("in/other-{number}"), new_key(), "bytes").await.unwrap();
        }
        for prefix in &prefixes {
            writer.put(&format!("{prefix}own"), new_key(), "bytes").await.unwrap();
        }
    };
    let (pages, ()) = tokio::join!(join_all(readers.into_iter().map(watch)), write);

    // If each watcher read for itself, the other names alone would make so many.
    let rows = gateway.tap.counts().rows;
    assert!(rows < 100 * WATCHERS, "{rows}");
    for (prefix, page) in prefixes.iter().zip(pages) {
        assert_eq!(Vec::from_iter(by_name(&page.changes).into_keys()), [format!("{prefix}own")]);
        let rest = drain(&writer, &mut From::Cursor(page.cursor)).await.unwrap();
        assert!(rest.iter().all(|change| !change.name.starts_with(prefix)));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn o_106_a_watcher_that_waits_is_woken_when_its_bucket_is_deleted() {
    let world = with_feed(World::empty().shards).await;
    let gateway = world.gateway();
    let mut reader = gateway.feeds().open(BUCKET, "in/".into(), None).await.unwrap();
    reader.read(FeedReader::PAGE_BYTES).await.unwrap();
    assert_eq!(reader.changed().now_or_never(), None);
    world.gateway().buckets().delete(BUCKET, new_key()).await.unwrap();
    timeout(TIMEOUT, reader.changed()).await.unwrap().unwrap();
    assert_eq!(reader.read(FeedReader::PAGE_BYTES).await, Err(Error::BucketNotFound));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn o_100_waiters_outlast_a_leader_that_is_paused_or_killed() {
    let world = World::on(Shards::start(1, 3)).await;
    let writer = world.gateway();
    for fault in ["paused", "killed"] {
        // It makes no other call, by which it might learn of the new leader.
        let (gateway, names) = (world.gateway_that_never_polls(), names(fault));
        let waiters = park(&gateway, &names).await;
        let leader = world.shards.leader_first(0).await[0];
        let _paused = (fault == "paused").then(|| leader.pause());
        if fault == "killed" {
            leader.kill();
        }
        join_all(names.iter().map(|name| writer.put(name, new_key(), "bytes"))).await;
        find_all(&gateway, &names, waiters).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn o_104_a_page_that_is_cut_short_keeps_to_its_size_and_leaves_nothing_out() {
    const MAX_BYTES: usize = 20 << 10;
    let world = with_feed(World::empty().shards).await;
    let gateway = world.gateway();
    let names = Vec::from_iter((0..50).map(|number| format!("{number:01024}")));
    join_all(names.iter().map(|name| gateway.put(name, new_key(), "bytes"))).await;

    let mut reader = gateway.feeds().open(BUCKET, String::new(), Some(&START)).await.unwrap();
    let (mut seen, mut more) = (Vec::new(), true);
    while more {
        let page = reader.read(MAX_BYTES).await.unwrap();
        assert!(page.encoded_len() <= MAX_BYTES);
        more = page.more;
        seen.extend(page.changes.into_iter().map(|change| change.name));
    }
    seen.sort();
    assert_eq!(seen, names);
}

/// Before each of the restore's commands, all its earlier ones arrive again, the oldest last.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn late_repeats_of_a_restores_commands_cut_no_feed_short() {
    let (world, mut file) = (with_feed(Shards::start(1, 1)).await, Vec::new());
    let writer = world.gateway();
    for name in 0..400 {
        writer.put(&name.to_string(), new_key(), "bytes").await.unwrap();
    }
    writer.back_up(&mut file).await.unwrap();
    let generation = now_ms() * 1000;
    world.shards.renew(generation);
    let mut backup = Backup::inspect(std::io::Cursor::new(file)).unwrap();
    backup.map.shards = world.shards.map();

    let (restorer, progress) = (world.gateway_with_timeout(10 * TIMEOUT), Progress::default());
    let (shard, mut pause) = (world.shards.connect().root(), restorer.tap.pause_after(0));
    let repeats = async {
        let mut sent = Vec::new();
        loop {
            pause.reached().await;
            // Its own too, as if its first answer had been lost.
            sent.push(restorer.tap.last_command());
            assert!(sent.len() < 30, "the restore does not end");
            for command in sent.iter().rev() {
                let arrive = async || shard.execute(command.clone(), attempt()).await.ok();
                eventually_some("the shard answers", arrive).await;
            }
            // As on a slow machine, the next command is made by another reading of the shard's clock.
            let clock =
                async || Some(shard.read(Query::keys([]), attempt()).await.ok()?.clock.now_ms);
            let before = eventually_some("the shard answers", clock).await;
            eventually_some("it ticks", async || clock().await.filter(|now| *now > before)).await;
            std::mem::replace(&mut pause, restorer.tap.pause_after(0)).wake();
        }
    };
    tokio::select! {
        restored = restorer.restore(backup, generation, &progress) => restored.unwrap(),
        () = repeats => {}
    }
    let fresh = world.gateway();
    fresh.put("later", new_key(), "bytes").await.unwrap();
    assert_eq!(drain(&fresh, &mut START.clone()).await.unwrap().len(), 401);
}
