# A client that is short of memory drops a stalled download's unread blocks

Credit can be taken back, but bytes that have arrived cannot. So when the client library is short of
memory, it cancels the streams of downloads that the application has stopped reading, and drops
their unread blocks. If the application reads again, the library fetches the same version from the
same offset.

**Status:** decided in the first version, and still in force.

Figures are from release builds on loopback, on 32 cores that other work kept at a load average of
50 to 130, so counts are solid and times are noisy. The losing policies are in `a0bd651`, and
`c3c45a9` removes them.

## How

Nobody polls a stalled download, so one task for each client *sweeps* through them when memory is
short. It cancels the stream, which frees the slot too, and the next read opens another at the same
offset of the same version. A task for each download would have been 307,200 tasks. The stream sits
behind a lock that is held only during a poll, so even a call of `next()` that was abandoned does
not keep the sweep out.

Our first test of this passed with the sweep switched off (`no-sweep`), even with a budget of 2 MiB:
shares shrink as memory fills, so the last stream still moved, only more slowly (5.2 s against
1.8 s). The test now also demands that a stalled download is dropped, and fails without the sweep.

So that many can wait, their state is small. A `Download` is 424 bytes, the future of its `next()`
is 224, and that of a `put` of `Bytes` is 2,080. Paths that are rarely taken are boxed.

**Topic:** Sharing connections and memory. Bytes that have arrived cannot be taken back in any other way.
