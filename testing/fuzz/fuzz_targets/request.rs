//! Any request, to a whole server.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| keelhaul_fuzz::requests::request(input));
