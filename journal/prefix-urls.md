# A URL for a prefix carries an HMAC in its path

A presigned URL of S3 covers one name, but a video stream is a playlist and many segments. So
Keelhaul can make a URL that covers every name under a prefix. Its *capability*, or proof of
permission, is an HMAC in its path, made with an access key's secret, and any front verifies it by
itself.

**Status:** decided in the second version, and still in force. ffmpeg needed [two more
changes](ffmpeg-puts.md) before it could use such a URL.

## The problem

`ffmpeg -f hls -method PUT` to a presigned URL exited 0 and saved none of 30 segments. It makes each
segment's URL by replacing the end of the playlist's, which loses the query, and a signature covers
one name anyway. Players resolve names in the same way.

## Where the capability goes

These were weighed on paper; only the last was built.

| Option | Verdict |
|---|---|
| A cookie or a header | ffmpeg can send one, but a `<video>` element cannot be given a header, and a cookie from another site is blocked. |
| A Keelhaul token in the path | Its grants already have prefixes, and it can be revoked. But only the holder of the cluster's signing key can make one, and each token needs its own connections to a gateway. |
| A random id, with a record in the catalog | Every URL would be a write to the root shard, and a site makes one for each viewer. |
| **An HMAC of the grant, the bucket and the prefix** | Making one needs no network. Only a revocation is stored, in the [bucket's settings](bucket-settings.md), until the URL would have expired. |

The bucket and the prefix stay readable after the capability. The front decodes the path once,
verifies that, and hands on an ordinary path that it encodes from the verified text. So no second
decoder can find another name in it.

**Topic:** Clients and the S3 front. A presigned URL covers only one name.
