//! Any protobuf message between nodes and clients.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| keelhaul_fuzz::messages::message(input));
