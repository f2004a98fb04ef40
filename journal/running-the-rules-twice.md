# The rules still run twice, and a get still has a task

A leader runs each command once on the gateway's link thread, to learn which keys it reads, and once more in order. We had meant to drop the first
run, and to serve small gets with no task. Profiles showed that neither is where the time goes, so neither was built.

**Status:** in force.

## The rules

These are from one profile with call stacks, of `small-put` on five busy cores, in which a put cost 660 us.

| In the catalog, us | |
|---|---|
| All of it | 182 |
| The first run | 9.4 |
| ... of which reading the keys, which has to be done anyway | 4.4 |
| The second run | 12 |
| Three members' writes to RocksDB, most of it the search of its skip list | 26 |
| The kernel | 40 |

So one run would save under 1% of a put. It would also move the reading of keys to the one thread that limits a shard, and a large store's reads cost
more than these. The rest of the catalog's time is for each *entry*, and not for each command.

What was done instead: an entry now has only the last write of each key. A put writes its record and its range's tally, and a shard has few ranges, so at full
load that should leave out up to half of the rows that each member inserts. **Its gain has not been timed.** Nor have those of four smaller changes, each of
whose places had about 1% of a profile or less: a read keeps no copy of its query, a member hashes only the keys that a batch shares, a seal has one timer
for its quorum, and a small put draws no other groups while its home is idle.

## The get

On an idle machine of 32 cores a small get costs the gateway 73 us. The same code takes 38 when [long slices](light-slices.md) keep it on about one thread. So half
of the cost comes from moving between cores, and a get with no task would move as much: it begins on the thread that reads the client, and ends on the
one that reads the catalog. We take that to be why a prototype gained so much, since it read every answer on one thread.

*A wrong guess* was that a few contended counters were to blame. We counted the samples that fall just after an atomic instruction. They are 13% of the
gateway's time, and no function has over 1%. The rest is spread over the request's own memory, the connection's, and the kernel's waking of threads, which is a sixth.

What is left to try is a gateway whose threads share nothing, each with lines of its own. That multiplies the lines and shrinks the batches, and
[an earlier trial](gateway-threads.md) had longer waits beside bulk.

**Topic:** Speed. The second run of the rules is under 1% of a put.
