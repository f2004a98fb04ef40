# A PUT that a later one overtook got 200, and was never stored

**Who found it, and how it showed.** Independent tests of the front and of a record of requests. Two PUTs of one name
overlapped through a URL for a prefix. Both got 200, and a locked bucket had one version. On a connection that was
opened ahead, it was the later PUT that was dropped.

**Cause.** The front counted an overtaken put as written and at once replaced, which is false wherever a replaced
version can be seen. It also dated a first request by its connection, and gave no place in the order to a put with a key
or a condition.

**Fix.** An overtaken put gets `409 OperationAborted`. ffmpeg is not sent that, since an unread answer makes its kernel
drop segments. A connection that has been seen silent for 0.2 s is dated by its first bytes. Every put through the URL
takes its place.

**What was rejected.** To store the put as an old version: numbers follow commits. To compare the times of the accept
and of the first read: a front that was paused between them would reorder playlists.

**Cost.** A client that overlaps its own puts can get a 409.

**Tests.** Two in `testing/interop/test_connections.py`, and
`test_an_earlier_put_of_a_name_neither_holds_up_a_later_one_nor_replaces_it`, which had asked for the 200.

**Topic:** In gateways and the S3 front.
