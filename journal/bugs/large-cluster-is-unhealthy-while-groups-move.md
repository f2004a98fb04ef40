# A large cluster would have been unhealthy whenever groups moved

**How it showed.** It was found by reading, and has no script. A report listed every chunk of every
moving group, and after 15 s, or about 8 million chunks, would have called those groups unverified.

**Cause.** Only the agreement of all of a group's holders spared it a listing, and a newcomer never
agrees.

**Fix.** A digest now says when its newest chunk was begun, which for a leaver is about when the
move began. Older chunks are not listed if the leaver and enough members agree about them, in
separate domains, and the other members have fewer. Later chunks are all listed, since a newcomer
may have the only copy of one.

**Test.** `p1_h_old_chunks_of_a_moving_group_need_no_listing_if_its_old_nodes_agree` tests the rule,
and failed when all holders had to agree. A node was later drained from a cluster of 2.9 million
chunks, with a quarter of its groups moving. All 30 reports were healthy, and took 0.3 to 1.9 s on a
busy machine. No cluster with 8 million moving chunks was run.

**Attempt to break it.** The rule was read, and no large cluster was run. A coded cluster of eight
nodes was drained and filled again under overwrites, and all 156 reports were healthy, 127 of them
while groups moved.

**Cost.** A new field in each digest.

**Topic:** In the keeper and storage.
