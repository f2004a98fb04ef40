# The keeper is sent, and looks into, only the groups that have changed

A node sends only the digests that differ from its last answer. The keeper builds a survey only of groups that are not
settled, and a comparison passes over runs of chunks whose hashes agree.

**Status:** in force.

## The problem

4,000 disks have 600,000 digests. Each second all were sent, and repair built a survey of every group.
And if a node had missed one delete of a chunk over a day old, its whole group was listed.

## Figures

From the test `the_cost_of_a_survey_of_4000_disks`, which has no sockets, in the test build on a busy machine. These are the ranges of four runs.

| For each survey | Before | Now |
|---|---|---|
| Bytes received, if one digest in ten has changed | 20 MB | 2 MB |
| Decoding them, and now applying them | 24 to 49 ms | 20 to 32 ms |
| Finding the groups that need work | 1.1 to 1.9 s | 0.16 to 0.28 s |

By arithmetic, a group of 3 million chunks that differs in one now takes about 50 requests to each node, in place of 3,000 pages.
The node still goes through its index for those hashes.

## What still grows with the cluster

Each second the keeper asks every node whether it is up, and makes a few plain passes over all digests in its memory. It holds about three copies of them, of 34 MB each.
Repair and the report of progress share the pass that finds unsettled groups. We did not make that pass incremental: the farm seals and deletes
7,000 chunks a second in 30,000 groups, so a fifth of them change between two surveys anyway.
The job that ends multipart uploads reads all open ones in each pass, and rests so that this comes to 20,000 a second at most.
The routine audit and the sweep go through everything on purpose, at a bounded pace.
A standby keeps no digests, so each of its reports fetches them all.

We did not have the keeper send a hash of each digest in place of the node keeping its last answer. That needs no state, but
saves only four fifths, however little has changed.

**Topic:** Failure, repair and collection. Each second's survey cost as much as the cluster was large.
