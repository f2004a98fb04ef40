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

**One failure of a later run was [a bug that is older than the archive](../bugs/unsecured-lease-hides-the-map.md).** In `o_110_a_source_that_can_confirm_no_write_is_copied`, two of three storage nodes and the root's
leader were killed a second after the cluster became healthy. The new leader was warm, yet a list failed for 30 s. In the next round one list was answered, and then the gateway
could not reach the root for two minutes.

The archive and the relays' spare connections have not been tried by anyone who did not write them, and no promise check has run with them.

**Topic:** Testing and measuring. Run every suite before a change of format lands, not after.
