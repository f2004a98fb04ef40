# A gateway that was paused took its storage nodes for down

**Found by** an independent test of traffic.

**How it showed.** Twelve pauses of 0.7 s took three to six links down, and up to 508 chunks were repaired.

**Cause.** A ping that had left just before the pause counted all of it as silence, and the link was judged before the pong was read. The timers of a replica's lag and of the last copy ran through the pause too.

**Fix.** Silence stands still while the task that reads the socket is late, and [the other timers](../a-peers-time.md) count at most an eighth of their limit for a pause.

**Tests.** `our_own_pause_is_not_the_peers_but_pauses_without_end_do_not_save_it`, `silence_stands_still_while_nobody_reads_the_socket`, and the simulator's `--only-load`.

**Cost.** A gateway whose timers are all over 10 ms late takes eight of their steps, and not four, to leave a broken node.

**Topic:** In gateways and the S3 front.
