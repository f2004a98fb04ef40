# `sync --delete --include` deleted a folder that it could not list

**How it showed.** SOURCE had a link to a folder on a disk that was not mounted. With `--include
'*.ts'`, the command deleted that folder's objects and exited with 0.

**Cause.** The link became one entry that could not be copied, and the patterns then dropped that entry,
so all under it looked absent.

**Fix.** What SOURCE has and could not look into is noted before the patterns apply. If any name to be
deleted lies under such an entry, the command makes its copies, deletes nothing, and fails.

**Test.** `sync_deletes_nothing_under_a_link_that_it_could_not_follow` printed `sync in kh://farm
--delete --include *.ts: exit status: 0`. The script exits with 0.

**Attempt to break it.** The link was made to lead to itself, through a plain file, through another
dead link and to nothing, with objects two levels below it and with `--size-only`. Each time the
command deleted nothing and exited with 1. The script is right on the release program.

**Cost.** A link whose folder has gone for good must be removed, or its names excluded, before
`--delete` acts again.

**Topic:** In the clients and commands.
