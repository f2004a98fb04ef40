# A lone tenant may fill a gateway, but memory above that is kept for others

A stream's slot and a connection cannot be taken back, so a tenant that is alone may fill a gateway
with them. A band of the memory budget above the usual limits is kept for other tenants, each of
which may hold only a multiple of what is still free there. Among tenants that wait for memory, the
one that holds least goes first.

**Status:** decided in the first version, and still in force. Only the order of waiting tenants has
changed since: [one fair queue](one-fair-queue.md) replaced the comparison with the average that is
described here. It was settled by argument and by tests, and its cost on the path of a request was
not measured.

## The problem

Pages of memory were shared by tenant from the start. But connections, and *slots*, which are the
permissions to open a stream, went to whoever asked first. A stalled stream keeps its slot for ever,
so one tenant could shut all others out.

## The option that lost

The tidy answer would have been [the rule for pages](sharing-spare-memory.md), by which a tenant may
hold at most a multiple of what is still free. But under that rule even a tenant that is alone has
to leave a few percent unused. And when it reaches its share, it waits outside the queue that serves
its connections in rotation. The case that matters most is just that: a single tenant, all of whose
clients reconnect at once.

## The rule

1. Slots and connections may fill the budget up to the same limits as before, whoever holds them.
2. Above those limits is a new reserve, for tenants that find the gateway filled by others. Only
   there does the rule for pages apply.
3. A tenant that held less than the average went first in the queue for memory.

A tenant that is alone is affected by neither of the last two.

**Topic:** Sharing connections and memory. Slots and connections cannot be taken back.
