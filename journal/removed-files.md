# A node stops when its files are removed, and takes only an empty folder for a new disk

Files that have been removed can still be written and synced, so a node that has lost them would go
on passing for a copy. Each node therefore looks for its own files once a second or so, and stops if
they have gone. Whatever happens to a folder then happens, in effect, to a stopped node.

**Status:** decided in the second version, and still in force.

## The problem

A storage node already stopped when its whole folder went. An auditor emptied the folders of three
running catalog members, one at a time, and waited for "healthy" before each, as the runbook says.
It was always healthy, and after a restart all 72 objects were gone. Deleting only the large files
under three storage nodes lost 19 of 48 in the same way. Scrubbing could not have found that, since
it reads through open handles.

## The options

We chose by argument, and built only the last.

| Option | Verdict |
|---|---|
| Check after every sync | No write would be answered from a removed file, but each would pay for a system call. One such node is one lost disk, which the promises allow. |
| Have the member start afresh in the same process, as it does after damage | The path may now be an empty mount point on the wrong disk. |
| **Stop, and say why** | The report then shows a node that is down, and a start already copes with an empty or an old folder. |

A storage node lists its folder, and compares that with the files that it has made. A member's
libraries make and remove files by themselves, so it watches the folder, and one file that never
changes in each of its log and its store.

The same auditor gave a storage node a member's folder, which it formatted. It now refuses a folder
with files that are not its own, as a member always did.

## Limits

- The report can say "healthy" until the next look: half a second for a member, and one second for a
  storage node, or up to ten if its folder is very large.
- A member did not notice that single files of its log or store had gone. [It does now](bugs/removed-log-file-stays-healthy.md).

**Topic:** Failure, repair and collection. Writes had been saved into files that no start would find.
