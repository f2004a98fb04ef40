# A small put waited for a round of all the uploads that had just begun

**Found by** the simulator's storms, where sockets take only 16 KiB.

**How it showed.** After 1,600 uploads had begun at once, a put of 2 KB took over 2 s, while gets took 0.1 s.

**Cause.** A stream's first 16 blocks go before bulk, and such streams take turns. A hundred new uploads on a connection were thus all ahead of each block of a small body. A gateway did the same with downloads that resumed.

**Fix.** Among new streams, those that are not known to be large have every other turn. A client's body is taken for large unless its end mark leaves with the request. Go does the same.

**Tests.** `t_41_a_small_body_has_every_other_turn_among_transfers_that_have_just_begun`, its twin in Go, and the two histories that showed it, in `p6_a_small_put_does_not_wait_for_a_storm_of_uploads_in_small_sockets`.

**Cost.** A search of the new streams, for each block of one that is large.

**Topic:** In the clients and commands.
