# Announced maintenance ended at the wrong time, or passed to another node

**How it showed.** In the audit and in an independent test of the keeper, a gateway whose clock was behind ended maintenance at once. With one that was ahead, each new leader counted the whole
time again. And a new node that got a removed node's name inherited its maintenance, so its death went unrepaired.

**Cause.** The gateway dated the end, and the keeper compared that with its own clock. Announcements outlived their nodes.

**Fix.** The leader counts the time on its monotonic clock, and writes what is left into the map after each sixteenth of it. The date is only shown to operators. Names that the map lacks are dropped.
A first fix trusted the date only in a keeper that had not seen the announcement begin, which left each change of leader wrong.
The root shard's logical clock would do too, but the map has no way to read it.

**Cost.** About a hundred more changes of the map for an hour's maintenance. Time with no leader is not counted, and each change of leader adds up to a sixteenth.

**Tests.** `maintenance_ends_on_time_though_a_wrong_clock_has_dated_it` and `a_node_s_maintenance_leaves_with_it`.

**Topic:** In the keeper and storage.
