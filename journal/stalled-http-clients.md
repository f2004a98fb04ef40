# A stalled HTTP client costs the S3 front little, and holds back no other

The S3 front opens more connections to the cluster for an access key whenever those that it has are
full. A transfer that has not moved for 2 s gives up its pages, and the kernel may keep only 16 KiB
of a download that it cannot send. A stalled client then costs the front about 130 KiB, and holds
back no other.

**Status:** decided in the second version, and still in force.

## The problem

The promise that no stream holds back another held between the client library and a gateway, and
ended there. A key had four connections of 128 streams, so 520 stalled PUTs blocked it. And each
stalled GET kept 3.6 MB in its socket, since Linux grows a send buffer up to 4 MB whether or not the
peer reads.

## Streams

A stalled download can close its stream and open another later. A stalled upload cannot: the front
has no copy of what it has sent, and a stream's open chunk is durable only after a checkpoint. To
cut stalled clients off after some time is no isolation (P5.j). But [a stream that
waits](parked-streams.md) costs a gateway only 4 KiB, so the simple answer is to have enough of
them. Each key has a list of instances of the client library, each of which takes 96 requests for
each of its connections. A request takes the first with room, and the last is dropped when it is
idle and the one before it is half empty. That needs no timer.

## Memory

| Where | Before | Now |
|---|---|---|
| The socket's unsent bytes | up to 4 MB | 16 KiB, by `TCP_NOTSENT_LOWAT`, and the rest of one segment |
| hyper's queue | 128 KiB, and a piece of 128 KiB | 64 KiB, and a piece of 32 KiB |
| A download's read-ahead, and what an upload keeps to send again | until the budget runs short | for 2 to 4 s |

A small `SO_SNDBUF` would also bound the socket, but it counts bytes in flight too, and so would
limit a distant viewer's speed. A small fixed read-ahead would do the same between the front and the
gateway. Neither was built.

The client library could already take pages back from stalled transfers when memory ran short. The
front only has it do so after a time as well.

## Measured

`python3 -m bench.compare.origin`, over plain HTTP on loopback. Each client stalls after 512 KiB,
and memory is read 8 s after the last one has. "Before" is `d70a192`, which already opened more
connections; without that, the benchmark could not have stalled so many.

| Build | Stalled GETs | Stalled PUTs | Resident memory for each, KiB | Socket buffers, KiB | In all, KiB |
|---|---|---|---|---|---|
| Before | 2,000 | 2,000 | 246 | 1,856 | 2,102 |
| Now, five runs | 2,000 | 2,000 | 103 to 142 | 22 to 23 | 125 to 164 |
| Now | 2,000 | 0 | 101 | 45 | 146 |
| Now | 0 | 2,000 | 125 | 0 | 125 |

The machine's load average was above its 32 cores in all of those runs, so their times are not
figures to rely on. For the record, the p99 of a small get beside the 4,000 was 0.81 to 1.32 times
its p99 alone, and 2.24 times before. The smaller buffers showed no cost in the front's CPU time for
a bulk get: 1.0 to 1.2 s for each GB, against 1.3 before.

Three later rounds, at a load average of 8 to 14, met the aims for both memory and waiting over
plain HTTP. A stalled client cost 134, 132 and 138 KiB with its sockets. A small get's p99 was 1.41,
1.64 and 1.46 ms alone, and 1.54, 1.60 and 1.50 ms beside the 4,000. HTTPS has not been measured.

**Not measured:** HTTPS, where rustls may hold 32 KiB more for each client. **Not bounded so
tightly:** a client that sends or reads very slowly keeps its pages until the budget runs short.

**Topic:** Clients and the S3 front. 520 stalled puts had blocked an access key.
