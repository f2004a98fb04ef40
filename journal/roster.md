# Who says which nodes there are

The list of a cluster's nodes, its *roster*, has a revision number, and the cluster map records the last revision that was applied. A roster may come
from a keeper's config or from an operator's command, and the newest wins. So nodes are added and removed with no restart.

## Why

At first each keeper's config listed the nodes, so a change meant restarting keepers, and two with different configs took turns undoing each other. A
roster now has a revision, which `keelhaul generate` raises, and the map records the last one applied. It may come from a config or through a gateway.
Configs alone can still repair a cluster whose every address has changed, which a roster kept only in the catalog could not.
