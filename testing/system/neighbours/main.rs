//! What a rude tenant or a stranger can do to everyone else, on real processes.

#![allow(clippy::unwrap_used)]

mod cores;
mod draining;
mod filling;
mod full;
mod memory;
mod parked;
mod peer;
mod rude;
mod slots;
mod strangers;
mod unread;
mod verbs;
