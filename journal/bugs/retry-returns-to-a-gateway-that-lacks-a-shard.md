# A retry returned to a gateway that lacked a shard, if the others were slow

**How it showed.** In seed 50201 of [the audit](../runs/audits.md#the-list-of-promises), one gateway
of three was cut off from one shard, on a machine that was several times overloaded. One copy by the Python
library ended as unknown after 10.2 s, with a timeout of 10 s, just as the cut ended. This is against
promises 85 and 86. It gave no wrong answer. The record does not say which gateways that copy tried. A script that let
the other two run only in short turns printed `197 of 300 copies failed`.

**Cause.** The Rust and Go clients ranked connections by their pings first, and only then by whether their gateway had turned
the last attempt down. A gateway that lacks one shard answers pings promptly, so the retry went back to it, and waited
another 8 s. A small operation that did get to a slow gateway was taken from it for being slow, and then forgot which to avoid.

**Fix.** In both clients, an operation remembers the last gateway that answered `Unavailable` or `OutcomeUnknown`, until it
gets further. It ranks that one behind any slow one, and before those that are silent or cut off. An attempt that has chosen a
slow gateway for that reason stays there until its connection is replaced. If no other gateway can be asked yet, the retry
waits up to a second for a dial or a ping. It still goes back if no other gateway answers in that second, or grants a slot in half
of one, or if other calls are queueing for slots, since it must not hold those up.

A retry that has gone back, and has got no further, is moved as soon as another gateway has a slot for it. In Rust that does not
cover a put that is sending its body or waiting for its commit. One whose commit was begun first asks for its checkpoint, which is covered.

**Test.** `a_retry_prefers_a_slow_gateway_to_one_that_lacks_a_shard` has the script's 300 copies, six clients and timeout of 10 s,
with 300 heads beside them, and lets none fail. With no gateway remembered it printed `153 of 300 calls failed`. Go's
`TestARetryPrefersASlowGatewayToOneThatLacksWhatItNeeds` printed `timed out: unavailable`. The script, unchanged, exited with 0
in three runs of three, and has been deleted. Without the move, `a_retry_that_had_to_go_back_to_a_gateway_that_lacks_a_shard_leaves_it_when_it_can`
printed `4 of 16 calls failed`, with `["gateway-1", "gateway-0", "gateway-0"]`, and Go's `TestARetryThatHadToGoBackToAGatewayLeavesItWhenItCan`,
`context deadline exceeded`. Both Rust tests passed 36 times in 36, four at a time on two cores beside two busy loops.

**Attempt to break it.** The Rust test's first form, which allowed no call to fail, failed in one run of six on two busy cores. A
reading found that a retry which had to wait for a slot forgot which gateway to avoid, and that was mended. The test was also made to
allow half of the retried calls to fail, in case both slow gateways seemed silent for over a second. That was wrong twice over. With only
that first mend, and no failure allowed, it passed 46 times in 46 on two busy cores, so the slot was most likely the cause. And a retry that
went back after such a silence did fail, through the client's fault: it stayed there for 8 s though another gateway had
returned. Hence the move. By reading, a small call that has settled on a slow gateway, which is then paused, waits until that
connection is replaced or given up.

The move then held against someone else. One gateway of three was cut off from a shard, while the other two were paused together for half
of every 3 s. With a timeout of 12 s, none of 96 heads, copies, deletes and conditional puts by Python failed, and none was applied twice.

**Cost.** While a part of the cluster is down for all, a retry may go to a slow gateway. While the other gateways do not answer
either, it waits for up to a second, where the Rust client waited for half of one, and the Go client not at all. A write that is moved
is in doubt until it gets its result, and a client whose retry has gone back keeps dialling for another gateway, every few seconds.

**Topic:** In the clients and commands.
