# Libraries replace our own signer, histogram and HTTP loops, but not our parser of units

The load generator signs with `aws-sigv4` and records with `hdrhistogram`, and a request's id
travels in a `tracing` span. Sizes and times are still parsed by `crates/model/src/units.rs`,
because the libraries give other meanings to text that configs already hold.

**Status:** decided in the second version, and still in force.

| By hand | Now | Why |
|---|---|---|
| SigV4 | `aws-sigv4` | Other stores are measured with the signer that their users have. It adds eight packages. |
| A histogram without locks | `hdrhistogram` behind a lock | Reports have the same form, and the same precision of 0.8%. |
| Two HTTP accept loops | `crates/node/src/http.rs`, on hyper | A framework's own loop could not [evict connections that show no credentials](strangers.md). |
| Ids formatted in each log line | A span | Lines deep in a request gain the id without being handed it. |
| Sizes and times | Kept | `bytesize` reads `64M` as decimal, where ours is binary, and `humantime` reads `5M` as months. Either would silently change a config. |

A stream that waits for its client may cost [4 KiB](parked-streams.md), and even a disabled span
takes room in its future. So the gateway wraps a request's boxed future only when the span is
enabled, which it is only if some module logs at `debug`. A warning makes its span on the spot. In
JSON logs, the id has moved from `request` to `span.request`.

**Topic:** The servers' code. The libraries for units would silently change what a config means.
