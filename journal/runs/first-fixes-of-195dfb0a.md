# The first fixes of 195dfb0a: what they cost, and what is not yet shown

## Cost

Release builds ran in turn, three times each, on 32 cores with the data in memory. No call failed. Every pair of ranges overlaps, though
bulk gets' median is 8% lower. Real disks and S3 were not timed: a note now writes twice the bytes, and an AWS SDK's write takes one more round trip.

| | `195dfb0a` | `c8c2123a` |
|---|---|---|
| `farm-mix`, get p99, ms | 3.66; 3.36; 3.71 | 3.63; 4.05; 3.63 |
| `farm-mix`, put p99, ms | 5.79; 5.15; 5.89 | 5.54; 5.89; 5.50 |
| A lone put's p99, ms | 2.96; 2.33; 3.31 | 2.86; 3.68; 2.33 |
| `small-get`, a second | 74,752; 91,944; 81,497 | 78,426; 74,635; 84,096 |
| `small-put`, a second | 26,866; 28,982; 25,798 | 26,679; 25,066; 26,434 |
| `bulk-get`, MB/s | 3,559; 3,896; 3,904 | 3,696; 3,485; 3,602 |
| `bulk-put`, MB/s | 1,468; 2,253; 2,477 | 1,921; 2,368; 2,446 |

The formats are now catalog 3, shard 3, storage 5 and backup 3. Each bug's entry has its cost in availability.

## Failures that were not traced

These are from one run of the tests, at a load of 90 to 180 on 32 cores.

| Test | Seen | Since |
|---|---|---|
| `p1_b_every_member_of_the_root_shard_is_replaced_and_then_everything_restarts` | 335 puts were unfinished 10 s after the first round. Reads were answered. | The same programs passed 10 of 10, side by side. Starved cores would explain it, but a hang is not ruled out. |
| `p5_l_a_parked_watch_costs_at_most_8_kib_and_is_charged_for_it` | 9,932 requests were open, of 11,264. | It passed alone. |
| `p1_b_parity_that_was_not_zeroed_is_caught` | The defect was not caught. | It now loses a node that is known to have data. That cause was only read. |

Three more failed once on a machine that ran only the tests. Each now waits before it measures or acts, and checks the same. Their causes were only read,
and none of the changes has had a second reader.

| Test | Seen | Probable cause |
|---|---|---|
| `p4_h_a_popular_object_is_served_from_memory_until_it_is_replaced` | Storage sent 48 KiB more. It then passed 80 of 80. | A late answer to an earlier read. |
| `storage_nodes_that_are_abandoned_are_not_waited_for` | A killed member's folder was still locked. | Its last thread was closing its files. |
| `no_request_goes_to_an_older_node_and_the_status_says_why` | A killed node's port was still in use. | The same. The lab now waits up to a second for that thread. |

A parked upload takes 3,991 to 4,069 of its 4,096 bytes, where `195dfb0a` took 3,994 to 4,045. That test is near to failing by chance.

## Tests that a second reader found less strict

| Test | What has since been restored |
|---|---|
| The simulated operator's `catalog open` for [a new shard](../bugs/simulated-operator-leaves-a-new-shard-waiting.md) | Waive only the awaited nodes whose copies really lack that shard's note. |
| `maintenance_ends_on_time_though_a_wrong_clock_has_dated_it` | One leader keeps its timer through repeated looks. |
| The revocation of a subject that ends with `\r` | Show that its token is refused. |
| Dirty parity | The read with a node down must succeed when no defect is planted. |

Many new tests of the keeper, the operator's tools and Go were not seen to fail without their fixes. The scrub of the device, repair beside a
dead shard, a recovery's grown loss and a long copy through restarts have only their first scripts, or no test.

**Topic:** Testing and measuring.
