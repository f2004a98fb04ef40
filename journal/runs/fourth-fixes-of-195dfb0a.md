# The fourth fixes of 195dfb0a: what they cost, and what is not yet shown

## Cost

The method is that of [the first fixes](first-fixes-of-195dfb0a.md). It was used twice, and both times the host was busy with other work, so neither
settles the cost. [The third fixes' figures](third-fixes-of-195dfb0a.md) are the latest from a quiet host. Real disks and S3 were not timed.

| | `195dfb0a` | `453ec6ac` | `195dfb0a` | `773d34f4` |
|---|---|---|---|---|
| Wait for the host's CPUs, s | 161; 236; 142 | 254; 190; 62 | 1; 724; 52 | 132; 559; 21 |
| `farm-mix`, get p99, ms | 3.49; 17.15; 6.40 | 15.94; 9.60; 4.99 | 3.98; 96.25; 5.95 | 3.62; 46.59; 3.85 |
| `farm-mix`, put p99, ms | 5.21; 24.57; 10.43 | 24.83; 16.00; 8.19 | 6.05; 129; 9.02 | 5.60; 59.39; 6.24 |
| A lone put's p99, ms | 2.51; 5.66; 5.25 | 8.45; 8.10; 5.44 | 2.64; 9.92; 3.97 | 3.38; 10.37; 3.65 |
| `small-get`, a second | 18,342; 34,153; 42,152 | 23,675; 29,163; 55,534 | 88,624; 11,483; 76,055 | 67,978; 15,065; 65,781 |
| `small-put`, a second | 5,864; 12,584; 14,366 | 9,255; 10,911; 14,338 | 27,822; 5,883; 27,482 | 24,879; 7,942; 22,759 |
| `bulk-get`, MB/s | 2,512; 2,305; 2,353 | 1,952; 2,417; 2,258 | 4,025; 1,212; 3,544 | 1,233; 1,475; 3,326 |
| `bulk-put`, MB/s | 1,636; 1,595; 1,574 | 1,275; 1,370; 1,408 | 1,436; 943; 1,995 | 398; 900; 2,213 |

Two signs of a cost are unproven. In the first set every bulk put was slower, by 14% in the median. In the two quieter pairs of the second, small gets and puts were 11% to 23% slower.

The formats and the nodes' protocol are those of `fff2ca70`: catalog 4, shard 4, storage 6, backup 3, and 5. Those of `195dfb0a` were 2, 2, 4 and 2. Clients get new optional fields.

- A busy mirror's median lag is 0.48 s, where it was 0.01 s, each in one run on loopback. Its saves [can starve a far operator](../bugs/busy-mirrors-starve-a-revocation.md).
  That fix was kept, since the bug before it lost data.
- A gateway of under 112 MiB [can exceed its memory again](../bugs/more-memory-carries-less.md), as in `195dfb0a`.
- The keeper reads up to 0.1% of each disk after a storage node's start or a change of leader.
- Behind a proxy that adds no header, more resends by AWS's SDK for C++ go unnoticed.

Each bug's entry has its own cost.

## Checks of `b60a6265`

Two small changes of the product came later: the charge for catching up, and a revocation at any revision.

- [The record](../../docs/testing/audit.md) had no lost data and no wrong answer, and broke six promises.
- Of the reviews' 256 scripts, 254 were right. The two that showed their bug give a gateway 64 MiB, and saw 69 and 82.
- Of the 137 older ones, none showed its bug, and 127 were right, one of those at a second try. Eight [have been replaced](../replaced-reproductions.md).
  Two ran out of time: `p1_e_a_member_that_is_silent_does_not_count_as_having_room` covers one, and the other only repeats an ordinary test.
- Of 500 new seeds, from 271100000, one failed, through [a fault of the simulator](../bugs/simulated-operator-keeps-a-disk-that-was-damaged-twice.md).

## Mutants

Nineteen more ran, on `fff2ca70` and `51f52deb`, and all were noticed. `waiter-reads-only-once` had first to be made to build again.
So 86 of the 126 have run since `195dfb0a`. The 40 from `failed-sync-hides-segments` on have not, and may not all build.

## Not yet shown

- Nobody but their authors has tried the last mends: the mirror's rest, a revocation at any revision, the two changes of the client's timeouts, and the places of viewers that have left.
- Few of the new tests were looped, and some were not seen to fail.
- On overloaded cores, four tests failed once and were not traced. Two lost a process that they had paused: `p4_d_the_commands_reads_of_the_shared_table`, which then
  passed 24 of 24, and `l_c_a_follow_waits_for_as_long_as_its_writer_can_resume`. The keeper's `p2_f_an_upload_whose_parts_were_all_sent_twice...` timed out, and a test of HAProxy failed.

**Topic:** Testing and measuring.
