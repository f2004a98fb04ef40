# A keeper's lease hid the cluster map, and the gateways stopped

**How it showed.** Two of three storage nodes and the root's leader were killed. The new leader was warm, and could have served reads. But after 10 s every list failed. It had
[first been seen](../runs/the-archive-meets-every-suite.md) with the archive, which we wrongly suspected.

**Cause.** A write that needs no note may be read only once it is *secured*. The keeper renews its lease with such a write, and only the log's next entry said that it had been secured.
That came up to a second later. A leader that was elected meanwhile had a bare majority and one storage domain, and so could never secure the write again. It held back *every* read that needs
no note, the map's too. The gateways heard neither the root nor half of the storage, and lost their own lease. A line logged at that wait showed it in five clusters of six.

**Fix.** Members know which keys such writes have changed, as they do for unconfirmed ones, and a read waits only for its own keys. The leader also records at once that a write is secured.

**The map itself.** A change of the map that was under way at such a triple fault still stopped the gateways after 10 s, since the only question that they put to the root was for its map. The short
lease asks only whether a recovery has retired the root, and any read answers that. So a gateway that gets no map now also reads no keys. It serves for 90 s, as it does in that fault with no such change.

**Test.** `p4_b_a_write_that_is_not_secured_hides_only_its_own_keys`. `o_110_a_source_that_can_confirm_no_write_is_copied` is strict again.

**Cost.** One more log entry in the root shard for each renewal of a keeper's lease.

**Topic:** In the catalog.
