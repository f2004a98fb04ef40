# A small upload is sent on its connection's credit

Each connection has an *opening allowance*, which is [credit](credit.md) that any new stream may
use. The frame that opens a stream, OPEN, moves some of it to that stream, and ordinary blocks
follow in the same write. A small upload therefore needs no round trip to ask for credit.

**Status:** decided in the first version, and still in force.

## The option that lost

Our first plan was to carry a small upload inside its OPEN frame. But a frame of 256 KiB would hold
up everything behind it, and the receiver would need a second way to receive bytes.

The allowance is represented as the credit of stream 0, so granting it and taking it back needed no
new kind of frame.

**Topic:** Sharing connections and memory. Carrying it inside the opening frame would hold up the frames behind it.
