//! The transport over real TLS sockets.

#![allow(clippy::unwrap_used, reason = "a test's helpers may panic as the test does")]

mod streams;
mod support;
