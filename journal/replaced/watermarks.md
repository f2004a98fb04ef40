# Storage nodes remember how far each shard has come, so an old copy of one deletes nothing

Once a second the keeper raises a number in each shard, its *watermark*, and tells the storage
nodes. A shard whose watermark is lower than they remember has gone back in time. The keeper then
reports it, and deletes nothing on the catalog's word until an operator has acted.

**Status:** replaced by [notes](../notes.md).

## The problem

[Collection](../collection.md) is safe if a shard never forgets a commit. An auditor started all the
members of a shard on old copies of their folders, and later put the real ones back. Meanwhile the
sweep had deleted the chunks of 21 of 96 objects, and 31 when the shard was the root. That is
outside the promises, but it turned a mistake that could have been undone into a loss.

## The options

We chose by argument, and built only the last.

| The evidence | Verdict |
|---|---|
| The chunks themselves: spare those that were written while the shard, by its own account, was down | Real orphans are made at just such times, and would stay for ever. |
| The storage nodes' minimum epochs | They show only an old root, and only if a group has moved since. |
| The shard's logical clock, or its place in the log | An old copy goes on counting, and passes the mark if no keeper looks in time. |
| A mark in the cluster map | Every node would fetch a new map each second, and the root cannot be checked against itself. |
| **A number that only the keeper raises, kept by the storage nodes** | It cannot catch up by itself. It travels with the status request that is sent each second anyway. |

It costs one read and one write for each shard each second, and two syncs on each storage node each
minute.

## No state to clear

"Behind" is worked out anew each time, and is not recorded. So putting the real folders back ends it
with no command. To keep the old ones, the operator runs `resume-collection`, for which a keeper
[at once](../bugs/resume-collection-pardons-a-later-loss.md) raises each shard above what is remembered. A new
shard is raised so too, since an earlier one may have had its number.

Watermarks are not raised while a [restore](../restore.md) holds collection. The folders from before
the restore therefore still pass, and the runbook's way back needs no command either.

## No answer is not a good answer

Our first version trusted the catalog unless it had found a shard behind, and its report took a
watermark that it could not read for a good one. A reader saw what follows in a cold start on old
folders: the first reads fail, so the jobs that delete are already running when the shard comes up.

A new leader now starts those jobs only once it has compared every shard, with a storage node heard.
The price is that it collects nothing while a shard has been down since it took office. A shard that
falls silent later keeps its verdict, so that one slow read does not cut a long sweep short. In the
report, a watermark that cannot be read is a problem.

## Limits

- An old shard still answers clients, with old answers. To stop that, every commit would need a
  record outside its shard.
- A copy from the last second or two passes. After every keeper and storage node has crashed, so
  does one from the last minute.
- A keeper that leads throughout notices within about a second. A chunk that falls due in that second
  can still go.

**Topic:** Failure, repair and collection. An old copy of a shard had made the sweep delete newer objects.
