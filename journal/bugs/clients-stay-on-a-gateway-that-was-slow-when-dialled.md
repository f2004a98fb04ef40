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

**Why one connection may stay.** To such a client, a gateway that has always been slow looks just like a cluster that is far
away. Its answers are right, and it still leaves a gateway that slows down later, is paused, or is cut off.

**Still open.** It could dial another gateway to compare, though, and promise 86 says that it leaves a slow one.
[Its test](../../testing/known-bugs/clients/one-connection-stays-with-a-slow-gateway.py) is expected to fail.

**Topic:** In the clients and commands.
