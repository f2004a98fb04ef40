# The credit design

Credit, the permission to send, is counted in blocks of up to 16 KiB, and the receiver sets a page
of memory aside for each. A stream has no credit until it asks, and a part of the memory budget is
kept for streams that hold nothing, so each can always move. The rest, the *surplus*, is shared in
proportion to what is still free. [Credit and memory](../docs/design/credit.md) describes the
result.

## The problem

Credit has to do two things that pull apart. It must bound memory, so it cannot be generous. And it
must never let one stream hold back another, so it cannot be shared. With 38,000 streams on a
gateway, 1 GiB is 27 KiB each, while one fast stream needs 2 MiB.

## Credit is counted in blocks

The plan was to count bytes, and to copy small frames into pooled pages so that they could not cost
more than their credit. Working through it, every hard case came from the unit: one-byte frames,
one-byte windows, and a grant too small to verify a block with, each needing a rule of its own.

So a credit is one block of up to 16 KiB, and a block lives in one page. A one-byte block costs a
credit and a page, as a full one does, and the smallest grant is enough to verify and forward. Three
rules went away, and the gateway sends the page that it received to three replicas without a copy.
The price is that a 2 KB object holds 16 KiB for the millisecond that it is in flight.

## What the connection's window is for

A stream's grant raises the connection's window too, so that window never limits anything. We nearly
left it out. It earns its place when a stream is cancelled: blocks may still be in flight, and the
receiver must either remember the stream until the peer confirms, or have some other way to tell
late blocks from a flood. With the connection's counters it forgets the stream and frees its memory
at once, and the peer settles the balance later, in one frame for any number of streams.

## No guaranteed credit for each stream

The first sketch reserved two blocks for every admitted stream, so that none could starve. That is
1.2 GiB for 38,000 streams, so it was never built. Instead a stream has no credit until it asks, and
the top of the budget is a reserve that gives one page to a stream that holds none.

A reserve can be used up by streams that take their page and stop. What prevents it is that a page
comes from the reserve only when *both* ends are waiting: the sender has asked, and the reader is
blocked in a read. A stalled reader can hold only surplus. One gap is left: a reader that takes a
block from the reserve and then keeps it. The gateway always passes its blocks on.

A stream that sends a block now and then keeps one credit while memory is plentiful, so it does not
pay a round trip for each. Unspent credit takes budget, but no real memory.

## Sharing the surplus

An equal share needs to know how many streams will want one, and cannot be had back from a stream
that has stalled with its window full. We use the rule that switches use for shared buffers: a holder
may have a multiple of what is still *free*, at each of three levels (tenant, connection, stream).
However many have stalled, a newcomer finds something left.

Something is not always enough. Bytes that have been received cannot be taken back, so 127 readers
that stop with 2 MiB each hold 254 MiB. With a 1 GiB budget the last stream still gets its full
window; by the arithmetic, with 256 MiB it would get a fraction. That is why the client library drops
a stalled download's unread blocks, and why windows stop at 2 MiB unless the round trip is long.

## A small upload draws on an allowance

The first plan had a small upload ride inside its opening frame. A 256 KiB frame would hold up
everything behind it, and need a second way to receive bytes. Instead OPEN *moves* credit from the
connection's allowance to the new stream, and ordinary blocks follow in the same write. The
allowance is the credit of stream 0, so granting it and taking it back needed no new frames.

## Who goes first

A new stream's first 16 blocks go ahead of bulk, not just its first. One of the farm's thumbnails in
a hundred is five blocks or more. If only its first block went ahead, it would wait four times for
127 other streams, and so would set the p99. Bulk gets one block in 33 whatever happens.

## Wrong guesses

- **"A blocked write means a slow link."** Batches first grew while the kernel took them whole, and
  shrank when it did not. But with `TCP_NOTSENT_LOWAT` at 16 KiB it often does not, on any link. The
  sender cost 0.55 CPU-s/GB where bare TLS cost 0.37 (a busy Xeon, medians of five). The batches of
  blocks that go into one write are now sized by time, to what the socket takes in about half a
  millisecond, and the kernel's limit follows.
- **"Congestion control is the host's business."** This host's default is BBR. In six alternate runs
  the sender of one stream cost 0.53 to 0.74 with it, and 0.47 to 0.73 with CUBIC; of 128 streams,
  0.69 to 0.92 against 0.54 to 0.72. We ask for CUBIC.
- **rustls reads 4 KiB at a time** whenever its buffer has been emptied, so a lone block took five
  system calls. A read buffer for each thread cut one stream's cost from 1.6-2.1 to 1.0-1.5. With
  128 streams it was no better, and may be worse (1.5-2.0 against 1.2-1.7); we kept it for bursty
  traffic.

## What checking found

The model check runs the real state machine, with frames crossing in flight: 4.8 million states in
`make test`, and 109 million once with `KEELHAUL_MODEL=large`. It found nothing, and neither did the
fuzzers. A second reader found seven bugs, all in `crates/mux`, which wakes tasks. A model of the
credit counters cannot see that. The two worst:

- Cancelling after a successful answer dropped the unread blocks, and the next read reported a clean
  end: a short body that passed for whole.
- An upload could hang for ever if the receiver asked for its credit back while the blocks that
  spent it were in flight. The sender had nothing left to return, so it sent no FORFEIT frame, and
  only that frame made the receiver look again at the sender's request for more.

## Limits

- Bytes that TCP has sent and not had acknowledged are not charged. On a local network they are few;
  on a long, fast path they can reach the system's limit for a send buffer.
- Slots, the permissions to open a stream, cannot be taken back, so few are given on a guess when
  the budget is full. How tenants share them came later, in [an entry of its own](tenant-shares.md).
