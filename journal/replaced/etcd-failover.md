# A request to etcd was given up when the leader changed

A gateway set no deadline on an attempt at a shard. After 100 ms without an answer it only asked the
members who led, and it gave the request up when Raft's term, the count of elections, had changed.

**Status:** decided in the first version. It describes the client of etcd, which [our own Raft
shard](../catalog-on-raft.md) has **replaced**.

## Why

A fixed deadline is either too long for a leader that is paused, or too short for a slow disk, where
sending again only adds load.

These are the longest waits at 1,000 puts a second. No put failed.

| Fault | Longest wait |
|---|---|
| The leader is paused (six trials) | 0.62 to 0.94 s |
| The leader is killed | 0.48 and 0.66 s |
| A follower is paused | 10 to 99 ms, which is the machine's noise |
