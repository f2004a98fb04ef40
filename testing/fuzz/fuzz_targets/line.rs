//! Any bytes on a line between servers.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| keelhaul_mux::fuzz_line(input));
