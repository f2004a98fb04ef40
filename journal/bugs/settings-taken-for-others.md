# Settings that were taken for others, and a count that never fell

**Found by** using the configs as an operator would, and by hanging a disk under load.

| What happened | Now |
|---|---|
| `data_dir = "~/disk"` made a folder called `~` beside the config. | Every config refuses a path that begins with `~`. To expand it would have started such a node on an empty folder, and a service has another home than its operator. |
| `forget_keys_after = "0"`, written for never, meant a day. `threads = 0` meant 1. | Both are refused. |
| Of two authorities joined with no newline, the second was dropped. | One reader counts the first and last lines in the text, and fails if it found fewer items. To mend the text instead could have revived a certificate that was commented out. Go does the same. |
| Beside a hung disk, thousands of sound chunks stayed "short". | The disk had left its groups, but could not delete its garbage, and the count took the fullest holder for the truth. A failing node that has no part in a group is left out. One that is still a leaver counts, since it may have the only copy. |

**Test.** `a_path_that_begins_with_a_tilde_is_refused`, `a_setting_that_would_not_be_taken_as_it_was_meant_is_refused`, `no_certificate_of_a_bundle_is_passed_over`,
`p1_h_garbage_on_a_failing_disk_that_has_left_a_group_is_not_short`.

**Topic:** In the keeper and storage.
