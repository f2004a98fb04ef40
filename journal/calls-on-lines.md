# Small requests between servers are plain calls

A small request to a storage node or to a member of the catalog is one message, and its answer another, on a socket that carries nothing
else. It has no slot, credit or stream. This made the storage node's service simpler, but by itself it saved far less CPU than a
prototype had led us to expect.

**Status:** in force. It replaces the small one of [the two links](two-links.md). [The chapter](../docs/design/credit.md#calls) has the rules.

## The problem

A skeleton with the same processes, hops, encryption and syncs cost a quarter to a sixth of the product. A prototype in the product, with calls
and a get that had no task, cost 0.67 of `5bd4df9f` for `small-get`, 0.71 for `small-put` and 0.74 at the farm's rate. It had no budget, pings,
deadlines or quick hedges, ran on an `epoll` thread that the simulator could not run, and repeated anything unusual on a stream.

## The design, and the options

| Question | Chosen | Not chosen, by argument |
|---|---|---|
| Where | A socket and a driver of their own | A new frame on the existing connection would have kept its pings and its drain, but also the cost of its driver. |
| Threads | An ordinary task, which the simulator runs unchanged | One thread for all of a process's calls limits a gateway to one core of replies. |
| Serving | A task for each call, and the same code as for a stream | Callbacks needed a second copy of the append, the read and the note, and a way to decline. |
| Flow control | The server stops reading when it has no room | A window that is paid for at the dial must hold 256 KiB at least, for each of hundreds of gateways. |
| What a call is charged as | A stream's slot, and each line has paid for one | As work, which may fill 99% of the budget, waiting reads could have taken the room of their own pages. |
| Giving up halfway | A block of length 0 withdraws the message | Keeping the blocks holds a client's credit until a paused node's line dies. |

Lists and subscriptions of the catalog stay streams, on a connection that is dialled when one needs it. So do Raft's messages.

## What it gained

These figures are from six cores of a machine whose other cores were compiling. The same program's cost moved by half from one minute to
the next there, and the new one lacked link-time optimisation. So only the counts and the shares can be relied on.

| Share of a role's CPU in `small-put` | Streams, their state and their sockets, before | After, with the lines |
|---|---|---|
| Gateway | 13% | About 7%, with the client's streams |
| Storage nodes | 8% | About 4% |

One run of each gave 487 and 523 us for `small-put`, and 136 and 121 for `small-get`, which shows nothing.

*The wrong guess* was that streams were what the prototype had saved. They were a tenth of the cost. Its other savings came from what it left
out: the queues, timers and health of each copy, and the wake-ups of a runtime with several threads.

## Where the time goes

The profile is flat. In a gateway under `small-put`, the kernel has a quarter, copying a fourteenth, and no function of ours has over 5% with
all that is inlined in it. At the farm's rate the kernel has nearly half, and a third of everything is going to sleep and being woken. So we
counted who wakes whom, with a probe on `futex`. That led to [longer slices](light-slices.md), and to two changes in the storage node:

| For an operation at the farm's rate | Before | After |
|---|---|---|
| Switches of the threads that block, with a thread for the notes in place of tokio's pool | 2.67 | 2.41 |
| Switches of the threads that serve lines, when a small read is answered by the thread that made it | 4.02 | 3.27 |

Both rows compare lines with all three changes against the program before them, in runs that were made at the same time.

**A get with no task was not built.** It would be a second copy of admission, revocation, metrics and the access log. In a profile of
`small-get`, the get's own futures and its reader have about a tenth of the gateway's CPU. [Guesses](guessing-a-chunk.md) therefore stay too.

**Topic:** Speed. Streams were only a tenth of a small operation's cost.
