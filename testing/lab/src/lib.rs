//! Starts real Keelhaul clusters for end-to-end tests, and breaks them.
//!
//! Everything goes through the `keelhaul` binary, as it would in a script. Calls block, and panic
//! if they fail. A [`Cluster`] needs no privilege, and its nodes can be killed, paused and wiped.
//! A [`Lab`] needs root, and adds faults of power, disks, links and clocks.
//!
//! ```no_run
//! let cluster = keelhaul_lab::Cluster::builder().storage(3).set("keeper.grace=2s").start();
//! cluster.run(&["mb", "kh://media"]);
//! cluster.wipe("storage-1");
//! cluster.start_node("storage-1");
//! cluster.wait_healthy();
//! ```

mod builder;
mod cluster;
pub mod faults;
mod lab;
mod permit;
mod programs;

use std::time::{Duration, Instant};

pub use builder::Builder;
pub use cluster::{Cluster, NodeStatus, http_get};
pub use lab::{CLIENTS, Disk, Image, Lab, Loss, Network, skew_program};
pub use programs::{checker, keelhaul};

/// Long enough for a busy machine. It bounds a hang; it is not a speed target.
pub const TIMEOUT: Duration = Duration::from_secs(120);

/// Polls `condition` until it holds, and panics if it has not within [`TIMEOUT`].
#[track_caller]
pub fn wait_until(what: &str, condition: impl FnMut() -> bool) {
    assert!(comes_true(condition), "gave up waiting until {what}");
}

fn comes_true(mut condition: impl FnMut() -> bool) -> bool {
    let deadline = Instant::now() + TIMEOUT;
    let mut pause = Duration::from_millis(10);
    while !condition() {
        if Instant::now() > deadline {
            return false;
        }
        std::thread::sleep(pause);
        pause = (pause * 2).min(Duration::from_millis(250));
    }
    true
}
