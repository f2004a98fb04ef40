//! The format against `docs/spec/vectors/coding.json`, which `scripts/coding-vectors` makes with ISA-L.

#![allow(clippy::unwrap_used)]

use keelhaul_coding::{CodedChunk, encode, row_sum};
use keelhaul_model::BLOCK_SIZE;
use keelhaul_model::checksum::crc32c;
use keelhaul_model::chunk::{Chunk, Scheme};
use serde_json::{Value, json};

#[test]
fn pieces_and_row_sums_are_those_of_isa_l() {
    let vectors: Value =
        serde_json::from_str(include_str!("../../../docs/spec/vectors/coding.json")).unwrap();
    let salt = u64::from_str_radix(vectors["salt"].as_str().unwrap(), 16).unwrap();
    let origin = vectors["origin"].as_u64().unwrap();
    let chunks = vectors["chunks"].as_array().unwrap();
    assert_eq!(chunks.len(), 21);
    for vector in chunks {
        let schemes = [Scheme::Rs4Plus2, Scheme::Rs6Plus3, Scheme::Rs5Plus4];
        let scheme = schemes.into_iter().find(|it| vector["scheme"] == it.to_string()).unwrap();
        let size = vector["size"].as_u64().unwrap() as u32;
        let chunk = Chunk { size, salt, origin, scheme: scheme.into(), ..Chunk::default() };
        assert_eq!(describe(CodedChunk::new(chunk).unwrap()), *vector);
    }
}

fn describe(coded: CodedChunk) -> Value {
    let (geometry, scheme) = (coded.geometry(), coded.geometry().scheme);
    let body: Vec<_> = (0..u64::from(geometry.size)).map(|n| (n * n / 251 + n + 1) as u8).collect();
    let mut rows = vec![vec![&[][..]; scheme.data()]; geometry.rows() as usize];
    for (block, number) in body.chunks(BLOCK_SIZE).zip(0..) {
        let place = geometry.locate(number);
        rows[place.row as usize][place.index] = block;
    }

    let (mut pieces, mut sums) = (vec![Vec::new(); scheme.pieces()], Vec::new());
    for (data, row) in rows.iter().zip(0..) {
        let mut parity = vec![vec![0xa5; geometry.block_length(0, row)]; scheme.parity()];
        encode(scheme, data, &mut parity.iter_mut().map(Vec::as_mut_slice).collect::<Vec<_>>());
        let blocks = data.iter().copied().chain(parity.iter().map(Vec::as_slice));
        pieces.iter_mut().zip(blocks).for_each(|(piece, block)| piece.extend(block));
        let present = data.iter().enumerate().filter(|(_, block)| !block.is_empty());
        sums.push(row_sum(present.map(|(index, it)| coded.binding(index, row).checksum(it))));
    }
    let hex = |number: u32| format!("{number:08x}");
    json!({
        "scheme": scheme.to_string(),
        "size": geometry.size,
        "piece_sizes": (0..scheme.pieces()).map(|it| geometry.piece_size(it)).collect::<Vec<_>>(),
        "piece_crc32c": pieces.iter().map(|piece| hex(crc32c(piece))).collect::<Vec<_>>(),
        "first_row_sum": hex(sums[0]),
        "last_row_sum": hex(sums[sums.len() - 1]),
    })
}
