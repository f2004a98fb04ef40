# A long copy failed when two gateways restarted in turn

**Found by** an independent test of live uploads, whose script still showed it after the libraries had been mended.

**How it showed.** At the second restart the copy ended as unknown: "another attempt holds the checkpoint".

**Cause.** A draining gateway wants a checkpoint of each upload, and an attempt that cannot hold a wanted checkpoint ends as `Superseded`. The copy's second attempt had not yet passed the first's.
The library forgives the time spent catching up only if the gateway was lost, so its timeout had run out.

**Fix.** A drain asks no checkpoint of a copy, which cannot resume.

**Cost.** None.

**Test.** `o_44_a_drain_lets_a_copy_go_on_that_is_behind_its_keys_checkpoint`.

**Topic:** In gateways and the S3 front.
