# Go gave up on a gateway that it was not dialling

**Found by** CI, in which `TestAnUploadThatWaitsForItsWriterDoesNotAddUpItsLostConnections` once failed on busy cores.

**How it showed.** `timed out: no gateway can be reached: no answer`. That message has no address, so no dial had failed.

**Cause.** Two faults give exactly that, and the log cannot tell which it was, or whether the gateway took 5 s over a handshake.
A gateway that had said in a welcome that it was cut off was not dialled for 4 s, even once the client had no connection at all.
And a call fixed its limit as it began to wait for a connection, so a pause of its process during the dial counted against it.

**Fix.** A cut-off gateway is passed over only while there is a connection. The wait asks the call's clock each time.

**The tests were at fault too.** Those with a timeout of a few seconds needed a real cluster to answer within it.

| Tests | Now | Set aside |
|---|---|---|
| Go's | They run in a `synctest` bubble, against `internal/testgateway`. Each of 13 safeguards was taken out in turn, and each time one of them failed. | A real gateway, since a bubble's clock stops for real sockets. Repeating a failed scene at a larger scale, which would hide rare faults. |
| Rust's | They keep their real cluster and their numbers, on a clock that may pass only 200 ms for each small put that another client completes. | |
| The shared table's reads | They have the default timeout, which only ends the outage. | |

**Cost.** The table's tests take 20 s longer.

**Test.** `TestAGatewayThatWasCutOffIsDialledAtOnceWhenNoConnectionIsLeft` and `TestAPauseOfTheProcessDuringADialIsNotTheGatewaysFault`. Both failed with CI's message.

**Topic:** In the clients and commands.
