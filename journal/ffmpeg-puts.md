# The S3 front allows for ffmpeg, which never waits for an answer

The front commits puts of one name in the order of their arrival, and sends ffmpeg no answers on a
persistent connection. Without those two rules, ffmpeg reported success and left a stream that was
incomplete.

**Status:** decided in the second version, and still in force.

## What ffmpeg really does

We had guessed that with [a URL for a prefix](prefix-urls.md) and chunked bodies, the work was done.
The first test with a real ffmpeg (5.1) showed otherwise. Each row is 30 runs that copy a video of
30 s into 30 segments, on a debug build and a busy machine.

| Set-up | Runs with every segment | Runs with the final playlist |
|---|---|---|
| A connection for each put, commits in any order | 30 | 11 |
| The same, in order of arrival | 30 | 30 |
| `-http_persistent 1`, every put answered | 0 | 0 |
| The same, with no answers | 30 | 30 |

**The playlist.** ffmpeg puts it again after each segment, and those puts overlap. All succeeded,
and an early one stayed: a stream that stops short, with no error anywhere. A lock on the name from
each put's arrival would have let one stalled client block that name, against the promise that no
stream holds back another. So a put takes the lock only when its body has ended. If a later put has
committed by then, the earlier one is dropped and answered with a success. That is linearizable only
if the dropped put was sent before anyone could read the other. At first the front compared with the
time at which the other's commit was answered, which is later; a review found that, and it now
compares with the time at which that commit began. The order holds within one front, so send one
ffmpeg's puts to one front.

**The persistent connection.** `strace` showed ffmpeg many puts ahead of the front when it closed
its socket. The next answer drew a reset, and a reset discards whatever the sender's kernel still
holds. No reading or buffering at the front can bring those bytes back. Holding answers until the
client pauses would need a timer and a buffer, and would still lose the race now and then. ffmpeg
parses no answer to a put, so the front sends none. It is the only place where the front looks at
who a client is, and it applies only to ffmpeg 5.1 to 7.1, of which only 5.1 was run.

**Topic:** Clients and the S3 front. It had reported success for streams that were incomplete.
