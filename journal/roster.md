# The list of nodes has a revision, and the newest wins

The list of a cluster's nodes, its *roster*, has a revision number, and the cluster map records the
last revision that was applied. A roster may come from a keeper's config or from an operator's
command, and the newest wins. So nodes are added and removed with no restart.

**Status:** decided in the first version, and still in force.

## Why

At first each keeper's config listed the nodes. A change therefore meant restarting keepers, and two
keepers with different configs kept undoing each other's changes. A roster now has a revision, which
`keelhaul generate` raises, and the map records the last one that was applied.

We could have kept the roster only in the catalog. But a roster in a config can still repair a
cluster whose every address has changed.

**Topic:** Running a cluster. Keepers with different configs had undone each other's changes.
