# The second fixes of 195dfb0a: what they cost, and what is not yet shown

## Cost

The method is that of [the first fixes](first-fixes-of-195dfb0a.md). No call failed. Real disks, S3 and busy names were not timed,
though a read now waits for its name's latest write to have its notes.

| | `195dfb0a` | `11b0449f` |
|---|---|---|
| `farm-mix`, get p99, ms | 3.92; 4.03; 3.74 | 3.38; 3.57; 3.66 |
| `farm-mix`, put p99, ms | 6.11; 5.63; 6.05 | 5.09; 5.60; 5.79 |
| A lone put's p99, ms | 2.64; 2.86; 2.90 | 2.62; 2.67; 2.96 |
| `small-get`, a second | 84,264; 76,123; 81,697 | 90,075; 75,254; 85,989 |
| `small-put`, a second | 28,095; 25,743; 26,310 | 26,313; 24,738; 26,706 |
| `bulk-get`, MB/s | 3,830; 3,608; 3,425 | 3,705; 3,452; 3,549 |
| `bulk-put`, MB/s | 1,490; 2,161; 2,373 | 1,999; 2,342; 2,435 |

The formats keep the numbers 3, 3, 5 and 3, which no release has had, and gain fields. The largest costs are in availability:

- A gateway stops after 90 s without the root shard.
- No revocation is confirmed while a shard is down.
- A name that has just been written cannot be read while two domains of storage cannot take its note.
- A keyed or retried S3 write to a missing bucket gets 500, in place of 404.
- Each write with a chosen key leaves about 100 bytes and its name for good.

## Failures by chance

With 19 suites at once, the load was over 100 on 32 cores, and some test failed in every run. Six now run at once, and the simulators before them.

| Test | Seen | Since |
|---|---|---|
| Go's `TestAnUploadThatWaitsForItsWriter...` | No gateway could be reached. | Two faults of the library each give that message, and both are mended. |
| The rolling restart behind HAProxy | A playlist had no end. | It is [an open bug](../bugs/ffmpeg-behind-haproxy-loses-its-last-puts.md). |
| `p4_h_the_chunk_of_a_refused_put...` | No guess was made. | None is while a node seems slow, so it tries again. |
| `p4_h_a_popular_object...` | A scrape failed. | Not traced. Scrapes are tried again. |
| `p1_b_any_three_of_ten_nodes_can_go_at_once` | One object could not be read. | Probably it had been kept as copies. The test now makes sure that it is coded. |
| `p1_c_copies_beside_a_cut_off_node` | One chunk was only on the node that was cut off, for two minutes. | Not traced, and unchanged. The cores were overloaded, so it may be a failed attempt's orphan. |
| `o_184_a_full_buffer...` | The records did not add up, at a load of 386. | Not traced, and unchanged. |
| Eight fault tests | They failed at a load of 200. In one rerun, 92 puts were unfinished. | Not traced. They pass at 80. |

A test in `keeper/losses.rs` waits for a keeper's count of repairs, which a change of leader can leave short. Its neighbour failed so once.

## Not yet shown

- An independent record of `1fa331e4`, with 233 faults, had 259 promises held, 25 broken and 173 unchecked.
- About 345 new seeds of the simulator ran, 122 of them on `5196208a`. Four earlier ones failed, through two faults of the tests. No mutant ran.
- Nobody but their authors has tried the fixes of the shard, the keeper and storage, or the keys that are kept for good.
- Many new tests were not seen to fail without their fixes. Repair beside a dead shard still has only its first script.

**Topic:** Testing and measuring.
