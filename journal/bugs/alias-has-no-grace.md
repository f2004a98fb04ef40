# A URL for a copy's id had no grace time

**Found by** an independent test of the S3 front.

**How it showed.** A URL from `presign --version` got 404 the moment that its version was removed, if the id was a copy's. With the version's number it went on for two minutes.

**Cause.** A discarded version is sought among the name's garbage notes from its number upwards, and an alias is above them all.

**Fix.** For an alias, all the name's notes are searched. A get of an alias that does not exist costs one more read for each 64 of them.

**Test.** `o_139_an_alias_selects_a_replaced_version_until_that_is_collected`.

**Topic:** In the catalog.
