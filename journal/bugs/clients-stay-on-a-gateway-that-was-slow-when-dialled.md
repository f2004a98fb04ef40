# No client left a gateway that was already slow when it was dialled

**How it showed.** A gateway that answered 400 ms later than the others from the start kept its
connection for good.

**Cause.** A ping's lag was measured against the best of the same connection.

**Fix.** It is measured against the best of all the pool's connections, in Rust and in Go.

**Test.** `a_gateway_that_was_slow_when_it_was_dialled_is_left_too` printed `gave up waiting until both
connections are to the prompt one`, and its twin in Go the like. The script exits with 0.

**Attempt to break it.** The script is right on the release program. The rest was only read. A
client with one connection has nothing to compare it with, and so still stays.

**Cost.** A gateway that is only further away than the others, by over 50 ms, now loses small
operations, and by over 150 ms its connections.

**With one connection** there was nothing to compare. If all of a client's connections lead to one
gateway, whose pings take 150 ms or more with no queue of their own, it now dials another, once a minute
at most. A quicker one could not be enough better, so a healthy client on a local network never dials.
The tests are `a_lone_connection_leaves_a_gateway_that_was_slow_when_it_was_dialled` and its twin in Go.

**Topic:** In the clients and commands.
