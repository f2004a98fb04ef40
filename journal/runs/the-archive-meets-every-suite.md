# The archive meets every suite

The first `.ci/run` that had the catalog's archive, on `f3ab36a6`, failed 12 tests. Each change had passed the tests of its own area.
Three of the causes were in the product, and two of those lay where the archive meets an older feature.

| What failed | The cause | The mend |
|---|---|---|
| A restore into a new cluster | Shards that held only the archive's own records did not count as empty | Those records are not counted. |
| Deletes on disks with no free block | Notes now go ever further into their files. The room there was zeros, which a copy of the folder leaves as holes. | The room has other bytes. A save that still finds none writes the notes alone, at the start of the other file. |
| `keelhaul presign --pin` | It took a prefix's options, and ignored them | They are refused. |
| Two tests of stalled uploads | They relied on a resting upload losing its lease, which it no longer does | A planted defect has the gateway forget to renew. Nobody else has read this change. |
| A test of expiry | A hundred futures overflowed its stack | They are on the heap. |
| The list of mutants, and the reference config | Each had fallen behind the source | Both match it again. |

The archive and the relays' spare connections have not been tried by anyone who did not write them, and no promise check has run with them.

**Topic:** Testing and measuring. Run every suite before a change of format lands, not after.
