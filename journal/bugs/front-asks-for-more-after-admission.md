# The front asked for memory after a write, and one key could hold every connection

**Who found it, and how it showed.** A reading of each place where the front takes memory, a slot or a permit. A multi-delete could delete its objects and then get `SlowDown`.
Lists that nobody read kept all later long lists out for good. One URL could hold all of `max_clients`.

| What a request takes | Before | Now |
|---|---|---|
| A connection's place | For good, without limit | A URL may hold 15 for each that is free, and one of several keys 31. It is refused before it does anything |
| A document | Its length, before any effect | Six times that, up to 4 MiB, which covers its parsed form and its answer |
| A write's long answer | Asked for after the write | Paid for with its document |
| A read's long answer | Held until it was read | Its client is cut off if it is late while others lack memory |
| The saved parts, for a completion or a list | Not charged | Charged as a list is |
| A turn to gather a list | Its holders wait only for the cluster | The same |
| A form | Set aside before any effect | The same |
| Pages and streams | Stalled transfers give pages up, and more connections are opened | The same |
| A queue for hashing | Done without, if there is no room | The same |
| A name's turn to commit | Its holder waits only for the cluster | The same |
| A report of a refusal | Each of 256 ends within 20 s | The same. With the root down, refusals are slow, so that none is lost |

**What is left.** A long list can still get `SlowDown` once it has been gathered. A few keys or URLs together can hold every place. A proxy's connection counts against whoever used it first.

**Cost.** A front whose only user is one URL serves 15/16 of `max_clients`. A completion of over 256 parts reads them in one more page.

**Tests.** The three of `testing/interop/test_crowding.py` that are about a URL or key, a multi-delete, and lists that nobody reads. None measures a completion's memory.

**Topic:** In gateways and the S3 front.
