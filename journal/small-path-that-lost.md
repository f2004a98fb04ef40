# Polling, gathered requests and a commit beside the bytes were not kept

Each was built behind a switch and timed. The first two gained too little. The third gains about a quarter of a put, but only its
cost was modelled, and that model is unsafe.

**Status:** in force. The code is in [polling.patch](patches/polling.patch), and the other switches, which go on top of it, in
[small-path-switches.patch](patches/small-path-switches.patch).

Unless stated, the figures are of three rounds on a VM of 32 cores, as for [guesses](guessing-a-chunk.md). Its host was busy, and
the same program's lone get varied from 0.78 to 1.33 ms. A gain of a tenth could hide in that.

## Polling for a reply

While one to four small requests wait for other nodes, the gateway polls its sockets for 300 us before it sleeps. Tokio has no hook
for that, so the program needs an `epoll_wait` of its own.

| Without guesses, unless stated | Sleeping | Polling |
|---|---|---|
| `lone-get` on five cores, once: median, ms; CPU, us | 0.67; 734 | 0.42; 626 |
| `lone-get`: median, ms | 0.78, 1.33, 0.97 | 1.29, 1.45, 0.98 |
| ... CPU, us | 790, 1,449, 1,060 | 1,555, 1,860, 1,195 |
| `farm-mix`: get median, ms | 1.53, 1.47, 1.55 | 1.44, 1.35, 1.42 |
| ... get p99 | 4.32, 4.13, 4.45 | 4.32, 3.84, 4.08 |
| ... get p99, with guesses | 4.19, 3.89, 3.54 | 6.66, 3.39, 3.77 |
| ... put p99 | 5.66, 5.95, 6.62 | 6.17, 5.70, 5.34 |
| `lone-put` on a disk: median, ms | 2.32, 4.00, 2.54 | 3.58, 3.63, 2.67 |
| ... with the shard's leader polling too | | 2.94, 3.73, 2.51 |

So the gain of a third, which [was seen before](one-thread-for-a-message.md), appears only where all nodes share a few cores. Elsewhere it is
about 6% beside bulk, and a lone get costs more CPU.

Having the thread that waited for a lone read write its reply showed nothing either: 1.02, 1.27 and 1.05 ms, against 0.85, 1.34 and 0.88.

## One message for many requests

Requests for a shard already share one. For storage nodes, a small link that had two requests under way held further ones
until they were as many, and sent them in one write. Each kept its own stream, so that no rule was written twice.

| `thumbs` | CPU for an operation, us | Thousands of gets a second |
|---|---|---|
| With neither guesses nor polling | 510, 503, 536 | 29.6, 30.3, 28.4 |
| With both, as in all the rows below | 605, 507, 535 | 22.9, 30.0, 28.0 |
| Requests are held | 490, 594, 704 | 30.8, 23.9, 15.4 |
| One thread for a node's small links | 499, 551, 633 | 27.8, 24.6, 18.6 |
| Both; all that one look at the sockets wakes runs on one thread for 1 ms; three threads in a gateway | 547, 450, 471 | 18.5, 27.6, 26.9 |

That is 12% at best, and we had asked for 30%. Sixty-four requests in a gateway, over seven nodes and two shards, make batches of
about four. The profile is still flat: no function of ours has half a percent.

## The commit beside the bytes

In the trace, the commit was 1.0 to 1.6 ms of a put's median of 1.8 to 2.8, and 3.5 of its p99 of 6.0 beside bulk, with syncs that
cost nothing. Thirteen threads wake for it: three in the leader, two in each follower, and two on each of three witnesses. The bytes took
0.5 to 0.7 ms, and 1.8 at the p99. So at most those can be hidden.

The model sends the commit with the bytes, and marks nothing as pending. It is an upper bound.

| ms | After the bytes | Beside them |
|---|---|---|
| `lone-put` on a disk, median | 3.58, 3.63, 2.67 | 3.04, 2.00, 1.80 |
| `farm-mix`: put median | 4.35, 2.73, 3.26 | 2.24, 2.83, 2.14 |
| ... p99 | 10.18, 5.57, 5.86 | 4.99, 6.94, 4.61 |

A sound one needs a pending record that every reader, feed, backup and move resolves, and storage nodes that can prove a refusal after
their disks were put back. No model of that was written, so nothing of it is in the product.

**Topic:** Speed. Three ways to shorten a small operation, and why none is in the product.
