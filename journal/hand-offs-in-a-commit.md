# Removing a commit's hand-offs gains a tenth in all, and none was kept

This is about [work that has not landed](unlanded-speed-work.md).

Thirteen threads wake for a commit. We put nine shortcuts behind switches. None gained clearly more than the noise by itself, and
seven together took 8% off a put's median and 12% off its p99 in `farm-mix`, and nothing off its p99 in `farm-peak`.

**Status:** not in the product. [The patch](patches/commit-switches.patch) has the switches, and the script that timed them.

## The switches

| | What it does | What it would cost |
|---|---|---|
| F | A follower syncs its log on Raft's thread. | A hung disk silences the member. |
| N | A witness syncs a note on the thread that read it. | The same, and it needs a thread for that. |
| O | Followers hear of commits eight entries at a time, and in turn. One of them then has nothing to apply before it syncs. | Followers lag. |
| R | A thread that has synced may go on for 1 ms with the tasks that it woke, not 100 us. | |
| L | The leader's link thread runs Raft's task itself. It needs R. | |
| S | Slices are of 400 us. | |
| BE | A note goes to an idle witness if a holder is busy. Four entries may be in flight, and a batch need not grow. | More messages at full load. |
| H | Two witnesses get each note, not three. | One slow disk delays a commit. |
| T | The commit leaves once two copies are synced. | As built, the answer does not wait for the third either, which loosens P1. It is an upper bound. |

## Method

One `make build` of 195dfb0a, on an otherwise idle VM of 32 EPYC cores, with seven storage nodes and two shards on 24 of them. The
switches are bytes of a shared file, and **changed every second of one run,** in random order. So all had the same cluster and
data, and none needed a warm-up. Each had 15 s of `farm-mix`, which is 2,000 puts, and 4 s of each other run. No call failed.

| A put's median; p99, ms | `farm-mix` | `farm-peak` | ... again | `lone-put` on a disk | Its CPU, us | `thumbs`: CPU, us |
|---|---|---|---|---|---|---|
| None | 2.80; 6.56 | 2.76; 7.35 | 3.02; 6.91 | 2.38; 3.50 | 3,754 | 537 |
| F | 2.82; 6.55 | 2.90; 9.05 | 2.83; 7.13 | 2.26; 3.50 | 3,505 | 546 |
| N | 2.82; 6.28 | 3.00; 7.63 | 2.76; 6.64 | 2.25; 3.25 | 3,315 | 540 |
| O | 2.87; 6.61 | 3.04; 8.04 | 2.79; 6.78 | 2.26; 3.29 | 3,436 | 533 |
| R | | 2.90; 7.20 | 3.05; 7.75 | | | |
| R and L | 2.72; 6.10 | 2.90; 7.52 | 2.85; 7.26 | 2.26; 3.20 | 3,421 | 539 |
| S | 2.90; 6.33 | 2.95; 8.32 | 3.11; 8.80 | 2.32; 3.68 | 3,590 | 531 |
| BE | 2.83; 6.13 | 2.85; 6.59 | 2.84; 6.61 | | | 554 |
| H | | 2.91; 7.33 | 2.84; 6.89 | 2.29; 3.52 | 3,287 | 526 |
| T | 2.67; 6.04 | 2.71; 7.36 | 2.74; 7.49 | 2.32; 3.34 | 3,574 | |
| All but H and L | 2.58; 5.77 | 2.63; 7.17 | 2.62; 7.11 | 2.13; 3.18 | 3,128 | |

Gets show the noise, since F, N, O, BE, H and T do not touch them. Under those, a get's p99 ranged from 4.05 to 4.32 ms in `farm-mix`, and
from 4.7 to 6.7 in `farm-peak`. In `lone-put` nearly every switch gains the same 4 or 5%, so the seconds with none may have been unlucky.

**BE is the one to try again.** Its p99 was 4 to 10% lower in all three runs beside bulk. But it was level with no bulk, on a
disk (5.38 ms against 5.40), and `thumbs` took 3% more CPU.

That run without bulk says where the tail comes from. With real syncs, a put had a median of 3.2 ms and a p99 of 5.4, and a get 0.86 and
1.9. Beside `farm-peak`'s bulk, with free syncs, a put's p99 is about 7 and a get's about 5. So most of a put's tail there is a wait that gets
have too, and no change to the commit can remove it.

## Two changes to the whole process

Each figure is a run of its own, of 4 or 5 s.

| | `farm-peak`: put p99, ms | `thumbs`: CPU, us | `thumbs`: get p99, ms |
|---|---|---|---|
| No change | 6.35, 6.80 | 530, 544 | 9.3, 10.5 |
| The program's code is moved to memory that asks for huge pages | 7.04, 7.32 | | |
| So is the heap | 6.62, 8.22 | 577 | 10.5 |
| No [short turns](kernel-priorities.md) on a core | 7.35 | 534, 551 | 10.9, 12.3 |

We did not check that the kernel gave the huge pages.

## Wrong guesses

- That a hand-off costs more at the farm's rate, where cores are cold, than [in a loop](one-thread-for-a-message.md). F and N gain nothing there.
- That cold code is slow because of the TLB.
- That short turns cost CPU at full load.

**Topic:** Speed. Nine shortcuts in a put's commit, timed second by second in one cluster.
