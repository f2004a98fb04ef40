# One tenant took all the map's room for access logs

**Found by** an independent test of access.

**How it showed.** A tenant turned on 240 logs at once, and got 145 KB of the map where its share is 32 KiB. Another tenant's first log was then refused.

**Cause.** Each request compared the map with the limit before it waited for its turn, and nothing checked again.

**Fix.** The one function that copies a log into the map, for gateways and keepers alike, does so only if there is room. A request asks the same question once its turn has come, so that it is
refused before its commit. One that loses the last room to another gateway ends as unknown, and its log stays pending.

**Test.** `s_7_logs_that_are_turned_on_at_once_take_only_their_tenants_share_of_the_map`.

**Topic:** In gateways and the S3 front.
