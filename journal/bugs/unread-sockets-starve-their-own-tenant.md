# Downloads on sockets that were never read starved their own tenant

**How it showed.** On a gateway of 64 MiB, forty connections asked for large downloads, read nothing,
and kept sending pings. A download of the same tenant, on a connection that was read well, got no byte.
That breaks P5.g and P5.i. It was found in trying to break
[the fix for small downloads](small-downloads-keep-pages-without-credit.md).

**Cause.** Blocks that had credit waited for their socket, and nothing took them back. Each such
connection kept about 650 KB, and together they filled the budget up to the ceiling for first pages.

**Fix.** While anybody waits for memory, a gateway applies the rule for idle credit to the blocks that
wait for a socket: if for two ticks they would last it two seconds, they count as having no credit. Their
downloads drop them, as after a take-back. There is no new timer or band. If all then read again at
once, a socket that trickled would keep as much as before. So they take turns, and a turn is given only
when the socket has taken everything, until it is no longer what holds them back. A small download
sends its answer after its blocks while memory is short, so that it too can read them again.

**Test.** `p5_g_p5_i_sockets_that_are_not_read_leave_their_own_tenant_its_pages` printed `pages came only
when a connection was closed` without the fix. `p5_g_downloads_on_a_slow_link_all_end_while_others_wait_for_memory`
guards the other side. The script now exits with 0. The same connections could still keep
[the credit of uploads](unanswered-take-backs-starve-their-own-tenant.md).

**Attempt to break it.** Beside forty connections that read nothing, or 200 KB a second, a download
of the same tenant took 0.1 s, where it had waited over 25 s. A coded cluster's gateway of 32 MiB
then served 14 `cp -r` and 32 ranges over links of 250 KB/s, while unread connections came and went.
It dropped 58 MB of blocks, and every byte arrived right. Both ran on a debug build.

**Cost.** While memory is short, some blocks for a slow link are read from storage twice. A small
download that was answered just before the shortage began may end as `Busy`. Each block that is sent
adds to one more counter, and each small download reads one.

**Topic:** In gateways and the S3 front.
