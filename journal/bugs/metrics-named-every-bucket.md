# The metrics named every tenant's buckets to anyone

**Found by** holding the endpoints against S-5.

**Cause.** Gateways and keepers label series with tenant and bucket, and generated configs bind `/metrics` to every interface.

**Fix.** A scrape with no token gets those labels empty, and the series added up, so that alerts and sums still work. That is done to the finished page, for every role: a second
registry for private metrics would have leaked the first one that somebody put in the wrong place. The token is a secret of its own. An admin token would have given Prometheus
the right to change the cluster, and keepers have no key to verify one. The status page already needed its link's key.

**Test.** `s_5_names_are_left_out_and_the_sums_stay`, `each_buckets_traffic_and_contents_are_counted`.

**Topic:** In the keeper and storage.
