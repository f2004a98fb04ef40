# A leap needs proof that holds without any one domain

A bare majority leaps only if the notes that it has heard would be enough even if any one failure domain among them were on old disks. A storage node is exempt
once an open leader has sent it a note since it started. Otherwise the shard waits, and the status gives the command with which an operator vouches for the disks.

**Status:** in force. It narrows [the leap](bare-majority-leaps.md).

## The problem

A confirmed write has notes in two domains. With one of three silent, the other may be the machine that [went back](bugs/leap-trusts-a-machine-that-went-back.md).

## The options

| Option | Why not |
|---|---|
| Leap if both logs and both notes end together | A snapshot that is taken just before another machine stops leaves exactly the disks of a power cut. That is the order of ordinary maintenance, and it was shown on real processes. |
| Require every witness | Safe, but a plain restart of one member beside a dead machine would need an operator. |
| Trust a member that has run throughout | It may have been cut off while the other two confirmed writes. It cannot tell that from their being down. |
| Take a dead domain off the list, so that writes need both of the others | That would also ride out a power cut beside a machine that is long dead. But a return of that machine together with the loss of another would then stop all writes until an operator gave up a witness. It was not built. |
| Discount only witnesses in the domain of a member that has started | Members do not know their domains. It would gain only the case in which one machine's member and another's storage node restart at once. |
| **Exempt witnesses that are current** | Chosen. It is one flag in the node's memory. |

Only the last was built. A leader sends a note only after it has asked that process and then committed an entry, so the note covers all that the node can have forgotten.
A note that a leap sends back does not count, since it says only what the node said.

## What availability went

Three machines, each with a member and a storage node, of which one is dead:

| Then | Before | Now |
|---|---|---|
| One member restarts, or both | Serves | Serves |
| A storage node restarts, is sent a note, and a member restarts later | Serves | Serves |
| A whole machine restarts | Serves | Waits for the operator |
| A power cut | Serves | Waits for the operator |
| A power cut, where only the member is dead and its storage node answers | Serves | Serves |

The same holds for five members in three zones. With four domains or more, the keeper takes a dead one off the list after `dead_after`, and every witness then answers.
The operator creates one file for each shard. Its member passes the word on in its pongs, and forgets it when another member links to it anew, since that one may have started on another disk.

During a rolling upgrade an older leader's notes make no node current, so a restart beside a dead machine waits too. An older member that leads a leap still follows the old rule.

## What the first design missed

- The leader that follows a leap opened as any cold leader does. It may need a tail, so it needs the same proof. The history now records the era of its last opening, so that this outlasts a restart.
- Once whole machines failed in the simulator, 1 history of 600 [stopped a shard that had lost nothing](bugs/unanswered-write-stops-a-shard-after-a-leap.md).

**Topic:** The catalog. Two machines of three wait for an operator after a power cut.
