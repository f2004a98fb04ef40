# An earlier call's attempt could commit after its resend had failed for certain

**How it showed.** A put with a key waited in a paused gateway. Its resend got `BucketNotFound` from
another. The bucket was made, the first gateway woke, and the put took effect. It was found in trying to
break [the fix for resends](bug-resend-of-a-saved-write-is-called-a-failure.md).

**Cause.** That answer, like `PartMismatch`, `StorageFull` and a copy's `SourceChanged`, shows that the
key has no result yet, and the clients took it to mean that it never would. (`BucketExists` and
`BucketNotEmpty` were suspected too, but they have always been recorded as results.)

**Why no record can mend it.** Take two runs. In one, a request is sent before the refusal, and is
delayed. In the other, the same bytes are sent once the bucket has been made. Every node receives the
same things in the same order, and the second must succeed, since a key must work once its bucket
exists. So the first succeeds too. Asking whether the caller still waits does not help, since it may be
waiting, and HTTP has no way to ask. The refusal can be certain only if the earlier sender had put
something into its request that it had read from the cluster.

**Fix.**

- For a key that may have been sent before, those four answers leave the outcome unknown, with the
  cause attached, in Rust, Python, Go and S3 (O-14). What can never pass stays certain: an upload that
  has ended, with its bucket or otherwise, and the results of making and deleting buckets.
- The commands must exit with 3 for a missing bucket. So they first read the bucket's generation, and
  *bind* their key to it, or to none (O-72). The commit checks that, and nothing is recorded, so writes
  to missing buckets fill no shard. A copy's missing source bucket is now its key's result, as a missing
  source always was. At first the libraries still called that unknown, for ever. The answer now says
  that it is a result: without that, `test_p3_a_a_copy_from_a_missing_bucket_has_a_result` got `500 != 404`.
- A gateway that finds a bucket deleted looks the key up once more. The bucket could have been open,
  and the write committed, between its first look and its read of the bucket.

**What is left.** A command's binding does not stop a library's unbound call with the same identity and
key. By the argument above nothing can, while the exit code must be 3 and a client need not bind. The
command's message says that the outcome is unknown in that case, but a script that reads only the code
is misled, so this stays a known issue, with
`testing/known-bugs/clients/librarys-call-commits-after-a-commands-exit-3.py`. Our own libraries could
bind every chosen key, at the cost of a read of the root shard for each client and bucket. That has not
been tried, and would not cover other clients.

**Test.** Without the fix, `p2_e_a_resend_is_not_called_a_failure_while_an_earlier_call_can_commit`
printed `"bucket not found", and then Ok(Written { version: 1, ...`;
`p2_e_no_earlier_run_of_a_command_takes_effect_after_its_bucket_was_not_found`, `left: Some(0)`;
`o_72_a_bound_key_takes_effect_in_no_later_bucket_and_keeps_its_result`, `left: Ok(Written ...`;
`p3_e_a_key_is_looked_up_after_its_bucket_has_been_seen_to_be_gone`, `Err(BucketNotFound)`;
Go's `TestP2eAnObstacleThatCanPassSaysNothingOfAnEarlierCall`, `bucket not found, not an unknown
outcome`; and S3's `test_p2_e_no_4xx_is_given_while_an_earlier_request_could_take_effect`, `400 != 500`.
`StorageFull` and `SourceChanged` have only a unit test. The script that showed it exited with 0,
unchanged. Four assertions [had required the bug](changing-fault-tests.md#later-changes).

**Attempt to break it.** An earlier put waited in a paused gateway, for a bucket that was deleted or
had never been made, and came from a command, from Python or through S3. No resend of its own kind
was told of a certain failure and then overtaken, where five of six had been. A command's resend
after Python's call still exited with 3, as above. Of 13 keyed S3 writes that met a missing bucket
or object, none got a 4xx and later took effect. Bound keys met no false refusal in five generations
of a bucket, with two shards added, a narrow token and a parallel put.

**Cost.** The first use of a chosen key on a missing bucket or a full cluster now reads "the outcome is
unknown", followed by the cause, and through S3 it is a 500. A command with a key makes one more
request, which needs the root shard. The protocol has two new fields, which a client may ignore.
