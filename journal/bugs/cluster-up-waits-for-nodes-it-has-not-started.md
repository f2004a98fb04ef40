# `cluster up` waited for a root that waited for nodes which it had not started

A node that has left the topology, and may still have data, was started only after all the others
served. Once a cold root had to hear its witnesses, and those were the removed nodes, each waited for the
other. After three minutes the command killed every node, and with them the status that said why.

An existing test of replacing silent nodes showed it. The removed nodes are now started after five seconds
at the latest. If the root is stopped, or waits only for nodes that do not run, the command fails at once
with the root's words, and leaves the nodes running for `catalog open` or `recover`.

The same run showed that `apply` waited for ever when two witnesses of three were replaced. The report looked
for the dead nodes in the shard's list, but that was already the new one, and the old list is not shown. It
now goes by the nodes that the leader calls silent.

**Topic:** In the clients and commands. A new wait can close a circle with an old one.
