//! Any layout or manifest.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| keelhaul_chunks::fuzz_layout(input));
