//! The keeper, on real clusters.

#![allow(clippy::unwrap_used)]

mod changes;
mod collection;
mod domains;
// mod eras;
mod founding;
mod late_commits;
mod losses;
// mod marks;
// mod mistakes;
// mod overrides;
mod repair;
mod report;
