# A killed mirror followed a source that had been put back by a few seconds

**Found by** an independent test of the mirror.

**How it showed.** A mirror copied a write, and was killed. The source was put back to just before that write, and the name was written twice more. The next mirror replaced the only copy.

**Cause.** The lineage was saved every 2 s, after the copies that it covered.

**Fix.** It is saved ahead of them. Between its read of the source and its write, a look waits until a lineage that was asked for after that read is in the saved place. All the looks
that wait share one save, and if the lineage has not changed there is none.

| Option | |
|---|---|
| Refuse if the mirror was killed and a shard has had an election since | That is an ordinary power cut. |
| Put the lineage in each copy's mark | A new format, and ten bytes for each shard in every object. |
| **Save ahead** | Chosen. |

**Cost.** A change waits for one more round trip to the source and two to the destination, and on a busy source for a rest of 600 to 1,000 ms too. With `--part`, that rest is
longer, up to 2.5 s. The rest lets an operator's change of settings through. Objects hold their turn meanwhile, so by arithmetic one mirror copies at most about 2,600 small objects
a second from a busy source.

An independent test of this fix measured a median lag of 1.1 s at 30 puts a second on loopback, where it had been 0.01 s. The gateway answered each save only after the
500 ms for which fronts keep settings. A place is now exempt from that, and the same test gave 0.25 s, once, on busy cores.
That [starved an operator's changes](busy-mirrors-starve-a-revocation.md), so the mirror now rests for those 500 ms after its copies have been let go.

**The same mistake.** Of two mirrors with one place, one that woke from a pause saved its old lineage over the other's. A lineage now replaces only one that was seen in the place before it was asked for.

**Tests.** `o_110_a_source_that_was_put_back_is_refused_though_the_mirror_was_killed_just_after_a_copy`,
`o_110_a_mirror_that_wakes_does_not_save_its_lineage_over_a_later_one`.

## A source that is resumed with its memory

If every machine is resumed from one moment, with the connections between them, no shard begins a new reign. The mirror notices only while a shard's last write is below the saved one. There is no
test, since that takes snapshots of whole machines.

No fix is possible for a mirror that only reads its source, and goes on after an outage of any length. Take two histories from the snapshot. In one, the source takes write A, which the mirror copies, and then goes on. In the
other it does that too, is resumed, takes B in A's place, and goes on in the same way. Let the name be overwritten, and the feed be trimmed. To tell the two apart, the source must still know something of each
write at which any mirror may have stopped. It is not told which those are, so it would need a record of every write for ever. Without that it answers alike in both, and the mirror must go on in the first. Clocks do not help, since they may be resumed too.

Two ways lie outside that proof, and were not tried. A mirror could leave a random number at the source before each save, which needs a right to write there, and a new request. Or it could stop at every expired cursor,
which gives up the promise that it waits out any outage.

**Topic:** In the clients and commands.
