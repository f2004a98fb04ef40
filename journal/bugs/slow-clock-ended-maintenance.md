# A gateway's slow clock ended maintenance at once

**Status:** fixed.

**How it showed.** An independent test of the keeper. With a gateway ten minutes behind, `--for 8m` succeeded, and the node was
rebuilt all the same.

**Cause.** The gateway dated the end, and the keeper compared that with its own clock.

**Fix.** A keeper that sees an announcement appear counts its time on its own monotonic clock, and ignores the date.

**Cost.** A keeper that takes the lead during maintenance still goes by the date, and `admin policy` still shows the time left by
it. To count on the root's logical clock would mend both, and has not been tried.

**Test.** `maintenance_lasts_though_a_slow_clock_has_dated_it`.

**Topic:** In the keeper and storage.
