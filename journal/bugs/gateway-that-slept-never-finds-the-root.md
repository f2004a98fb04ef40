# A gateway that slept while the root moved never found it

**Found by** a review of the open bugs.

**How it showed.** A gateway was paused while all three members of the root were replaced. It then served nothing until it was restarted.

**Cause.** A node seeks the root where its config said at its start, and where its map says. Only the root can give it a newer map.

**Fix.** Gateways, keepers and storage nodes read `catalog.endpoints` again each second, as they do their keys. A keeper could have brought the addresses with its probe, but nobody probes a keeper that has slept.

**Test.** `a_gateway_that_slept_while_every_member_of_the_root_moved_serves_again`.

**Topic:** In gateways and the S3 front.
