# A storage node treats each position in a coded group as a group of its own

A coded *placement group* is six or nine storage nodes, and a node's *position* in it decides which
piece of each chunk it keeps. A node files what it holds for each position as a separate group,
called a *column*. So it can hold two positions of one group at once, and its code for groups did
not have to change.

**Status:** decided in the second version, and still in force. It is part of [erasure
coding](erasure-coding.md).

## The problem

A node that has left a group may come back to it at another position, while it still holds the
pieces of its old one. Our plan had put a piece's index in its key. We weighed three ways to store
that.

| Option | What goes wrong |
|---|---|
| A node holds one piece of a chunk, and replaces it if it has the wrong index | The old piece is deleted before the new one is durable, and may be one of the last four, which 4+2 needs. |
| A node may return only to the position that it left | With seven nodes it is the only spare. If a second node then dies, neither position can ever be filled. |
| **Each position is a group of its own to the node** | Nothing. Comparing, listing, removing and dropping a group's chunks all work on a column unchanged. The columns share only the group's epoch, the number of its membership. |

## What followed

The keeper now works with a *holder*, which is a node and a column, where it worked with a node. Its
routine for repair stayed as it was.

Whether each piece is in its own failure domain can no longer be told by counting domains. One node
may have two positions while another position is on two nodes, so the keeper has to match positions
to domains.

**Topic:** Storing bytes. A node may return to a group at another position.
