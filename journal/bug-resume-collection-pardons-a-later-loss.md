# `resume-collection` can accept a loss that comes after it

**Status:** open.

**How it showed.** In seeds 30401 and 30402 of [the audit](../docs/testing/audit.md#the-list-of-promises),
a shard that had gone back in time went unnoticed, although its witnesses still ran. In the script,
`admin resume-collection` succeeds on a sound cluster, the keepers are killed, and the shard is then
put back on old copies. The cluster was healthy with 10 of 20 saved objects. Without the command, or
with 6 s between it and the kill, the loss was noticed. In the audit's runs, putting the latest folders
back then left the cluster unhealthy. This is against promises 90, 94 and 100.

**Cause.** By reading: the command only marks each shard as accepted. The keeper pardons it later, and
so accepts whatever the shard holds by then.

**Fix.** None has been tried yet.

**Test.** `testing/known-bugs/promises/resume-collection-pardons-a-later-loss.py`.
