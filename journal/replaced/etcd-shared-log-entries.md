# Commits that raced for one name shared an entry of etcd's log

An etcd member joined many gateways' batches into one entry of its log, but began a new entry
whenever two of them touched the same key. We had it put such rivals in one entry, and judge them in
order. Otherwise every commit queued behind those that raced for popular names.

**Status:** decided in the first version. **Replaced** by [rules that run in the
shard](../rules-in-the-shard.md), which removed the race.

## The problem

[*Offers*](etcd-queued-writes.md), by which one gateway commits the writes of all that race for a
name, had been tried with forty gateways in one process. With forty real ones on [separate
machines](../separate-machines.md), puts collapsed if some names were far more popular than others, and
not if all were equally so. With popular names, most batches may hold a key that the open entry has
already written.

## The change

Letting rivals share an entry took 2,400 puts a second, on two overloaded machines, from 80%
delivered and a p50 of 717 ms to 97% and 223 ms. That first implementation nested each rival's
transaction in the failure branch of the one before. Members then came to judge an entry's commits
in order, which was simpler.

As first written (`0f1c900`) that could lose a row. One entry might now remove a key and put it
back, which etcd's own transactions forbid. A compaction at just that revision then kept the removal
and dropped the row, on every member. [The audit](../runs/audits.md) found it by reading, and
an entry now writes each key once.

Each gateway with an offer was given a time in which to commit them all, its *turn*, before the next
one tried. That was a fixed 40 ms, which is less than it takes on a slow network, so we made it six
times the length of that gateway's own commits. These are single runs at the farm's 7,200 puts a
second:

| Variant | Puts delivered |
|---|---|
| Nested rivals, and turns of six commits | 48% |
| Rivals judged in order, with [the cheaper member](etcd-batch-protocol.md), and turns of 40 ms | 76% |
| The same, with turns of six commits | 84% |
| The same, with all names equally popular | 100% |

The gain from the turns is within what runs differ by, and on the two machines they gained nothing.
[More came later](etcd-queued-writes.md#a-busy-shard). A put to a popular name still took a commit,
a wait, a scan, reads and a second commit. Sending each name's writes to one gateway, which we had
rejected before, now looked better.
