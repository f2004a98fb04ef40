//! Any HTTP, signed or not, to an S3 front.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| keelhaul_fuzz::s3::exchange(input));
