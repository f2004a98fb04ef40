# A tenant's clients take turns in every fair queue

Within a tenant, the clients that wait for a resource are served in turn, and one that had nothing waiting goes first. A standing queue refuses
only the client whose queue it is.

**Status:** in force. It extends [the fair queue](one-fair-queue.md). It needed [a window](a-window-for-small-work.md) to have any effect where roles share cores.

## The problem

A farm is one tenant. In every overload that we tried, a modest client waited 1.5 to 30 s behind a greedy one, and was refused along with it.

## The options

| Option | Verdict |
|---|---|
| The client that holds least, as among tenants | Not built. It needs a count for each client at each permit, even while nobody waits, and a search among thousands. |
| Plain turns | A modest client waits for one round of all the greedy ones, at every hop. |
| **Turns, with newcomers first,** as in RFC 8290 | Built. It costs nothing while nobody waits. Every fourth turn goes to the others, or a crowd of newcomers would starve them. |

A client is a connection, since nothing in a HELLO tells two processes of one token apart. Behind an S3 front it is an IP address, because one HTTP
connection has one request at a time and would always be a newcomer. The number is a hash of 16 bits, which fits in the padding of a request's context.
The queues for memory do not know the client, and still serve a tenant in order.

## What was measured

Only the harshest scene was run: 18 processes on one core, debug builds, a noisy machine, and clients that still ejected gateways for late pings.
The modest client waited for seconds, with and without the turns, and chunks were repaired with no fault. So the turns are not enough there.

With clients that hedge, one run had 22% of the goodput, and still repaired chunks.

The likely reason is that the pile does not form in a fair queue. [A gateway's rate](pacing-the-cpu.md) has a floor, which for three gateways of two threads is about 5,400
operations a second. That core could do a quarter of it, so the gateways started everything, and it waited for the core. A floor of a ninth made them refuse work, and did not help
the modest client, whose connections were being closed meanwhile. Nor did a thirtieth of the permits of shards and storage nodes.

The next thing to try is a floor that falls as small requests take longer, so that it bounds the number in flight.

**Topic:** Sharing connections and memory. A farm is one tenant, so fairness among tenants did not protect it from itself.
