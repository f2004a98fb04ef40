//! Mirrors, their links and both sites' nodes fail under load.
//!
//! Each version of a name has a size of its own. So the buckets' feeds are complete histories, and that
//! of a copy must be what is left of the source's when some changes are struck out.

use std::collections::BTreeMap;
use std::time::Duration;

use keelhaul_client::{ChangeKind, Client, ErrorKind, Metadata, PutOptions, WatchFrom};
use keelhaul_lab::{Cluster, KIB, eventually};
use rand::prelude::*;
use rustix::process::Signal;
use tokio::task::JoinSet;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::link::{Link, State};
use crate::sites::{BUCKET, Running, Site, body, mirror};

const NAMES: usize = 16;

/// Two mirrors race for one bucket, and two share another, which keeps old versions.
const MIRRORS: [(&str, &str); 4] =
    [(BUCKET, ""), (BUCKET, ""), ("kept", "--part 1/2"), ("kept", "--part 2/2")];

/// For each name, the size of each put, and `None` for each delete.
type History = BTreeMap<String, Vec<Option<u64>>>;

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn under_faults_a_copy_shows_only_the_sources_versions_in_order_and_ends_equal() {
    let setting = |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let (seed, rounds) = (setting("MIRROR_SEED", 1), setting("MIRROR_ROUNDS", 6));
    let [east, west] = Site::several([|| Cluster::builder().gateways(2).start(); 2]);
    west.run("mb kh://kept --feed");
    west.run("bucket set kh://kept --keep-old forever");
    let links = [Link::to(&east).await, Link::to(&west).await];
    let start = |index: usize| {
        let (bucket, part) = MIRRORS[index];
        let options = format!("--delete --connections 2 --timeout 3s {part}");
        Running::start(mirror(&links[0].config, &links[1].config, bucket, &options))
    };

    let (stop, mut load) = (CancellationToken::new(), JoinSet::new());
    for number in 0..NAMES {
        load.spawn(write(east.client.clone(), number, seed, stop.clone()));
    }
    load.spawn(read(west.client.clone(), stop.clone()));
    let (mut mirrors, mut random) = ([0, 1, 2, 3].map(start), StdRng::seed_from_u64(seed));
    for round in 0..rounds as usize {
        sleep(Duration::from_millis(1500)).await;
        let cluster = &[&east, &west][round % 2].cluster;
        let node = cluster
            .names(["gateway", "catalog", "storage"][round % 3])
            .choose(&mut random)
            .unwrap()
            .clone();
        let (sleeper, is_paused) = (round % MIRRORS.len(), random.random());
        let link = links.choose(&mut random).unwrap();
        mirrors[sleeper].signal(Signal::STOP);
        if is_paused {
            cluster.pause(&node)
        } else {
            cluster.kill(&node)
        }
        sleep(Duration::from_millis(random.random_range(300..1200))).await;
        link.set(*[State::Cut, State::HeldAfter(0)].choose(&mut random).unwrap());
        sleep(Duration::from_millis(random.random_range(100..800))).await;
        let victim = (sleeper + random.random_range(1..MIRRORS.len())) % MIRRORS.len();
        mirrors[victim] = start(victim);
        link.set(State::Up);
        sleep(Duration::from_millis(random.random_range(300..1200))).await;
        if is_paused {
            cluster.resume(&node)
        } else {
            cluster.start_node(&node)
        }
        mirrors[sleeper].signal(Signal::CONT);
    }
    stop.cancel();
    load.join_all().await;

    let (wanted, original) = (east.contents(BUCKET).await, history(&east.client, BUCKET).await);
    let ended_ms = keelhaul_model::now_ms();
    for bucket in [BUCKET, "kept"] {
        let has_caught_up = async || {
            let reports = west.reports(bucket).await;
            let parts = if bucket == BUCKET { 1 } else { 2 };
            reports.iter().filter(|it| it.complete_ms > Some(ended_ms)).count() == parts
        };
        eventually("the mirrors say that they have caught up", has_caught_up).await;
        assert_eq!(west.contents(bucket).await, wanted, "{bucket}");
        let copy = history(&west.client, bucket).await;
        let [made, copied] = [&original, &copy].map(|it| it.values().flatten().count());
        println!("{bucket}: {copied} changes, of {made}");
        assert_eq!(first_stray(&original, &copy), None, "{bucket}");
        assert!(copy.values().flatten().any(Option::is_none), "no delete was copied");
    }
}

fn metadata(size: usize) -> Metadata {
    Metadata { content_type: format!("size/{size}"), ..Metadata::default() }
}

/// Each name is left alone after a while, so that no later change hides a mistake.
async fn write(client: Client, number: usize, seed: u64, stop: CancellationToken) {
    let mut random = StdRng::seed_from_u64(seed << 8 | number as u64);
    for turn in (0..).take_while(|_| !stop.is_cancelled()) {
        let name = format!("{number}/{}", turn / (2 + 2 * number));
        let size = turn + if random.random_ratio(1, 10) { 400 * KIB } else { 0 };
        let options = PutOptions { metadata: metadata(size), ..PutOptions::default() };
        // The feed says which writes took effect.
        _ = match random.random_ratio(1, 3) {
            true => client.delete(BUCKET, &name, Default::default()).await.map(drop),
            false => client.put(BUCKET, &name, body(size), options).await.map(drop),
        };
        sleep(Duration::from_millis(random.random_range(0..200))).await;
    }
}

/// Reads what arrives, which must be whole and have its own metadata.
async fn read(client: Client, stop: CancellationToken) {
    let mut watch = client.watch(BUCKET, "", WatchFrom::Start).await.unwrap();
    while let Some(change) = stop.run_until_cancelled(watch.next()).await {
        let download = match client.get(BUCKET, &change.unwrap().name, Default::default()).await {
            Err(error) if error.kind() == ErrorKind::NotFound => continue,
            found => found.unwrap(),
        };
        let size = download.info().size as usize;
        assert_eq!(download.info().metadata, Some(metadata(size)));
        assert!(download.bytes().await.unwrap() == body(size));
    }
}

async fn history(client: &Client, bucket: &str) -> History {
    let (mut history, mut from) = (History::new(), WatchFrom::Start);
    loop {
        let page = client.changes(bucket, "", &from, Duration::ZERO).await.unwrap();
        for change in page.changes {
            let size = (change.kind() == ChangeKind::Put).then_some(change.size);
            history.entry(change.name).or_default().push(size);
        }
        if !page.more {
            return history;
        }
        from = WatchFrom::Cursor(page.cursor);
    }
}

/// Describes a name whose copy has had a state that the original had not, or not in that order.
fn first_stray(original: &History, copy: &History) -> Option<String> {
    copy.iter().find_map(|(name, states)| {
        let had = original.get(name).map_or(&[][..], Vec::as_slice);
        // A version that is written again is still the same one.
        let (mut rest, mut shown) = (had.iter(), states.chunk_by(PartialEq::eq));
        let is_sound = shown.all(|same| rest.any(|it| *it == same[0]));
        (!is_sound).then(|| format!("{name} had {had:?}, and its copy {states:?}"))
    })
}

#[test]
fn the_checker_finds_a_step_back_a_revival_an_invention_and_an_unasked_delete() {
    let of = |states: &[u64]| {
        History::from([("a".into(), states.iter().map(|&it| (it > 0).then_some(it)).collect())])
    };
    let original = of(&[1, 2, 0, 3]);
    assert_eq!(first_stray(&original, &of(&[1, 1, 0, 3])), None);
    for wrong in [&[2, 1][..], &[2, 0, 2], &[4], &[3, 0]] {
        assert!(first_stray(&original, &of(wrong)).is_some(), "{wrong:?}");
    }
}
