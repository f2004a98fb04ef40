# Behind one of fsspec's caches, `exists` took an outage for an absence

**How it showed.** With no gateway in reach, `exists`, `isfile` and `isdir` of `simplecache::kh://` were false, against
promise 51. Only the Python client's README said so.

**Cause.** A cache passes most calls on, but answers these three with fsspec's defaults, which catch every error of
our `info`.

**Fix.** Our module gives `CachingFileSystem` those three. On top of our file system they take only
`FileNotFoundError` for an absence, and on top of any other they call the defaults. [Our
mapping](fsspec-mapping-takes-an-outage-for-an-absence.md) no longer needs a lookup of its own.

**Test.** `test_p4_a_a_cache_does_not_take_an_outage_for_an_absence` printed `DID NOT RAISE` for each cache.

**Attempt to break it.** Those three held, but `walk` behind two stacked caches still hid an outage. It is now passed on
to ours, and the test has that case. `glob`, `find` and `du` raised too, also under `dir::`. On a running cluster, each cache
answered as our file system does for twelve paths, among them the root, folders, a missing bucket and invalid names.

**Cost.** We set four more attributes on a class of fsspec's. The stale bytes that a cache may give are what its user
asks for, and are not a read of ours.

**Topic:** In the clients and commands.
