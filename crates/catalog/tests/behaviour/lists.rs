//! Lists, against a plain sorted set.

use std::collections::BTreeSet;

use futures::future::join_all;
use keelhaul_catalog::{BucketName, Error, NewBucket};
use keelhaul_model::object::List;
use rand::prelude::*;

use crate::harness::{BUCKET, Gateway, World, key, new_key};
use crate::moves::{begin_at, finish, stored};

async fn fill(gateway: &Gateway, names: impl IntoIterator<Item = &String>) {
    let puts = names.into_iter().map(|name| gateway.put(name, new_key(), name));
    assert!(join_all(puts).await.iter().all(Result::is_ok));
}

/// Names, and whether each is an object.
async fn all_pages(gateway: &Gateway, mut request: List) -> Vec<(String, bool)> {
    request.bucket = BUCKET.name.into();
    let mut entries = Vec::new();
    loop {
        let page = gateway.objects().list(BUCKET.tenant, &request).await.unwrap();
        assert!(
            page.entries.len() <= if request.limit == 0 { 1000 } else { request.limit as usize }
        );
        for entry in page.entries {
            assert!(entry.object.as_ref().is_none_or(|it| it.size == entry.name.len() as u64));
            entries.push((entry.name, entry.object.is_some()));
        }
        if page.next.is_empty() {
            return entries;
        }
        request.cursor = page.next;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pages_add_up_to_what_a_sorted_set_gives() {
    let world = World::start().await;
    let (gateway, mut random) = (world.gateway(), StdRng::seed_from_u64(1));
    let mut word = |lengths: std::ops::Range<usize>| -> String {
        let letters = ['\0', '\u{1}', '/', 'a', 'b', '\u{10ffff}'];
        (0..random.random_range(lengths)).map(|_| letters[random.random_range(0..6)]).collect()
    };
    let mut names: BTreeSet<_> = (0..400).map(|_| word(1..6)).collect();
    fill(&gateway, &names).await;
    for name in names.clone().iter().step_by(9) {
        gateway.remove(name, new_key()).await.unwrap();
        names.remove(name);
    }
    for limit in [0, 3, 7, 50].into_iter().cycle().take(80) {
        let (prefix, delimiter, start_after) = (word(0..3), word(0..3), word(0..4));
        let entry = |name: &String| match name.strip_prefix(&prefix)?.split_once(&delimiter) {
            Some((head, _)) if !delimiter.is_empty() => {
                Some((format!("{prefix}{head}{delimiter}"), false))
            }
            _ => Some((name.clone(), true)),
        };
        let expected: BTreeSet<_> =
            names.iter().filter_map(entry).filter(|e| e.0 > start_after).collect();
        let request = List { prefix, delimiter, start_after, limit, ..List::default() };
        assert_eq!(
            all_pages(&gateway, request.clone()).await,
            Vec::from_iter(expected),
            "{request:?}"
        );
    }
    let forged = List { bucket: BUCKET.name.into(), cursor: b"junk".into(), ..List::default() };
    assert!(matches!(gateway.objects().list(BUCKET.tenant, &forged).await, Err(Error::Invalid(_))));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_list_reads_little_more_than_it_returns() {
    let world = World::start().await;
    let gateway = world.gateway();
    let names: Vec<_> = (0..3000).map(|n| format!("job-{}/segment-{n:04}", n % 10)).collect();
    fill(&gateway, &names).await;
    gateway.tap.counts();
    assert_eq!(all_pages(&gateway, List::default()).await.len(), 3000);
    let counts = gateway.tap.counts();
    assert!(counts.rows < 4000 && counts.reads <= 4 * 16, "{counts:?}");

    assert_eq!(
        all_pages(&gateway, List { delimiter: "/".into(), ..List::default() }).await.len(),
        10
    );
    let counts = gateway.tap.counts();
    assert!(counts.rows < 2000, "{counts:?}");
}

fn segments(numbers: std::ops::Range<u32>) -> Vec<String> {
    numbers.map(|number| format!("films/8841/{number:04}.ts")).collect()
}

/// The names under `prefix`, and how many reads their one page took.
async fn listed(gateway: &Gateway, prefix: &str) -> (Vec<String>, usize) {
    gateway.tap.counts();
    let entries = all_pages(gateway, List { prefix: prefix.into(), ..List::default() }).await;
    (entries.into_iter().map(|it| it.0).collect(), gateway.tap.counts().reads)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn o_50_a_stem_is_listed_by_one_shard_and_what_is_above_it_by_one_read_of_each() {
    let world = World::start().await;
    let (gateway, names) = (world.gateway_that_never_polls(), segments(0..50));
    fill(&gateway, &names).await;
    assert!(stored(&world, b'o').await.contains(&0));
    assert_eq!(listed(&gateway, "films/8841/").await, (names.clone(), 1));
    assert_eq!(listed(&gateway, "films/").await, (names, 2));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn o_50_a_stem_can_be_split_so_that_both_shards_take_its_next_names() {
    let world = World::start().await;
    let (keeper, stale) = (world.gateway(), world.gateway_that_never_polls());
    fill(&stale, &segments(0..100)).await;
    let mut keys = world.rows(0, b'o'..b'p').await;
    keys.append(&mut world.rows(1, b'o'..b'p').await);
    // Once among the names of one lane, and once between two lanes.
    for (index, length) in [(90, usize::MAX), (60, 2)] {
        let position = &keys.keys().nth(index).unwrap()[1..];
        begin_at(&keeper, position.iter().copied().take(length).collect()).await;
        finish(&keeper).await;
        assert_eq!(listed(&stale, "films/8841/").await.0, segments(0..100));
    }
    let before = stored(&world, b'o').await;
    fill(&stale, &segments(100..200)).await;
    let after = stored(&world, b'o').await;
    assert!([0, 1].iter().all(|&it| after[it] >= before[it] + 25), "{before:?} {after:?}");
    assert_eq!(listed(&stale, "").await.0, segments(0..200));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn o_50_a_bucket_that_is_made_again_keeps_as_many_folders_together() {
    let world = World::start().await;
    let (gateway, bucket) = (world.gateway(), BucketName { name: "other", ..BUCKET });
    let make = async |key, together| {
        let new = NewBucket { together, ..NewBucket::default() };
        gateway.buckets().create_with(bucket, key, new).await.map(|it| it.together)
    };
    assert_eq!(make(key("make"), Some(1)).await, Ok(1));
    assert_eq!(make(key("make"), Some(3)).await, Err(Error::KeyReused));
    gateway.buckets().delete(bucket, new_key()).await.unwrap();
    assert_eq!(make(key("make"), Some(1)).await, Ok(1));
    assert!(matches!(make(new_key(), Some(3)).await, Err(Error::Invalid(_))));
    assert_eq!(make(new_key(), None).await, Ok(1));
    let buckets = gateway.buckets().list(BUCKET.tenant, "").await.unwrap().buckets;
    assert_eq!(Vec::from_iter(buckets.iter().map(|it| it.together)), [2, 1]);
}
