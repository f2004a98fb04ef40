//! Checks on the checks: that the checker catches planted defects, that every case in
//! `docs/spec/guarantees.md` has a test, and the cases that only a whole cluster can show.

#![allow(clippy::unwrap_used)]

mod cases;
mod clocks;
mod coverage;
// A release build has no defects to plant.
#[cfg(debug_assertions)]
mod defects;
mod parts;
mod trial;
