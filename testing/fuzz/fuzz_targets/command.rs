//! Commands, as a catalog shard runs them.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| keelhaul_catalog::fuzzing::command(input));
