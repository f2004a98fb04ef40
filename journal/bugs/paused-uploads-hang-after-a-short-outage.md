# Paused uploads hung after a short outage

**Found by** an independent test of the transport.

**How it showed.** 6,000 uploads rested beside storage nodes of 32 MiB, and all nodes were killed for 3 s. Some hundreds then timed out.

**Cause.** It is [the previews that filled the table of open chunks](followers-stall-beside-a-sound-upload.md). After the restart, 500 resting live uploads sent theirs again.
In three hangs of `195dfb0a`, every node had the same 255 or 319 open chunks. The table has room for about 255 previews at 16 KiB each. In the hang whose counters were read, a node sealed nothing, and refused 3,000 appends a second as busy.

**A wrong guess.** That each gateway opened its chunks in an order of its own, so that none had a quorum. The nodes' counts would then have differed.

**Fix.** That entry's: previews are charged at their size, and have a share. Since then the scene has passed four times of four, and a node holds over 600 open chunks in it.

**Test.** `p5_g_previews_leave_room_for_the_chunks_of_other_uploads`.

**Topic:** In the clients and commands.
