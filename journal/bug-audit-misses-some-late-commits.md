# The audit misses some uploads that commit after their chunks were lost

**Status:** open. It is what is left of [a wider bug](bug-late-commit-escapes-the-audit.md), X24 of the
list of promises.

**How it showed.** An upload had sealed a chunk, and the three disks that held it were emptied. The
cluster became healthy, the upload committed, and the object could not be read. The cluster stayed
healthy, against P1.h.

**Cause.** The audit waits for the commits and checkpoints that the map's gateways have under way.

- An attempt whose checkpoint another attempt holds has neither under way, though no record names its
  chunks (O-28).
- A gateway that was removed while it was cut off is not asked, and commits when the link is back.

A commit that the network delivers after its gateway has died would escape too. That was tried, with a
gateway that was killed a second into a cut, and the commit never took effect.

**Fix.** None yet. These were worked out by reading, and none was built.

- To wait for an attempt that makes no checkpoints would let any client keep the cluster unhealthy. So
  it would also have to end, with `Superseded`, once the map names its gateway as unaudited. That changes
  O-28, and the wait must last through the commit but not through its wait for a later attempt.
- To ask the former gateways too would leave the cluster unhealthy after each dead one's removal, until
  an operator has run `admin forget-gateway`. To count only those that answer would miss one that is
  wholly cut off.

**Test.** `testing/known-bugs/promises/audit-misses-some-late-commits.py`, and with `--removed` for the
second case. Its control, where the upload has its own checkpoint, passes.
