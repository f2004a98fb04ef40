# Work leaves a slow gateway by two measures, and connections leave by lot

Small operations go by the usual lag of each connection's pings. A connection whose transfers wait, while those at other gateways do not, is replaced
with a chance that follows its shortfall, and its streams go on. So a slow machine keeps what it can serve, and no more.

**Status:** in force, in Rust and Go. It changes the cost of [choosing a connection](choosing-a-connection.md), and takes from [trials](gateways-on-trial.md) the
case of a gateway that is only busy. [The design](../docs/design/failure.md#choosing-a-connection) has the rules.

## The problem

On [the whole farm](the-whole-farm.md), a gateway that lost 40% of its CPU kept the median's 35 connections, and carried 61 MB/s against 205. Its small operations made the p99.
Every rule of the client was for a gateway that is *broken*: 100 ms late, or twice as costly.

## Small operations

The cost was a peak latency times the calls outstanding. Beside bulk both are mostly chance. A slow gateway that was passed over had no calls, its peak faded in a second, and it was then the cheapest.

We compared rules on a model first: 120 clients, each with 44 calls a second on four gateways that stall as the farm's did. A call crosses its gateway seven times, and a ping twice.

| A call passes over a connection by | p50; p99; p99.9, ms |
|---|---|
| Nothing | 56; 161; 251 |
| Peak times outstanding, over twice the least (the old rule) | 54; 136; 214 |
| The same, over 1.2 times | 54; 131; 204 |
| The mean of its answers, fading in 4 s | 53; 110; 155 |
| The mean and the deviation of its pings | 52; 106; 141 |
| **The longer of the peak and eight usual lags, over 1.25 times** | 52; 107; 150 |
| The same, with a lag that is never forgotten early | 52; 104; 139 |
| Knowing each machine's stolen share | 51; 97; 124 |

Pings are sent anyway, and go on when calls have left, so no call is spent on finding out. The peak stays for sudden troubles, and for those that pings do not show. It also bounds the usual lag,
or one bad second would cost a gateway its share for a minute. Outstanding calls still count, by an eighth each, or a client that fills all its gateways would swing between them.

On real processes, eight gateways were behind tunnels, and were stopped for 5% of the time, or 25% and 45%. Ten clients ran the farm's mix at a quarter of its pace. This change alone, in turn with the old build:

| | Before | After |
|---|---|---|
| p99 of small gets, ms | 68, 71, 64 | 54, 56, 52 |
| p99 of small puts | 81, 87, 80 | 65, 64, 65 |
| Gets at the two slow gateways, of 800 each (first run) | 782 and 533 | 312 and 52 |

The sound gateways' own p99 was about 50, so little is left to gain there. The busiest of them had 1.7 times its share of gets.

## Transfers

A farm's connections have few free slots, so its transfers can move only with their connections. The simulator's `--only-shares` has 60 connections on five gateways, and narrows their links.

| Rule | Moves in 20 s, while all five are slow | Moves in a minute, while one is | Its connections, of 12 |
|---|---|---|---|
| *With links that carry a third of a share* | | | |
| The old one: leave after 2 s of lost trials | 0, 9 | 48, 53 | 1 to 10, in waves |
| That, and a lot beside the best other connection | 10 to 30 | 40 to 48 | 0 to 8 |
| A lot beside the middle one, and lost trials only where little is delivered | 0 or 1 | 17 to 25 | 1 to 10 |
| *With links that carry 55%* | | | |
| The same, with a chance of half the shortfall | 0 to 3 | 17 to 21 | 4 or 5 on average |
| **A quarter of the shortfall goes at each look** | 0 to 6 | 11 to 21 | 3 to 6 on average |

The downloads kept 98% of their pace or more under every rule, the old one too. In that scene a full link makes pings late, so trials were lost, and all clients left together and came back
together. **So the simulator shows less flapping, and not more bytes.** The gain in bytes is for a gateway that wins its trials, as the farm's did. Go's test has one: its downloads took 151 s where it was not left, and under 120 where it was.

About 6.6 connections would fit, so a few too many still leave. Downloads move only as they come to wait, and the measure lags by two seconds.

| Not built | Why |
|---|---|
| Assigners that deal by load | They know nothing of a client's path, and stalled streams keep a connection where it is. |
| Cancelling the downloads, as for a broken gateway | Each would stand still for its turn to resume, and fail if its shard were down. |
| Racing each late block against the new connection | A gateway that is only a little slow wins most races, and each costs a get. |
| Returning after 8 s, as from lost trials | All who had left came back at once. |

## Wrong guesses

- **That a chance which is the same at each look would do.** It is right for a crowd, but a lone client then stayed for over a minute one time in eight. The chance now rises, so that the same number leaves at each look.
- **That bytes could be counted as they arrive.** A slow reader's come in bursts of a megabyte, so a sound connection mostly seemed idle. They are counted as they are read.
- **That the trials could stay as they were.** They caused most of the moves.

## Trials on a busy farm

With these rules the whole farm's clients sent 2,170 trials a second, since some ping is always 50 ms late there, and some upload always stands still. A connection that carries blocks now has none while every other gateway's pings
usually lag by 10 ms, unless its own lag by eight times as much. In the simulator, while all five gateways were slow, that took them from about 640 in 18 s to about 80. The cost is that a client with only uploads is slower to notice, on such a farm, that its gateway has lost one shard.

## What it costs, and what is left

- A relieved connection stays open while it has stalled streams. The bound on those is as before.
- A gateway that has mended gets its connections back in about a minute, and its small operations in about ten seconds where it was eight.
- A gateway that is farther by 5 ms counts as 40 ms slower, so small operations prefer their own zone more than they did.
- An upload still leaves a gateway whose queue is over 450 ms long, if nothing else moves on its connection. That was 2 of about 350 in one history of six.

## Storage nodes: tried, and left out

[A patch](patches/slow-storage-nodes.patch) keeps each node's usual time for small reads and for bulk writes. A read passes over a copy that takes 1.5 times as long as another, and a
write prefers the group whose slowest member is clearly quicker.

It gained nothing that we could measure. With two gateways and 18 storage nodes, of which two were stopped for 25% and 45% of the time, the p99 of gets was 342, 71 and 57 ms with it, and 276, 63 and 53 without.
The two builds ran side by side on a busy machine. A gateway there asked each node as often as one of the farm does, and ejection and hedges already steer round such nodes. It has not been tried where a node's cores are the limit for bytes.

**Topic:** Failure, repair and collection. The old rules were for broken gateways, and made busy ones flap.
