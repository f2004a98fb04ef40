//! One suite, run against both engines, and then what only a cluster can suffer.

#![allow(clippy::unwrap_used)]

/// Makes two tests of each case: one on the embedded engine, one on two real etcd shards.
macro_rules! on_both_engines {
    ($($case:ident),* $(,)?) => {
        mod embedded {
            $(#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
            async fn $case() {
                super::$case(crate::harness::World::embedded().await).await;
            })*
        }
        mod etcd {
            $(#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
            async fn $case() {
                super::$case(crate::harness::World::shared_etcd().await).await;
            })*
        }
    };
}

mod buckets;
mod cluster_map;
mod collection;
mod expiry;
mod failures;
mod harness;
mod lists;
mod moves;
mod multipart;
mod offers;
mod popular;
mod receipts;
mod uploads;
