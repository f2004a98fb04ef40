# One slow or lying client held back the others of its gateway

**Found by** independent tests of traffic and of access.

**How it showed.** Beside one upload at 10 Mbit/s, S3 uploads on a wide link fell from 200 MB/s to 5. Beside a client at 1 Mbit/s, or one that reported false transits, gets of 30 ms took seconds.

**Cause.** A connection with no recent sample joined the crowd, and needed eleven turns to leave it. An S3 socket had no samples, and never left. A narrow window believed any transit.

**Fix.** Such a connection pings, and leaves on the first answer if its whole round trip is far under the crowd's delay. An S3 upload follows only if TCP's round trip has room for that delay. TCP's figure bounds every transit.

**Tests.** `t_71_a_slow_peer_or_a_liar_does_not_hold_up_a_transfer_that_begins` and `t_71_a_socket_with_no_samples_follows_a_crowd_only_if_its_round_trip_has_room_for_that_queue`.

**Cost.** One ping before a wait behind a long queue. An S3 upload is not paced until the queue shows in its own round trip. An S3 download with packets of 16 KiB or more is not paced: on busy cores its late acknowledgements passed for the crowd's queue.

**Topic:** Sharing connections and memory.
