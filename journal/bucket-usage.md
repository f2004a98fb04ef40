# A bucket's size is added up by the audit, and not counted at each put

The metrics of what each bucket holds come from [the keeper's audit](audit-of-the-disks.md), which
reads every record anyway. Each bucket's traffic is counted in the gateways.

**Status:** the part on traffic is in force. [Counting at each commit](index-by-time.md) has replaced the rest.

## Why

A counter in the catalog would be exact and prompt. But every put to a bucket would then write one
more key on its shard, and that key would have to be split when a range of keys moves. The price of
our choice is that the figure is as old as one pass of the audit.

A gateway names a bucket in its metrics only once a request to it has succeeded. Otherwise a client
could fill the table with names that it made up.

**Topic:** Running a cluster. A counter would be one more key in every put.
