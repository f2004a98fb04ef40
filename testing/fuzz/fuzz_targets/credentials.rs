//! Any token or certificate.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| keelhaul_fuzz::messages::credentials(input));
