# Each place where the documents promised less was judged

[The list of promises](../testing/audit/promise-check/promise-list.md) ends with 29 places, X1 to X29,
where the documents promised less than the requirements. Two are closed, and eleven are narrower than
they were. Sixteen break no promise, or cannot be otherwise.

**Status:** in force. It was written by reading the documents and the entries that it links to, by
someone who wrote none of the fixes. X3, X13 and X14 were also tried by
[the check](runs/audits.md#the-list-of-promises).

[A later entry](limits-of-any-design.md) has those that are still limits.

## Closed

| | |
|---|---|
| X8 | `keelhaul serve` [no longer takes damage for a torn write](bugs/serve-loses-the-end-of-its-log.md). |
| X14 | A change of settings or of the policy [is unknown once it may have been committed](bugs/refused-settings-change-takes-effect.md), in [the libraries](bugs/settings-change-reported-as-failed-takes-effect.md) too. It still has no key, and promise 3 is about keys. |

## Narrower

| | Closed | What is left, and why |
|---|---|---|
| X1 | [One fast clock](bugs/fast-leader-forgets-receipts.md) takes about two seconds off a wait at most. [No number of fast clocks](bugs/fast-clocks-forget-a-chosen-key.md) purges a receipt early, or [expires an object](bugs/fast-clocks-expire-an-object-early.md), while the wall clocks are right. | Fast clocks on most members, or on a single server, shorten the other waits, and those two if wall clocks are wrong too. That entry shows that no node can tell a run in which all clocks are fast from a right one. |
| X2 | [A slow clock on the machine that restores](bugs/restore-with-a-slow-clock.md) is refused. [A library's key names its restore](bugs/slow-gateway-refuses-writes-after-a-restore.md), so no clock lets it apply twice. | A restore undoes later writes, and the receipts of chosen keys, because it is told to. Versions still rest on its clock. Restore one backup twice, on empty members whose clocks all show the same time as before: the second restore has exactly the inputs of the first, so it cannot number its versions above those that followed the first. The same goes for the dates of keys that name no origin. |
| X3 | [A crowded machine](bugs/one-restored-machine-loses-a-saved-write.md) is refused, and five members survive [an old disk and an empty one](bugs/two-bad-disks-of-five.md). | Two old disks, or two bad disks of three. That entry shows why no fix is possible. |
| X5 | A member that is restored with its memory [is noticed](bugs/member-restored-with-its-memory-votes.md) wherever another has heard from it since its snapshot. | That entry shows why no fix is possible otherwise. |
| X13 | A write [honours its key or refuses it](bugs/idempotency-key-not-honoured.md), and the copy of a part refuses it. | With no key, a repeat is byte for byte a new request, and promise 3 is about keys. |
| X20 | A storage node's [index](bugs/index-outgrows-the-budget.md), [open chunks](bugs/open-chunks-outgrow-the-budget.md) and [write buffers](bugs/disk-engine-outgrows-the-budget.md) are in its budget. So are [a member's write buffers](bugs/member-outgrows-its-budget.md), [its cache](bugs/members-cache-is-outside-its-budget.md), and [what it holds while a range moves](bugs/range-move-outgrows-a-members-budget.md). | The program and the allocator's slack come on top, [except in a catalog member](bugs/members-program-is-outside-its-budget.md). |
| X22 | A shard of three rides out [a clean restart or a failed sync](bugs/three-down-after-one-restart.md) beside a dead member. | After a crash it waits, since that disk may be an old copy. To serve then would break promise 10. |
| X24 | The audit [waits for the uploads that are under way](bugs/late-commit-escapes-the-audit.md). | [Damage that nothing has read](../testing/known-bugs/promises/unread-damage-leaves-the-status-healthy.py) cannot be known. The uploads that it cannot wait for are [fenced](bugs/audit-misses-some-late-commits.md), and so is [a commit that outlives its gateway](bugs/commit-outlives-its-gateway.md). |
| X25 | A shard that has gone back [is noticed](bugs/old-shard-goes-unnoticed.md) while a gateway that confirmed a lost write still runs, or [a storage node has its mark](bugs/old-shard-passes-once-its-witnesses-restart.md). | That entry says what is left if neither is so. It is a known issue. |
| X26 | A node is given up [only by `--give-up`](bugs/power-cut-gives-up-live-nodes.md). | The operator then asks for the loss, and has been told which objects it costs. |
| X27 | A revocation [reaches a gateway that is cut off](bugs/revoked-token-works-at-a-cut-off-gateway.md), or [removed meanwhile](bugs/removed-gateway-misses-a-revocation.md), or else it fails. | A write that had reached its gateway whole may still commit, as one that was made just before the revocation would. |

## No promise is broken, or nothing else is possible

| | |
|---|---|
| X4 | The writes that were only on the two lost disks no longer exist. The shard gives no wrong answer: it waits until an operator accepts the loss. |
| X6 | Any number of copies can be lost faster than they are made again. A second bad disk before health is one of X3, X4 and X7. |
| X7 | Promise 1 is about any single crash, and two copies survive one. To wait for three would stop a cluster of three from writing with one node down, against promise 85. |
| X9 | No checksum that is shorter than its data catches every change. The requirements name crashes, pauses, cuts and old or empty disks, and no node that lies. |
| X10 | A key with no date could be told from a new one only by keeping every key for ever. Promise 42 gives the time, and `retention` sets it. The libraries' own keys are dated, and are never applied twice. |
| X11 | The same, but the late retry is refused and not applied. A client that has an attempt in doubt reports that as unknown (O-14). |
| X12 | It is promise 40. Otherwise one client's key could swallow another's write. |
| X15 | Promise 6 lets a read fail, and this one gives no wrong byte. The stream is ended for its version's being gone. To keep every version that a stalled reader holds would let one reader fill the disks, against promises 29 and 80. |
| X16 | An interrupted upload that cannot be resumed starts again or fails, and leaves the old object. Promise 29 needs some limit. But the 24 hours do bound promise 70, for a dated key must some day be forgotten. |
| X17 | That is a stalled connection, and not a stalled stream. It comes with TCP, which [was chosen knowingly](why-not-http2-or-quic.md). |
| X18 | A stream that has a slot is held back by no other. Promise 77 says what happens to those that have none. |
| X19 | Those bytes are set aside from the same budget before they are read, and are counted as granted, which promise 72 checks. If promise 8 meant only the credit that a peer was sent, no gateway could read ahead at all. |
| X21 | To promise a newcomer more, a stalled stream would have to be ended, against promise 70. The reserve keeps promise 80, which is that nobody is shut out. |
| X23 | Promise 5 is about one read of one name. Each name of a list keeps it. |
| X28 | Promise 1 counts an upload as saved when its success arrives, and ffmpeg reads no answers. No server can change its exit code. |
| X29 | The object is whole, so promise 2 holds. No protocol can make a commit and the arrival of its answer one event, and the client is told that the outcome is unknown. |

**Topic:** Testing and measuring. Of 29, two are closed, eleven are narrower, and sixteen break no promise or cannot be otherwise.
