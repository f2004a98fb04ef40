# A client whose detour was refused waited seconds to dial another

A client with one connection could wait 4.8 s at a gateway that was cut off, and Go's for 8 s. The fault tests allow 6 s, so they failed by chance.

Those tests cut off each of two gateways in turn, with 2 s of health between. The first needs about as long to recover, because its connections to storage nodes
are waiting for TCP to send again, 6.2 s after the cut. So when the second is cut off, the first may still say `cut_off` in its welcome. Three things then cost time.

- **A refused detour was followed by a pause of 2 to 4 s,** even if another gateway was well. The first pause is now none, and the next dial passes over the gateway that
  refused. Pauses then double from 100 ms, up to the old length.
- **The gateway was chosen at random,** and so was often the one that the client had just left. Those that have lately failed or been left now come last.
- **Go kept its detour as it keeps a spare.** A new one could be dialled only when a poll, every 2 s, had seen the old one end, and a dial that hung kept others out for 10 s.

| The longest wait | Before | After |
|---|---|---|
| Go, on a simulated clock: one of two other gateways is cut off | 4.3 s | under 0.25 s |
| ... both are, for 0.3 s | 4.9 s | under 1 s |
| ... the gateway that it has fled to fails next | 8.8 s, or its timeout | under 0.25 s |
| The fault tests, Rust and Go, in 16 cuts on eight cores | up to 4.8 s, now and then | 0.10 to 0.25 s |

A detour that leads to a gateway which is also late, and does not say so, is still kept. That takes two faults at once, and a client whose connections all lead to one gateway.

## The test that failed in Go's suite

`TestAGatewayThatWasSlowWhenItWasDialledIsLeftToo` failed in four of eight runs on busy cores, and had nothing to do with detours. Its gateway held up only pongs, for 300 ms in every 500.
That made it slow while pings judged gateways. But a trial that falls between two pongs passes, and clears it. Pings and trials follow two tickers, so their phase at the start decided the outcome.

Its trials are now late too. That alone made the test pass with the rule that it guards taken out, since a call that was held up behind a pong also cast doubt on the gateway.
So it now makes only calls that get no rival.

**Topic:** In the clients and commands. The gateway that had just been mended still said that it was cut off.
