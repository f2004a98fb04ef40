# Over HTTP, a follow is a chunked answer, and a failed one is a reset

A URL for a prefix carries its wishes in its signed grant: live, follow, wait and `Cache-Control`. A follow's last chunk is sent only
after the commit. On failure the connection is reset.

**Status:** in force.

## The problem

Stock encoders and players can be given only a URL. Its status line leaves before anyone knows whether the upload will be saved,
so the way in which the answer ends is all that can tell a player, or a cache.

## How to end an answer that has failed

The first guess was that closing without the last chunk would do, as it does for Python's client. ffmpeg 5.1 was given an MPEG-TS
answer that was cut in each way:

| End | ffmpeg | With `-xerror` |
|---|---|---|
| A plain close | Says nothing, exits 0 | Says nothing, exits 0 |
| **A reset** | Prints an error, exits 0 | Exits 1 |

A transcoder would so have published half a master. Each connection now has a linger of zero from its start, so that a front's death
resets it too. That is taken back before any other close. It costs two system calls for each connection.

HTTP/1.0 ends every answer of unknown length by closing, and nginx speaks it to its upstream by default. Such a request is refused.

## Smaller choices

| Question | Choice | Why |
|---|---|---|
| When does a bounded range end? | With the commit, though its bytes come at once | A cache would otherwise keep a range of an upload that then failed. |
| Does a 404 share its name's rule? | No: it has its own, and is `no-store` by default | A segment's rule is a day or a year. |
| Are playlists live? | No | ffmpeg's puts of one overlap. The one that is overtaken is aborted, and would fail its followers. |
| Is there a call to flush? | No: each write is one | A pipe and a chunked PUT have no such call, and all the interfaces then behave alike. |

## What it gains

Low-latency DASH in segments of 2 s, from the encoder's input to the player's output: 1,037 ms at the median and 2,024 ms at worst if the
player waits for each segment, and 123 and 164 ms if it follows.

**Topic:** Clients and the S3 front. ffmpeg took a follow that was cut for a whole one.
