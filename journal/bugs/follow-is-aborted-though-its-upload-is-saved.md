# A follow was told that its upload was not saved, and it was

An independent check of clients' records found two ways.

| How it showed | Cause | Fix |
|---|---|---|
| A writer was paused for 41 s, and then saved its upload. | Followers gave up after 30 s, though a checkpoint can be resumed for five minutes. | They wait until it expires. That leaves the writer's number in the key's reservation, so the same call cannot begin afresh. |
| A paused gateway woke, and served an attempt that its client had left. | That took the checkpoint and recorded an interruption. The true attempt learnt of it only a minute later. | It sees the change in the roster, ends as superseded, and its client resumes. |

To have a follower fence the upload after 30 s would let a reader end a write. An error that says "unknown" would be true, but the follow would still fail beside a saved upload.
To number a call's attempts would refuse the stale one outright, but helps no client that exists.

**A writer that moved.** A gateway could not tell a client that cancels in order to move from one that gives up, so a move of over 2 s ended its follows. Clients now cancel with the new code `MOVING`, which
counts as a lost connection. Older gateways take it for any cancel. If the writer then gives up, its followers wait as for one that has died.
`TestO167FollowersWaitForAWriterThatIsSlowToChangeItsGateway` shows it.

**Cost.** The followers of a writer that is killed wait for `abandon_after`.

**Tests.** `l_c_a_follow_waits_for_as_long_as_its_writer_can_resume` and `l_c_an_attempt_learns_at_once_that_a_stale_one_has_taken_its_checkpoint`.

**Topic:** In gateways and the S3 front.
