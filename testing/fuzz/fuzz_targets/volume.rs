//! Any volume of the catalog's archive, and any name that its file may have.

#![no_main]

use keelhaul_model::note::Volume;
use keelhaul_model::note::archive::Frames;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut frames = Frames::default();
    let in_pieces = Vec::from_iter(input.chunks(7).flat_map(|piece| frames.feed(piece)));
    assert_eq!(in_pieces, Frames::default().feed(input));
    Volume::named(&String::from_utf8_lossy(input));
});
