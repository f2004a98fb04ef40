# Connections that show no credentials are evicted, oldest first

We call a connection a *stranger* until it has shown credentials. Up to 4,096 strangers may be
silent at no cost to anyone else. Among those that have sent something, the oldest is evicted to
make room for a new one, fast enough to empty the kernel's queue of connections in two seconds.

**Status:** decided in the second version, and still in force. Every listener accepts through the
same code, `crates/mux/src/accept.rs`.

## The problem

A gateway allowed 256 handshakes at once, and evicted one only when it was a second old. So it
accepted 256 connections a second, and 4,000 silent sockets that dialled again when closed kept a
new client waiting 16 seconds, against its timeout of 10. The test for this used 60 sockets.

Storage nodes and keepers share that code. The monitoring endpoint, the status page and the S3 front
were worse: each stopped accepting at its limit, and evicted nothing.
`testing/system/neighbours/strangers.rs` sets 4,000 such sockets on five kinds of listener. All five
tests failed before the change.

## The options

We chose by argument, and built only the last.

| Option | Verdict |
|---|---|
| Let the kernel hold silent sockets (`TCP_DEFER_ACCEPT`) | One byte defeats it. |
| A limit for each source address | Clients behind one address translator would share it with an attacker. It could be added on top. |
| Evict at once whenever the limit is reached | When all clients reconnect at once, honest handshakes would evict one another before any had finished. |
| **Evict only after a *grace* time, which follows the limit and the time that honest peers need** | Chosen. |

The grace is the longer of two times, and at most a second. The first is the time at which evictions
would pass 4,096 connections in two seconds: 400 ms for the 819 handshakes that 1 GiB allows. The
second is four times what peers with good credentials have lately needed, which grows when many
connect at once.

A connection is safe once it has shown a token, a certificate, the status page's key or an S3
signature. The monitoring endpoint has no credentials, so there a connection is safe only while its
page is being made.

## Bodies that come before a signature

A later review found that a stranger could still hold the S3 front's memory. The `s3s` library reads
the whole file of a form before it refuses the form as unsigned, and our own check of a multi-delete
read its list before `s3s` had seen the request. Both drew on the memory that signed requests share,
and a byte every 20 seconds kept it. A separate allowance for such bodies would have let strangers
stop every signed form. So a request may now send only 64 KiB before its signature is checked, which
its connection's buffers cover. `s3s` has no hook at that point, so we use its lookup of the secret
key, which comes directly before the check.

## Silent connections were not kept apart

The test of the metrics endpoint failed in 2 runs of 5 on a busy machine: a request waited over ten
seconds beside 4,000 connections that said nothing. The kernel's table of sockets showed the request
unread, while the silent connections were closed and redialled thousands of times a second, although
they were fewer than their limit. Tokio assumes that a socket which it has just accepted is
readable. So every silent connection went straight on to compete for the 64 permits to be served,
and tokio's cooperative scheduling shuffled those that waited, so that one could be passed over
again and again.

A connection now counts as having spoken only when a `peek` finds a byte, and that check is exempt
from cooperative scheduling. The test then passed 20 runs of 20. **A wrong guess** came first: that
a semaphore which was only yielding had been taken for a full one. A unit test of that passed
without its fix.

A monitoring port allows only 128 silent connections. An auditor's had used up a storage node's file
descriptors, after the limit on those was lowered, and the node had taken that for a failing disk.
It now answers `Busy`.

## A gateway with almost no CPU

The test of the gateway failed once on an overloaded machine. With 40 busy loops and other work on
its eight cores, it failed in 8 runs of 12, when a newcomer's dial had waited ten seconds. The thread
that makes the handshakes then got 6% of a core. A newcomer cannot be told from the 3,200 strangers
that are ahead of it until each has had its handshake, and those take about 0.6 s of CPU together. A
profile showed no waste: the largest item was the key exchange, at 7%. The request for a client's
certificate, which was new, was not among the larger items.

Nothing was changed, in the system or in the test. Serving the newest first would starve a newcomer
that came just before a burst. Handshakes on several threads would let strangers take every core from
the streams that are running. Both were rejected by argument.

## Limits

- Strangers that send a byte, or finish TLS, still delay a new client by up to about two seconds for
  each 4,000 of them, and by longer if the gateway gets less than a third of a core.
- Beyond about 8,000 the kernel's queue overflows, and it drops honest dials along with the rest.
- During such a flood a gateway with a small budget has a short grace (25 ms at 64 MiB), which a
  distant client may miss.
- What the kernel has buffered for a connection that is still waiting is not charged to the budget.

**Topic:** Sharing connections and memory. 4,000 silent sockets had locked clients out.
