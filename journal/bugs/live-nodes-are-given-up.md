# Nodes that the keeper could not reach were given up, and `apply` succeeded

**How it showed.** The leading keeper was cut off from three storage nodes that served every
gateway. They were replaced, `apply` exited with 0 at once, and all 60 objects were unreadable.

**Cause.** A node that had not answered the leader since its removal was taken for an empty disk. "I
cannot reach it" was taken for "it holds nothing".

**Fix.** Such a node is now only *presumed dead*. That lets its groups get other members, which
loses nothing, since it stays their leaver. It is given up on one of two grounds. Either an audit
that began after it had left every group has found every chunk without asking it, or the operator
has named it with `--give-up`. If the audit misses chunks, the report has an entry in `obstacles`,
and `apply` fails with the names of the nodes and objects. The drain goes on by itself if the nodes
come back.

One case remained: a chunk that is sealed on only two nodes, which are both removed as dead while its
upload has no checkpoint. The audit now [waits for such an upload](nodes-go-before-a-late-commit.md)
before it lets those nodes go, or else [fences it](audit-misses-some-late-commits.md).

**Test.**
`p1_b_silent_nodes_with_the_only_copies_are_not_given_up_and_start_again_with_their_machine` printed
``called `Result::unwrap_err()` on an `Ok` value``, since the command succeeded.
`p1_c_dead_nodes_that_hold_nothing_which_is_needed_are_removed_with_no_flag` guards the other side:
when the audit let no node go, it never ended.
Two older tests and two scenarios of the audit lose objects on purpose, and now pass `--give-up`.
One of them allowed fewer than 50 objects to be lost with three nodes, and met 56 on a busy machine,
where gateways favour the quicker nodes. It now requires exactly those that the other nodes did not
have. The script now exits with 0.

**Attempt to break it.** The script passed on the release program. Three removed nodes were then
kept down while they had the only copies, and two dead ones beside a third whose disk hung. Both
times `apply` failed, and named the nodes and objects. The changed tests were read: they only add
the flag, or require an exact count in place of a bound. With `--give-up`, `apply` accepted any loss,
which is [a bug of its own](give-up-accepts-any-loss.md).

**Cost.** Removing a dead node takes one urgent audit longer. A removal that loses objects, or is
made while some are lost already, needs the flag. The cluster map has a new field.

**Topic:** In the keeper and storage.
