# Credit is counted in blocks, and each is backed by a page of memory

*Credit* is a receiver's permission for a sender to send. Keelhaul counts it in blocks of up to
16 KiB, not in bytes, and the receiver sets one page of memory aside for each block that it permits.
Whatever arrives therefore has a place, and no stream can stop the receiver from reading its socket.

**Status:** decided in the first version, and still in force. [Credit and
memory](../docs/design/credit.md) describes the result. Other entries say [when a stream gets
credit](credit-on-request.md), [how spare memory is shared](sharing-spare-memory.md), and [how a
small upload avoids asking](opening-allowance.md).

## The problem

Credit has two jobs that conflict. It must bound memory, so it cannot be generous. And it must never
let one stream hold back another, so streams cannot share it. We reasoned with 38,000 streams on a
gateway, which is about five times the 7,680 that each of the farm's has. With that many, 1 GiB is
27 KiB for each, while one fast stream needs 2 MiB.

## Blocks or bytes

The plan was to count bytes, and to copy small frames into pooled pages so that they could not cost
more than their credit. Working through it, every hard case came from the unit: one-byte frames,
one-byte windows, and a grant too small to verify a block with, each needing a rule of its own.

So a credit is one block of up to 16 KiB, and a block lives in one page. A one-byte block costs a
credit and a page, as a full one does, and the smallest grant is enough to verify and forward. Those
three rules were no longer needed, and the gateway sends the page that it received to three replicas
without a copy. The price is that a 2 KB object holds 16 KiB for the millisecond that it is in
flight.

## Why a connection has a window too

A *window* is the credit that a sender may still spend. A grant to a stream raises its connection's
window by as much, so the connection's window never limits anything, and we nearly left it out.

It is needed when a stream is cancelled. Blocks of that stream may still be in flight, so the
receiver must either remember the stream until the peer confirms, or have another way to tell late
blocks from a flood. With the connection's counters, it can forget the stream and free its memory at
once. The peer returns the unspent credit later, in one frame for any number of streams.

## What checking found

A model checker explores every order of events between two ends of a connection. It runs the real
state machine, with frames crossing in flight: 4.8 million states in `make test`, and 109 million
once with `KEELHAUL_MODEL=large`. It found nothing, and neither did the fuzzers. A second reader
found seven bugs, all in `crates/mux`, the layer that wakes tasks when credit arrives. A model of
the credit counters cannot see that. The two worst:

- Cancelling after a successful answer dropped the unread blocks, and the next read reported a clean
  end: a short body that passed for whole.
- An upload could hang for ever if the receiver asked for its credit back while the blocks that
  spent it were in flight. The sender had nothing left to return, so it did not send FORFEIT, the
  frame that returns credit. Only that frame made the receiver look again at the sender's request
  for more.

## Limits

- Bytes that TCP has sent and not had acknowledged are not charged. On a local network they are few;
  on a long, fast path they can reach the system's limit for a send buffer.
- Slots, the permissions to open a stream, cannot be taken back. When the memory budget is full, few
  are therefore granted before a client has asked for them. [How tenants share
  them](tenant-shares.md) was decided later.

**Topic:** Sharing connections and memory. Counting bytes needed three more rules, for tiny frames and tiny windows.
