//! What a rude tenant or a stranger can do to everyone else, on real processes.

#![allow(clippy::unwrap_used)]

mod memory;
mod parked;
mod rude;
mod slots;
mod strangers;
