# One name, forty gateways

**Replaced** by [The catalog's rules run in the shard](rules-in-the-shard.md), which removed the race that this entry is about.

Gateways used to commit by compare-and-swap, so when several wrote one name, only one succeeded in each round trip. A gateway that had failed twice therefore left
its writes in the catalog, as an *offer*, and the maker of the oldest offer committed them all in one transaction. The later sections record four ways in which that
still starved writers.

## The problem

`farm-cluster.toml` overwrites 400,000 thumbnails at 7,200 a second with a Zipf exponent of 1.05. Working that out, before any
run: the most popular name gets about 700 puts a second, a tenth of all small puts, so it alone sets their p99.

[A queue for each name in each gateway](catalog-receipts.md#hot-names) had cured hot names for eight gateways: each process has one transaction in the race, and a
win commits all that queued behind it. But a race has one winner in each round trip. With forty processes a put waits forty round trips on average, the 39 losers'
transactions go through the log as well, and that makes each round trip longer. A slow gateway need never win at all.

## The options

| | For | Against |
|---|---|---|
| Back off after a loss | Ten lines. Takes the losers' load off the shard. | Still one gateway served in each round trip. |
| Send all of a name's commits to one gateway | The fewest round trips. | Gateways would have to know, authenticate and fail over between each other. |
| Let the engine overwrite blindly | No race. | Versions, receipts and garbage notes would move into every engine. |
| Order a loser just before the winner, in a gap between versions | One more commit. | It must prove that the current record is not its own retry's, which is the very comparison that it keeps losing. |
| **Offers** | No new link, and no new rule. | A record kind, and two commits where a quiet name needs one. |

Only offers were built (`catalog/src/offers.rs`). A process that has lost twice writes what it wants beside the record, under a key
of its own. The maker of the oldest offer runs all of them through the ordinary rules in one transaction, and the others read their
receipts. It was cheap to make safe because the rules already had to bear a gateway that wakes at any time and commits: an offer is
such a gateway. From the moment that it is written, its writes are in doubt, and only a receipt settles them.

## Figures

`cargo bench -p keelhaul-catalog -- hot`: every gateway is a catalog handle in one process, against real members. The machine's 32
cores had a load average of 240 to 285, so a round trip took several times what it should. The two were run alternately, and each
cell is the median of three runs: puts a second; p50 and p99 in ms.

| Gateways, load | Racing | Offers |
|---|---|---|
| 8, one at a time each | 177; 15, 295 | 366; 16, 106 |
| 8, 64 at a time each | 1,948; 193, 1,128 | 5,423; 92, 146 |
| 40, 200 a second | 171; 656, 2,362 | 199; 11, 198 |
| 40, 650 a second | 491; 977, 3,040 | 636; 63, 211 |
| 40, 3,000 a second | 1,275; 2,830, 5,696 | 2,373; 463, 1,131 |

**A wrong guess.** At first every waiter read the whole queue every 2 ms, and stepped in if the oldest offer stayed for 40 ms (ff31cf6). Once a round took longer
than that, all forty stepped in, each with everybody's writes: p50 1,324 ms at 3,000 a second. Now a waiter watches one key, and the nth steps in after n times 40
ms. We call that time a *turn*. The next run gave 179 ms, though the table shows how much that varies.

## A second reading

Someone who had not written it read it against P2.e, P3 and P4, moves and collection, and found no wrong answer. What holds it up: every write in an offer is in
doubt from before the offer is sent; an offer is no reference, so the collector's fence stops it like any commit (now tested); and offers are keyed by position, so
they are logged and carried by a move. Three lesser things were fixed:

- With 48 offers or more queued, a process could not see that its own had been taken. It waited for the queue to shorten, which under load it need never do.
- A dead process's offer stayed until the name was next fought over, perhaps for ever. The purge now removes it.
- A delete that was in doubt, and then found its bucket deleted on a later look, could say `BucketNotFound` where it owed "unknown". That was found by reading. [A later test](creep.md#three-fixes-that-had-no-test) showed that it could not.

## Starvation, when commits are slow

Fault tests kept missing their share of answered calls on starved machines, always with puts to popular names unfinished, and several times we blamed the machine. In
`farm-full`, once the disk fell behind, a commit took 0.29 s and a small put's p99 was 3.9. A slow machine explains a slow commit, but not a multiple of thirteen.

So we took the machine out of it. `tests/behaviour/popular.rs` runs the real logic on a map whose commits take a fixed time on a paused clock, and counts a put's
wait in commits. With only two gateways the p99 was **34**. A process with writes queued reads straight after its own commit, and so wins every race; it
never loses, so it never looks at the offers; and the maker of an offer loses to it until its queue happens to empty. The slower the commits, the more seldom that is.
We had written this down as a limit that needed "a tight loop". It needs only a put for each commit, which at 0.3 s is three a second.

| p99, in commits | 2 gateways, 300 ms | 8, 10 ms | 8, 250 ms | 40, 10 ms | 40, 50 ms |
|---|---|---|---|---|---|
| As it was | 34 | 5.7 | 36 | 7.2 | 9.3 |
| Turns of three commits, in place of 40 ms | 34 | 5.7 | 43 | 7.5 | 7.9 |
| Offer after one loss | 21 | 5.5 | 13 | 6.1 | 7.9 |
| A queued round looks for offers | 6.2 | 5.7 | 8.1 | 6.8 | 8.7 |
| **So does one that has lost, and turns of three commits** | 6.0 | 5.5 | 6.3 | 6.5 | 6.2 |
| Always offer | 6.2 | 5.0 | 6.6 | 5.3 | 5.3 |

(Turns have since become six commits long.) Always offering is a little better at the tail, and doubles the median of a quiet name. The look costs one read, and only where there is contention already. It also
shows why tuning on a healthy disk [had found nothing](sharing-a-disk.md#popular-names): at 10 ms, no row differs much.

## Forty waiters, each reading forty offers

With forty real gateways and two shards on one machine, the farm's puts still fell behind: 85% were delivered, with a median of 1.2 s. Every waiter read the whole queue
whenever its head went. Once the queue is long its offers are large, a round takes only four of them, and each round costs forty reads of 600 KB: a queue that has grown cannot shrink.
A waiter now watches its own offer and the one ahead, and reads the queue only when it may be first. That gave 93%, 94% and a median of 0.2 to 0.3 s, and a trace showed each
round of the hottest name well short of its limit. What is left there is the two shards' commits, at 70 ms; with four, all puts were delivered, at a p99 of 0.4 s.
We had guessed that rounds were too small, but allowing four times as many writes in one changed nothing (94.5%).

## A busy shard

Then the whole farm ran on [separate machines](../docs/scale.md#faults-on-the-whole-farm). Puts kept up, narrowly, until a fault put them behind, and then 143,000 of them never finished. A gateway's commits took
170 ms on average, though an entry of the log took 7 to 36 and a member spent 3 ms applying one. So commits were queueing for entries, and an entry was held to 1,024 operations, or about 120 puts.

That feeds on itself. A slower commit is a longer time in which to lose a race, and a lost race costs the shard as much as a won one. We modelled such a shard on a paused clock, with forty gateways and
the farm's share of names, and made its entries three times as slow as we had measured:

| In the model | Put p50; p99, ms | Operations wasted for each put |
|---|---|---|
| As it was | 1,123; 4,677 | 4.9 |
| Entries of 4,096 operations | 317; 2,004 | 4.4 |
| A name stays hot for 10 s, not 0.5 | 349; 1,722 | 2.6 |
| Both | 271; 777 | 2.2 |
| Both, after a stall of 2 s | 337; 7,029 | 4.8 |
| **... and 512 writes in a joint commit, not 256** | 307; 1,011 | 3.1 |

One gateway of forty sees even the tenth name less than twice a second, so it forgot that the name was hot, raced, and spoilt the joint commit of everyone else. Three seconds did nearly as well as ten, and we took five.
Marking a name after any lost race, and allowing longer turns, helped less, and only when the shard was at its worst. By reading we also found that a scan for offers walks every offer since etcd's last compaction; it now starts ten seconds back. We did not measure that one alone.

With forty real gateways and only two shards on 16 cores, 7,200 puts a second for 50 s went from 77% delivered, with 44,000 unfinished, to 98% and none (`094078f`, `9c25767`). The p99 was still 3.9 s.

## A name that stayed stuck

On nine machines that build caught up from a backlog, and then failed the same way after a partition. This time we asked the history *which* names had timed out. The sixth most popular had four times as many
failures as the first, and the 48th was among the worst. That is not load.

A waiter gave one turn to each offer ahead of it. A fault leaves offers whose makers have given up, and with a few dozen of those the wait is longer than a put's
timeout. So each newcomer gave up too, and left one more, for ever. It had been so since turns began to follow the shard, and may be what stopped the whole farm as
well. No test had both forty gateways and a fault.

The wait now grows with the logarithm of the rank, so that one steps in, then two, then four, and nobody waits over six turns (`6003a7b`). Under the same faults, 7,856 puts that timed out became none.

## Limits

- The farm's hottest name is near the limit on a slow network, so a backlog [takes half a minute to clear](../docs/scale.md#recovery-from-each-fault). The last changes have not been run on the whole farm.
- An offer is ranked by when it was made, not when it landed, so a late one can take a turn that another has begun. In a trace, one joint commit in seven of the hottest name was lost.
- A writer whose writes never overlap and never lose does not look at the offers, so one that writes a name back to back can still hold up a distant one.
- Checkpoints, multipart completions and rounds of over 32 KiB still race.
- An offer is passed over, and not applied, after ten seconds by the taker's clock. A process whose clock is further out than that is back to racing.
