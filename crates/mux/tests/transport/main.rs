//! The transport over real TLS sockets.

#![allow(clippy::unwrap_used, reason = "a test's helpers may panic as the test does")]

mod attacks;
mod budget;
mod chaos;
mod credit;
mod handshake;
mod isolation;
mod lines;
mod raw;
mod scale;
mod streams;
mod support;
mod tenants;
mod tls;
mod trace;
mod workload;
