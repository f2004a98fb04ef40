# A gateway reads a watched log once, for all its watchers

Each gateway has one reader, a *tail*, at the end of each log that is being watched. It moves idle watchers past
the changes to other names, and wakes only those whose prefix fits. A busy log is read every 200 ms, or at once when the
shard reports a write in a watched folder.

**Status:** in force. It removes a limit of [the feed](feed.md). [The design](../docs/design/feeds.md#one-reader-for-all-watchers) describes it.

## The problem

Every change woke every watcher of its bucket, and each read it for itself. With 500 puts a second on eight shards, 25 and 100 watchers of
idle folders made a put take 2.4 and 3.4 times the CPU of the gateway and the catalog, and took its p99 from 5 ms to 12 and 30.
The aim was 1.2 times with 1,000.

## The options

Only the last was built. The others were weighed with the figures of [the feed](feed.md#figures), where one reader adds 16% to a put at 20,000 a second.

| | |
|---|---|
| One reader that reads at every change | At ordinary rates no read is shared, so each put still costs each gateway a report and a read. With 400 gateways that is the old problem again. |
| The same, with a pause after each read | The pause is added to the time in which a watcher hears of its change. |
| Shards report only writes in a watcher's folder, and each watcher reads for itself | Idle watchers cost nothing until their wait ends. Then each must read all that has happened, since its cursor has to pass it. |
| Reports carry the changes | No answer rests on a report today, which is why a deposed leader's do no harm. |
| **A pause, which a report of a watched folder cuts short** | Chosen. A report is still only a reason to read, and one that is lost costs 200 ms. |

A shard knows subscriptions only by their hashes. So each member hashes the first eight folders of every object that it writes, whether or not anyone watches.

## Figures

On a busy machine, with 500 puts a second on eight shards, a put took 3.3 to 3.7 ms of CPU with no watcher, and 2.3 to 2.9 with 100. That difference is noise. The gateway read the
catalog 0.1 times for each put. A run with 1,000 watchers gave no figure: each was a process, and the gateway's budget had no room for so many connections.
From one process, on a release build with 300 puts a second, 1,000 watchers made a put take 1.03, 1.11 and 1.02 times the CPU.

A seat was at first charged 5 KiB, which broke the promise that a parked watch costs at most 8.

## What it leaves

- A prefix with no folder, such as `img-`, has the tail read at every change of the bucket. That is still once for all watchers.
- Each request still begins with a read of every range. A watch within one [stem](stems.md) could read only that stem's. But a cursor works with any
  prefix (O-103), and one whose other numbers stood still would expire, or give old changes, under another.
- A tail looks at every seat after each read. That is a binary search for each, and was not worth an index by prefix.

**Topic:** Operations on objects and buckets. Idle watchers share one read, and a busy log is read five times a second.
