# A copy chooses an alias for its version as it begins

The S3 front draws a number of 62 bits for each copy. The catalog stores it with the new version, which answers to it as to its id. The early answer of a
long copy can so have its version id, for every client.

**Status:** in use, but aliases are now [dated, and checked by the commit](dated-aliases.md). It replaces [the answers that depended on the client](bugs/early-answer-to-a-copy-misleads.md).

## The problem

A copy of over 10 s is answered early, or its client gives up. The id can only be in a header, and a version's number is given at its commit. boto3 and Java got interim answers, by
their `User-Agent`. Other SDKs of AWS's got an error, so that their retry would fetch the id. All the rest got no id.

## The options

| | For | Against |
|---|---|---|
| Reserve a number | No new kind of id | Numbers rise in the order of commits, so puts must wait for the copy, or it must fail |
| The front keeps the alias in the tag, and lists to find it | No change to the catalog | Copies and undos inherit tags. A read by id would take the right to list |
| An index row for each alias | One more read, however many versions there are | Removal, expiry, restores and salvage must each keep that row true |
| **The catalog's client searches the name's versions** | Nothing is derived, so nothing can be stale | One read for each 64 newer versions |

Nothing was timed. The latest and the newest kept version are found by the first read, as for a number. If copies of names with many thousands of versions come to be read by id, add the row.

Only long copies need an alias, but a stall can make any copy long after its request has left. So each has one, at 11 bytes in its record.

All attempts at one call derive the same alias from their key, since the early answer of one may be followed by the result of another. If the two still differ, as with a result from
before the upgrade, the body is an error. If the front cannot read the bucket's settings in time, it sends the id though the bucket may keep no versions. It then selects the copy while that is current.
A front that has never read those settings can only guess, stay silent, or end a saved copy with an error when it has guessed wrong. The last two would fail `test_a_long_copy_outlasts_its_clients_patience_and_ends_with_its_outcome`, whose front knows
neither of its buckets and whose client does not retry. So the guess stays, [as a known issue](../testing/known-bugs/guarantees/long-copy-gives-an-id-in-a-plain-bucket.py).

**Tests.** The long copy in `testing/interop/test_passing_time.py`, and the last in `test_reads.py`.

**Topic:** Clients and the S3 front. A long copy's answer must leave before its version has a number.
