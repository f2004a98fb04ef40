# Decoded blocks are checked by one checksum for each row

A *row* is the `k` blocks of data, one from each piece, from which a block of parity is computed. A
coded chunk keeps one CRC of each row's block checksums, against which a rebuilt block is verified.
Storage nodes also compute a sample of their parity afresh, to catch an encoder that is wrong.

**Status:** decided in the second version, and still in force. It is part of [erasure
coding](erasure-coding.md).

## The option that lost

The plan kept all `k` checksums of the data with each block of parity, and the checksum of every
piece in every piece's header. One CRC of the row's checksums does the same work, since a decoder
has the whole row and can compute that CRC again. These sums take 2 KiB for the largest chunk. They
fit in the request that completes a chunk, and need no change to how blocks are appended or listed.

## Checking the encoder

A row's sum does not catch wrong parity until that parity is needed. So each node recomputes a
sample of its own parity, and a piece that differs is treated as damaged.

At first that mended nothing. Repair copied the blocks that passed their checksums from the damaged
piece itself, as it does for copies, and called the result good. Our test only counted repairs. Once
it also read through the mended parity, it failed. Damaged parity is now always computed again.

**Topic:** Storing bytes. It does the work of a checksum for every block.
