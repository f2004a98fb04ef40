# A node's connections to other nodes may take only half of its memory

A connection from one server to another, or *link*, is charged to the process's memory budget. Links
may take half of it, and the quietest one closes to make room for another.

**Status:** decided in the first version, and still in force.

## A wrong guess

We thought that links were safe because they were in the budget. They were allowed all of it, since
no page can be passed on and freed without them.

With 500 storage nodes, the keeper marked them all down, and they stayed so. It had a budget of
119 MiB, its links cost 160 KiB each, and its search for orphaned chunks opens a second link to
every node. No page was left to read a node's status into.

## Three more limits to growth

We found these by reading the code with 1,000 nodes in mind.

- Every node fetched the whole cluster map on each change. It now fetches only the differences,
  which are made from the encoded fields, so that a new field needs no code for them.
- Planning the moves of placement groups sorted all nodes for every group.
- A cluster kept the number of groups that it began with, so one that began with 4 storage nodes
  could never have used more than 96.

**Topic:** Running a cluster. With 500 nodes they had taken all of the keeper's.
