//! Erasure coding, on real clusters. `faults/coded.rs` and `testing/audit/defects.rs` have more.

#![allow(clippy::unwrap_used)]

mod bursts;
mod losses;
mod raw;
mod tenants;
mod upkeep;
mod zones;

use keelhaul_client::{GetOptions, PutOptions};
use keelhaul_lab::harness::{BUCKET, Harness};
use keelhaul_lab::{Builder, Cluster, KIB, random_bytes};

const BLOCK: usize = 16 * KIB;
const CELL: usize = 256 * KIB;

fn nodes(count: usize) -> Builder {
    Cluster::builder().storage(count)
}

fn storage(number: usize) -> String {
    format!("storage-{number}")
}

/// Saves an object of each size, under a name that says which.
fn save(cluster: &Harness, prefix: &str, sizes: impl IntoIterator<Item = usize>) {
    for size in sizes {
        let name = format!("{prefix}/{size}");
        let put = cluster.client.put(
            BUCKET,
            &name,
            random_bytes(size as u64, size),
            PutOptions::default(),
        );
        cluster.runtime.block_on(put).unwrap_or_else(|error| panic!("put {name}: {error}"));
        cluster.record(&name, size as u64, size);
    }
}

/// Reads ranges of an object that [`save`] made, across the edges of its cells.
fn verify_ranges(cluster: &Harness, prefix: &str, size: usize) {
    let (name, whole) = (format!("{prefix}/{size}"), random_bytes(size as u64, size));
    let last_cell = (size % (4 * CELL)).div_ceil(4 * BLOCK) * BLOCK;
    let edges = [CELL, 4 * CELL, 6 * CELL, size - size % (4 * CELL) + last_cell, size - 1];
    for edge in edges.into_iter().filter(|edge| (1..size).contains(edge)) {
        for range in [edge - 1..edge + 1, edge.saturating_sub(40 * KIB)..size.min(edge + CELL)] {
            let options = GetOptions {
                range: Some((range.start as u64..range.end as u64).into()),
                ..GetOptions::default()
            };
            let read = async { cluster.client.get(BUCKET, &name, options).await?.bytes().await };
            let bytes = cluster.runtime.block_on(read).unwrap();
            assert!(bytes == whole[range.clone()], "{name} came back wrong in {range:?}");
        }
    }
}
