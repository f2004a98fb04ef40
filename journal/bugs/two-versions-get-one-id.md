# Two versions of a name got one version id

**Found by** independent tests of the S3 front, and of access.

**How it showed.** A job published by copy with one `Idempotency-Key`, after the cluster had forgotten that. A delete by the first copy's id then removed the second for good.
And a token with only `read,write` made a native copy with a locked version's alias, after which a get by that id gave its bytes.

**Cause.** The front derived the alias from the key or the ticket, a native client could give any, and the commit stored it unchecked.

**Fix.** The front draws a new one for each request, and [the commit gives none twice](../dated-aliases.md). That page has the cost, and what is left.

**Tests.** `o_139_no_alias_is_given_twice_even_after_its_version_or_its_receipt_has_gone` and `o_139_an_alias_from_level_7_keeps_its_meaning_and_cannot_be_taken`.

**Topic:** In the catalog.
