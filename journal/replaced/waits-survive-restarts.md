# The keeper's waits are counted in the catalog, so they survive its restarts

The keeper waits for minutes before it collects a replaced version or an idle upload. It used to
time that in its own memory, so every new leading keeper began again, and frequent restarts stopped
collection altogether. So each range of keys got a counter that keepers advanced, and each record
was stamped with it.

**Status:** decided in the first version. The waits are still counted in the catalog, but [the
logical clock](../logical-clock.md) has **replaced** this counter.

## First, for replaced versions

A replaced version is kept for the *grace time*, so that downloads of it can finish. Its *garbage
note* is the record that lists its chunks. Each range also has a *guard*, a record that every commit
checks.

| Option | Verdict |
|---|---|
| Trust the note's wall-clock time after a change of keeper | A wrong clock would shorten the grace time, which we had just stopped it from doing |
| Stamp notes when a keeper first sees them | A write for each note, which costs as much as collecting it |
| **A counter in the range's guard** | The commit that makes a note already checks the guard, so the stamp is exact and free |

We called one step of the counter a *tick*. Any keeper, leading or not, added one to a counter that
it had seen unchanged for an eighth of the grace time. The keeper's table of waiting versions went,
and with it the limit of 500,000 beyond which it had trusted clocks. The price was one rejected
commit for each gateway and range every 15 s, while there was garbage. If *every* keeper died within
15 s of starting, nothing was collected.

## Then, for abandoned uploads

The leading keeper still timed three things in its memory: how long an upload's checkpoint had not
changed, a multipart upload had been idle, or a chunk had had no record. We had left those alone
because starting again "only delays things". But the fault suite strikes a keeper twice a minute,
and the wait is five minutes. So nothing was ever abandoned, and [disks kept
filling](../soak-fails-on-growth.md).

| Option | Verdict |
|---|---|
| Trust the times in the records | A slow clock would end live uploads |
| Let the standby keeper time them too | It does not survive a restart of both |
| Store the leader's table in the catalog | Two more writes for each live checkpoint that the keeper sees, and a farm has many |
| **Copy the range's tick into the record** | The commit already checks the range's guard record, which holds the tick, so it is free. Replaced versions already did this |

Only the last was built. Checkpoints and multipart uploads carried the tick of their last sign of
life. An *orphan*, a chunk that no record names, has no record to carry one. So [the search for
orphans](../finding-orphans.md) gives it a garbage note, which is collected after `abandon_after` in
the usual way. A chunk that was merely being committed as the search passed costs a note and its
removal. No job remembers anything now, and a large cluster needs one search to free an orphan,
where it needed two, days apart.

A tick was an eighth of the shortest wait, so a change of settings changed what old ticks meant. An
upload was therefore ended only if the wall clocks did not call it recent either. They could delay
that, and never hasten it.

Three tests restart both keepers every 4 s, with `abandon_after` at 12 s. On the old code each gave
up after two minutes with the bytes still there.
