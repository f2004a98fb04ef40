# Tagging an object cut its paused downloads

**Found by** an independent test of the libraries.

**How it showed.** An S3 GET that had paused for a few seconds ended early. So did native downloads and follows at their next resume, and after a newer version had been removed.

**Cause.** Those give a version a higher number. Clients compared that, and a follow's ticket held it.

**Fix.** Clients compare the size, checksum and date. A gateway answers a resumed follow with the ticket that it was given.

**Cost.** None.

**Test.** `p4_d_a_download_goes_on_though_its_version_has_been_given_another_number`, and its twin in Go.

**Topic:** In the clients and commands.
