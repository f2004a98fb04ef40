# A full gateway ended follows, and lost the versions of downloads

**Found by** independent tests of live uploads and of the transport.

**How it showed.** Stalled uploads filled a gateway. Follows that were under way ended as busy, and a slow download of a deleted object got `VersionGone`.

**Cause.** Each read of a follower, each checkpoint that a relay saw, and each pin asked for more memory after admission.

**Fix.** A relay pays for its longest layout at its start. A pin is within its slot. A read that finds no memory takes one of four spare turns, once its stream holds no page.
Paying for a read at each follow's start was tried, and made a parked follower of an object cost 29 KiB in place of 5.

**Cost.** About 10 KiB more for each relay, and 100 KiB for each gateway that its budget does not count.

**Test.** `p5_g_a_full_gateway_goes_on_with_follows_and_keeps_their_versions`.

**Topic:** In gateways and the S3 front.
