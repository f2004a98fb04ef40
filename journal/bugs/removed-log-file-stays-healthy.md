# A member whose files were removed stayed healthy

**How it showed.** The `*.raftlog` files were removed under each member in turn, with a healthy
status in between. A clean restart then lost every object. `removed-catalog-logs-stay-healthy`
showed the same.

**Cause.** A member watched only two files that hold no data, and reads the others through handles
that it keeps open.

**Fix.** Twice a second it checks the name and inode of each file of the log and of the manifest,
and that `CURRENT` and every live table exist. A loss counts as damage, so the member is refilled.
One that is alone and has lost only its log flushes its store, which has every answered write, and
begins a new log.

**Test.** `p1_h_a_running_member_notices_what_its_next_start_would` and
`p1_a_a_lone_member_replaces_a_log_that_is_harmed_while_it_runs`. Without the fix each case printed
"gave up waiting until it notices". Both scripts pass.

**Attempt to break it.** Both scripts passed on the release program, but a manifest that was cut
short in place went unnoticed until the next start. That was mended, and it is now found at once, as
are a table and a log that are cut short. A single server's log was then removed, cut or flipped
nine times under load, with a kill after each renewal, and none of 90,480 saved objects was missing.

**Cost.** A `stat` of each file twice a second.

**Topic:** In the catalog.
