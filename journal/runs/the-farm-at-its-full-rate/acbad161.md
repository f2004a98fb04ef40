# Where the time of `acbad161` went

`python3 -m bench.machines table` printed this. A cell of machines has their median, their 90th percentile and the worst.

### Small operations alone

| Of each machine | Catalog | Gateways | Storage | Clients |
|---|---|---|---|---|
| Computing: our program, % of the cores | 14; 26; 29 | 6.6; 8.1; 10.6 | 4.5; 8.2; 19.8 | 4.0; 5.7; 6.7 |
| ... of which in the kernel, % | 45; 51; 66 | 34; 43; 60 | 53; 60; 67 | 37; 47; 71 |
| Sending: tunnels, interrupts and all else, % | 22; 33; 42 | 13.0; 15.3; 16.5 | 9; 12; 32 | 5.4; 9.1; 18.7 |
| Stolen by the host, % | 5; 17; 42 | 3; 15; 52 | 1; 9; 28 | 1; 17; 53 |
| Idle, % | 53; 36; 25 | 77; 63; 30 | 84; 73; 45 | 89; 67; 31 |
| The disk has work, % of the time | 13; 19; 33 | 0.1; 0.1; 0.9 | 7; 14; 30 | 0.1; 0.2; 0.6 |
| Our threads that wait for a core | 0.2; 0.9; 2.1 | 0.0; 0.1; 0.3 | 0.0; 0.0; 0.6 | 0.0; 0.0; 0.0 |
| ... and another program's | 0.3; 0.9; 2.0 | 0.1; 0.2; 1.0 | 0.0; 0.1; 0.7 | 0.0; 0.0; 0.4 |
| Our wake-ups, thousands a second | 5.4; 10.3; 12.2 | 2.6; 2.8; 3.3 | 1.4; 3.4; 8.9 | 2.0; 2.1; 2.1 |
| Packets in and out, thousands a second | 8; 15; 25 | 5.5; 6.1; 6.9 | 1.6; 2.6; 9.4 | 1.5; 1.5; 1.6 |
| Our cores, in all | 11 | 19 | 16 | 10 |

Gateways carried 414 MB/s: 6.0; 5.3; 1.7 each.
That goes with their stolen CPU by -0.81.
The servers used 112.0 CPU-seconds for each GB.

| Wait, ms | p50; p99 |
|---|---|
| `small-get`, at its client | 6.6; 47.4 (each machine's p99: 47; 52; 67) |
| `small-put`, at its client | 15.5; 53.5 (each machine's p99: 51; 59; 69) |
| A small get, in its gateway | 3.8; 50.2 |
| ... a read of the catalog | 3.1; 31.5 |
| ... any read, in a storage node | 0.1; 0.3 |
| A small put, in its gateway | 13.2; 57.4 |
| ... any sync, in a storage node | 0.4; 2.4 |
| ... a commit | 9.0; 52.0 |
| ... a sync, in a catalog member | 0.5; 3.5 |
| A plain round trip to catalog, between programs | 2.3; 15.2 |
| A plain round trip to catalog, between kernels | 1.7; 10.5 |
| A plain round trip to storage, between programs | 2.1; 12.6 |
| A plain round trip to storage, between kernels | 1.5; 9.8 |

### The whole load

| Of each machine | Catalog | Gateways | Storage | Clients |
|---|---|---|---|---|
| Computing: our program, % of the cores | 16; 31; 33 | 26; 28; 33 | 23; 26; 30 | 21; 24; 27 |
| ... of which in the kernel, % | 44; 49; 60 | 35; 37; 43 | 57; 60; 63 | 36; 38; 39 |
| Sending: tunnels, interrupts and all else, % | 30; 39; 60 | 39; 40; 41 | 41; 44; 46 | 30; 34; 40 |
| Stolen by the host, % | 3; 14; 43 | 2; 9; 57 | 4; 11; 21 | 5; 17; 56 |
| Idle, % | 38; 23; 18 | 33; 25; 16 | 31; 24; 18 | 43; 31; 13 |
| The disk has work, % of the time | 12; 14; 30 | 0.1; 0.2; 0.8 | 23; 32; 39 | 0.1; 0.1; 0.3 |
| Our threads that wait for a core | 0.5; 2.1; 2.6 | 1.2; 1.5; 1.8 | 1.5; 2.5; 3.4 | 1.2; 2.3; 3.1 |
| ... and another program's | 0.8; 1.9; 4.9 | 5.1; 6.1; 7.3 | 1.4; 2.3; 2.9 | 0.4; 1.4; 2.3 |
| Our wake-ups, thousands a second | 7.7; 14.4; 14.8 | 3.9; 5.8; 7.2 | 9.1; 10.9; 13.7 | 12.0; 13.5; 13.9 |
| Packets in and out, thousands a second | 14; 23; 29 | 33; 38; 41 | 13.7; 15.3; 18.4 | 13.0; 13.4; 13.6 |
| Our cores, in all | 14 | 73 | 69 | 51 |

Gateways carried 14776 MB/s: 220; 166; 52 each.
That goes with their stolen CPU by -0.83.
The servers used 10.5 CPU-seconds for each GB.

| Wait, ms | p50; p99 |
|---|---|
| `small-get`, at its client | 48.6; 204.8 (each machine's p99: 180; 205; 586) |
| `small-put`, at its client | 68.6; 223.2 (each machine's p99: 193; 224; 655) |
| A small get, in its gateway | 27.9; 134.1 |
| ... a read of the catalog | 16.5; 74.3 |
| ... any read, in a storage node | 0.1; 2.4 |
| A small put, in its gateway | 50.6; 178.6 |
| ... any sync, in a storage node | 0.6; 5.5 |
| ... a commit | 26.8; 105.2 |
| ... a sync, in a catalog member | 0.5; 4.4 |
| A plain round trip to catalog, between programs | 13.0; 47.1 |
| A plain round trip to catalog, between kernels | 11.4; 42.0 |
| A plain round trip to storage, between programs | 14.3; 88.4 |
| A plain round trip to storage, between kernels | 12.3; 69.1 |

### After every connection is dropped

| Of each machine | Catalog | Gateways | Storage | Clients |
|---|---|---|---|---|
| Computing: our program, % of the cores | 15; 33; 35 | 23; 24; 28 | 19; 22; 27 | 18; 22; 23 |
| ... of which in the kernel, % | 44; 50; 58 | 36; 38; 42 | 56; 59; 63 | 39; 42; 43 |
| Sending: tunnels, interrupts and all else, % | 27; 39; 67 | 36; 38; 41 | 36; 40; 43 | 23; 27; 33 |
| Stolen by the host, % | 4; 16; 47 | 3; 11; 55 | 4; 13; 49 | 5; 18; 57 |
| Idle, % | 42; 22; 9 | 38; 29; 18 | 39; 30; 23 | 52; 37; 14 |
| The disk has work, % of the time | 12; 16; 32 | 0.1; 0.2; 0.7 | 23; 30; 36 | 0.1; 0.1; 0.6 |
| Our threads that wait for a core | 0.4; 1.7; 3.4 | 1.0; 1.4; 1.7 | 1.1; 1.8; 3.0 | 0.7; 1.3; 2.7 |
| ... and another program's | 0.8; 2.1; 6.4 | 3.0; 5.4; 6.9 | 1.0; 1.6; 2.5 | 0.4; 1.0; 3.2 |
| Our wake-ups, thousands a second | 6.7; 13.6; 16.5 | 5.1; 6.7; 7.6 | 8.1; 9.8; 12.7 | 11.1; 12.3; 13.4 |
| Packets in and out, thousands a second | 11; 21; 32 | 26; 29; 32 | 11.0; 12.0; 15.4 | 9.9; 10.4; 10.8 |
| Our cores, in all | 13 | 63 | 59 | 44 |

Gateways carried 11066 MB/s: 158; 136; 47 each.
That goes with their stolen CPU by -0.74.
The servers used 12.2 CPU-seconds for each GB.

| Wait, ms | p50; p99 |
|---|---|
| `small-get`, at its client | 30.3; 315.4 (each machine's p99: 297; 354; 520) |
| `small-put`, at its client | 51.2; 374.8 (each machine's p99: 362; 440; 492) |
| A small get, in its gateway | 14.5; 240.7 |
| ... a read of the catalog | 15.6; 429.7 |
| ... any read, in a storage node | 0.1; 2.0 |
| A small put, in its gateway | 31.8; 415.1 |
| ... any sync, in a storage node | 0.5; 5.2 |
| ... a commit | 21.2; 304.1 |
| ... a sync, in a catalog member | 0.5; 5.0 |
| A plain round trip to catalog, between programs | 6.5; 44.9 |
| A plain round trip to catalog, between kernels | 4.8; 42.0 |
| A plain round trip to storage, between programs | 6.5; 66.8 |
| A plain round trip to storage, between kernels | 4.8; 64.1 |
