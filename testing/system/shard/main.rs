//! A catalog shard of real processes, alone.

#![allow(clippy::unwrap_used)]

/// Makes a test of each call of an async function, in a module that has the function's name.
macro_rules! cases {
    ($test:ident: $($name:ident($($argument:expr),*)),+) => {
        mod $test {
            use super::*;
            $(
                #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
                async fn $name() {
                    $test($($argument),*).await;
                }
            )+
        }
    };
}

mod access;
mod calls;
mod clocks;
mod creation;
mod damage;
mod errors;
mod harness;
mod health;
mod large_map;
mod ledger;
mod refill;
mod rejoin;
mod rollback;
mod scenes;
mod service;
mod snapshots;
mod witnesses;
