# A transfer timed out for time that was not its own

**Found by** independent tests of the transport, the command and live uploads.

**How it showed.** A download failed when its process woke from Ctrl-Z. Uploads beyond the client's slots ended as `Busy`, while the others moved. A follow of a resting writer, and a long copy, failed at their second lost gateway.

**Cause.** The timeout counted all of that time.

**Fix.** A gap of a second in the pool's monitor is left out. So is a transfer's wait for a slot while blocks are moving. A follower has its writer's rule, by which a stream that has lasted half a second is progress. A copy that loses its gateway is forgiven its catching up, as a put is.

**Cost.** A transfer can wait for a slot for as long as its client moves any bytes. A deadline or a context bounds that.

**Test.** `the_time_in_which_a_process_was_suspended_does_not_count`, `p5_j_a_transfer_waits_for_a_slot_while_those_that_have_them_move`, `l_c_connections_that_a_follower_loses_while_its_writer_rests_do_not_add_up`, and their twins in Go. No test covers the copy.

**Topic:** In the clients and commands.
