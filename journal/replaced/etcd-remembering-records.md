# A gateway remembered the last records that it had written

To [commit by compare-and-swap](etcd-compare-and-swap.md), a gateway had to know a name's present
record. It kept the last few records that it had written, and used one as its first guess
(`a7ebeac`), so that it did not lose a commit to its own earlier write.

**Status:** decided in the first version. **Replaced** by [rules that run in the
shard](../rules-in-the-shard.md), which need no guess. The set-up is that of [the work on huge
pages](../huge-pages-for-writes.md).

## The problem

One put in fifty lost its first commit, and one in twenty-five queued behind another put to the same
name, which is enough to set a p99. Both kinds had read a record that this same gateway then
replaced. With the change, lost commits fell from 6 or 7 a second to between 1 and 3. The effect on
the p99 was not measured apart.

## A mistake

At first a write that had queued used that guess too, and all the figures were taken so. Then, on an
overloaded machine, a fault test left 223 puts to popular names unfinished. We could not prove the
cause. But we saw that a gateway with writes waiting now committed back to back, so that another
gateway's read was always out of date. We had a queued write read first again.

## What it left

Gateways still raced with each other, and **that caused most of `farm-full`'s slow puts.** At 0.35
of that workload's rate, the p99 was 24 ms for writing three copies, 42 ms for one round trip to the
catalog, and 122 ms for a whole commit. At 0.45 of its rate, the last two were 140 and 566 ms.

A put to a popular name could take ten round trips in all. The write ahead of it in its gateway's
queue lost three times, and was then left in the catalog for another gateway to commit, as an
[*offer*](etcd-queued-writes.md). Then the put itself did the same. So whatever slowed a round trip
was multiplied.

We tried making offers sooner, going on with them for longer, and scaling the wait for them to the
round trip. With four gateways on a healthy disk, that gained nothing (22.4 ms against 20.2), and
the one comparison under overload was spoilt by the disk. The cause was [found
later](etcd-queued-writes.md#starvation-when-commits-are-slow).
