# Each connection can reserve four slots for small operations

A *slot* is the permission to open one stream. A client may ask, when it connects, for four reserved
slots on each connection, which are paid for with the connection and renewed without waiting in any
queue. The client decides what goes in them, and a client that does not ask sees no change.

**Status:** decided in the second version, and still in force. [A slot now costs a third as
much](parked-streams.md) as in the figures here.

## The problem

A slot is granted before the gateway knows what it is for, and a slow stream keeps it for as long as
it likes. `farm-full.toml` wants 307,200 slots, and one gateway of 4 GiB has about 225,000. Small
operations waited at the client, behind slow streams, for slots that never came free.

## The options

We chose by argument, and built only the last.

| Option | Verdict |
|---|---|
| The gateway keeps slots spare, and answers `Busy` to a request that turns out slow | It would help every client, but those that wait for a slot today would get errors. The 80,000 streams that do not fit would retry for ever, each download at the price of a catalog read. |
| The client opens one more connection for small operations | No change to the protocol, but it gives one slot for 160 KiB, and the dial can be refused when the gateway is full. |
| A share of the budget from which any connection borrows | The gateway would have to judge each borrower, and end those that stall. |
| **A fixed number for each connection, paid for in advance** | Chosen. It adds 48 KiB to a connection's 160, and misusing it harms only that connection. |

A client cannot know that a download is small until HEAD, the frame with the object's size, arrives.
So it tries the download in a reserved slot, and if it is larger than its first credit, cancels it
and waits for an ordinary slot. That wastes one attempt. To keep it from happening in every short
burst, the gateway grants reserved slots only after it has found a request for ordinary ones unmet
at one of its periodic checks of the connection, which are 250 ms apart.

## The result

`farm-full.toml` on one gateway of 4 GiB, measured for 15 s after its warm-up, with release builds.
The machine has 32 cores and was shared with other work: its load average was 23 for the run from
before, and 33 to 42 for the two from after. Trust the percentages more than the times.

| Figure | Before (`01ce931`) | After, two runs |
|---|---|---|
| Small gets delivered | 1.3% | 100%, 100% |
| Small puts delivered | 1.4% | 100%, 100% |
| Small get p99, ms | 17,695 | 28, 29 |
| Small put p99, ms | 17,957 | 48, 51 |
| Streams open at once | 228,835 | 219,269, 219,319 |
| Slow gets delivered | 86% | 80%, 80% |

The reserved slots take memory that 9,600 slow streams had before. Two earlier runs, while the
machine was also compiling, were worse on both sides: under 1% before, and 85% of small gets and 62%
of small puts after, with a p99 of 8 and 18 s. Reserved slots do not help when the gateway is short
of CPU.

## A wrong guess

We expected a large download to leave its reserved slot within a round trip. But its HEAD waited to
share a write with its first blocks, and those waited behind all the other bulk. A third of the
small gets were still unfinished when that run ended. The gateway now sends such a HEAD at once.

**Topic:** Sharing connections and memory. Slow streams had taken every slot, and 1.3% of small gets were served.
