# Running Go clients never used a gateway that had been added

**How it showed.** With every connection made again, the new gateway had none of the Go clients' 80.

**Cause.** Connections were assigned to gateways once, and a gateway that was learned of later got no
share.

**Fix.** Each assignment moves to a new gateway with a chance of one in the number of gateways, as in
Rust.

**Test.** `TestP6cAGatewayThatIsAddedIsAssignedItsShare` printed `map[a:6000 b:6000 c:0 d:0]`. The
script exits with 0.

**Attempt to break it.** The script is right on the release program. The rest was only read.

**Cost.** None.

**Topic:** In the clients and commands.
