# A large roster was refused midway

**Found by** [the list of what is asked for after admission](../what-is-asked-after-admission.md).

**How it showed.** A gateway filled up while a roster of 100 KiB was on its way, and ended that request as busy.

**Cause.** The request did not give the roster's size, so only 64 KiB were paid for on arrival.

**Fix.** It gives the size, and all is paid for on arrival. An older client is treated as before.

**Cost.** A request has a new field.

**Test.** `p5_g_every_verb_that_was_admitted_ends_well_once_its_tenant_has_filled_the_gateway` now sends 500 KiB.

**Topic:** In gateways and the S3 front.
