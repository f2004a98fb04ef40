# Two tests of the security suite failed on a busy machine

**Status:** fixed.

**How it showed.** In runs at a load of 300, the access log lacked 184 of the generator's 1,200 puts, twice. And once, `cluster
up` failed with "File exists".

**Cause.** The history lists operations that were never sent, and the test counted them. Pausing the storage nodes gave 885 such,
and the log had exactly the other 315. The second cause was only read: if another cluster's folder is removed while ports are
being claimed, its claims dangle, and were taken to be absent.

**Fix.** The test leaves out what was not sent. A claim counts whether or not its cluster is still there.

**Cost.** None.

**Test.** The first is that test itself. The second has none, since the race lies within one function.

**Topic:** In the tests.
