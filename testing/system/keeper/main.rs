//! The keeper, on real clusters.

#![allow(clippy::unwrap_used)]

mod as_keeper;
mod balance;
mod btrfs;
mod changes;
mod collection;
mod crew;
mod domains;
mod founding;
mod late_commits;
mod losses;
mod lost_uploads;
mod mistakes;
mod moved_root;
mod placement;
mod progress;
mod readiness;
mod repair;
mod report;
mod restarts;
mod scrubs;
mod sweep;
