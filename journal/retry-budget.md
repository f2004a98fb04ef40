# A client's retries are limited by a budget that its successes refill

When a gateway [refuses an operation as busy](overload.md), the client retries it only if its *retry
budget* allows. Each success earns a tenth of a retry, and a success that came after a retry earns
two. Retries therefore cannot multiply an overload, and a backlog still clears quickly when it ends.

**Status:** decided in the second version, and still in force. It replaces a budget in the Rust
client that only slowed each retry, however many operations were waiting.

## Why a retry that succeeds earns more

With a budget of only a tenth of successes, the operations that were refused during a burst would
need minutes to get through after it. So an operation that succeeds after a retry earns two more
retries. Failed retries then stay below about 1.1 for each success, and once the overload is over,
the rate at which a backlog clears doubles with every round trip. On a simulated clock, 5,000
operations that are refused for 20 s send at most 701 retries, and all succeed within 2 s of the
end. Backoff alone would send about 100,000.

Only the error `Busy` waits for the budget. If `Unavailable`, which means that a node cannot be
reached, did so too, the requests for one dead shard would use it up, and hold back everyone else's.
The catalog's client has no budget of its own: its retries end at the deadline, and share a fixed
number of batches in flight.

**Topic:** Sharing connections and memory. Backoff alone sends over a hundred times as many retries.
