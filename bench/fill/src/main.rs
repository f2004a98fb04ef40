//! Takes the place of `keelhaul catalog --create`, and leaves the member with its shard's share of
//! any number of objects. It writes table files, which is far quicker than committing each object.
//!
//! Every member is filled on its own machine. The rows follow from the arguments alone, so members
//! that are given the same arguments agree. `docs/scale.md` says how to use it.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use anyhow::Context;
use clap::Parser;
use keelhaul_catalog::{BucketName, Sample};
use keelhaul_keeper::Roster;
use keelhaul_model::ShardId;
use keelhaul_model::cluster::ExpiryRule;
use keelhaul_model::note::{HISTORY_KEY, History};
use keelhaul_model::object::Metadata;
use keelhaul_node::{config, files, machine, process};
use keelhaul_shard::RocksStore;
use prost::Message;
use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::SmallRng;

/// About how many rows a thread holds at a time, in some 500 MB.
const ROWS_AT_ONCE: u64 = 2_000_000;

/// An object that has bytes has about this much more in its record that does not compress.
const PADDING: usize = 40;

/// Prepares a catalog member of a new cluster, with objects that `keelhaul bench` can read.
#[derive(Parser)]
struct Args {
    /// The member's config file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The cluster's roster.json, from `keelhaul generate`
    #[arg(long, value_name = "FILE")]
    roster: PathBuf,
    /// How many objects the whole catalog is to have. They are empty
    #[arg(long, value_name = "N")]
    objects: u64,
    /// The bucket that holds them, which belongs to the tenant `default`
    #[arg(long, value_name = "NAME", default_value = "filled")]
    bucket: String,
    /// The set of keys that they are, in a workload
    #[arg(long, value_name = "NAME", default_value = "archive")]
    keys: String,
    /// Give the bucket an expiry rule of 30 days, by which one object in N is due
    #[arg(long, value_name = "N")]
    due_one_in: Option<NonZeroU64>,
    /// Leave the usage for the keeper to count, as after an upgrade
    #[arg(long)]
    uncounted: bool,
}

fn main() -> anyhow::Result<()> {
    let (args, began) = (Args::parse(), Instant::now());
    process::raise_file_limit();
    let member: keelhaul_shard::Config = config::load(&args.config, &[])?;
    let roster: Roster = serde_json::from_str(&files::read(&args.roster)?).context("the roster")?;
    let mut map = keelhaul_keeper::first_map(&member.node.cluster_id, &roster)?;
    let bucket = BucketName { tenant: "default", name: &args.bucket };
    if args.due_one_in.is_some() {
        let (tenant, bucket, after_ms) =
            (bucket.tenant.into(), bucket.name.into(), 30 * 86_400_000);
        map.policy.expiry_rules.push(ExpiryRule { tenant, bucket, after_ms, ..Default::default() });
    }
    let sample = Sample::new(map, bucket).for_shard(member.shard);
    let sample = if args.uncounted { sample } else { sample.counted(args.objects) };
    let store = keelhaul_shard::create(&member)?;
    // In one file they would span all the others, which the member would then have to compact.
    sample.base_rows().into_iter().try_for_each(|row| store.load([row]))?;
    if member.shard == ShardId(0) {
        // A root that has a map gets witnesses only if its rows are from a program that kept no notes.
        let mut history = History::default();
        history.begin_reign(1, 0, true);
        history.inherited_write = 1;
        store.load([(HISTORY_KEY.into(), history.encode_to_vec().into())])?;
    }

    let (step, next) = (ROWS_AT_ONCE * roster.shards.len() as u64, AtomicU64::new(0));
    let work = || -> anyhow::Result<usize> {
        let starts = std::iter::repeat_with(|| next.fetch_add(step, Relaxed));
        let stretches = starts.map(|start| start..args.objects.min(start + step));
        let stretches = stretches.take_while(|numbers| !numbers.is_empty());
        stretches.map(|numbers| load(&store, &sample, &args, numbers)).sum()
    };
    let rows = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..machine::cores()).map(|_| scope.spawn(work)).collect();
        let join = |thread: std::thread::ScopedJoinHandle<'_, _>| {
            thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        };
        threads.into_iter().map(join).sum::<anyhow::Result<usize>>()
    })?;
    println!("{} has {rows} objects, after {:.0?}", member.node.name, began.elapsed());
    Ok(())
}

/// Adds the shard's share of these objects, as one file for each partition, and says how many that was.
fn load(
    store: &RocksStore,
    sample: &Sample,
    Args { keys, due_one_in, .. }: &Args,
    numbers: Range<u64>,
) -> anyhow::Result<usize> {
    let mut partitions = BTreeMap::<u8, Vec<_>>::new();
    for number in numbers {
        let name = format!("{keys}/{number:010}");
        if sample.owns(&name) {
            let mut random = SmallRng::seed_from_u64(number);
            let padding = Alphanumeric.sample_string(&mut random, PADDING);
            // The load generator wants every object to name the write that made it.
            let attributes = [("bench-write", "0-0"), ("padding", &padding)];
            let attributes = attributes.map(|(name, value)| (name.to_owned(), value.to_owned()));
            let metadata =
                Metadata { attributes: attributes.into_iter().collect(), ..Metadata::default() };
            let is_due = due_one_in.is_some_and(|spacing| number % spacing == 0);
            let (key, value) = sample.empty_object_row(&name, metadata, is_due, &mut random);
            partitions.entry(key[1]).or_default().push((key, value));
        }
    }
    let rows = partitions.values().map(Vec::len).sum();
    let mut index = Vec::from_iter(partitions.values().flat_map(|rows| sample.index_rows(rows)));
    index.sort_unstable();
    // A key ends with a name. Files that each have one stamp and one partition do not overlap.
    let head = |key: &[u8]| key.len() - keys.len() - "/0000000000\0".len();
    let mut runs = index.chunk_by(|(a, _), (b, _)| b.starts_with(&a[..head(a)]));
    runs.try_for_each(|rows| store.load(rows.iter().cloned()))?;
    partitions.into_values().try_for_each(|rows| store.load(rows))?;
    Ok(rows)
}
