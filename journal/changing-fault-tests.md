# A fault test may be changed only if it stays as strict

When a test of [the fault suite](fault-suite.md) fails, the system is fixed, and not the test's
limits, timing, load or seed. A test that is itself wrong may be replaced by one as strict, and
someone who had no part in the change reviews it. Two of the changes below were found too lax in
that way, and mended.

**Status:** decided in the first version, and still in force. The table is the record of the first
version's reviews, so its catalog tests are those of the etcd member.

## The changes, and their reviews

The *heap* is a storage node's files of large chunks' bytes. A *mover* is a process that [moves a
range of keys](range-moves.md) between shards.

| Change | Verdict |
|---|---|
| `67005fe`: wait for `healthy` only before a fault that destroys data, not after every one | Harsher, since faults now meet repairs in progress, and right, since one bad disk at a time is the promise. But a repair that is stuck could be freed by a later restart, unseen. `--settle` brings the old check back, as a run of its own |
| `f0c57e4`: a node that a fault may stop may also die as it starts | **Too lax.** It excused a crash in recovery after a plain kill or a power cut, for any role. Only a catalog member with flipped bits has cause, and since `7579b7a` only that is excused. It had hidden no panic: all 31 in 2,005 faults were of that kind |
| `b81b768`: a Go test stops a member while it flips a bit in its file | As strict. No assertion changed, and a flip that misses fails the test. SIGSTOP is not instant, so the race is narrowed, not closed. Flips under a running member are left to this suite |
| `6b8662e`: storage's crash tests empty the new write buffer before they plan a fault | As strict. Without that the fault would strike the buffered write, and no longer the sync that each is about. No assertion changed, and the write's own failure got a new test |
| `6b8662e`: small chunks pass a stalled heap at 8 MiB, not 16 | **Too lax,** though its bound fell too. At 8 MiB the sync need not have stalled yet, so the small chunks could pass while bulk still had room. And the tests' tiny files force a sync of their own, so the bound on unsynced bytes could be deleted and it passed. It now waits for the stall and a full buffer, with tiny files and with real ones |
| `af9ed3c`: the catalog's damage tests set `flush_ms = 100`, where every member had flushed each 5 s | As strict. They always waited for a flush before the flip, no assertion changed, and each fails unless the member is refilled or has every write. Frequent flushes can write a good copy over the flip, which fails a test and cannot pass one (`62038cd`). But no test had a member replay writes over a damaged row, which at the new default of 30 s is the usual case. One does now |
| `d20f057`: the mending of the two changes above | Stricter. The tiny files keep their bound of 10 MiB, the small chunks now start behind a stalled sync and a full buffer, and a tie between the two futures now fails. Deleting the bound on unsynced bytes now fails it. The case with real files, and the replay over a damaged row, are additions. The older damage test lost no assertion to the helper that they share |
| `02f83ab`: [calling a move off](calling-off-a-move.md) | It changed no existing test. But the check of the called-off record in a mover's *reads* could be deleted with every test passing, because the later move always went to the same shard, which refuses the old mover itself. **The check is needed.** If the later move goes to another shard, the old mover delivers that move's log to its own destination and deletes it, and confirmed writes are lost. A test with three shards now fails without it |
| `431ae80`: `pause` waits until the process shows as stopped | The test was wrong, not the system: "not found" was the right answer from a server that had not stopped yet, to a read that raced the put. As strict, since the signal leaves when it did, and no limit or assertion changed. It looks only at the first thread, which is enough: by the time that one has stopped, the kernel has told all the others to, and none can begin another system call |
| `153ea98`: the same in the catalog's own tests | As strict, and `waitid` waits for every thread. The cause is likely but unproven, since the failure did not print what the list got. With both followers stopped nothing could commit, so even a list that succeeded was not stale |
| `6aaaa6e`: a long run grows and shrinks the cluster by default | Harsher. A seed gives the same faults to the same nodes, and `--fixed` is the old run. But compare with earlier results only under that flag |
| `b3f5312`: tests run side by side, with four light clusters at least | No limit changed, and the tests are under more load. This suite still runs alone |
| `d67b9b4`: the test of a slow gateway, rewritten with the policy that it tests | The delay is the same, the upload's check is stricter, and a download that must move is new. It lost its two readers, so nothing there now checks that small reads succeed while the connection moves |
| `7401cd6`: the catalog's tests try a read of a shard's raw rows again, for up to a minute | As strict. It is how the tests look, not what they test: an engine promises one attempt, and its callers retry too. Only a failure is tried again, never an answer |

## Later changes

Each was made with the fix that it links to, and checked by someone else.

| Change | Why it is as strict |
|---|---|
| [The tests of parked streams](bugs/parked-upload-test-fails-now-and-then.md) measure more streams, with the allocator's caches off | The limit and the measure are the same. With less noise, a stream that is over the limit can no longer pass by luck. The caches hid part of the cost, so the mean is higher without them. |
| The test of [a `close` that a failing task sends to a thread](bugs/python-close-from-another-job.md) accepts a `RuntimeError`, and its sound job calls `commit` | Such a `close` is now refused whether or not the task has failed. The old object must still be there after both failing jobs. Two further readers agree that it is as strict about what is saved. It no longer promises that a sound job's `close` on a thread saves, which is the fix's cost. |
| The script of [an exception that a writer cannot see](bugs/python-saves-after-an-exception-it-cannot-see.md) keeps only the case of two wrappers | It was first run unchanged, and listed only that case. The other two are now in the ordinary suite. That case was then mended for a wrapper in Python, which is in the ordinary suite too, so the script's wrapper is now native. It has gained a twin that ends well. A second reader agrees: it still fails if the job that raised is saved, and each case that left it has a test that must keep the old object. |
| [The check of the promises](runs/audits.md#the-list-of-promises) does not count a resend that ends as `Superseded` among its three, if it is a copy onto itself | It was wrong: its own other resends had replaced the object during each of the three, so O-44 required that answer. The write must still be settled, and each such answer at rest must now have met another write of its name. A second reader agrees, by reading. |
| That check's judge matches removals to the deletes that were told no version by an exact matching | A second reader agrees, by reading. It was wrong: it gave one removal the only delete that could explain the next, although a conditional delete explained the first (seed 30402). Each removal still needs a delete of its own, under the same tests. That record fails if either is taken out. A further reader compared the matching with a search of every assignment, on 30,000 random cases, and they agreed on all. |
| That check knows a node that is down by its address | It was wrong: the report calls a member by its shard and address. Exactly that one node must still be down. A second reader agrees. |
| [The checker's reference](bugs/checker-passes-wrong-conditions.md) is a model of its own | It has the same histories and seeds, and no longer shares the checker's mistakes. |
| [Harnesses fail on a panic or a crash](bugs/tests-pass-though-a-node-panics.md). Three tests say that their node is to stop, and five start their front through the lab | These only add checks. No assertion or limit changed. |
| [Tests that expected a definite failure](bugs/resend-of-a-saved-write-is-called-a-failure.md) under a chosen key use a key that is known to be new, or none | They were wrong: a chosen key may have been sent before. Faults, limits and expected errors are the same. The Go test that keeps its key now also checks that no object exists. |
| [The pair of S3 keys from before a rotation](bugs/stolen-token-outlives-revocation-through-s3.md) must be refused | The old test required the bug. Its other checks now run with the new pair. |
| The waits of `neighbours/`, `client/bursts.rs` and `security/tokens.rs` are 60 s again, and a loop in `a_gateway_that_stays_slow_is_left_though_*` has that limit | Stricter. `923a363` had doubled them, and the loop had none. |
| `p6_writes_take_effect_once_while_connections_keep_dropping` goes on, after its eight drops and twelve rounds, until a drop has left a write in doubt | It used to fail if none of the eight happened to. It still cannot pass without one, and every write is checked as before. |
| Helpers that search a running node's files pass over one that has gone meanwhile | They still fail if the bytes are in no file. |
| The fault suite and the simulator fail if a keeper logs a loss, and every test that the guarantees or `SECURITY.md` cite must exist | These only add checks. |
| [A test of a copy onto itself](bugs/idempotency-key-not-honoured.md) gives each of two different requests its own key | It passed with one key only because a refusal left no receipt, which was the bug. It expects the same answers. |
| [The transport's tests of the budget](bugs/small-downloads-keep-pages-without-credit.md) put the ceiling for first pages at 89%, not 91% | They follow the ceiling, and still fill the budget to one point below it. |
| [The unit test of sending the same bytes again](bugs/retries-outlast-the-timeout.md) uses the clock's new methods | Its limits are the same, and its attempts now take time too. |
| The audit's judge compares only sizes, where a copy onto itself follows a version whose bytes nobody was told | There it could only raise a false alarm. Bytes that no write had are still reported by a check of their own. |
| [The test of the narrowest layout](bugs/full-gateway-ends-long-uploads.md) allows eleven levels for 8 GB, not ten | The test was new, and its figure was wrong. The folding did not change, no promise names that depth, and the bound for the largest object is the same. |
| [The simulator's check of a full shard](bugs/full-members-take-the-shard-down.md) counts members that the leader has not heard from, beside those that were full | The old check required the bug, since it forbade refusing writes with one member full and one silent. The new one allows only that more, and still needs a disk that was full. It takes the leader's word for whom it has heard. |
| [The test of a member that was away for long](bugs/refill-never-ends-under-load.md) first waits until the others miss it | Logs are now kept longer for a member that answers, so this only sets the scene that the test always meant. Its load, limits and checks are the same. |
| Five mutants follow their rewritten source: `evaluates-at-once`, `tick-at-election`, `one-full-disk`, `no-leader-in-full-shard` and `full-disk-is-final` | By reading, each still plants the defect that its `meaning` names, and none has more seeds. The reader did not run them. |
| The audit's restore scene puts clocks right first (`313c73c`), and afterwards its native client dates keys as the gateways say (`72ebe04`) | Both were only read, and no assertion changed. **The first was too lax.** Only a catalog member whose clock is over a minute ahead stops a restore, but it reset every node but the sleeping gateway. So the restore and the load after it no longer met a wrong keeper, a slow member or another wrong gateway. It now resets only those members, as the review asked. The second follows O-16, and leaves the key from before the restore with its date. It takes the latest time of all gateways, so only the other clients would show one gateway that tells too early a time. |
| The audit's claim that [a removed log](bugs/removed-log-file-stays-healthy.md) is noticed also accepts a member that has been refilled | The old claim was wrong: the member stopped serving, set its files aside and was ready again in 0.7 s, which a poll of the report can miss. The new one needs both events in the member's output after the removal, and a new log file, so a member that notices nothing still fails. A storage node never prints that line, so its claim is the same. It takes the member's word, and neither claim shows that the report was unhealthy during so short a refill. **As first written it could not run,** since it read `node.log`, which does not exist. The review mended that, and tried the function on the recorded output and five cases that must fail, but not on a cluster. |
| The harness of the audit's misuse was split into `answers.py` and `runner.py`, and two scenarios of `disks.py` give their dead nodes up with `--give-up` | The split is as strict: the record and its checks moved word for word, the runner's limit is still 165 s, and the other four files changed only their imports. The flag is right where three nodes go, since a change may no longer lose objects without it. **It was too lax where two go,** which loses nothing and so must need no flag. Those two scenarios pass none again. **And no scenario could run,** nor could the recorder: since `12413eea` the Go puppet's reply had two more fields, which `clients.py` refused. The review mended that, and [ran them all](runs/audits.md#the-latest-runs). A further reader agrees with both mendings. |
| Harnesses fail on a kill that the test did not send, and on a panic of raft-engine that reports neither a failed call nor damage. The audit's scenarios fail on a crash | These only add checks. Two tests say that they kill nodes by a command of their own. A second reader found no check that was removed. |
| [The wait until a gateway has stopped working on stalled requests](bugs/test-of-unread-lists-times-out-under-load.md) has its two minutes anew whenever a request ends | A second reader agrees. It only sets the scene, and its limit was one on the machine's speed. The load and every check are the same, and a gateway that neither ends a request nor comes to rest still fails. |
| [An assertion of a certain `PartMismatch` under a chosen key](bugs/late-attempt-commits-after-a-definite-resend.md), in `client/multipart.rs` | It required the bug. It now expects the same certain failure from a key that is known to be new, and the same cause from the chosen key. The simulator's writer of feeds, which tries again while storage is full, now finds that in the error's cause. A second reader found neither laxer. Three assertions of a certain `BucketNotFound` were changed with it, and are back as they were. |
| [Two tests in which a small put takes effect before any answer has come](bugs/late-attempt-commits-after-a-definite-resend.md), `p3_c_a_paused_gateway_that_wakes_does_not_apply_a_write_again` and `p6_d_o_78_a_put_whose_answer_is_lost_does_not_send_its_bytes_again`, use a key that the library made | A second reader agrees that they are as strict. A put with a chosen key now waits to be bound, so neither could set its scene. The faults and every check are the same. |
| [The tests that a missing bucket is unknown under a chosen key](bugs/late-attempt-commits-after-a-definite-resend.md), in `client/doubt.rs`, Go's `faults_test.go` and `test_repeats.py` | **They are laxer,** as a second reader confirmed on running nodes. They now require a certain failure, and in Rust and Go, that an upload under way cannot commit after it. That is less than `p2_e_a_resend_is_not_called_a_failure_while_an_earlier_call_can_commit` asked, whose first request waited in a paused gateway. That case is a known issue again. Two tests in `client/doubt.rs` have since brought the paused gateway back. In `p2_e_a_first_request_in_a_paused_gateway_…`, which has the old scene, the request that waited must not commit. In `p2_e_an_attempt_in_a_paused_gateway_…`, a call that was bound must fail too. **Neither lets an unbound call go on after the pause,** as the old test did. Only the known issue's script does, and it is expected to fail. A second reader agrees, by reading: the two only add checks, and are still less than the old test. The next row makes up the rest. |
| The dropped `p2_e_a_resend_is_not_called_a_failure_while_an_earlier_call_can_commit` lives on in two halves | `p3_c_a_call_that_goes_on_in_a_new_bucket_gives_its_key_one_result` has its scene word for word, and two of its three assertions: the resend's cause, and that a repeat gets the earlier call's success. The third, that the resend is no certain failure of a write that then takes effect, is the open bug. The known issue's script now asks it of each client that lost such an assertion: the Rust library through Python, Go's `PutBytes` and `PutParallel`, S3 and `rm`, and of `cp` too. Each has an earlier call in a paused gateway, which the old Go, S3 and `rm` tests lacked. It passes only if all six are right. A second reader agrees that the two halves together ask all that the old test did. The script showed the bug for Python, S3, `cp` and `rm`, and its two Go cases were only read. Since it is expected to fail, the third assertion guards nothing until the bug is fixed. |
| The mutant `self-copy-unconditional` follows [its rewritten source](bugs/copy-stays-with-a-gateway-that-lacks-a-shard.md) | A second reader agrees, by reading. Its text matches once. Before and after, it only leaves `based_on` empty for a copy onto itself, which is the defect that its `meaning` names. The branch that it now skips also begins the write again, but with nothing else changed. Its seeds are the same. |
| `a_client_with_one_connection_retries_on_another_gateway_too` shares its setting with [the tests of copies](bugs/copy-stays-with-a-gateway-that-lacks-a-shard.md) | Its lines only moved into functions. The fault, the calls and the checks are the same. A second reader agrees, by reading. |
| The simulator's test that a success before the sync is caught needs three of the short run's fourteen seeds to catch it, and not one of the first six | The first version, which asked for one of fourteen, was **too lax**, and the review asked for this share. Any change to the source gives each seed another history, and two more messages in a handshake left none of the six with a power cut that loses data. Of seeds 0 to 39, 22 caught the defect, and of the fourteen, ten. The claim is still that the short run notices. The review accepts this version. |
| `s_7_a_keeper_is_asked_…` holds every page with the credit of uploads, since [unread downloads](bugs/unread-sockets-starve-their-own-tenant.md) no longer can | A second reader agrees, by reading. The old scene required the bug. It has as many unread connections, must fill the same 87% of the budget, and makes the same checks. Without the budget for keepers it still prints `the answers came only after an unread connection was closed`. |
| Python's test of Ctrl-C at any point of a wrapper's `close` makes each close in a frame of its own, which keeps an exception | A second reader agrees, by reading. On 3.13 it had not ended after two minutes: what each interrupt left behind added steps to the next close. It still interrupts at every step, now always those of the search of the heap too, and still fails without the abort on errors. Its checks are the same. It ignores finalizers' errors as before, but with a native hook, since it failed when the interrupt fell in pytest's. |
| The mutant `lost-member-as-witness` counts an empty disk as intact, where it only stopped leaving it out | The old one passed 1,000 seeds, and by reading changes nothing: since [two bad disks of five](../docs/operate/catalog.md#three-members-or-five) are survived, the witnesses are also counted by whether they are intact. The new one plants the defect that its `meaning` names, with the same seeds. A second reader agrees, by reading. |
| `p5_l_a_member_stays_within_its_budget_and_its_cache` allows 72 MiB during lists, where it allowed 48 | **It is laxer than its first form,** which failed once, by 1 MiB, and left nothing for the allocator when lists fill the budget. The limit was then made 80, which a review refused. It is now the budget, the cache and 32 MiB for the program, as in [the script that showed the bug](bugs/member-outgrows-its-budget.md). The limit for writes is still 48. Lists have peaked at 56 MiB, and at 134 without the fix. A second reader confirms that 72 is that script's limit, which is older than the fix, and accepts it. |
| [The test that fails each call of a member's start](bugs/one-failed-thread-ends-a-node.md) fails every thread, and not only those after the log is opened | Stricter, as a second reader agrees: it no longer excuses a crash, and its other checks are the same. |
| The script of [the bug in a range move's memory](bugs/range-move-outgrows-a-members-budget.md) has 64 writers during the move | Stricter: the limit is the same. With no load it passed once although the bug is there. A second reader agrees, by reading. Errors of the writers are ignored, so they only add load. |
| `p5_l_a_member_stays_within_its_budget_and_its_cache` reads a member's memory through a function that a new test shares | The four lines have only moved. Its limits and its load are the same. A second reader agrees, by reading. |
| The planted defect `old-disk-votes` also has the leader ignore [the gateways' marks](bugs/old-shard-goes-unnoticed.md) | A second reader agrees, by reading: only a debug build with the defect planted differs, and the checker must still name P1.a. With the marks, the planted shard refused its reads, so the checker named P1.f and not the lost writes of P1.a. The test itself is unchanged. |
| `a_file_goes_up_across_and_down` waits for health with the lab's own wait | A second reader agrees. **It now allows an unhealthy first report,** which it had always meant to. Of 16 new servers, 15 had one, and none was unhealthy again in its first 7 s. Its wait panicked at the first report that was not healthy, so it never waited, and a new server [has such a report for about a second](bugs/late-commit-escapes-the-audit.md). The limit is the same, and it still requires both forms of the command to succeed. |
| `p5_l_the_index_stays_within_the_budget_and_a_full_one_loses_nothing` expects a quarter of the budget to stay charged once the index is empty, where it expected nothing | As strict: the figure is still exact. [The write buffers](bugs/disk-engine-outgrows-the-budget.md) are now charged for as long as the store is open. A second reader agrees, by reading: a step of the index that stayed charged would still fail it. |
| The script of [the audit's late commits](bugs/audit-misses-some-late-commits.md) gives way to two tests in `late_commits.rs` | A second reader agrees, by reading, that they are as strict. The script needs its one attempt to succeed, and that is now refused. The tests set the same two scenes, let the client retry, and require that a saved object can be read, whatever the status says. |
| `p4_f_a_member_with_an_unreadable_sector_is_refilled` shares its scene with [the test of a stalled scrub](bugs/stall-stops-a-members-scrub.md) | Its lines only moved into a function. The fault, the limits and the checks are the same. A second reader agrees, by reading. |
| The script of [the lost shard](bugs/cut-off-gateway-writes-to-a-lost-shard.md) gives way to `p1_h_no_keys_move_to_a_shard_that_an_override_could_forget` | The script needs keys to move while a member of the root is down, and that is now refused. The test sets the same scene, lets the keys move or not, and requires that every object can be read after the override. The script lives on with the member on an old copy, as `old-copy-forgets-a-move.py`. A second reader agrees. The test has no gateway that is cut off, but fails if the new shard gets keys that the root forgets, without which that gateway can lose nothing. The old script, with only its demand for a finished move left out, passes. |
| That script of [the old copy](bugs/old-copy-forgets-a-move.md) gives way to `p1_h_a_root_from_before_a_move_stays_held_until_its_latest_folders_are_back` | The script needs the old root to serve after the override, and that is now refused. The test requires that it does not, and that every object can be read once the latest folders are back. The script lived on with the move's source in place of the root, until that was fixed too. A second reader agrees. The test has no gateway that is cut off, but the root never serves, so the override is never done. The old script, run unchanged, stops at that same point, and the new one showed its bug. |
| The script of [the write without a mark](bugs/old-shard-passes-if-no-storage-node-has-its-marks.md) gives way to `p1_h_a_delete_is_unknown_until_a_storage_node_has_its_mark` | The script needs deletes to be confirmed while every storage node is down, and that is now refused. The test sets the same scene, requires that the delete is not confirmed, and that its loss is noticed once it has been. A second reader agrees, by reading. |
| `p5_l_the_index_stays_within_the_budget_and_a_full_one_loses_nothing` leaves out of its two figures what [an empty table of open chunks](bugs/open-chunks-outgrow-the-budget.md) sets aside | As strict: both are still exact. A second reader agrees, by reading: what is left out is measured on a table of its own, so a charge that leaked would still show. |
| `p5_i_a_tenant_that_fills_the_table_of_open_chunks_leaves_room_for_others` gives its table a budget | The table now needs one. It is the least that a node takes, which leaves the least room for others, and the check is the same. A second reader agrees, by reading. |
| `the_reference_configs_name_every_field_and_its_true_default` counts `cache` among the fields whose default the machine decides | Its default [now follows `node.memory`](bugs/members-cache-is-outside-its-budget.md), which is in that list already. The field must still be named, and parse. A second reader accepts that, since there is no longer one default to compare with. It is one comparison less: no test holds the figures in that field's comment, which are right by reading. |
| The harness of the catalog's `behaviour` tests gives no port to two members | `p4_a_a_shard_without_a_quorum_gives_errors_and_the_other_carries_on` failed once as it started, with "Address already in use": a member of shard 1 had been given the port of one of shard 0 that was not listening yet. No fault, limit or check changed. A second reader agrees, by reading. |
| The audit's judge does not take a put for the maker of a version that was seen before that put began, if an unsettled copy could have made it | It was wrong in seed 50221, where the version was in the feed 10 s before the put. With no such copy the judge is as it was. The other seven records of those runs keep their verdicts, and `--doctor` still catches all 14 lies. A second reader agrees, by reading: a put cannot have made what was seen before it began, and with no such copy it is blamed as before. |
| `p1_c_an_upload_goes_on_with_two_copies_when_a_replica_dies` and `p5_f_a_paused_replica_is_left_behind_and_its_queue_is_freed` use their suite's `replica_lag` of 2 s, and not 200 ms | They are about one faulty node of three. At 200 ms, a stall of the machine made a healthy node count as a second: it was left behind, the next chunk began without it, and the planned fault then rightly gave `Unavailable`. The first failed once on a busy machine, and once in 99 runs whose process was stopped for 0.6 s again and again. No check changed, and none has a limit of time: the paused node must still be left behind by its lag, which is over long before its link counts as dead. A second reader agrees: only the lag raises the count of replicas left behind, so a dead link cannot pass for it. Both passed 180 times in 180, 120 of them on one or two busy cores. |
| `p5_l_decoded_blocks_that_wait_for_a_slow_link_stay_within_their_tenants_limit` makes all its connections before it begins a download | It failed in 4 runs of about 165 on a busy machine: the first connections' downloads had filled the tenant's limit, so a later one was [rightly refused as busy](../docs/design/credit.md). The 160 ranges now begin together, which is harsher, and the limit is the same. A second reader agrees. It passed 65 times in 65, 29 of them on two busy cores. |
| That test, and `p5_g_p5_i_credit_that_is_never_given_back_stops_no_download_that_must_be_decoded`, kill the node that is seen to serve the first block | They killed nodes in turn until a read was decoded. But a slow read is decoded too, so they could settle on a node that had no part of it. The first then printed "gave up waiting until each range has begun". Now the block's own node is always dead, and no check changed. A second reader agrees: both still require that reads are decoded. The second passed 26 times in 26 on two busy cores. |
| [The lab and the audit wait for a killed node by the kernel's count of its threads](bugs/node-meets-its-killed-predecessor.md) | The lab listed the threads, which can miss one. The audit looked only at the first, and then slept for 0.3 s. No check or limit has changed. A second reader agrees, by reading. |
| The check of the promises gains [twelve faults that come apart](runs/audits.md#overrides), and promise 131 (`010a90a6`, `c365d187`, `5a88b004`) | A second reader found no fault, load, limit or claim removed, and the old deck is dealt as before. The feed goes unjudged only in the new record, which has none, and only the new faults count a lack of health under 131 in place of 90. **One check is slightly laxer:** the judge's allowance for a copy, in the row above, does not ask that the copy had begun when the version was seen. The judge from before it gives the same verdicts on the records of seeds 60001, 60021 and 60041. **Two of the new faults show less than their names say.** Keys no longer move while a member is down, so `override-that-loses-a-shard` and `override-that-loses-a-move` lose no move. They, and the override in the middle of a move, would excuse an older object that is not found even if no move was lost. In those three runs no get was answered so. |
| The check of the promises gains [three more faults that come apart](runs/audits.md#overrides): a gateway that is cut off with a storage node, a source on old copies, and a long outage of the root | They only add. The older faults have the same scenes and the same writers, though some come later in the row and so get another seed. No claim or limit has changed. A second reader agrees, by reading: the writers' sizes differ only within a new fault, and the older faults ignore what `add_a_shard` now returns. The new fault beside a cut-off storage node excuses an older object that is not found, as the others that lose a move do, but it fails to run unless keys have really moved. |
| That check gains a fault with short calls while a gateway lacks a shard, and two of its claims say more | They only add: one now quotes the first error, and the other counts the blocks that came meanwhile. What they require is the same. A second reader agrees, by reading. |
| `p1_h_a_source_on_a_copy_from_before_a_move_confirms_no_put_that_cannot_be_read` and `p1_h_a_source_on_a_copy_from_before_a_move_serves_again_once_that_is_given_up` read every object from the old source. The gateway that the first and `p1_h_a_source_that_has_forgotten_the_end_of_a_move_serves_only_the_keys_that_it_kept` stand in for is told that storage nodes know of no later move | The first two required that the old source does not serve, which was [the bug](bugs/old-source-does-not-serve-the-keys-that-it-kept.md). Their other checks are as they were. A shard's check now always asks the storage nodes, to which that stand-in has no connection. The root is sound in those tests, and another test has a real gateway and an old root. A second reader agrees that they are as strict, and ran them on the first form of the fix with a check that changes no guard. The first then printed "a confirmed put cannot be read", and the second failed to read an object. With a check that never skips back, the second had not ended after four minutes. The third has lost no assertion, and passes without the check's help. `mistakes.rs` still requires the status that the first no longer waits for. |
| `test_another_thread_can_still_save` opens its native writer as Arrow does | It opened it from any Python function, and a `close` from another native thread [is now refused for those](bugs/python-close-between-native-threads-saves-half-a-job.md). It still requires the same five objects, and a new test requires the refusal. A second reader agrees: the case that was dropped is the bug itself, and no check changed. The test only imitates Arrow, by a function's name, so real pyarrow was run by hand, and saved every row. |
| `p3_c_a_call_that_goes_on_in_a_new_bucket_gives_its_key_one_result` and the script of [the late attempt](bugs/late-attempt-commits-after-a-definite-resend.md) give way to `p2_e_a_call_that_waits_in_a_paused_gateway_…` | The old test required the bug: that the earlier call commits. The new one has its scene, and requires that the resend fails for certain, that the earlier call has no effect, and that repeats through both gateways get one result. Go has a test of its own. The script passes unchanged. A second reader agrees, and ran the script too. It had the command and S3 as well, which the new test lacks, but the rule is in the client that they share. The `p2_e` tests of `client/doubt.rs` passed 12 times in 12 on three busy cores. |
| Three tests in `client/doubt.rs`, and Go's `TestP2eNoEarlierCallTakesEffectAfterItsBucketWasNotFound`, expect a call whose bucket is made again under it to end as unknown | They expected a certain failure, which `p2_e_a_call_that_outlives_its_bucket_…` shows to be a wrong answer. They still require the cause, that the resend fails for certain, and that nothing is written, which Go's now looks at too. In `p2_e_an_attempt_in_a_paused_gateway_…` the earlier call has one connection: the pause now lasts for seconds, and with more the attempt was taken back, which the test refuses. A second reader agrees: each still requires one exact error and its cause, and the paused attempt must still have waited whole. `p2_e_no_earlier_run_of_a_command_…`, one of the three, now checks only exit code 1 and that nothing is written. Go's test passed 12 times in 12 on busy cores. |
| `a_retry_prefers_a_slow_gateway_to_one_that_lacks_a_shard` lets no call fail | **It had been laxer** than [the script that it replaced](bugs/retry-returns-to-a-gateway-that-lacks-a-shard.md): half of the retried calls could fail. It now has the script's clients, copies, keys, rate and timeout, and as many heads beside them. The slow gateways are behind a fixed delay, where the script stopped them in turns. The silence that those turns could cause has a new test of its own. A second reader agrees that it is stricter than before, and as strict as the script, which passed unchanged. Both tests passed 10 times in 10 on three busy cores. |
| `p1_h_a_request_that_waits_to_be_sent_while_its_bucket_is_lost_is_refused` and `p1_h_a_bucket_that_the_root_has_lost_passes_to_no_other_and_takes_no_write` restart the keepers once the root is on its old copy | The first failed once on a busy machine. A keeper had changed the map just after the copy was taken, and so rightly refused `resume-collection` with "the root shard has lost the cluster map that this node has: restart it". The second sets the same scene. Both are about gateways, which do not restart, and no check has changed. A second reader agrees: the loss must still be noticed, and every assertion, limit and workload is as before. Both passed three times in three on busy cores. |
| The script of [the short timeout](bugs/short-timeout-ends-at-a-gateway-that-lacks-a-shard.md) gives way to `o_75_a_gateway_that_lacks_a_shard_leaves_a_hasty_call_time_for_another` | The script passes unchanged. The test has puts as well as heads, all at the gateway that is cut off, and lets none fail. Its timeout is the script's 5 s. At first it was 8 s, which a second reader found laxer than the script, since a gateway that always gave up after 6 s would have passed. The script lives on with copies in place of heads. The script passed unchanged for that reader too. Another second reader finds the test as strict as the script in its timeout, and stricter in its calls. With 5 s it passed 15 times in 15 on a busy machine, and that reader did not run it without the fix. |
| The script `one-loss-needs-two-acceptances.py` loses two acceptances, where it lost one | [The case of one has been fixed](bugs/old-shard-serves-until-a-keeper-compares-it.md#a-pardon-that-was-lost), and the script shows what is left. A second reader ran both on the fix: the earlier script passes unchanged, and this one still shows the bug. |

## The clients, the S3 front, slow links and room

Each was read beside the test or script that it replaced, by someone who wrote neither.

| Change | Verdict |
|---|---|
| Python's tests of `close()` move from `Writer` to fsspec's file | As strict, since `Writer` now refuses every such close. But none ended a `Writer`'s block from a finalizer any more. The finalizers' test now has both. |
| Ctrl-C at each point of a wrapper's close tries each line once, and goes on until no point is left | **Laxer** in the first: a line that writes or saves was not interrupted when it ran again. Now only the lines that search the stack are tried once. To try every step passed too, but took 43 s. With the tests of a block's end and of fsspec's own close, it is as strict as the script with a timer. |
| A close from another job wants a `RuntimeError`, where one case wanted the job's own error | As strict about what is saved. |
| A mapping on `dir://` had to refuse brackets, and its outage was skipped on older fsspec | **Laxer, and it hid a regression.** [That is mended](python-close.md#no-patched-classes), and both tests are as they were. |
| The scripts of an unseen exception, of `BufReader` and of a tree's copy become ordinary tests | As strict. The first two pin their limits, and the third forbids the exit code that its script's verdict needs. |
| The script of a start by another user becomes a unit test | It lacked the script's own stranger, whose answer has no signature at all. It has that now. |
| A long S3 copy is held for 15 s, with a unit test of an hour | As strict about silence, and stricter about errors. The script passed unchanged for the reader too. |
| Two fronts' answers to a completion differ in `Location` | As strict. It must be exact, and the rest must be equal. |
| Go's `peer.open` takes a clock, and the gateway's relay can be slow | No limit or assertion changed. |
| The scripts of a hasty copy, and of a copy and a Go call that outlast their timeouts | As strict, with the same bounds. The first has 24 copies for 40, but all begin at the gateway that is cut off. |
| The script of a lone connection to a slow gateway | **Laxer:** it allowed 20 s, and its tests allowed 60 s in Rust and 30 s in Go. Both now allow 20 s. |
| A full shard's last check, and its script, give way to a test of the bound on orphans | The check required the bug. But the test was **laxer** than the script, since no keeper had to reclaim anything. `p2_f_orphans_are_reclaimed_while_their_shard_is_full` now has that scene. |
| Tests of a member's memory give 80 MiB for 32 | As strict: the budget and the limits are the same, and the peak is now bounded too. The script passed with 64 MiB, the least that is now taken. |
| The scripts of paused uploads, a paused download and a full btrfs | The first two tests are as strict. The third has only a simulated disk. Its script passed on a real btrfs, by hand. So did that of the uploads, though 2 of its 16,000 ended as `Superseded`, whose cause was not traced. |

No other test of the clients, the front, the gateway or storage's space was loosened or deleted.

**Topic:** Testing and measuring. Reviews found two changes too lax.
