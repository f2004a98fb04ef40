//! Two honest ends, in any order of events.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| keelhaul_fuzz::honest(input));
