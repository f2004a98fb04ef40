//! Random walks, far longer and wider than the model check can afford, through the real encoder
//! and decoder.

use proptest::collection::vec;
use proptest::prelude::*;

use crate::harness::script::{decode_anything, run_honest, run_hostile};

/// A frame of a likely type and a likely length, since random bytes never get past the header.
fn plausible_frame() -> impl Strategy<Value = Vec<u8>> {
    let kind = prop_oneof![0x01..=0x07u8, 0x10..=0x15u8, 0x20..=0x23u8, any::<u8>()];
    let length = prop::sample::select(vec![0, 4, 8, 12, 16, 300]);
    let payload = length.prop_flat_map(|length| vec(0..80u8, length));
    (kind, any::<u8>(), 0..2u32, payload).prop_map(|(kind, flags, stream, payload)| {
        let length = (payload.len() as u16).to_be_bytes();
        [&[kind, flags][..], &length, &stream.to_be_bytes(), &payload].concat()
    })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn p5_c_honest_peers_never_overrun_leak_or_deadlock(script in vec(any::<u8>(), 0..3000)) {
        run_honest(&script);
    }

    #[test]
    fn p5_i_forged_frames_never_get_a_block_in_without_a_page(script in vec(any::<u8>(), 0..1000)) {
        run_hostile(&script);
    }

    #[test]
    fn t_5_bytes_decode_alike_however_they_are_cut(
        frames in vec(plausible_frame(), 0..6),
        noise in vec(any::<u8>(), 0..20),
        piece in 1..40usize,
    ) {
        decode_anything(&[frames.concat(), noise].concat(), piece);
    }
}
