//! Any response from a catalog member.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| keelhaul_catalog::fuzzing::response(input));
