//! Starts real Keelhaul clusters for end-to-end tests, and breaks them.
//!
//! Everything goes through the `keelhaul` binary, as it would in a script. Calls block, and panic
//! if they fail. A [`Cluster`] needs no privilege, and its nodes can be killed, paused and wiped.
//! A [`Lab`] needs root, and adds faults of power, disks, links and clocks. [`farm`] and [`harness`]
//! add a client to a cluster.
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
mod crashes;
mod data;
pub mod farm;
pub mod faults;
pub mod folders;
mod front;
pub mod harness;
mod job;
mod lab;
mod programs;
mod relay;
mod wait;

pub use builder::Builder;
pub use cluster::{Cluster, NodeStatus, http_get};
pub use crashes::{first_panic, gave_up, was_killed};
pub use data::{KIB, MIB, damage_every, files_under, random_bytes};
pub use front::Front;
pub use job::{Job, StartJob};
pub use lab::{CLIENTS, Disk, Image, Lab, Loss, Network, isolated, skew_node, skew_program};
pub use programs::{checker, keelhaul};
pub use relay::SlowLink;
pub use wait::{TIMEOUT, eventually, eventually_some, eventually_within, one_minute, wait_until};
