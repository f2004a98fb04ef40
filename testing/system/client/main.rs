//! The client library and the client commands, against real clusters.

#![allow(clippy::unwrap_used)]

mod bad_input;
mod bursts;
mod command_transfers;
mod commands;
mod doubt;
mod drives;
mod exec;
mod feeds;
mod flags;
mod following;
mod guards;
mod guesses;
mod guides;
mod left_out;
mod links;
mod live_commands;
mod memory;
mod multipart;
mod numbers;
mod operations;
mod pace;
mod parts;
mod patience;
mod places;
mod ranges;
mod recovery;
mod relays;
mod resting_uploads;
mod resuming;
mod s3_front;
mod shell;
mod slot_waits;
mod store;
mod sync;
mod timeout;
mod transfers;
mod typed;
mod undo;
mod versions;
mod waiting;
