//! Lists, against a plain sorted set.

use std::collections::BTreeSet;

use futures::future::join_all;
use keelhaul_catalog::Error;
use keelhaul_model::object::List;
use rand::prelude::*;

use crate::harness::{BUCKET, Gateway, World, new_key};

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
