//! Any TLS record after the handshake, from a stranger or from a peer that has the keys.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| keelhaul_mux::tls::fuzz_records(input));
