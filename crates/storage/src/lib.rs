//! x
mod disk;
mod store;
