# A storage node's index outgrew its memory budget

**How it showed.** Four storage nodes with budgets of 32 MiB were given objects of 16 bytes. Each
held 4 MiB when it was empty, 44 MiB at 670,000 chunks, and 113 MiB at 2,160,000, and the cluster
was healthy. This is a part of X20 of the list of promises. It has no script.

**Cause.** The index takes 49 bytes for each chunk, and was charged to nothing.

**Fix.** It is charged to the budget, by what it has really allocated, and may take half of it. A
node whose index has that much is full: it refuses new chunks with `StorageFull`, and the report
says that it needs more `node.memory`. It still reads, deletes, and replaces damaged copies. A start
keeps every chunk that it finds, whatever the budget. `generate` no longer stops at 256 MiB for a
storage node, and gives it its whole share of the machine.

**Test.** `p5_l_the_index_stays_within_the_budget_and_a_full_one_loses_nothing` printed `it has
outgrown the budget`. The first load, on a debug build, now filled each node at 345,000
chunks, when it had grown by 28 MiB, and the report named the cause.

**Attempt to break it.** On a debug build, four nodes of 16 MiB were filled with 229,000 objects.
Puts were refused with the reason, and a sample of 200 objects stayed readable, also after a
restart. When a node then died, 170,625 chunks stayed short until two nodes were added, and were
whole a minute later.

**Cost.** Each GiB of budget is good for 10 million chunks. A node that has more than its budget
allows, such as 2.7 million at 256 MiB, takes no more from clients or from repair until it is given
more memory. Each seal takes two more short locks. The index has since come to share its half with
[the write buffers](disk-engine-outgrows-the-budget.md).

**Topic:** In the keeper and storage.
