# Running clients left a new gateway idle, and Go stayed with a slow one

**Found by** [the month](../the-month.md), and a test of Go's that failed once.

**How it showed.** After a machine had been replaced, two gateways carried all the load, and the new one had none.

**Cause.** Only a welcome names the gateways, and the Rust client got a new one only after 10 to 20 minutes. A Go client with little work neither dialled a gateway that had returned, nor pinged a slow one often enough to judge it.

**Fix.** Every one or two minutes, each client shakes hands only to hear the list. Go dials under a light load too, and pings for as long as its last ping counts as late. It got the handshake later, after a review of the stated limits: until then it took five to ten minutes.

**What was set aside.** A frame by which gateways push the list would cost no handshake, but changes the protocol.

**Cost.** One handshake for each client, every one or two minutes.

**Test.** `p6_c_a_gateway_that_is_added_gets_connections_within_minutes`, `TestP6cAGatewayThatIsAddedIsKnownWithinTwoMinutes`, `TestP6cAClientThatMakesOneCallAtATimeReturnsToAGateway` and `TestAComparisonCountsThoughTheConnectionHasLittleWork`.

**Topic:** In the clients and commands.
