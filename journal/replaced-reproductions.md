# Six reproductions of old bugs give way to ordinary tests

Each bug that the reviews found came with a script, and 137 of those were run again after notes,
generations and the new Python writer. Six can no longer set their scenes, because the step that each relies
on is now refused or harmless. Each has a test in the ordinary suites, which someone who had written
neither has read beside the script. Three of those tests were laxer or missing, and were mended.

**Status:** in force. It follows [the rule for changing a test](changing-fault-tests.md).

| Script | Why it cannot run | Test | Verdict |
|---|---|---|---|
| One old disk overwrites a restored shard | It starts members by hand, and `catalog restore` must now restart them. | rollback: `p1_h_one_disk_from_before_a_restore_overwrites_nothing`, `p1_h_a_member_of_five_that_was_down_for_a_restore_overwrites_nothing` | **Was laxer:** the old disk had too little in it to have been flushed. It now has the script's 6,000 heavy records. It tries each member in turn, and reads every byte back. |
| A restore with a slow clock lets a retry apply twice | The same. | rollback: `o_73_a_retry_is_not_applied_again_after_a_restore_with_a_slow_clock` | **Was laxer:** only the restore had the slow clock. The bug needed the backup to have it too, and now it does. The retry must also be refused as expired. |
| The override forks the cluster map | It needs a root that serves without a confirmed change. The change now comes back from a note. | rollback: `p1_h_a_root_that_has_lost_a_change_of_the_map_does_not_fork_it` | Stricter. The root must have the change or stop, and the revocation must hold at once on both gateways, where the script allowed 10 s. |
| Ctrl-C in a wrapper's close saves a short object | A bare `close()` now raises. | Python: `test_p2_c_ctrl_c_at_any_point_of_a_blocks_end_saves_all_or_nothing`, and the two like it for fsspec's files | As strict. Each object is whole or absent, after an interrupt at every line of Python in place of 3,000 random moments. `test_p2_c_a_close_with_no_block_of_the_writers_own_raises` has the script's own form. |
| After an upgrade, a repeated S3 write gets another answer | It restarts the nodes in turn, which is refused between these versions. | upgrade: `p3_an_s3_write_that_is_repeated_after_the_upgrade_gets_its_first_answer` | **Was missing:** the packed folders had only receipts of native puts. One now has a put and a copy that ef32bf44's front made. It tries one front, where the script tried two of the same program. |
| An old keeper beside new nodes sticks, and does not say why | It waits for a mixed cluster to be healthy. | recover: `every_role_refuses_a_node_of_another_version_or_generation_and_says_why`, `no_request_goes_to_an_older_node_and_the_status_says_why` | As strict for the new promise, which is a refusal in plain words. The old node is played by its hello. |

Of the other 131, 130 passed unchanged at the first try. The last, in which a member has no room for two stores,
ran out of its 170 s while it shared six cores with five others, and passed alone.

Two more have lost their scenes since. Nobody has read these tests beside them.

| Script | Why it cannot run | Test |
|---|---|---|
| A gateway that missed a restore loses writes | The restore withdraws its token. | `p4_h_a_gateway_that_missed_a_restore_uses_no_bucket_id_from_before_it` |
| Six months are six minutes | Its control types `6m`, which `admin expire` now refuses too. | The tests of `docs/spec/vectors/values.json`, in which `6M` is refused |

**Topic:** Testing and measuring. Three of six replacements had lost a part of their scene.
