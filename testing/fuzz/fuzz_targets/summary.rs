//! Any summary of a segment on a storage node's disk.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| keelhaul_storage::fuzz_summary(input));
