//! Any list request and cursor.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| keelhaul_catalog::fuzzing::cursor(input));
