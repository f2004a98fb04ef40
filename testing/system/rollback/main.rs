//! Shards on old or lost disks. Each has every confirmed write or serves nobody, until its latest
//! folders are back or `keelhaul recover` has run (P1.h).

#![allow(clippy::unwrap_used)]

#[path = "../keeper/as_keeper.rs"]
mod as_keeper;
mod by_hand;
mod copies;
mod generations;
mod islands;
mod machines;
mod moves;
mod neighbours;
mod notes;
mod overrides;
mod scene;
mod unfinished;
