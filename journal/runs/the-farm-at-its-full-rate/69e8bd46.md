# Where the time of `69e8bd46` went

`python3 -m bench.machines table` printed this. A cell of machines has their median, their 90th percentile and the worst.

### Small operations alone

| Of each machine | Catalog | Gateways | Storage | Clients |
|---|---|---|---|---|
| Computing: our program, % of the cores | 11; 26; 29 | 6.8; 8.1; 9.8 | 5.1; 8.6; 16.4 | 3.7; 5.9; 6.8 |
| ... of which in the kernel, % | 44; 51; 59 | 35; 41; 65 | 55; 61; 76 | 36; 42; 61 |
| Sending: tunnels, interrupts and all else, % | 22; 33; 42 | 12.4; 14.5; 16.1 | 9; 13; 22 | 4.8; 7.8; 10.8 |
| Stolen by the host, % | 4; 13; 28 | 3; 16; 26 | 2; 10; 34 | 1; 7; 37 |
| Idle, % | 51; 37; 27 | 76; 65; 56 | 83; 69; 47 | 90; 77; 48 |
| The disk has work, % of the time | 12; 18; 23 | 0.1; 0.2; 0.5 | 9; 18; 32 | 0.1; 0.1; 0.3 |
| Our threads that wait for a core | 0.2; 0.8; 1.6 | 0.0; 0.1; 0.1 | 0.0; 0.1; 0.4 | 0.0; 0.0; 0.2 |
| ... and another program's | 0.5; 1.0; 1.4 | 0.1; 0.1; 0.2 | 0.0; 0.1; 0.6 | 0.0; 0.0; 0.2 |
| Our wake-ups, thousands a second | 5.1; 10.8; 12.2 | 2.6; 3.0; 4.4 | 1.8; 3.1; 6.5 | 2.0; 2.0; 2.1 |
| Packets in and out, thousands a second | 8; 15; 21 | 5.1; 6.3; 9.3 | 1.5; 2.4; 7.3 | 1.4; 1.5; 1.5 |
| Our cores, in all | 11 | 19 | 17 | 10 |

Gateways carried 415 MB/s: 6.2; 3.6; 0.2 each.
That goes with their stolen CPU by -0.81.
The servers used 112.8 CPU-seconds for each GB.

| Wait, ms | p50; p99 |
|---|---|
| `small-get`, at its client | 5.8; 20.9 (each machine's p99: 18; 21; 39) |
| `small-put`, at its client | 13.6; 39.4 (each machine's p99: 38; 42; 59) |
| A small get, in its gateway | 3.4; 15.0 |
| ... a read of the catalog | 2.9; 12.8 |
| ... any read, in a storage node | 0.1; 0.3 |
| A small put, in its gateway | 12.2; 35.4 |
| ... any sync, in a storage node | 0.4; 2.9 |
| ... a commit | 7.8; 31.0 |
| ... a sync, in a catalog member | 0.5; 2.9 |
| A plain round trip to catalog, between programs | 2.3; 11.2 |
| A plain round trip to catalog, between kernels | 1.7; 7.8 |
| A plain round trip to storage, between programs | 2.2; 10.6 |
| A plain round trip to storage, between kernels | 1.6; 9.1 |

### The whole load

| Of each machine | Catalog | Gateways | Storage | Clients |
|---|---|---|---|---|
| Computing: our program, % of the cores | 12; 31; 32 | 25; 27; 31 | 20; 25; 28 | 20; 24; 27 |
| ... of which in the kernel, % | 43; 49; 58 | 35; 37; 40 | 55; 60; 62 | 34; 37; 39 |
| Sending: tunnels, interrupts and all else, % | 25; 40; 65 | 40; 41; 42 | 38; 42; 44 | 29; 33; 35 |
| Stolen by the host, % | 3; 7; 38 | 2; 9; 40 | 2; 11; 43 | 2; 17; 44 |
| Idle, % | 53; 27; 15 | 33; 26; 19 | 39; 27; 19 | 47; 28; 15 |
| The disk has work, % of the time | 12; 16; 28 | 0.1; 0.2; 0.3 | 17; 25; 36 | 0.1; 0.2; 0.4 |
| Our threads that wait for a core | 0.2; 1.5; 1.9 | 1.2; 1.4; 1.7 | 0.9; 1.9; 2.8 | 0.9; 2.4; 3.5 |
| ... and another program's | 0.5; 1.3; 3.8 | 4.5; 5.5; 6.4 | 0.9; 1.7; 4.1 | 0.5; 1.8; 2.5 |
| Our wake-ups, thousands a second | 6.1; 12.8; 13.7 | 4.5; 6.1; 6.8 | 7.0; 8.5; 11.1 | 12.4; 13.2; 13.6 |
| Packets in and out, thousands a second | 10; 21; 23 | 29; 35; 40 | 11.5; 12.7; 16.6 | 11.5; 11.7; 11.7 |
| Our cores, in all | 12 | 70 | 61 | 49 |

Gateways carried 15533 MB/s: 227; 167; 47 each.
That goes with their stolen CPU by -0.71.
The servers used 9.3 CPU-seconds for each GB.

| Wait, ms | p50; p99 |
|---|---|
| `small-get`, at its client | 26.0; 169.0 (each machine's p99: 141; 183; 387) |
| `small-put`, at its client | 42.5; 185.3 (each machine's p99: 163; 213; 369) |
| A small get, in its gateway | 14.0; 111.6 |
| ... a read of the catalog | 11.2; 81.2 |
| ... any read, in a storage node | 0.1; 1.5 |
| A small put, in its gateway | 30.6; 123.5 |
| ... any sync, in a storage node | 0.6; 5.5 |
| ... a commit | 20.5; 87.7 |
| ... a sync, in a catalog member | 0.4; 3.3 |
| A plain round trip to catalog, between programs | 9.8; 70.3 |
| A plain round trip to catalog, between kernels | 8.1; 61.6 |
| A plain round trip to storage, between programs | 10.7; 91.2 |
| A plain round trip to storage, between kernels | 8.7; 77.4 |

### After every connection is dropped

| Of each machine | Catalog | Gateways | Storage | Clients |
|---|---|---|---|---|
| Computing: our program, % of the cores | 12; 33; 36 | 23; 25; 29 | 18; 23; 27 | 19; 23; 28 |
| ... of which in the kernel, % | 41; 51; 62 | 36; 38; 43 | 56; 59; 65 | 38; 40; 43 |
| Sending: tunnels, interrupts and all else, % | 27; 39; 58 | 36; 38; 39 | 36; 39; 41 | 23; 28; 31 |
| Stolen by the host, % | 2; 7; 39 | 2; 15; 41 | 2; 8; 40 | 2; 16; 43 |
| Idle, % | 55; 25; 19 | 38; 30; 25 | 43; 30; 23 | 55; 35; 18 |
| The disk has work, % of the time | 11; 15; 28 | 0.1; 0.2; 0.4 | 21; 33; 53 | 0.1; 0.2; 0.3 |
| Our threads that wait for a core | 0.2; 2.0; 2.8 | 1.0; 1.2; 1.4 | 0.8; 1.9; 2.7 | 0.7; 1.6; 3.2 |
| ... and another program's | 0.5; 1.5; 2.9 | 3.2; 4.2; 5.5 | 0.8; 1.6; 3.1 | 0.3; 1.1; 2.3 |
| Our wake-ups, thousands a second | 6.2; 13.8; 14.7 | 5.1; 6.5; 7.4 | 7.6; 9.4; 12.3 | 12.2; 13.1; 13.5 |
| Packets in and out, thousands a second | 10; 20; 22 | 26; 29; 34 | 9.9; 10.9; 15.0 | 9.9; 10.2; 10.6 |
| Our cores, in all | 13 | 64 | 58 | 47 |

Gateways carried 12415 MB/s: 183; 140; 61 each.
That goes with their stolen CPU by -0.76.
The servers used 10.8 CPU-seconds for each GB.

| Wait, ms | p50; p99 |
|---|---|
| `small-get`, at its client | 21.5; 225.3 (each machine's p99: 219; 248; 330) |
| `small-put`, at its client | 42.0; 257.0 (each machine's p99: 252; 289; 319) |
| A small get, in its gateway | 11.3; 115.5 |
| ... a read of the catalog | 9.9; 95.0 |
| ... any read, in a storage node | 0.1; 1.4 |
| A small put, in its gateway | 28.5; 124.5 |
| ... any sync, in a storage node | 0.4; 4.6 |
| ... a commit | 18.1; 104.0 |
| ... a sync, in a catalog member | 0.4; 3.4 |
| A plain round trip to catalog, between programs | 6.4; 46.3 |
| A plain round trip to catalog, between kernels | 5.0; 45.7 |
| A plain round trip to storage, between programs | 7.0; 75.8 |
| A plain round trip to storage, between kernels | 5.2; 55.4 |
