//! The keeper, on real clusters.

mod collection;
mod harness;
mod repair;
mod report;
