# The cluster was healthy while a path to a storage node lost large packets

**How it showed.** Large packets from a storage node to a gateway were dropped. The report was
healthy until a request had tried that path. It has no script.

**Cause.** [A gateway's probe](healthy-while-gateways-cannot-read.md) took a link that was open,
or a bare connection, for proof.

**Fix.** The probe sends each storage node three requests of 7 KiB at once, on the link that
requests use, and the node sends each back twice. A node counts as reached if it answers within a second and a half.

**Test.** `p1_h_a_path_that_loses_large_packets_is_reported_before_any_request_has_tried_it` printed
`from storage-0 to gateway-0, left: Bool(true)`.

**Attempt to break it.** With an MTU of 9,001, a path that lost packets over 1,500 bytes was
reported. One that lost only those over 8,500 was not, and nothing could be read. That was mended,
and both are now reported, in either direction. These ran on a debug build.

**Cost.** A new request. Each report has every gateway open a link to every storage node, which
stays for a minute, and exchange 63 KiB on it.

**Topic:** In the keeper and storage.
