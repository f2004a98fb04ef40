# Time counts against a peer only in its own turn, and a gateway holds only a few seconds

A server judges a peer's speed with one timer, which goes in steps and leaves out those that end in our own queue or after our own pause. A gateway
narrows windows and shuts places for stripes while it holds more than it passes on in a few seconds.

**Status:** current. It replaces a stripe's four reprieves, and the 8 s for which a seal waited for the pacer.

**Topic:** Sharing connections and memory. Each wait of our own had needed its own excuse.

## The problem

Every timer ran from when work was queued, and through any pause of the process. On a full link [uploads failed](bugs/busy-gateway-fails-uploads.md) and
[sound chunks were repaired](bugs/sound-chunks-are-repaired.md). A stalling gateway [stored copies](bugs/busy-gateway-stores-copies.md), and [blamed its nodes](bugs/paused-gateway-blames-storage.md).

## Options

| For the timers | Outcome |
|---|---|
| Longer excuses: 90 s for a seal, and a second look at a ping | Tried. No upload failed on 256 machines, but 137 sound chunks were repaired a second. |
| A clock for the process, which a ticker advances | Not built. An idle process would tick, and simulated processes share each `static`. |
| A timer that starts when the last byte has left, and not before | Not built. A node whose disk hangs gives no credit, so that byte never leaves. |
| Four steps, each asking whose turn it is | Chosen. A request that ends within a quarter of its limit costs what any timer does. |

| For the intake | Outcome |
|---|---|
| Each stream's window follows its own wait | Not built. An upload of 2 MiB has ended before there is evidence. |
| A bound on credit and blocks together | Not built. The unused credit of slow uploads would starve fast ones. |
| A ceiling for each tenant's windows, from the blocks in hand | Chosen. |

## Wrong guesses

These are from simulated gateways on 50 and 100 Mbit/s.

- The ceiling alone was to be enough. But blocks leave a window when they enter a stripe, and 128 uploads still had 124 MB held.
- So the pool began small, and late stripes opened it. On a narrow link all are late, and it held 124 MB again. A connection now begins no stripe while two wait for its link.
- Whether the pacer had lately held a link back was to say whether replicas could be sealed together. It flickers, and most histories still had repairs.

## What is left

- With pacing off, the queue is in the switch, where a gateway cannot see it. Of 14 such histories, on a build without the last few changes, 10 had a repair, copies or a timeout. The histories that are kept are paced.
- Appends and reads share a link a block at a time, so a burst of them all end late together. When 64 downloads of 2 MiB begin at once beside uploads, on 50 Mbit/s for both directions,
  a connection can still go 30 s without a block. Seed 6 of `--only-load` shows that in some builds, and is not among those of `make test`. A node's reads need a bound that starts small, as stripes have.
- Where sockets take only 16 KiB, a small put has taken 2.3 s, 18 s after a storm (seeds 33 and 42). That was not traced.
- With downloads on two such gateways, a client's trial is now and then outrun, and its uploads move (seed 41).
- The catalog's own trials and elections keep their timers, which compare members with one another. So do the S3 front's, of its clients, and the two times for which a live upload's writer is waited for.
