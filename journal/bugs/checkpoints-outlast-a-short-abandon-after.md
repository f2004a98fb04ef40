# Resting uploads were given up under a short `abandon_after`

**Found by** tracing uploads that ended as `Superseded` on a rig whose `abandon_after` was 30 s.

**Cause.** Gateways renewed a checkpoint every 60 s, whatever the setting was.

**Fix.** The keeper puts the setting in the cluster map, beside `grace`, and gateways renew at a third of it: at least every 60 s, and at most every 400 ms.

**Test.** `o_29_a_resting_upload_renews_its_checkpoint_as_often_as_abandon_after_needs`.

**Topic:** In gateways and the S3 front.
