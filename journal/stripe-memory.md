# A stripe takes over the pages that its blocks arrived in

A gateway must hold a whole *stripe*, of 1 or 1.5 MiB, before it can compute parity. An upload takes
room for one from a fixed pool, and each block that arrives is then charged to that room, and no
longer to the stream's window of credit. If stalled clients hold most of the pool, other uploads do
not wait for them.

**Status:** decided in the second version, and still in force. It is part of [erasure
coding](erasure-coding.md), and [the design](../docs/design/coding.md) has the present rules.

## Why not grant the stripe as credit

We meant to grant a stripe's pages to the client as credit. That would have needed a second kind of
window, with its own way of taking credit back, and would have moved only one stripe in each round
trip.

Instead the window stays as it is, and a block's credit comes back as though the block had left for
storage. That took a dozen lines in the transport. A stalled stripe leaves no extra credit behind,
and a copy of an object inside the gateway is coded by the same code.

## When to wait for the pool

The rule that we had planned was to wait for room, and to end any stripe that stalls for 2 s. It
fails its own test. With a budget of 256 MiB the pool has 42 stripes, so 7,000 uploads that each
stop in the middle of one would keep an honest upload waiting for over five minutes. Ending stalled
stripes sooner only shortens that.

What matters is what the pool's holders are waiting for. If it is disks, waiting is right, and if it
is their clients, it is not. So a stripe is called *late* once it has been filling for 250 ms. When
late stripes held over half of the pool, everyone in the queue was stored as three copies instead.
The last section has a refinement of that.

With 7,000 uploads that each announced a stripe and stopped, a gateway with 256 MiB grew by 94 MiB.
43 stripes stalled, and the other uploads went on as copies. Another client's upload of 2 MiB took
442 ms once, and then 67 to 153 ms (one run, a debug build, on a busy machine).

The plan also ended a stripe early if its memory was wanted. But stripes take only spare memory, for
2 s at most, so nothing that a stream needs can wait for one, and we left that out.

## Bugs that a second reader found

Each has a test on real nodes that failed before it was mended.

- **A tenant with a memory limit could hold the whole pool.** An upload took its place in the pool
  and then waited, for up to 1 s, for pages within its tenant's limit. A tenant with a limit of
  16 MiB thus held all 42 places with a few stripes, and too few of those were late for anyone to
  stop waiting. The place is now given back first.
- **One tenant's stalled stripes turned everyone's uploads into copies,** which doubles their writes
  and survives one failure less than 6+3. We weighed having a late stripe give back its place, but
  then a few tenants could fill all spare memory with stalled stripes. Instead, only the tenant
  whose stripes are late gets copies. Each other tenant may meanwhile go beyond the pool, by up to a
  quarter of its size.

## Not done

When more uploads share a slow link than the pool has stripes, their stripes are late, and those
that wait get copies. Judging a stripe by its pace instead would code them all, but a few slow
clients could then keep a fast one waiting.

**Topic:** Storing bytes. Granting a stripe as credit would have needed a second kind of window.
