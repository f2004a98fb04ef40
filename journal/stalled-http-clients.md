# Stalled HTTP clients

An access key opens more connections to the cluster whenever its own are full. A transfer that has not moved for 2 s gives up its pages, and
the kernel may keep only 16 KiB of a download that it cannot send. A stalled client then costs the front about 130 KiB, and holds back no other.

## The problem

Promise 5 held between the client library and a gateway, and ended there. A key had four connections of 128 streams, so 520 stalled PUTs blocked it.
And each stalled GET kept 3.6 MB in its socket, since Linux grows a send buffer up to 4 MB whether or not the peer reads.

## Streams

A stalled download can close its stream and open another later. A stalled upload cannot: the front has no copy of what it has sent, and
a stream's open chunk is durable only after a checkpoint. To cut stalled clients off after some time is no isolation (P5.j). But a parked stream
costs a gateway only 4 KiB, so the simple answer is to have enough of them. A key has a list of clients, each good for 96 requests a
connection. A request takes the first with room, and the last is dropped when it is idle and the one before it is half empty. That needs no timer.

## Memory

| Where | Before | Now |
|---|---|---|
| The socket's unsent bytes | up to 4 MB | 16 KiB, by `TCP_NOTSENT_LOWAT`, and the rest of one segment |
| hyper's queue | 128 KiB, and a piece of 128 KiB | 64 KiB, and a piece of 32 KiB |
| A download's read-ahead, and what an upload keeps to send again | until the budget runs short | for 2 to 4 s |

A small `SO_SNDBUF` would also bound the socket, but it counts bytes in flight too, and so would limit a distant viewer's speed. A small fixed
read-ahead would do the same between the front and the gateway. Neither was built.

The client library could already take pages back from stalled transfers when memory ran short. The front only has it do so after a time as well.
