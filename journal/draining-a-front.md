# A front says that it is stopping before it stops

On SIGTERM an S3 front fails `/readyz` and goes on accepting for 2 s. It then closes its listener, serves
every connection that it has accepted, and only after that closes the idle ones.

**Status:** in force.

## The problem

Restarting the only front ended four live ffmpeg encoders of four. ffmpeg does not send a segment
twice, and a balancer cannot repeat a body that it has passed on.

## What was tried

Two fronts behind HAProxy 2.6 were restarted in turn, six times for each row.

| Front | Load | Runs that failed |
|---|---|---|
| Stops accepting at once, and finishes the requests that it has read | Four encoders | 0 |
| The same | Those, and eight clients that put in a loop | 3 |
| Drains | Those, and the eight clients | 0 |

The first guess was that the encoders alone would show the fault. They did not, because HAProxy takes a
refused connection to the other front. Only a request that had been sent and not yet read was lost, and
four encoders seldom have one. So the test has the eight clients too.

The delay cannot be left out. A connection whose handshake is under way when the listener closes is
reset after its client has begun to send, so the balancer has to be gone by then. A front with no
`/readyz` has no way to tell it, and does not wait.

**Topic:** Clients and the S3 front. A restart of a front ended live encoders.
