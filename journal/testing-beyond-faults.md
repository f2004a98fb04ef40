# Tests also cover operators, hostile clients and the health report

Three audits of the first version, `01ce931`, left twelve faults in it that lost data, gave wrong
answers, or let one client hurt the others. The audits broke machines under well-behaved clients,
and judged only what those clients were told. We keep that method, and have added tests for what it
cannot see: operators' changes, the health report, hostile clients, and memory as measured from
outside the process.

**Status:** decided in the second version, and still in force.

## Why three audits missed them

In [an audit](runs/audits.md), someone new lists the promises, records a *history* of
every call while nodes fail, and has a checker judge the history. The third checked 9.7 million
calls under 1,457 faults, and was right about them. The numbers below refer to the table in the next
section.

- **The list of promises came from our own documents.** They did not promise that the health report
  is true, that real memory stays within the budget whatever the request, or that a small operation
  always gets a slot. So nobody checked those (1, 2, 7, 8, 10). They are now the cases P1.h, P5.l
  and P5.m.
- **Every fault was one that the design survives.** Disks were lost one at a time, so no data was
  ever lost, and the report never had a loss to notice (2). Nobody changed a failure domain (1). The
  simulated disk could not fail a read, and `keelhaul serve` was listed as not covered (12).
- **The clients were polite.** All were built on our libraries, or on boto3. None left a list
  unread, sent the largest legal metadata, connected without speaking, or sent 10,000 parts twice
  (7, 8, 9, 11). The one test of silent sockets used 60.
- **The loads had no step that led to the fault.** No history showed a copy onto its own source
  racing with a put, or an upload that outlived its bucket (4, 6). Each name that S3 wrote had one
  writer. boto3 encodes a space as `%20`, and other clients do not (5).
- **What a history cannot show was marked "Tests", and those were trusted.** The tests of memory
  read the budget's own counters, so memory that was never counted could not fail one (7, 8).
- **Writing a fault down as a limit was taken for dealing with it.** The audits did find the wrong
  clocks (3), and recorded a run that failed. We had also known that an old copy of a disk escapes
  the keeper (2). Both were written down as limits, and stayed.

## The faults and their tests

"Before" says what the journal or the history of commits records of the test itself. Every fault was
reproduced on `01ce931` in some way, except the unreadable table, which was found by reading. Tests
and fixes were mostly committed together, so the commits do not show which came first.

| Number | Fault | Test | Before the fix |
|---|---|---|---|
| 1 | [Changed failure domains were ignored](failure-domains.md) | `p1_h_after_domains_change_it_is_unhealthy_until_each_copy_has_its_own`, and the rest of `keeper/domains.rs` | Not recorded |
| 2 | [Lost data was reported as healthy](audit-of-the-disks.md) | `p1_h_objects_lost_to_a_wiped_disk_and_an_old_one_are_named`, and the rest of `keeper/losses.rs` | Not recorded for that one. The tests of five related faults failed |
| | A full root shard left no keeper leading | `p1_h_a_keeper_takes_office_and_collects_while_the_root_shard_is_full` | Never run: it was written for the catalog that replaced the faulty one |
| 3 | [Wrong clocks shortened waits](logical-clock.md) | The three in `audit/clocks.rs` | Written after the fix, and then seen to fail on `01ce931` |
| 4 | [A copy onto itself undid a write](self-copies.md) | `p1_a_copy_onto_itself_never_undoes_a_write_that_succeeded_meanwhile`, `test_p1_a_copy_onto_itself_never_undoes_a_put` | Failed. The front's copy lost a put in three tries of three |
| 5 | [A `+` in a copy's source](escaping-etags.md) | `test_a_plus_in_a_source_is_a_space` | Not recorded |
| 6 | [An upload outlived its bucket](bucket-generations.md) | `p2_an_upload_ends_with_its_bucket`, `p2_a_checkpoint_ends_with_its_bucket` | Not recorded |
| | A download was not synced | `p1_a_files_that_a_command_has_reported_survive_a_power_cut` | Not recorded |
| 7 | [Stalled puts passed the budget](charging-requests.md) | `p5_l_requests_that_their_client_stalls_stay_within_the_budgets` | Failed: 619 MiB on a budget of 128 |
| 8 | Unread lists passed their tenant's limit | `p5_l_stalled_requests_stay_within_their_tenants_limit` | Failed: 218 MiB under a limit of 64 |
| 9 | [Silent sockets locked clients out](strangers.md) | The five in `neighbours/strangers.rs` | All failed |
| 10 | [Slow streams took every slot](reserved-slots.md) | The two in `neighbours/slots.rs`, and `TestP5mSmallOperationsPassWhenSlowStreamsWantMoreSlotsThanThereAre` | Not recorded for the two, though a benchmark served 1.3% of small gets. The Go test failed while its client did not ask for reserved slots |
| 11 | [One name stopped collection](fair-collection.md) | `p2_f_an_upload_whose_parts_were_all_sent_twice_does_not_stop_collection` | Gave up after 120 s |
| 12 | [An ETag spoiled S3 listings](escaping-etags.md) | `any_etag_and_metadata_can_be_listed_read_and_used_in_a_condition` | Not recorded |
| | [An unreadable table stopped a node](unreadable-sectors.md) | `an_unreadable_sector_of_a_table_costs_only_the_entries_in_its_page` | Not recorded |
| | `serve` stayed broken after a full disk | The two in `faults/serve.rs` | Not recorded |

Files are under `testing/system`. Names that begin with `test_` are in `testing/interop`.

## What now looks for their kind

| Kind | What looks for it |
|---|---|
| A report that is better than the truth | The keeper compares the catalog with the disks all the time. `keeper/losses.rs` destroys more than the design survives, and requires that the status is never healthy meanwhile, and names exactly the lost objects |
| A change that is accepted and not carried out | Placement and the report look at the state, and not at the change. `keeper/domains.rs` applies changes to running clusters |
| A client that hurts the others | The `neighbours` suite stalls every kind of request with the largest legal input, reads resident memory from `/proc`, and opens 4,000 connections with no credentials to each kind of listener |
| A wait that trusts a wall clock | The catalog's rules count every wait on the shard's logical clock. `audit/clocks.rs` sets clocks wrong by hours |
| A disk that answers with an error | The simulated disk can fail reads, and the fault suite runs `serve` on a full disk |
| A value that one client stores and another cannot read | `client/s3_front.rs` stores odd values natively, and reads them through S3 |

Each fix was followed by a search for others of its kind, and the entries above list what those
found. A last review, by someone who wrote none of the fixes, read them again. It found no further
way to lose data, but four smaller faults, which are mended:

- [Unsigned forms and multi-deletes](strangers.md#bodies-that-come-before-a-signature) could hold
  the S3 front's memory. The test failed before the fix.
- The Rust client counted bytes that it sent again as progress. On a full shard, a put with a
  timeout of one second took about a minute to fail. We noticed only because the new test of a full
  root shard was slow. The unit test failed before the fix.
- The health report did not show a disk with unreadable files.
- When `p5_j_with_every_slot_taken_callers_wait_in_order_or_are_told` was given larger puts, so that
  they could not use reserved slots, no test was left in which a small operation has to wait. One
  has been added.

## What still has no such check

- The lists of requests and of listeners in `neighbours` are written by hand, so a new one is not
  tested until someone adds it.
- No test looks in general for work that grows faster than its input, as in fault 11. Only that case
  and expiry rules are tested.
- The races of faults 4 and 6 have one staged test for each known order of events. A new operation
  that reads a name and then writes it needs its own.
- An expiry rule names its bucket, and so also applies to a later bucket of that name.

**Topic:** Testing and measuring. Three audits that only broke machines had missed twelve faults.
