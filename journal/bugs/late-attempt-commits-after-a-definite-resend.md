# An earlier call's attempt could commit after its resend had failed for certain

**How it showed.** A put with a key waited in a paused gateway. Its resend got `BucketNotFound` from
another. The bucket was made, the first gateway woke, and the put took effect. It was found in trying to
break [the fix for resends](resend-of-a-saved-write-is-called-a-failure.md).

**Cause.** That answer, like `PartMismatch`, `StorageFull` and a copy's `SourceChanged`, shows that the
key has no result yet, and the clients took it to mean that it never would. (`BucketExists` and
`BucketNotEmpty` were suspected too, but they have always been recorded as results.)

**Fix.**

- For a key that may have been sent before, `PartMismatch`, `StorageFull` and a copy's `SourceChanged`
  leave the outcome unknown, with the cause attached, in Rust, Python, Go and S3 (O-14). What can never
  pass stays certain: an upload that has ended, and the results of making and deleting buckets.
- A missing bucket must be certain: the commands exit with 3, and S3 says `NoSuchBucket`. So the
  libraries *bind* every chosen key to its bucket's generation (O-72), which the commit checks. A call's
  first request is bound to no bucket, and its refusal names the generation. That comes from the
  object's own shard, after it has looked for the receipt, so it needs no cache, no other right, and
  no more of the root shard than before. Nothing is recorded, so writes to missing buckets fill no shard.
- A copy's missing source bucket is now its key's result, as a missing source always was. The answer
  says so: without that, `test_p3_a_a_copy_from_a_missing_bucket_has_a_result` got `500 != 404`.
- A gateway that finds a bucket deleted looks the key up once more. The bucket could have been open,
  and the write committed, between its first look and its read of the bucket.

At first only the commands bound their keys, and the libraries called a missing bucket unknown. A
library's upload could then commit after a command with its key had exited with 3. The script that
showed that now exits with 0, unchanged.

**A call that had yet to bind.** That left an earlier call whose *first* request is the one that waits. If it was
still running when the bucket was made, it bound to that, and committed. It must be told from a call that begins after the
refusal, which has to succeed (P3.d). Only the caller knows which it is, by how long it has been running. So (O-74):

- Before a bound key is refused, the root stamps two rows by its logical clock: one for the bucket's name, and one for the
  write. A tenant has 65,536 rows, which are shared by hash and never purged, so refusals cannot fill the root. A caller with no
  right to the name is turned away before that.
- A bucket's record takes its name's stamp when it is made. With a generation, a gateway tells how old that stamp is:
  the root's figure when it cached the record, and the time since by the slower of its own two clocks. A call that has been running for as long asks again, and is told the age of its own write's stamp, from the root.
- A call that has been running for that long too ends as unknown, with no effect. Its resend succeeds.
- So does a call that is bound to a bucket which has since been made again. It was told that it had failed for certain, though
  nothing stopped an earlier call from binding to the new one.
- The clock moves once a second, so `CreateBucket` answers only when the stamp is two seconds old.

The age is a time that has surely passed, so a root that stalls or changes its leader can only make a call unknown. No two machines'
wall clocks are compared. The script that first showed the bug now exits with 0, unchanged, and has been deleted.
[A request that is held up before an S3 front has read it](delayed-s3-request-commits-after-a-definite-resend.md) was mended later.

**What else was tried.** To call a missing bucket unknown was built, and undone for the exit code. A fence that compared
a call's start with the bucket's `created_ms` was built too. With a gateway's clock one second behind, it told 30 of 30 new calls that
there was no bucket. To keep the refusal as the key's result would stop a job with a fixed key for a day after one forgotten `mb`.

**Test.** Without the binding, `p2_e_no_earlier_call_takes_effect_after_its_bucket_was_not_found` printed
`left: [Err(OutcomeUnknown), Ok(Written { version: 1, ...`;
`o_72_a_chosen_key_works_once_its_bucket_exists_and_keeps_its_result`, `left: [Some(OutcomeUnknown), ...`;
and Go's `TestP2eNoEarlierCallTakesEffectAfterItsBucketWasNotFound`, `got <nil>, not the definite
failure`. The two tests with a paused gateway, `p2_e_a_first_request_in_a_paused_gateway_…` and
`p2_e_an_attempt_in_a_paused_gateway_…`, printed `left: Ok(1)` and
`left: [Err(BucketNotFound), Ok(Written { version: 1, ...`. Without the first fix,
`p2_e_no_earlier_run_of_a_command_takes_effect_after_its_bucket_was_not_found` printed `left: Some(0)`;
`p3_e_a_key_is_looked_up_after_its_bucket_has_been_seen_to_be_gone`, `Err(BucketNotFound)`;
and S3's `test_p2_e_no_4xx_is_given_while_an_earlier_request_could_take_effect`, `400 != 500`.
With those two answers made certain again, `p2_e_a_full_cluster_is_not_called_a_failure_…` printed
`"storage is full: …", and then Ok(Written { version: 1, ...`, and `p2_e_a_changed_source_is_not_called_a_failure_…`
the same of its error. Both have an earlier call in a paused gateway, and are in Rust only. With the age ignored,
`p2_e_a_call_that_waits_in_a_paused_gateway_does_not_go_on_after_its_resend_has_failed` printed `left: Ok(Written { version: 1, ...`,
and Go's `TestP2eACallWhoseFirstRequestIsHeldUp…`, `got <nil>, not an unknown outcome`. With a later bucket called a failure,
`p2_e_a_call_that_outlives_its_bucket_…` printed `left: Err((BucketNotFound, BucketNotFound))`, just after the other call had committed. Some tests
[were changed](../changing-fault-tests.md#later-changes).

**Attempt to break the binding.** On a debug build, an earlier put waited in a paused gateway, for a bucket
that was deleted or had never been made. If its call had given up, it never took effect. Nor did a
parallel put of the command or of Go whose bucket was deleted and made again under it. **But if the
call was still waiting, it took effect after a certain failure in six cases of ten:** after Python's
resend, S3's and a command's. While the libraries called that answer unknown, only the command's two
did. Chosen keys met no false refusal with the root shard paused, with a narrow token, in five
generations of a bucket with two shards added, or after 1,500 deletes that raced the bucket's
deletion.

**Attempt to break the note.** Of 28 kinds of call that were held in a paused gateway, two still took effect. fsspec's `put` first asks whether
its destination is a folder, and its age counted only from its write. Its `put`, `copy` and `pipe` now count from their start. And the resend of
`cp -r` within the missing bucket exited with 3 from its list, so nothing was noted. Under a key, a search that finds no source now leaves the outcome
unknown in fsspec's `copy`. For the command [it was mended later](tree-copy-commits-after-its-resend-found-no-source.md). Without these, `test_p2_e_a_call_that_looks_first_…` and `test_o_14_a_source_that_is_not_found_…`
failed.

The same attempt found two false refusals. The cached age did not grow, so with the root paused, three calls of three that had been held up for 3.5 s
failed on another shard. And after 30,000 refusals for one bucket, 118 of 300 calls that were held up in another ended as unknown, since they shared
rows. The age now grows, and a row counts only up to its bucket's own stamp. `o_74_the_age_that_a_gateway_has_cached_grows` and
`o_74_refusals_in_one_bucket_stop_no_call_in_another` failed without that. Before those mends, wall clocks that were four minutes out, a leader whose clock ran four
times as fast, and kills and pauses of the root broke nothing.

With them, the three held calls and all 300 succeeded. Some 1,800 puts raced the deletion and making of 600 buckets while gateways and members were
paused: none took effect after a later call's certain failure, or twice, and none that began after `mb` was refused. A client from before the
fix, and a restore from a backup, worked. Of 43 kinds of call, [fsspec's exclusive open](fsspec-exclusive-open-ignores-its-keys-result.md) was still wrong.
The failure of a transfer of many files speaks only for the file that it names: in 2 of 30 such `put`s by fsspec, a few of the others were
saved afterwards. After `mb --timeout=1s`, the refused key's next call was unknown. A full root shard was not tried.

**Cost.** The first use of a chosen key on a full cluster now reads "the outcome is unknown", followed by
the cause, and through S3 it is a 500. A put, a copy, a delete or the start of an upload that has a
chosen key makes one more round trip, to its own shard. Writes with the library's keys make none. The
protocol has three new fields, which a client may ignore.

To refuse a chosen key takes a commit in the root. `CreateBucket` takes up to three seconds if such a key has just been refused
for that name. A call with that very key ends as unknown if it begins before then, or if the root's clock stands still for
seconds just as it begins. A chosen key needs the root once more at each gateway after its bucket has been made again, and
if its call began before the last refusal for that bucket. A gateway whose two clocks both run fast can take an earlier call for a later one. Old data folders still open.

**Topic:** In the clients and commands.
