//! Any bytes, cut anywhere.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| keelhaul_fuzz::decoder(input));
