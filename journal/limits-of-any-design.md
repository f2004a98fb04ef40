# Known issues that no design can remove became limits

The README listed 27 known issues, and mixed bugs that could be fixed with things that cannot be otherwise.
It now lists only the first kind. Each of the second is stated once, among [the limits](../docs/guide/limits.md#what-no-design-can-prevent),
and keeps its test.

**Status:** in force. The arguments are by reasoning, and the tests show only that each case occurs.

Each argument has one form. Two runs look the same to every node, and a promise fixes what must happen in one
of them, so the same happens in the other.

## A chosen key

A key that an application chose has no date. Its late retry is byte for byte a new request with a key that was
never used, which must succeed. Only a record of every key ever used can tell them apart, and [that is now kept](bugs/chosen-key-is-forgotten.md).
A library's keys have dates, and are refused instead. A recovery keeps receipts, but a backup cannot have those
that came after it.

## One dead and one crashed

**This is no longer a limit:** [a bare majority leaps](bare-majority-leaps.md). What follows is the argument as it stood.

In one run a member loses power, and comes back with its disk. In the other it comes back with an old copy, and its
later writes are also on the dead member but not on the third. The two that run cannot tell which. Serving in the
second would let a node vote before it has caught up. Notes now [cover every write that was read](bugs/version-that-was-read-vanishes.md),
so this is no longer a proof. But the two ways that we have thought through each break a promise, and neither was built.

| Way | What goes wrong |
|---|---|
| The two go on, and the notes judge. That is the override, made automatic. | With one old disk the shard then stops, and stays so when the third returns, as `p1_h_old_copies_do_not_overwrite_the_member_that_has_their_lost_writes` shows. Today it needs no operator. To ask the notes before the vote would mend that. But changes of the cluster map are answered without notes, so one old disk could still undo one, and have its epoch issued twice. Nor do notes record votes. |
| While the third is away, each of the two pledges to act only with the other. | They must then both release the third. If a partition moves from it to one of them, a sound majority is down. And it does not help when both faults come at once. |

A note for every change of the map would not do, since the map is how dead storage nodes are replaced. Let the third member be cut off and
the storage nodes be down, while the other two change the map. One of those dies, and the other returns on a copy from before. All that then
answers is as it would be had nothing changed. So the root must wait, unless such a change needs all three members. That argument does not
cover other shards, for which notes of terms and fences could still be tried.

## Every disk is equally old

Put the members and the storage nodes on copies from one instant, and restart all else. The disks are then those
that a power cut at that instant leaves. A cluster must come back from a power cut by itself, so it does here too.

So only something that the copies leave out can tell, and it must have been written before each answer.

| Such a witness | Why it is no fix |
|---|---|
| Other shards, or a disk for each gateway | [Other shards now do notice](bugs/old-shard-passes-beside-a-sound-root.md). With their disks copied too, the runs are alike again. |
| The wall clock | A power cut may last as long as the copies are old. |
| An operator's consent after a full stop | The cluster must start with no operator. |
| A TPM's counter, or a second site | Not every cluster has one, and a virtual machine's snapshot includes its TPM. |

The same goes for a disk that does not answer. A shard must start while one failure domain and any other shard are down, so if only those
know better, it serves until one of them returns.

## An island

Cut a cluster of three machines into two and one. The two are in the state of a cluster that has lost one machine, which must serve (P1.f).
The one is in the state of a cluster that has lost two for good, and its operator must be able to recover what it has. No message passes, so
both happen. Only the operator can know better, and must name what is abandoned. [Every island without the root and half of the storage
nodes stops](bugs/island-with-the-root-serves-reads.md). What a recovery can do is replace the token key, so that no client is served by both.

We tried to close the narrower case too, of a gateway whose clocks stand still. [The guarantees](../docs/spec/guarantees.md#islands)
say why only a question beside every request could.

## Unread damage

Only reading a disk shows that its bits have changed, and they can change just after any read. So no report can
be sure. Two runs that differ only in a bit that flips after the last read of it look the same to every
node, and both get the same report. The most that health can mean is that every disk has been read lately, and
[it does mean that](bugs/overdue-scrub-counts-as-sound.md).

## The others

These have entries of their own: [a delayed S3 request](bugs/delayed-s3-request-commits-after-a-definite-resend.md),
[`BufReader`](bugs/object-store-buffered-reader-mixes-two-versions.md), [an exception that native code
hides](bugs/python-saves-after-an-exception-it-cannot-see.md), [a delete with no storage
node](bugs/delete-needs-a-storage-node.md), and [how much a paused download may keep](pinned-versions.md).

**Topic:** Testing and measuring. In each, two runs look the same to every node.
