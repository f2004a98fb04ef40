# A multipart upload whose retention was refused ended as unknown

**Found by** an independent test of access.

**How it showed.** The first attempt got `OutcomeUnknown`, with a dump of its receipt. Only a repeat got `Invalid`.

**Cause.** The catalog's client had no case for a refusal that the command had just recorded.

**Fix.** It gives that refusal.

**Test.** `o_138_an_upload_whose_retention_is_refused_is_told_so_at_its_first_attempt`.

**Topic:** In the catalog.
