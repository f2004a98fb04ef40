# The audit uses only its fence, and chunks are committed in one place

After disks may have been lost, the audit no longer waits for the gateways' writes. Its fence turns back every earlier write, which may go on once the storage nodes
show that its unrecorded chunks are on a write quorum. The gateway makes that check, and all the others before a commit, in `crates/gateway/src/commit.rs`.

**Status:** in force. It replaces the wait of [two](bugs/late-commit-escapes-the-audit.md) [fixes](bugs/audit-misses-some-late-commits.md).

## The problem

"Does the audit see this commit?" had three answers: a wait for the roster's gateways, a fence for the writes that the wait could not cover, and a second use of the fence for
commands that outlived their gateway. Every path that sealed a chunk had to hold a token for the wait. A dead gateway kept a restarted storage node from being recorded.

The five paths also made different checks. Only a put asked for known holes and for the gateway's leases. A copy skipped the first, a completion the second, and an access log both.

## The options

| A write that meets the fence | |
|---|---|
| Always fails | Simplest, but each restart of a storage node would end every upload that is under way. |
| Asks once, and counts as new from then on | Wrong. A seal that the earlier process answered may still be under way, and a later step would name that chunk unasked. |
| Asks for its whole layout | A terabyte's upload would read 500 manifests at each checkpoint. |
| **Asks, at each step, for the chunks that its last checkpoint lacks** | It keeps four bytes for each extent of that checkpoint. A renewal names nothing new, and meets no fence. |

Silence counts as no, and only a group's members count, as for a seal. So an upload fails, and its unrecorded bytes are sent again, if a second node of its group is down when it meets the fence.

A first version asked by whatever map the gateway had. The test of [nodes that went before a late commit](bugs/nodes-go-before-a-late-commit.md) showed the hole: nodes that only
the keeper cannot reach would vouch for a chunk, and then be let go. Always reading the map would fail every write of a gateway that had lost the root just before an audit. So the fence has
the sum of the groups' epochs, and a gateway reads the map only if its own sum differs.

## What it costs

An upload that spans a storage node's start pays one command that is turned back, and one small request to each node of the group, for each chunk until it ends. Others pay nothing.

**Topic:** Failure, repair and collection. Why the audit waits for no gateway.
