//! What the fuzz targets do, unless it needs a crate's private parts. `make fuzz` runs them all.

#[path = "../../crates/wire/tests/machine/harness/mod.rs"]
mod harness;
pub mod messages;
pub mod requests;
pub mod s3;
mod server;

use harness::script;

/// The first byte says how the rest are cut.
pub fn decoder(input: &[u8]) {
    if let Some((&piece, bytes)) = input.split_first() {
        script::decode_anything(bytes, piece.into());
    }
}

pub fn honest(input: &[u8]) {
    script::run_honest(input);
}

pub fn hostile(input: &[u8]) {
    script::run_hostile(input);
}
