//! The client library and the client commands, against real clusters.

#![allow(clippy::unwrap_used)]

mod bad_input;
mod commands;
mod memory;
mod multipart;
mod operations;
mod recovery;
mod support;
