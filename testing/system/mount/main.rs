//! `keelhaul mount` and `keelhaul run`, through the kernel. Each test has a mount namespace of its own.

#![allow(clippy::unwrap_used)]

mod guides;
mod jobs;
mod names;
mod outages;
mod processes;
mod reading;
mod scene;
mod spoiling;
mod tools;
mod uploads;
mod writing;
