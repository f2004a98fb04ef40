//! A real gateway, real storage nodes and a catalog member in one process, driven through raw
//! streams so that the tests can send what no library would.
#![allow(clippy::unwrap_used)]

mod bad_input;
mod cache;
mod cluster;
mod fence;
mod growth;
mod live;
mod operations;
mod overload;
mod peer;
mod relay;
mod replica_faults;
mod resuming;
mod settings;
mod stalls;
mod trials;
