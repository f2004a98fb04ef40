# The runs behind the published figures

This is about [work that has not landed](../unlanded-speed-work.md).

[The benchmarks' page](../../docs/benchmarks.md) has the method, and [later runs](beside-the-peers.md) have replaced these. They are in the order of
their rounds. The product was that of `1dc29a3b`. After it, a change to how the keeper evens out disks was reverted, and nothing was measured again.

## Three versions

Each was driven by its own load generator. The second round ran them in the opposite order.

| | `make tuned` | `ef32bf44` | `eff39bb` |
|---|---|---|---|
| `farm-mix`: small get p99, ms | 3.58 3.44 3.36 | 5.38 4.19 4.00 | 5.02 4.86 4.67 |
| `farm-mix`: small put p99, ms | 5.50 5.15 4.99 | 7.84 6.53 6.50 | 7.26 6.46 6.53 |
| `farm-mix`: small get p50, ms | 1.04 1.00 1.01 | 1.61 1.55 1.50 | 2.40 2.45 2.35 |
| `farm-mix`: CPU, s/GB | 7.10 6.71 7.04 | 10.64 9.68 9.30 | 27.59 24.22 23.68 |
| Its control: get p99, ms | 1.75 1.70 1.62 | 1.96 2.50 2.16 | |
| Its control: put p99, ms | 2.88 2.75 2.65 | 3.25 4.32 3.52 | |
| `farm-mix` on ten cores: get p99, ms | 3.33 3.77 3.13 | 4.19 3.77 4.29 | |
| `farm-mix` on ten cores: put p99, ms | 5.05 5.86 4.77 | 6.46 5.92 6.69 | |
| `farm-peak`: small get p99, ms | 3.98 4.16 4.16 | 4.83 4.80 5.05 | 6.91 6.72 6.85 |
| `farm-peak`: small put p99, ms | 5.54 5.73 5.82 | 7.46 7.10 7.58 | 8.57 8.51 8.38 |
| `farm-peak` on disk: small put p99, ms | 9.86 13.76 9.79 | 12.86 19.33 12.93 | |
| `lone-get`: p50, ms | 0.56 0.54 0.58 | 0.72 0.65 0.76 | 1.41 1.26 1.42 |
| `lone-put`: p50, ms | 1.02 1.08 1.02 | 1.53 1.64 1.55 | 1.63 1.73 1.68 |
| `lone-put` on disk: p50, ms | 1.93 2.42 1.79 | 2.75 3.36 2.73 | |
| `thumbs`: CPU, us an operation | 425 404 426 | 521 502 521 | 782 777 808 |
| `thumbs`: operations a second | 52216 55305 52010 | 43196 45000 42768 | 24211 24831 23742 |
| `small-get`: a second | 107200 110554 99712 | 62938 66350 63931 | 46384 44514 46968 |
| `small-get`: CPU, us each | 66.76 65.85 69.94 | 229 224 223 | 348 360 345 |
| `small-put`: a second | 34894 34489 33396 | 29552 29598 29866 | 25806 25332 25101 |
| `small-put`: CPU, us each | 398 403 420 | 448 445 452 | 692 703 709 |
| `bulk-get`: MB/s | 4070 3986 3857 | 3692 3664 3520 | 3072 3123 3011 |
| `bulk-get`: CPU, s/GB | 2.90 2.92 2.99 | 4.06 4.08 4.22 | 5.13 5.08 5.24 |
| `bulk-put`: MB/s | 2450 2744 2776 | 2237 2640 2659 | 1264 1374 1481 |
| `bulk-put`: CPU, s/GB | 6.45 6.04 5.95 | 6.88 6.17 6.34 | 13.99 13.65 12.98 |
| `one-download`: MB/s | 1082 973 1025 | 946 921 946 | 519 517 464 |

The targets for small operations asked for 0.45 to 0.7 of `ef32bf44`, and the ratios are 0.70 to 0.86. The medians gained more than
the tails: a get's p50 in `farm-mix` is 0.65, and its p99 0.82. These runs do not say what each change gave.

## Interfaces

| | Rust | Go | Python | asyncio | fsspec | `cp` |
|---|---|---|---|---|---|---|
| 128 gets of 4 KiB, a second | 57585 60195 59969 | 28288 27724 27937 | 16494 17811 16342 | 32839 31060 32613 | 10714 10626 10407 | 8993 9097 9777 |
| 128 puts of 4 KiB, a second | 27287 27193 26446 | 26211 25602 25289 | 12664 11595 10900 | 23213 22729 24530 | 8276 8304 8420 | 11073 10967 11215 |
| 32 gets of 4 MiB, MB/s | 3220 3345 3252 | 3190 3190 3294 | 3537 3525 3521 | 3363 3247 3465 | 3451 3274 3501 | 2293 2251 2527 |
| 32 reads of 4 MiB, MB/s | 3515 3648 3495 | 3474 3547 3244 | 2732 2663 2635 | 3346 3331 3115 | 3137 3152 2927 | 2419 2356 2307 |
| 32 puts of 4 MiB, MB/s | 1981 1902 2095 | 1814 1955 1951 | 1958 1979 1915 | 1329 1329 1396 | 1918 1963 1922 | 1662 1946 2016 |
| 8 reads of 256 MiB, MB/s | 3209 2894 2852 | 2418 2996 2940 | 2505 2681 2754 | 3068 2815 2785 | 3065 2624 3174 | 2668 2563 2405 |
| One read of 1 GiB, MB/s | 908 936 911 | 911 914 940 | 910 852 888 | 903 885 883 | 871 890 887 | 1595 1679 1623 |

## Live uploads

The flush path had changed since [their page](../../docs/benchmarks/live.md) was first measured. Most rows are as they were, but these p99s are worse.

| ms | Before | Now |
|---|---|---|
| `idle`: video, flush to follower | 4.3 (4.2 to 4.7) | 5.9, 5.0, 5.4 |
| `channels`: small get | 37 (29 to 93) | 183, 118, 107 |
| `channels`: small put | 153 (135 to 183) | 297, 223, 211 |
| `channels` in memory: small get | 14 (10 to 20) | 45, 19, 18 |
| `channels` in memory: flush to follower | 26 (21 to 37) | 104, 32, 36 |

The median delay in `channels` also rose, from 18 to 85 ms. The two builds ran on different virtual machines and did not alternate, and that row
overloads the one disk. So it is not known whether the change or the machine is the cause.

## The peers

In `farm-peak`:

| | Keelhaul | Keelhaul over HTTPS | MinIO | SeaweedFS |
|---|---|---|---|---|
| Small get p50, ms | 0.975 0.935 0.963 | 1.82 1.74 1.62 | 5.34 3.77 3.98 | 2.7 2.9 2.69 |
| Small get p99, ms | 4.54 4.61 4.45 | 7.65 7.55 7.55 | 313 255 260 | 14 13.1 12.7 |
| Small put p50, ms | 2.17 2.14 2.14 | 3.5 3.31 3.17 | 9.54 6.27 6.88 | 5.6 5.92 5.5 |
| Small put p99, ms | 5.95 6.17 6.05 | 9.98 9.28 9.34 | 1049 549 737 | 18.9 21.2 21.4 |
| CPU, s/GB | 3.66 3.71 3.64 | 5.73 5.51 5.34 | 12.5 12 12.5 | 9.8 10.2 9.61 |
| The gateway's peak memory, MiB | 582 582 581 | 397 394 392 | 928 805 811 | 1445 1390 1517 |

With one kind of operation at a time:

| | Keelhaul | Keelhaul over HTTPS | MinIO | SeaweedFS |
|---|---|---|---|---|
| 128 gets of 4 KiB, a second | 42695 74517 50348 | 25660 57936 56183 | 4279 6175 | 9379 9690 8946 |
| 128 puts of 4 KiB, a second | 15247 26885 25018 | 12161 23046 24175 | 3069 4146 | 7390 7471 7141 |
| One get of 4 KiB: p50, ms | 0.353 0.267 0.319 | 0.679 0.417 0.481 | 3.02 2.27 | 1.21 1.19 1.5 |
| One put of 4 KiB: p50, ms | 1.64 1.09 1.19 | 1.98 1.29 1.25 | 3.54 2.7 | 2.58 2.54 2.54 |
| 32 gets of popular 4 MiB objects, MB/s | 3171 4205 4048 | 4172 6849 6181 | 1944 3452 | 4996 4988 5014 |
| Their CPU, s/GB | 1.416 1.144 1.192 | 1.875 1.428 1.59 | 6.455 5.19 | 3.084 3.05 3.185 |
| 32 gets of others, MB/s | 2162 2231 3532 | 2418 3517 3734 | 2057 3461 | 4388 4425 4447 |
| Their CPU, s/GB | 4.749 5.725 4.092 | 5.14 4.589 4.628 | 6.377 5.172 | 3.563 3.505 3.709 |
| One such get, MB/s | 386 375 587 | 382 551 479 | 229 352 | 416 412 423 |
| 32 puts of 4 MiB, MB/s | 906 2019 2287 | 1156 2015 2136 | 858 1869 | 547 667 741 |
| One put of 256 MiB, MB/s | 592 906 897 | 419 580 563 | 359 410 | 182 192 188 |

In the first 283 s of these, the machine's cores waited 336 s in all for the host's, against 39 s in the next 292. That covers the first round, and the second of SeaweedFS and HTTPS.
The second round's native gets with no cache are as slow as the first's, and we do not know why. In the third, MinIO was still waiting to format its drives after 45 s.
Popular gets are slower natively than over HTTPS. The native client had four connections and the other 32, which may be the reason; it was not tested.

## S3 over HTTPS

These figures are of an earlier build. The servers had six cores of an idle EPYC VM and the client eight others, with the data in memory. Each
cell is the median of three alternating rounds, each on a new cluster, and then the worst. Gets have no
cache, except in the first row, whose 192 MiB are all in it.

| MB/s | A gateway's own front | A separate front | The peer | The first over the peer | Target |
|---|---|---|---|---|---|
| 32 gets of popular 4 MiB objects | 3,017 (2,428) | 1,833 (1,512) | SeaweedFS: 2,243 (1,973) | 1.3 | 1.6 |
| 32 gets of others | 1,468 (1,448) | 1,142 (1,104) | MinIO: 1,383 (1,372) | 1.06 | 1.6 |
| 32 puts of 4 MiB | 930 (870) | 797 (777) | MinIO: 848 (810) | 1.10 | 1.5 |
| One put of 256 MiB | 517 (516) | 472 (453) | MinIO: 426 (412) | 1.2 | 1 |
| 128 gets of 4 KiB, in thousands a second | 19.3 (19.2) | 16.6 (15.8) | MinIO: 2.4 (2.4) | 8 | |

The first three targets are missed. `make bench BENCH="bulk-get bulk-put small-get --systems keelhaul-s3 minio seaweedfs"`
makes a similar comparison.
