# Followers meet their writer in the storage nodes

A live upload's checkpoint names its open chunk, and each follower's gateway waits at that chunk's
storage nodes, once for all its followers. Less than a block is flushed as a preview, which is no part
of the body. [The design](../docs/design/live.md) says how it works.

**Status:** in use.

## The problem

With 2 s segments, a player got a 404 until a segment had ended, and a transcoder could not begin
before its master's last byte. The aim was 20 ms at p99 from a flush to a follower on another
gateway, with the five promises unchanged. The options below were weighed on paper, and only the
chosen ones were built.

## How another gateway learns of a flush

| Option | For | Against |
|---|---|---|
| A checkpoint for each flush | No new request | A sync and a Raft commit for each: 25,000 a second for 500 channels that flush every 20 ms. |
| The writer's gateway tells the others | One hop less | Gateways have no links to one another, and their memory for nodes' connections holds two dozen. It needs its own way to notice a dead peer, and followers that are behind must still read open chunks. |
| **Waiting at the storage nodes** | The links, their health and their queues exist. Three replicas give failover. | A wait and a read for each flush and gateway. Each waiting request has a slot, so a link now has 4,096 and not 1,024. |

The wait and the read are two requests. One would save a round trip, but its credit would hold pages for as long
as the writer was idle.

## How to flush less than a block

| Option | Against |
|---|---|
| Short blocks in the body | Every stored block but a chunk's last is full. The gateway would have to join them, and the client's checksum would no longer reach the disk. |
| Sending the block's start again at each flush | 128 kbit/s audio that flushes every 20 ms would send 8 KiB for each 320 bytes: 3.3 Mbit/s on the encoder's uplink. |
| **Previews of only the new bytes** | A byte is sent twice, if it is flushed before its block is full. |

A storage node could already replace a block of an open chunk, so previews could have been appends. Each would have
taken a 16 KiB slot on three disks: 150 times that audio's own rate. They stay in memory instead.

## Never two uploads' bytes

The first idea was that a follower keeps to one idempotency key. That is wrong in three ways.

- Another call with that key can commit other bytes without ever touching the checkpoint. So the commit records
  which live upload it ends.
- A file that is read again after a gateway's death may have changed. The library did notice that, but only on
  passing the furthest byte that it had read, and followers would have been sent the bytes before that. So a
  live upload treats every source as a pipe.
- A writer's own random number is not enough of an id. If a second call takes the checkpoint and the first takes
  it back, the number is the same and the saved bytes are not. So the catalog makes the id.

The alternative was for each follower to read again what no checkpoint had covered, and compare. That trusts no
writer, but costs up to two chunks for each follower at the worst moment, and each client library would need it.

## First measurements

Each is one run of 8 to 15 s, with the servers and the load on five cores of a busy machine. The last two
kept their data in memory.

| Load | Flush to follower, p50 | p99 |
|---|---|---|
| `live-delay`: audio, and video | 2.5 and 2.7 ms | 6.2 and 7.2 ms |
| `live-crowd`: 2,000 followers of one upload | 19 ms | 40 ms |
| `live-delay` beside `farm-mix` at 0.4 of its pace | 1.9 and 2.0 ms | 4.2 and 4.5 ms |
| 80 of the channels of `live-channels`, with 1,600 followers | 3.4 ms | 7.6 ms |

The crowd's 741 MB/s took 1.36 cores of the gateways and 0.07 of the storage nodes. With the relay's blocks
withheld, a test with 120 followers read each byte from storage 68 times.

## What failed

One more pointer in the writer took it from 320 bytes to 328, and so to the allocator's next size. A parked
upload, live or not, then took 4,133 bytes of its 4,096, which a test caught. Another field moved, and it takes 4,046.

**Topic:** Operations on objects and buckets. Gateways then need no links to one another, and a flush costs no commit.
