# Encoders got short or mixed films, and other wrong answers of the front

**Found by** running ffmpeg, Java's SDKs, Shaka Packager and nginx against the front, as the guide describes it.

| How it showed | Cause | Fix, and its cost |
|---|---|---|
| A good film became 0 bytes | ffmpeg ends its chunked PUT properly when it fails | An empty body of unknown length is put again with conditions that spare any bytes. A head would not be atomic, and takes the right to read. Up to three commits. |
| Strangers read private objects | The bucket ACL `public-read` opened them, where S3's opens the list | It is refused, and a stored one opens nothing. To give it S3's meaning would have published the lists of existing buckets. |
| 101 of 250 frames, and exit 0 | A URL's expiry cut its downloads | They have 23 hours more. A revocation is forgotten after a day, so there must be some bound. |
| 331 of 600 frames, and exit 0 | A stop cut all after 12 s | A download with a length goes on while it moves. A restart that waits for the old process takes that long. |
| 62 frames of one master and 138 of another | Each seek is a new request | `presign --pin` and `--version`. A plain `versionId` was tried first: it got 404 at once after an overwrite, and ffmpeg with `-reconnect` went on asking for over a minute. So such a URL has the grace time, as a native pin does. |
| A replaced playlist was "not modified" | Two versions shared a second | A version records the latest date before it, if that is not of an earlier second, also across a delete. Never to trust an equal date would have ended all revalidation by date. 9 bytes, in those records alone. |
| Java got 501 for a part | The sizes of uneven parts are not kept | Such an object has one part. |
| A signed reader got 403 for a public object | Only strangers were judged by the policy | A read that its token lacks is served as a stranger's, and logged as one. |
| Viewers were reset at a full front | They waited for a parted viewer's place while theirs could be taken | Nobody waits. Parted viewers go at once when three quarters of the places are held. |
| Java was reset after 128 GiB | rustls changed keys only at 256 GiB | It does at 96 GiB. [Requests that pile up](../https-records.md) are no longer taken for a flood. |

The front also has TLS 1.2, for nginx's defaults, and chooses AES-128. That is 14 to 26% faster in `openssl speed`; a whole get was not timed.

**Tests.** `test_encoders.py`, `test_reads.py`, `test_public.py` and `test_connections.py` in `testing/interop`.

**Topic:** In gateways and the S3 front.
