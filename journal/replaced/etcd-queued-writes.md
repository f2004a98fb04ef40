# Gateways that raced for one name queued their writes in the catalog

Gateways used to [commit by compare-and-swap](etcd-compare-and-swap.md), so when several wrote one
name, only one succeeded in each round trip. A gateway that had failed twice therefore left its
writes in the catalog, as an *offer*, and the maker of the oldest offer committed them all in one
transaction. We then found four ways in which that still starved writers.

**Status:** decided in the first version. **Replaced** by
[rules that run in the shard](../rules-in-the-shard.md), which removed the race that this entry is
about.

## The problem

`farm-cluster.toml` overwrites 400,000 thumbnails at 7,200 a second, choosing names by a Zipf
distribution with an exponent of 1.05. We worked out before any run that the most popular name gets
about 700 puts a second. That is a tenth of all small puts, so that name alone sets their p99.

To overwrite a name, a gateway read its record, and then committed the new one on the condition that
the record was unchanged. We say that gateways which do so at once *race*: one wins, and the others
lose and must read again.

## A first step: a queue in each gateway

Left to race (`91725f7`), every writer of a name competed with every other. So each gateway got a
queue for each name. It then had only one transaction in the race, and a win committed all the
writes that had queued behind it. With eight gateways overwriting one name:

| Writers | Racing: puts a second; p99 | With queues: puts a second; p99 |
|---|---|---|
| 8 | 202; 199 ms | 230; 220 ms |
| 64 | 56; 3.3 s | 1,026; 207 ms |
| 512 | 13; 39 s | 4,783; 336 ms |

That was enough for eight gateways. But a race still has one winner in each round trip. With forty
gateways a put waits forty round trips on average. The 39 losers' transactions go through the log as
well, which makes each round trip longer. A slow gateway need never win at all.

## The options

| Option | For | Against |
|---|---|---|
| Back off after a loss | Ten lines. Takes the losers' load off the shard. | Still one gateway served in each round trip. |
| Send all of a name's commits to one gateway | The fewest round trips. | Gateways would have to know, authenticate and fail over between each other. |
| Let the store overwrite with no condition | No race. | The rules for versions, stored results and garbage would have to move into etcd, and into the embedded store. |
| Give a loser's write a version just below the winner's, as though it had come first | Only one more commit. | It must prove that the current record is not its own retry's, which is the very comparison that it keeps losing. |
| **Offers** | No new connection, and no new rule. | A new kind of record, and two commits where a quiet name needs one. |

Only offers were built (`catalog/src/offers.rs` in `01ce931`). They worked like this:

1. A gateway that had lost twice wrote its waiting writes beside the name's record, under a key of
   its own, which could conflict with nothing.
2. The maker of the oldest offer ran all the offers through the ordinary rules, and committed them
   in one transaction. We call that a *joint commit*.
3. The other gateways waited for their offers to disappear, and then read the stored results of
   their writes.
4. In case the oldest offer's maker had died, a waiting gateway made the joint commit itself after a
   timeout. That timeout grew with the number of offers ahead of its own, in units that we called a
   *turn*.

It was cheap to make safe, because the rules already had to bear a gateway that wakes at any time
and commits, and an offer is just like such a gateway. From the moment that it is written, its
writes may or may not take effect, and only their stored results settle that.

## Figures

These are from `cargo bench -p keelhaul-catalog -- hot`, in which every gateway is a catalog client
in one process, against real members. The machine's 32 cores had a load average of 240 to 285, so a
round trip took several times what it should. The two designs ran alternately, and each cell is the
median of three runs.

| Gateways, and their load | Racing: puts a second; p50, p99 in ms | Offers: puts a second; p50, p99 in ms |
|---|---|---|
| 8, one at a time each | 177; 15, 295 | 366; 16, 106 |
| 8, 64 at a time each | 1,948; 193, 1,128 | 5,423; 92, 146 |
| 40, 200 a second | 171; 656, 2,362 | 199; 11, 198 |
| 40, 650 a second | 491; 977, 3,040 | 636; 63, 211 |
| 40, 3,000 a second | 1,275; 2,830, 5,696 | 2,373; 463, 1,131 |

**A wrong guess.** At first every waiting gateway read all the offers every 2 ms, and made the joint
commit itself if the oldest stayed for 40 ms (`ff31cf6`). Once a joint commit took longer than that,
all forty made one, each with everybody's writes. The p50 was then 1,324 ms at 3,000 puts a second.
After that, a waiting gateway watched one key, and the nth in the queue waited for n turns of 40 ms.
The next run gave 179 ms, though the table shows how much that varies.

## A second reading

Someone who had not written it read it against the guarantees P2.e, P3 and P4, and against moves and
collection, and found no wrong answer. Three things made it safe. A write counted as having an
unknown outcome from before its offer was sent. An offer did not keep chunks alive, so
[the collector's fence](../collection.md) stopped it like any commit (which then got a test). And an
offer's key lay in its name's range, so a move of the range carried it along.

Three lesser things were fixed:

- With 48 offers or more queued, a gateway could not see that its own had been committed. It waited
  for the queue to shorten, which under load it need never do.
- A dead gateway's offer stayed until gateways next raced for that name, perhaps for ever. The
  removal of old records then took it too.
- By our reading, a delete whose outcome was unknown, and which then found its bucket deleted, could
  answer `BucketNotFound` where it should say "unknown". [A later
  test](../soak-fails-on-growth.md#three-fixes-that-had-no-test) showed that it could not.

## Starvation, when commits are slow

Fault tests kept answering too few of their calls on overloaded machines, always with puts to
popular names unfinished, and several times we blamed the machine. In `farm-full`, once the disk
fell behind, a commit took 0.29 s and a small put's p99 was 3.9 s. A slow machine explains a slow
commit, but not a put that takes thirteen times as long.

So we took the machine out of it. A test (`tests/behaviour/popular.rs`) ran the real logic on a
table in memory, whose commits took a fixed time on a simulated clock, and measured a put's wait in
commits. With only two gateways the p99 was **34** commits.

A gateway with writes queued read the record straight after its own commit, and so won every race.
Since it never lost, it never checked for offers. The other gateway's joint commit lost to it until
its queue happened to empty, and the slower the commits were, the more seldom that was. We had
written this down as a limit that needed "a tight loop" of writes. It needs only one put for each
commit, which at 0.3 s is three a second.

Each cell is a put's p99, counted in commits. The columns give the number of gateways, and the time
that one commit takes.

| Variant | 2 gateways, 300 ms | 8 gateways, 10 ms | 8 gateways, 250 ms | 40 gateways, 10 ms | 40 gateways, 50 ms |
|---|---|---|---|---|---|
| As it was | 34 | 5.7 | 36 | 7.2 | 9.3 |
| A turn lasts three commits, in place of 40 ms | 34 | 5.7 | 43 | 7.5 | 7.9 |
| A gateway makes an offer after one loss | 21 | 5.5 | 13 | 6.1 | 7.9 |
| A gateway whose writes have queued checks for offers before it commits | 6.2 | 5.7 | 8.1 | 6.8 | 8.7 |
| **The same; it also checks after a loss; and a turn lasts three commits** | 6.0 | 5.5 | 6.3 | 6.5 | 6.2 |
| Every write is made as an offer | 6.2 | 5.0 | 6.6 | 5.3 | 5.3 |

Always making an offer is a little better at the tail, but doubles the median for a name that nobody
else writes. The check for offers cost one read, and only where there was contention already. The
table also shows why tuning on a healthy disk [had found nothing](etcd-remembering-records.md): at
10 ms, no row differs much. Turns [later became](etcd-shared-log-entries.md) six commits long.

## Forty waiting gateways, each reading forty offers

With forty real gateways and two shards on one machine, the farm's puts still fell behind: 85% of
them were delivered, with a median of 1.2 s. Every waiting gateway read all the offers whenever the
oldest disappeared. Once the queue is long its offers are large, so a joint commit takes only four
of them, and each joint commit then caused forty reads of 600 KB. A queue that had grown could
therefore not shrink.

We had each gateway watch only its own offer and the one ahead, and read the whole queue only when
it might be first. That delivered 93% and 94%, with a median of 0.2 to 0.3 s, and a trace showed
each joint commit of the most popular name well short of its limit on size. What remained was the
two shards' commits, at 70 ms each. With four shards, all puts were delivered, at a p99 of 0.4 s.

*A wrong guess:* we had thought that joint commits were too small, but allowing four times as many
writes in one changed nothing (94.5%).

## A busy shard

Then the whole farm ran on [separate machines](first-version-at-scale.md#faults-on-the-whole-farm).
Puts kept up, narrowly, until a fault put them behind, and then 143,000 of them never finished. A
gateway's commits took 170 ms on average, though an entry of the shard's log took 7 to 36 ms, and a
member spent 3 ms applying one. So commits were queueing for room in an entry, which was limited to
1,024 operations on keys, or about 120 puts.

That makes itself worse. A slower commit is a longer time in which to lose a race, and a lost race
costs the shard as much as a won one. We modelled such a shard on a simulated clock, with forty
gateways and the farm's share of names, and made its entries three times as slow as we had measured.

One setting needs explaining. A gateway that had met another's offer for a name remembered that name
as *hot* for a while, and made offers for it without racing first.

| In the model | Put p50; p99, ms | Operations wasted for each put |
|---|---|---|
| As it was | 1,123; 4,677 | 4.9 |
| Entries of 4,096 operations | 317; 2,004 | 4.4 |
| A name is remembered as hot for 10 s, not 0.5 s | 349; 1,722 | 2.6 |
| Both | 271; 777 | 2.2 |
| Both, after a stall of 2 s | 337; 7,029 | 4.8 |
| **The same stall, with 512 writes in a joint commit, not 256** | 307; 1,011 | 3.1 |

One gateway of forty sees even the tenth most popular name less than twice a second. So it forgot
that the name was hot, raced, and made everyone else's joint commit fail. Remembering for three
seconds did nearly as well as ten, and we took five. Marking a name as hot after any lost race, and
allowing longer turns, helped less, and only when the shard was at its worst.

By reading we also found that a scan for offers walked over every offer that had been deleted since
etcd's last compaction. We had it start at those of ten seconds ago, and did not measure that change
alone.

With forty real gateways and only two shards on 16 cores, 7,200 puts a second for 50 s went from 77%
delivered, with 44,000 unfinished, to 98% and none (`094078f`, `9c25767`). The p99 was still 3.9 s.

## A name that stayed stuck

On nine machines that build caught up from a backlog, and then failed in the same way after a
partition. This time we asked the record of calls *which* names had timed out. The sixth most
popular had four times as many failures as the first, and the 48th was among the worst, so load was
not the cause.

A waiting gateway gave one turn to each offer ahead of its own. A fault leaves offers whose makers
have given up, and with a few dozen of those, the wait was longer than a put's timeout. So each new
writer gave up too, and left one more offer, for ever. It had been so since the length of a turn
began to follow the shard's speed, and may be what stopped the whole farm as well. No test had both
forty gateways and a fault.

We made the wait grow with the logarithm of an offer's place in the queue (`6003a7b`). After each
turn, first one gateway, then two and then four tried the joint commit, and nobody waited over six
turns. Under the same faults, 7,856 puts had timed out before, and none did after.

## Limits at the time

- The farm's most popular name was near the limit on a slow network, so a backlog [took half a
  minute to clear](first-version-at-scale.md#recovery-from-each-fault). The last changes were not
  run on the whole farm.
- Offers were ordered by when they were made, not by when they were stored, so one that arrived late
  could begin a joint commit while another was under way. In a trace, one joint commit in seven of
  the most popular name was lost.
- A gateway whose writes never overlapped and never lost did not check for offers, so one that wrote
  a name back to back could still hold up a distant one.
- Checkpoints, multipart completions, and queued writes of over 32 KiB in all still raced.
- An offer was ignored once it was ten seconds old, by the clock of the gateway that read it. A
  gateway whose clock was further out than that was back to racing.
