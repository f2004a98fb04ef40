# An old copy of a move's source did not serve the keys that it kept, and could be made to serve the others

**Status:** fixed. It was what was left of [an earlier fix](old-copy-forgets-a-move.md#the-source-of-a-move).
An old copy of a move's *destination* is [still open](#what-is-left).

**How it showed.** A shard gave half of a range away, and was then accepted on a copy from before that. It served
neither half. The earlier entry also suspected three holes, and all were real:

- If the root was on copies as old, and nobody had noticed, the source served the keys that it had given away.
- A mover that was paused as it called off an earlier move of the range lifted the doubt when it woke. Puts were then
  confirmed that could not be read. So they were if it was paused before it published a move that was then called off.
- After `--forget-moves` the range served nobody if another move of it had been planned.

**Cause.** The check left the guard at its old epoch, and only put it in doubt. So the guard matched no current
map, and still matched every message from the past. The command that called a move off removed whatever departure it found.
The storage nodes were asked about the root only after a pardon of the root.

**Fix.** The check now gives the guard the map's epoch, as the move would have done, and records the epoch that it *skipped* from.
The map says since when a shard has had a range without a break. If the copy is older than that, or the range is another shard's,
the guard gets an epoch that no map has.
The check always asks the storage nodes first.

No row is removed. Those of the part that moved are outside the shard's ranges, and requests, the collector and the audit
all read by range. If the root gives the move up, the guard skips back and they are served again. If those keys later move
to this shard, the first delivery removes them, and with them the records by which a guard could skip back or an
earlier mover could sweep. A shard that has no record of stale rows is refused as before.

A move is now called off by a compare-and-swap on the source's guard and lineage. If the source has ever been pardoned,
the map is written anew first, so that no earlier mover can publish.

**Tests.** The first is in `testing/system/keeper/overrides.rs`, and the rest in `crates/catalog/tests/behaviour/old_sources.rs`.

| Test | Without the fix it printed |
|---|---|
| `p1_h_an_old_source_does_not_go_by_a_root_that_is_as_old` | "the source serves keys that it has given away" |
| `p1_h_an_old_source_serves_the_keys_that_it_kept_and_never_those_that_left` | "a key range is not where the cluster map says" |
| `p1_h_an_old_source_has_all_its_keys_once_the_move_is_given_up_and_another_is_planned` | The same |
| `p1_h_a_mover_that_wakes_does_not_give_an_old_source_its_keys_back` | "confirmed puts cannot be read", of 10 in 40 |
| `p1_h_a_mover_that_wakes_does_not_call_off_a_later_move_on_an_old_source` | The same |
| `p1_h_a_mover_that_wakes_does_not_publish_a_move_that_an_old_source_has_called_off` | The same |
| `p1_h_a_mover_that_wakes_does_not_sweep_a_range_that_has_come_back_to_an_old_source` | "shard 1 has keys from an earlier use" |

`p1_h_a_copy_from_while_a_range_was_away_does_not_serve_it_empty` holds the fix back from serving too much, and passed
before it too. The script passed unchanged on a debug build, and has been deleted. Three older tests
[were changed](../changing-fault-tests.md).

**Attempt to break it.** It found two bugs in the first form of the fix, which went by the copy alone to tell whether it had a range's rows.

- A copy from while a range was away still had its stale rows. Once the range had come back, it served them, and denied objects that
  were older than the copy. `p1_h_a_copy_from_before_a_sweep_does_not_deny_objects_that_are_older_than_it` printed "objects from before
  the copy are denied", of 19 in 40, and `p1_h_a_copy_with_a_vacated_guard_does_not_deny_objects_that_are_older_than_it` of 9. Hence the map's new field.
- A mover that had slept through the end of its move cleared rows that the old copy served, with confirmed puts among them. Such rows
  are no longer served, and a mover now reads the map again before it clears any: `p1_h_a_mover_that_wakes_does_not_clear_the_rows_of_an_old_copy`.

Random moves among three shards of one member held, with pardons of sound shards at any step, copies from before the move,
and two gateways that checked at once: 160 moves on the first form, and 332 on the second. On both forms, a whole cluster's source
was overridden on an old copy after later puts and deletes. Gets, lists, the feed and a backup's count agreed, only the names that
it had kept went back, and a bucket could be removed over its stale rows. Nothing changed after collection, when the keys moved back,
or when the source was removed. Gateways and members were killed just after each of eight acceptances, though not at a chosen point
of the check. A sound source that an older program had split served after an upgrade and `resume-collection`.
`--forget-moves` was run only by the tests, and receipts were not tried.

**Cost.** After an override or `resume-collection`, a shard other than the root serves only once more than half of the storage
nodes answer. The stale rows take room until their keys move back, or the shard is removed. That now holds too for a source that
has forgotten only the end of a move, which used to remove them. A move makes one more read of its destination. There are two new
kinds of record, the map has a new field, and old folders still open. A keeper of an older program cannot call a move off on upgraded members.

## What is left

A shard on a copy from before it was *given* a range has no rows of it, and does not serve it:
`testing/known-bugs/promises/old-destination-does-not-serve-the-keys-that-it-was-given.py`. To serve it empty would
deny objects that are far older than the copy, and have the collector delete chunks that a backup could still bring back.

The same goes for a range that left the shard after the copy and has come back. A run showed that it does too for one that an older program
split, whose map does not say since when the shard has had it. By reading, such a source then no longer serves on a copy from the
middle of that move either, as it used to.

**Topic:** In the catalog.
