//! Any catalog record or key.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| keelhaul_catalog::fuzzing::record(input));
