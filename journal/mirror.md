# A mirror writes on condition, and an absent name has a number

A mirror is only a client. For each name it probes the destination, reads the source, and writes if the
destination is unchanged. That needed one addition to the protocol: a condition on an absent name that a put and a
delete make false. Its place is a document of the destination's bucket.

**Status:** in force, but [the place is now a row](mirror-places.md). [The design](../docs/design/mirror.md) describes the result.

## The problem

Nothing copied one cluster to another. `sync` to files lost the metadata, and failed on `show` beside `show/1.ts`.
The hard part of a mirror is a write that arrives late, from a mirror that was paused, or killed with a request in a paused gateway.

## Stopping a late write

These were reasoned about, and only the last was built.

| Option | |
|---|---|
| `Absent` and `Version`, which existed | A put that waits through another mirror's put and delete brings the object back. |
| A lease, so that one mirror runs | It needs a clock, and a request that has been sent outlives any lease. |
| An idempotency key made from the source's version, which a later mirror uses up | No change to the servers, but such a key counts as new after a day, and all mirrors would need one identity. |
| The destination takes the source's version numbers | No probe, so one round trip fewer. But a range refuses every version below its highest purged tombstone, whatever the name. |
| The source's version in an attribute | The metadata would differ, and might not fit. It does nothing for absent names. |
| An absent name's number, from its tombstone, its marker or its range's floor | No new stored record, and no cost to other writes. It can fail needlessly when the floor rises. |

That keeps the order, but it is not enough for the sites to end equal. If a name is put and deleted before the second mirror looks, that
mirror has nothing to write, and the first one's put still lands. The same holds for an overwrite that is undone. So a look that agrees, for a change that has been
overtaken, raises the destination's number. Doing so after every change would be simpler, but two mirrors in opposite directions would then wake each other for ever.

## Where the place is kept

An object in the bucket would make the two sites differ, and would show in lists and feeds. A local file is lost with its machine, and would outlive the destination's bucket.
A document costs the right `manage`, and a commit in the root shard every 2.5 s. It also gives the status its lag with no channel from mirrors to keepers, and tells
what was lost when the source and the mirror are both gone.

## How much at once

Each is one run of [the benchmark](../docs/benchmarks/mirror.md), for the whole command, on five shared cores.

| Change | Scene | Before | After |
|---|---|---|---|
| 24 connections in place of 12 | thumbnails, at the source | 2,912 a second | 3,688 |
| | thumbnails, at the destination | 3,873 | 4,094 |
| | mixed, at the destination | 708 Mbit/s | 749 |
| Large objects count by their parts, in place of two at a time | mixed, at the destination | 749 | 785 |
| Both | mixed, at the source | 718 | 704 |

The lag's p99 varied from 0.96 to 3.35 s between runs. More connections were suspected, but 12 gave 2.21 s where 24 had given 2.38.

## What the tests notice

With `Absent` and no fence, three of the four tests of a late copy fail. With no condition on puts either, the fourth does too, and the fault test's
checker finds a deleted version that came back.

## Wrong guesses

- **That an expired cursor always calls for a comparison.** A recovery of the source expires cursors too. A comparison would then copy old bytes over
  the only copy of the lost writes, or delete it. So the place has the source's origin, and the mirror stops.
- **That the leading keeper could keep the mirrors' lag for the status.** A standby answers too, and showed none. The test of the role found that.
- **That a test can take its clusters one by one.** Their number is limited, so five tests could each hold one and wait for a second.

**Topic:** Operations on objects and buckets. A conditional write orders any number of mirrors, and a fence stops a write that is still on its way.
