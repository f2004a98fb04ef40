# Bundles left out nodes that were removed and still drained

**Status:** fixed.

**How it showed.** An independent test of the operator's tools saw it by reading. Such a node got neither a recovery's generation
nor a new authority.

**Cause.** Only the topology's nodes were copied.

**Fix.** A bundle that has a removed node's folder gets that brought up to date too. A new bundle cannot, since nothing says which
machine had the node.

**Cost.** None.

**Test.** `a_bundle_renews_the_files_of_a_node_that_may_still_drain`.

**Topic:** In the clients and commands.
