//! The fuzz target for layouts and manifests.

use super::*;

/// Reads an offset and then a layout, and descends as if that were each of its own manifests.
pub fn layout(input: &[u8]) {
    let Some((offset, bytes)) = input.split_first_chunk() else { return };
    let offset = u64::from_le_bytes(*offset);
    let Ok(Ok(mut seeker)) = Layout::decode(bytes).map(Seeker::new) else { return };
    if let Some((start, chunk)) = seeker.peek(offset) {
        assert!(offset - start < chunk.size.into());
    }
    if let Some((start, extent)) = seeker.deepest_known(offset)
        && let Ok(leaf) = parse_manifest(bytes, &Extent { depth: u32::MAX, ..extent })
    {
        (seeker.leaf, seeker.leaf_start) = (leaf, start);
        seeker.peek(offset);
    }
}
