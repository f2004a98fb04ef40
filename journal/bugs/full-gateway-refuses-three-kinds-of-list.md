# A full gateway refused lists of uploads, of buckets and of usage

**Found by** listing [all that a request asks for after its admission](../what-is-asked-after-admission.md).

**How it showed.** Once a tenant had filled a gateway of 32 MiB, such a list ended as `Busy`, though it had been admitted before. So did a roster that came late.

**Cause.** Each asked for up to 2 MiB of lasting memory after it had waited for credit.

**Fix.** They wait for the memory that is set aside for lists, or for settings. A roster's first 64 KiB are paid for with its request. The call that could refuse them is no longer open to a request that has been admitted.

**Cost.** Lists of uploads and of usage queue with lists of objects.

**Tests.** `p5_g_every_verb_that_was_admitted_ends_well_once_its_tenant_has_filled_the_gateway` and `p5_i_every_verb_is_served_by_a_gateway_that_another_tenant_has_filled`.

**Topic:** In gateways and the S3 front.
