# `recover` mistook former members for present ones

**Status:** fixed.

**How it showed.** A second independent test of the operator's tools replaced a shard's members in turn. `recover` then refused
the healthy cluster, and its advice, `--abandon` with their names, dropped the whole shard. After a recovery that renamed members,
the old ones raced the new for their ports. A `serve` that could not open its catalog counted as an island.

**Cause.** Only an `apply` that waited struck addresses off the ledger, and a name stood for all its addresses. Former members
were started for ever after. The server was asked whether it ran before it had failed.

**Fix.** Every `apply` strikes off moved members' former addresses. A name with several addresses, of which one answers, is
refused, and the advice gives addresses. A load releases former members. The server is waited for.

**Cost.** None.

**Test.** `members_that_have_been_replaced_are_not_looked_for_where_they_were` and
`a_single_process_server_that_cannot_open_its_catalog_is_restored`.

**Topic:** In the catalog.
