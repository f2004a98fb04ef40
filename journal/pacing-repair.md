# A storage node paces its own repairs, and gives way to clients

A node that fetches missing chunks does so in small steps. Repair gets whatever the clients' traffic
on that node leaves of the setting `repair_rate`, and at least a quarter of it. So on a busy
cluster, data has only two copies for up to four times as long; a chunk that is down to one copy
gives way to nobody.

**Status:** decided in the first version, and still in force beside [pacing by idle time](idle-time-repair.md). The figures are from when the catalog
was etcd.

## The problem

We aimed for small operations to take at most 1.5 times as long after a fault as before it. These
runs are of `python3 -m bench.compare endure -- --scale 0.3` on [an 8-core VM](direct-writes.md),
with repair made to start after 2 s. No run had an error, and every kind of operation was delivered
to 99.9% or more.

| Fault | Longest wait of a small operation, ms | Put p99 before the fault, ms | Put p99 from 5 s after it, ms |
|---|---|---|---|
| gateway killed | 70, 41 | 38, 27 | 31, 14 |
| gateway paused | 1,163, 1,028 | 119, 17 | 34, 22 |
| one disk held to a tenth of its share | 55, 88 | 25, 59 | 26, 19 |
| storage node killed | 991, 138, 189 | 287, 35, 25 | 340, 72, 71 |
| storage node paused | 172, 215, 197 | 29, 36, 60 | 110, 114, 107 |

**The last two missed the aim.** The fault itself costs little: in the five seconds after a pause,
the p99 was no higher than before. It was repair that doubled or tripled it. Its limit was 100 MB/s
for each of five nodes, on a machine that had little to spare at 380 MB/s in all. With `repair_rate`
scaled down as the load was, the fault took the p99 only from 44 to 58 ms, and from 21 to 47 ms.
Keeping repair's reads out of the page cache did not visibly help. We left the default rate alone,
as it sets how long data has two copies.

## The change

The keeper used to release 16 MiB of repair at a time, which the node then copied as fast as it
could. Now the node paces each step of 256 KiB itself, in intervals of 4 ms, so that small chunks
still share syncs (`489d7e1`).

## The result

These runs are of the same command at the full scale of `farm-peak`, on [machines of 32
cores](huge-pages-for-writes.md). No run had an error or a wrong answer. The columns for gets and
puts give three p99s: before the fault, in the next five seconds, and after them. A *busy* host took
two or three cores' worth of time from the machine, and *collapsed* marks [a disk that had suddenly
slowed down](huge-pages-for-writes.md#a-disk-that-suddenly-slows-down).

| Fault | Host | Get p99, ms | Put p99, ms | Longest wait, ms | Repair, MB/s | Load delivered, % |
|---|---|---|---|---|---|---|
| storage node killed (1) | quiet | 6.1, 6.1, 6.8 | 19, 22, 24 | 41 | 154 | 100 |
| the same | quiet, disk collapsed | 5.7, 6.5, 9.5 | 16, 53, 1,532 | 2,556 | 50 | 96 |
| the same, not giving way | quiet, disk collapsed | 6.2, 5.4, 8.8 | 16, 21, 709 | 979 | 104 | 96 |
| the same, not giving way | busy | 9.2, 12, 12 | 35, 143, 88 | 338 | 177 | 100 |
| storage node killed | busy, disk collapsed | 11, 25, 52 | 76, 803, 1,868 | 2,736 | 62 | 93 |
| the same | busy | 14, 22, 16 | 118, 203, 672 | 1,221 | 63 | 100 |
| storage node paused | disk collapsed | 7.3, 9.2, 7.6 | 29, 41, 811 | 1,114 | 28 | 95 |
| the same | busy | 15, 25, 61 | 140, 221, 4,391 | 5,341 | 12 | 85 |
| gateway killed | busy | 9.7, 19, 26 | 61, 46, 162 | 196 | | 98 |
| gateway paused | busy | 28, 831, 49 | 138, 852, 979 | 1,163 | | 87 |
| one slow disk | busy | 29, 36, 18 | 303, 479, 786 | 1,098 | | 99 |
| catalog leader killed | busy | 15, 432, 13 | 82, 461, 140 | 627 | | 100 |
| catalog leader paused | busy | 7.7, 664, 10 | 32, 725, 2,261 | 3,244 | | 97 |
| the same | busy | 38, 569, 22 | 164, 1,384, 1,163 | 1,835 | | 100 |

(1) This build also had [changes for popular names](replaced/etcd-remembering-records.md#what-it-left) that
were not kept.

**Only the first row had a machine that could carry the load.** There, while repair ran, puts took
1.3 times as long as before and gets 1.1 times. One run does not show that the aim is met, and none
of the others can show it: puts got slower late in the run whatever the fault, with or without
repair.

In the runs that strike a catalog leader, a second client wrote to 16 names, to see whether the
other shard was affected. With the leader killed, 6 of those names paused, for at most 0.59 s, and
the other 10 waited at most 175 ms. At 0.3 of the load, those waits were 0.62 s and 46 ms. In both
runs with a paused leader, all 16 passed 250 ms at some time. But so did puts long after the
election, so those runs cannot tell whether the other shard paused.

We did not try keeping repair's connections open between fetches. There are two handshakes for each
fetch, of up to 16 MiB.

**Topic:** Failure, repair and collection. Repair had multiplied the wait of small puts.
