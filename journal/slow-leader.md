# A catalog leader that is slow hands over to a faster member

A catalog shard's leader compares its own commits with what each follower could do, and hands over
to one that would be three times as fast. Raft alone would keep a slow leader for ever, and no other
member can answer in its place.

**Status:** decided in the first version, for the etcd member. [The Raft shard](catalog-on-raft.md) kept the idea.
**Replaced** by [trials](leaders-on-trial.md).

## The problem

On [separate machines](separate-machines.md#which-slow-part-costs), a leader with a slow disk held
small operations for 7 s, and one with a slow link for 2.6 s.

## The rule

Raft replaces a leader that is silent, and not one that is slow. A leader whose commits take over
10 ms now asks both followers for their sync times and their round trip to each other, and hands
over if one would be three times as fast, four times in a row.

At first a member reported the median of five syncs. That missed a throttled disk, which we think
lets a few syncs through and then stalls. The mean of the five, leaving out the longest, caught it.

It is not always right. Once, all the clients reconnecting together made a healthy leader hand over,
and once the first try failed on the slow link, so that it took 5 s. A member yields at most once a
minute.

**Topic:** The catalog. Raft replaces only a leader that is silent.
