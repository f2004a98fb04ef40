//! Two real clusters, and what copies between them.

#![allow(clippy::unwrap_used)]

mod absence;
mod accounting;
mod commands;
mod copying;
mod faults;
mod guides;
mod link;
mod losses;
mod outages;
mod places;
mod rivals;
mod role;
mod sites;
mod snapshots;
