# The pacer allows for the delay that remains when bulk pauses, and a crowd holds only those who meet its queue

Every 2 s all machines send no bulk for a moment, and time pings. What remains is not ours, and a window aims at that plus a bounded queue.
[The design chapter](../docs/design/pacing.md) has the rules.

**Status:** current. It replaces [the reserve against noise](pacing-on-noisy-networks.md). **Not done:** see [the end](#what-is-left).

**Topic:** Sharing connections and memory.

## The problem

The old controller [starved bulk for delay that bulk did not cause](bugs/pacer-starves-bulk.md), and [let one client press the others](bugs/one-client-presses-the-crowd.md).
On the farm it also added a quarter to a gateway's packets, and there packets are the limit.

## The options

The little farm is nine machines behind stalling tunnels on eight cores, offered about 450 MB/s. Each cell is one run of 10 or 14 s, on a machine whose other cores were overloaded.

| | Little farm: MB/s; p99 of gets, ms | `rack:flat`, p99 | Longer route, in the model | |
|---|---|---|---|---|
| No pacer | 393; 750 | | 100% | |
| The old controller | 223; 129, and 241; 166 | 4.8 | 3% | |
| A floor of 90% of the best rate, and no pause | 57; 146 | 6.2 | 0 to 69% | The best rate must fade, and the floor then follows the rate down. |
| A pause, and a floor of half | 350; 246, and 330 to 379; 208 to 326 while it was tuned | 5.8 to 8.8 | 98% | Chosen. |

[The patch](patches/pacer-switches.patch) has both, and the switches below, in `KEELHAUL_TRIAL`. The floor alone is `pause=0,k=0,h=0,hd=100,first=0,floor=0.9,b=1,bm=0.2`.
It applies to `a5a1a021`.

| Each by itself | What it gave |
|---|---|
| Credit that leaves with a read (`eager`) | On the little farm at light load, 55 packets a MB at storage nodes against 60 |
| No ping while the peer's writes bring times (`wide`) | 52 at gateways against 53 to 58. The old controller has 57 to 60, and no pacer 47 to 48. |
| Both, on 32 real machines | 25,600 packets a second at a gateway against 29,100 |
| Storage links unpaced (`storage=0`) | On the whole farm, 15.3 GB/s and 9.8 s/GB against 14.2 and 11.7. The p99 of gets was 405 against 428. Narrow links need them paced, so they are free only while clients are held to a wide window. **That rule has not run on the farm.** |
| Turns spread over the whole round trip (`even`) | In the model, with both directions full, a queue of 3 ms against 5 to 36. Nothing on the little farm. |

## The runs

These are the p99 of gets in ms, and the part of the link. The new figures are of builds from just before the last, which changed the rule for storage links and the bound on the allowance.

| `bench.congested` | Release 0.2.0 | New |
|---|---|---|
| `gateway:95` | 15.1 | 15.5, 12.0 |
| `gateway:flat` | 12.4 | 9.2, 8.7 |
| `gateway:flat:s3` | 55; 86% | 25; 87% |
| `rack:flat` | 4.8 | 5.8, 8.6, and 84 beside a compiler on its cores |
| `rack:flat:shallow` | 7.6 | 6.8 |
| `rack:flat:rival`, after it has left | 85 | 5.0, 6.8 |
| `client:flat` | 22 | 9.2, 9.0 |
| `storage:flat` | 109, 64 | 18, 79, 39 (the last build), and 270 beside a compiler |
| `far:flat` | 169; 75% | 163, 178; 89 to 91% |
| `tunnel:flat:x2` | 61, at 181 MB/s | 25, at 167 |
| `rack:flat:many` | 10, 12, and 43 on an overloaded machine | **12, 19, 80, and 99, 102 on an overloaded machine** |

## Wrong guesses

- **A round's time beyond its queues shows slow hosts.** It also counts disks and senders that have nothing to send, and gave a clean link a p99 of 120 ms. Only this process's own lateness counts now, which no peer can forge.
- **A pause measures noise cleanly.** Paths that differ pass for noise, so each connection measures its own. A queue that has not drained does too, and feeds itself, so noise may only double in one pause.
- **Losses need no rule.** Without one, shallow queues had 224 ms against 7.6.
- **A window that is not filled does no harm.** It grew to 2,600 blocks and took seconds to matter again: 737 ms against 248.
- **Twice TCP's figure bounds any honest delay.** With a turn every 0.7 s, that average hid the queue from the crowd, and `many` reached 1.2 s. [The first pacer](pacing-bulk.md) had found the same.
- **Clients in a wide crowd show that the shared link is the limit.** In `storage:flat` they were members with no delay, and storage links went free: 166 to 231 ms.

## What is left

- **No setting has both the little farm's bytes and the old p99.** Its slow gateway is offered more than it can carry, and to keep a link that stalls busy takes a queue as long as the stalls.
- **`rack:flat:many` is worse when cores are short.** The gateway reads late while 2,400 connections begin, which allows a longer queue. Connections that are dialled through that take it for distance, and form a second crowd. With no allowance for noise or lateness, and no floor, it had 13 ms.
- **The empty round trip still earns up to 5 ms,** which only tunnels need. Without it the model's tunnel keeps 86 to 88%, and its test asks for 90.
- The constants were searched for against the model's tests, and several of those pass narrowly.
- On the farm, both directions share one tunnel and pause for different times. So a gateway took up to 8 ms of its own queue for noise. The allowance was then bounded, which has not run there.
- Of the simulator's `--only-load`, seeds 6, 13, 32, 41 and 46 passed with this change. In 59 an upload timed out, and in 33 and 42 a small put still took just over 2 s.
