//! The sockets and runtimes of a Keelhaul process: real, or a simulator's.
//!
//! Code that the [simulator](simulated) runs takes its sockets from [`net`], and its runtimes from
//! [`runtime`]. It uses clocks, random numbers, threads and locks as any program does, because the
//! simulator replaces those beneath the standard library. Storage nodes and catalog members are
//! handed their disks when they start.

#[cfg_attr(not(target_os = "linux"), path = "kernel_elsewhere.rs")]
mod kernel;
pub mod net;
pub mod runtime;
pub mod scheduling;
pub mod simulated;
