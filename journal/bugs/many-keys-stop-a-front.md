# A front stopped serving once a few hundred access keys were in use

**Found by** independent tests of the S3 front and of large clusters.

**How it showed.** With 400 keys, or sixteen in the smallest front, no request was answered. The front's own checks of twenty tokens were enough.

**Cause.** Each key's four connections took 640 KiB from the memory for bodies, ahead of all else and with no bound. A key whose request waited was not idle, so nothing came back.

**Fix.** Connections have at most half of that memory. Once a quarter of them are open, a key's new client has only one. When all are, the idle client that was least lately used is closed, and if there is none the request gets `SlowDown`.

**Cost.** Keys that take turns beyond the bound pay a handshake each time. A key with one connection waits for a new one when its gateway dies. Stalled downloads of more keys than the bound have other keys refused.

**Test.** `testing/interop/test_many_keys.py`.

**Topic:** In gateways and the S3 front.
