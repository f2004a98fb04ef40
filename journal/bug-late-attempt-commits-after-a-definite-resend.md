# An earlier call's attempt could commit after its resend had failed for certain

**How it showed.** A put with a key waited in a paused gateway. Its resend got `BucketNotFound` from
another. The bucket was made, the first gateway woke, and the put took effect. It was found in trying to
break [the fix for resends](bug-resend-of-a-saved-write-is-called-a-failure.md).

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

**What is left.** An earlier call whose *first* request is the one that waits has learned no
generation yet. If it is still running when the bucket is made, it binds to that, commits, and tells
its own caller so. One that has given up, or been killed, cannot. The same goes for an HTTP request
that is delayed before any front has read it, and for a client that does not bind, running or not.
`testing/known-bugs/clients/late-attempt-commits-after-a-definite-resend.py`, the script that first
showed the bug, is such a case. It passed while the answer was unknown, and fails again now.

**Why no fix keeps all that is promised.** Three things are required. A missing bucket is a certain failure. It is not the
key's result, so the key works once the bucket exists (P3.d, O-17). And a pause or a wrong clock may
cost time, but never a right answer.

Take two runs. In both, a call is refused, and then the bucket is made. In the first, another call with
that key began before the refusal, and all that it sent, even its handshake, is delayed until now. In
the second, that call begins only now. Every node receives the same things in the same order, and so
does the call, whose clock may have stood still while it waited. The second run's call must succeed,
so the first's does too. Each way out therefore gives up one of the three, or closes only a part:

| Way out | What it comes to |
|---|---|
| Call a missing bucket unknown | It was built, and the script passed. It was undone for the exit code. |
| Record the refusal as the key's result, in the root shard | It would close all of this. But whoever forgot to make a bucket would be told for all of `retention` that it is missing, after making it. That breaks P3.d, with no fault at all. Not built. |
| Have the first request carry a generation, or a time, that the client has heard | A client that has been idle has heard the same in both runs. If it asks first, that question is the request that waits, which is today's design. |
| Refuse to bind a call that is older than its bucket | It takes two machines' clocks. With a small error, a put just after `mb` is told that its bucket is missing. With a margin, the calls inside it still pass, unless every refusal first waits that long. Even then it would rest on clocks, and miss a delayed S3 request. It was built later, and thrown away: see below. |
| Refuse only once every gateway has ended the calls that it holds | The script would pass, since its gateway is paused. But a request that is still in the network would commit as now, and one dead gateway would make every missing bucket unknown. Not built. |

**A second reading** accepts the two runs, and asked where the three requirements come from. The first and the third
are the project's fixed terms: the exit code, and that a refusal has no effect. The second is a judgement. P3.d says that a
passing error is no result, and does not name a missing bucket, while a copy's missing *source* bucket is a result. So
recording the refusal is a whole fix, for whoever will read P3.d that way. It was left because O-17 has always let such a key
work, and the cure is worse. It would stop a job with a fixed key for a day after one forgotten `mb`, with no fault at all.
The bug needs two calls with one key at once, a stall, and a bucket that is made during the stall. It then applies the
write once, and a call that binds is told so.

**An attempt at a fence.** The idea was to bar only the calls that began before their bucket was made, so that the key stays
free for later ones. It was built for the Rust client, and so for the commands and the S3 front. A call that had been told a
generation read the bucket's `created_ms`, and ended with `BucketNotFound` if it had begun earlier by its gateway's clock.

| With real nodes | Without the fence | With it |
|---|---|---|
| A `cp` waits in a paused gateway, its resend exits with 3, and the bucket is made | It commits | It exits with 3, and has no effect |
| An S3 put gets 404, the bucket is made, and the same bytes arrive, as an earlier request's would if the network had held them | 200 | **200** |
| `mb`, and then `cp` with a key, 30 times, with right clocks | All succeed | All succeed |
| The same, with the gateway's clock one second behind | All succeed | **All 30 are told that there is no bucket** |

So it closed the scene of the script, left the bug open, and let a wrong clock give a wrong answer with no second call at all. It also
failed `p3_c_a_call_that_goes_on_in_a_new_bucket_gives_its_key_one_result`, the only one of the ten tests in `client/doubt.rs` to fail.
Better clocks would mend only the last row. The second row needs none: the delayed request and the new one are the same bytes
at the same moment, sent by a client that is not ours. No fence, by time, by the bucket's identity or by a recorded refusal, can
refuse the one and take the other. Only blocking the key closes that.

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
the same of its error. Both have an earlier call in a paused gateway, and are in Rust only. Some tests
[were changed](changing-fault-tests.md#later-changes).

**Attempt to break it.** On a debug build, an earlier put waited in a paused gateway, for a bucket
that was deleted or had never been made. If its call had given up, it never took effect. Nor did a
parallel put of the command or of Go whose bucket was deleted and made again under it. **But if the
call was still waiting, it took effect after a certain failure in six cases of ten:** after Python's
resend, S3's and a command's. While the libraries called that answer unknown, only the command's two
did. Chosen keys met no false refusal with the root shard paused, with a narrow token, in five
generations of a bucket with two shards added, or after 1,500 deletes that raced the bucket's
deletion.

**Cost.** The first use of a chosen key on a full cluster now reads "the outcome is unknown", followed by
the cause, and through S3 it is a 500. A put, a copy, a delete or the start of an upload that has a
chosen key makes one more round trip, to its own shard. Writes with the library's keys make none. The
protocol has two new fields, which a client may ignore.
