# A restore forgot nodes that still drained, and a recovery waited for abandoned ones

**Status:** fixed.

**How it showed.** An independent test of the operator's tools restored a backup while nodes that were newer than it were being
removed. A third of all objects were listed as lost. In another test, `recover --abandon storage-3,storage-4` retired the cluster,
and then waited for those two for ever.

**Cause.** The load knew only the backup's map and the roster.

**Fix.** Every storage node of the ledger or the salvaged map is entered in the new map, and drains if the roster lacks it.
Abandoned ones are not waited for, nor taken as witnesses.

**Cost.** None.

**Test.** `nodes_that_the_backup_never_knew_and_that_still_drain_are_found` and
`storage_nodes_that_are_abandoned_are_not_waited_for`.

**Topic:** In the catalog.
