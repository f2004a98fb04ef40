# One future that was not polled blocked every new operation of a Rust client

**How it showed.** In a loop over `buffered` gets, a put in the loop's body timed out for lack of a
slot, with every connection idle.

**Cause.** The first operation that waited for a slot held the head of the pool's queue, and only its
caller's polling could move it on.

**Fix.** A task of its own does the waiting, and opens the stream. It is aborted when the operation is
dropped. The request is therefore made once, and only its key's date and its time left are filled in for
each connection.

**Test.** `p5_d_a_future_that_is_no_longer_polled_holds_back_no_other` printed `timed out while every
stream slot was taken`. The patch's four tests pass.

**Attempt to break it.** The new way of waiting for a slot carried [6,000
writers](small-writer-misses-the-reserved-slots.md) through full slots and kills with no
failure. Futures that are not polled were only reasoned about: the task owns the place in the queue,
and is aborted with its operation.

**Cost.** A task for each attempt that has to wait, and two small allocations for every attempt.

**Topic:** In the clients and commands.
