# Sharing slots and connections among tenants

A stream's slot and a connection cannot be taken back, so a tenant that is alone may fill a gateway with them. A band of the memory budget above the
usual limits is kept for other tenants, each of which may hold only a multiple of what is still free there. Among tenants that wait for memory, the
one that holds least goes first.

Later changes: that last rule comes from [one fair queue](one-fair-queue.md), and replaced the comparison with the average that is described here.

This was settled by argument and by tests. Its cost on the path of a request was not measured.

## The problem, and the choice

Pages were shared by tenant from the start, but slots and connections were first come, first served, and a stalled stream keeps its slot for ever. The
rule for pages (hold at most a multiple of what is still free) would have been the tidy answer. But it takes a few percent from a tenant that is
alone, and puts that tenant outside the queue in which its connections are served in rotation. A lone tenant in a reconnect storm is the case that
matters most. So the budget's old ceilings stand, a tenant below the average goes first in the queue, and the multiple-of-what-is-free rule governs
only a new reserve above them. A lone tenant meets neither.
