//! The state machine, with forged frames among the real ones.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| keelhaul_fuzz::hostile(input));
