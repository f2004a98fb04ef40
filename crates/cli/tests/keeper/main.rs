//! The keeper, on real clusters.

mod collection;
mod founding;
mod harness;
mod repair;
mod report;
