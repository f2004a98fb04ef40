# An idle client kept the slots of its cancelled calls

**Found by** an independent test of the transport.

**How it showed.** A tenant had a limit of 200 streams, and none open. Another of its clients could open only 34.

**Cause.** WANT_SLOTS could not be withdrawn, and a slot came back only by being used. So each slot that came free went to callers that had gone.

**Fix.** While slots are scarce, a gateway sends RECLAIM_SLOTS to a connection that has left more than two unused for four ticks. The client gives them up with RETURN_SLOTS, which also withdraws its request.

**What was set aside.** GOAWAY needs no new frame, but a full gateway could then refuse the connection that replaces it.

**Cost.** Two frames. The first is optional and the second only answers it, so older peers work, and keep their slots as before.

**Test.** `p5_c_an_idle_client_does_not_keep_the_slots_of_callers_that_have_gone` and `TestT11SpareSlotsAreGivenBackWhenTheGatewayAsks`.

**Topic:** In the clients and commands.
