# The notifier posts one event at a time, and keeps its place as a mirror does

`keelhaul notify` is a client that follows a feed and posts S3's event JSON. It keeps its place in the rows that a bucket has for mirrors, so the cluster needed
no change, and `admin status` shows its lag even while it is dead. What it shares with the mirror is in `crates/feed`.

**Status:** in force.

## The problem

Platforms start their encodes from S3's notifications, which we answered with 501. With 600 workers racing for leases instead, 100 jobs took 60,000 claims.

## The choices

| Question | Chosen | Not chosen |
|---|---|---|
| Where is its place? | A mirror's row. It costs the right to manage the bucket. | An object: each save would be an event, and show in lists. A bucket's document: each save takes 500 ms, and holds up changes of settings. |
| How many events in a post? | One, as S3 sends, with `--batch` for more. | Always many: a receiver that reads only `Records[0]` would lose the rest unnoticed. |
| An event that is always refused? | It holds back its name and the place, and is tried for ever. | To drop it after some tries breaks "at least once". To stop at it lets one bad name stop a farm. |
| After `CursorExpired`? | Every object is announced. | Only those with a recent `modified_ms`: a wrong clock would then lose an event. |

The usual way to catch up is to take a cursor, list, and then read the feed. That would tell of version 5 from the list, and then for the first time of version 4
from the feed. So after each page of the list, the notifier reads the feed to its end, and drops the listed names that the feed has just spoken of.

One refused event must not slow the others, and a dead receiver must not be flooded. So each event has its own pause, and all rest together only when events that
have not failed before fail too.

## Figures

A backlog of 100,000 events, with the cluster, the notifier and a small receiver in Go on six cores. The build had its assertions on.

| | Events a second | Missed |
|---|---|---|
| One in a post, 32 posts at a time, three runs | 14,100, 17,400 and 24,600 | 0 |
| `--batch 100`, one run | 72,800 | 0 |
| One in a post, while the notifier or the receiver was killed about each 0.8 s, 15 times | 8,500 | 0, and 19,914 came twice |

## A wrong guess

We wrote that a restart repeats about a second's events. A tester had one event refused, and a restart repeated the 2,002 after it, since the place stands at the
oldest that was not taken. If that lasts for longer than the feed is kept, a restart also loses deletes. So the guide says to answer 2xx to what will never be taken.
