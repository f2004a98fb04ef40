# URLs for a prefix, and a writer that does not wait

A URL for a prefix carries an HMAC in its path, made with an access key's secret, and any front verifies it by itself.
Because ffmpeg never waits for an answer, the front also commits puts of one name in the order of their arrival, and sends
ffmpeg no answers on a persistent connection. Without those two, the URL worked and the stream was still wrong.

## The problem

`ffmpeg -f hls -method PUT` to a presigned URL exited 0 and saved none of 30 segments. It makes each segment's URL by replacing the
end of the playlist's, which loses the query, and a signature covers one name anyway. Players resolve names in the same way.

## Where the capability goes

These were weighed on paper; only the last was built.

| | Why not |
|---|---|
| A cookie or a header | ffmpeg can send one, but a `<video>` element cannot be given a header, and a cookie from another site is blocked. |
| A Keelhaul token in the path | Its grants already have prefixes, and it can be revoked. But only the holder of the cluster's signing key can make one, and each token needs its own connections to a gateway. |
| A random id, with a record in the catalog | Every URL would be a write to the root shard, and a site makes one for each viewer. |
| **An HMAC of the grant, the bucket and the prefix** | Making one needs no network. Only a revocation is stored, in the [bucket's settings](bucket-settings.md), until the URL would have expired. |

The bucket and the prefix stay readable after the capability. The front decodes the path once, verifies that, and hands on an ordinary
path that it encodes from the verified text. So no second decoder can find another name in it.

## What ffmpeg really does

The guess was that with the URL and chunked bodies, the work was done. The first test with a real ffmpeg (5.1) said otherwise. Each
row is 30 runs that copy a 30 s master into 30 segments, on a debug build and a busy machine.

| | Runs with every segment | Runs with the final playlist |
|---|---|---|
| A connection for each put, commits in any order | 30 | 11 |
| The same, in order of arrival | 30 | 30 |
| `-http_persistent 1`, every put answered | 0 | 0 |
| The same, with no answers | 30 | 30 |

**The playlist.** ffmpeg puts it again after each segment, and those puts overlap. All succeeded, and an early one stayed: a stream
that stops short, with no error anywhere. A lock on the name from each put's arrival would have let one stalled client block that name,
against promise 5. So a put takes the lock only when its body has ended. If a later put has committed by then, the earlier one is dropped and
answered with a success. That is linearizable only if the dropped put was sent before anyone could read the other. The first version compared
with the time at which the other's commit was answered, which is later; a review found that, and it now compares with the time at which that commit began. The order holds within one front, so send one ffmpeg's puts to one front.

**The persistent connection.** `strace` showed ffmpeg many puts ahead of the front when it closed its socket. The next answer drew a reset,
and a reset discards whatever the sender's kernel still holds. No reading or buffering at the front can bring those bytes back. Holding
answers until the client pauses would need a timer and a buffer, and would still lose the race now and then. ffmpeg parses no answer to a put, so
the front sends none. It is the only place where the front looks at who a client is, and it applies only to ffmpeg 5.1 to 7.1, of which only 5.1 was run.
