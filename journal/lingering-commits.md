# The commit of a slow upload could wait for company

With [this patch](patches/lingering-commits.patch), a large upload that has taken two seconds does not start a batch of commands. It goes with the next command for its shard, or after 40 ms
by itself. Live uploads and small ones never wait.

**Status:** not applied, since its gain has not been measured. It would be the one exception to [batching without a timer](batch-without-waiting.md).

## The problem

At the farm's rate nearly every command is a log entry of its own. An entry costs three members a sync each, and three witnesses another, and
wakes about a dozen threads. In `farm-mix` two entries in five should be the commits of slow uploads, by their rates. Those have taken about 18 s, and nobody is waiting for them
by the millisecond. A small put that came just behind one may also wait for it.

## The options

| | |
|---|---|
| **Go with the next command** | The patch. The small put that it joins leaves as soon as it would have, and the rule for the size of the next batch does not count the passengers. |
| Sleep until the next multiple of 50 ms, and commit together | It needs no change in the catalog's client. But it still makes 20 entries a second for each shard, and more, since the first command of a round leaves alone. |
| Sync the pieces in rounds too, in the storage nodes | Not built. The six nodes' rounds would not agree, so the last would always look late to [the quorum's margin](../docs/design/failure.md). A stripe would also keep its memory for the round, which [its travelling with the seal](last-stripe-with-the-seal.md) cannot afford. |

## The figures

We reckon that it would save about 100 entries a second in `farm-mix`, which is 6% of its CPU. Our runs were on a machine so overloaded that
a put took 40 ms or more. Commands then share entries anyway, and the runs showed nothing. It needs three pairs of `farm-mix` on an idle one.

A gateway that sends a shard fewer than 25 commands a second gains less, since most of its commits then find no company.

**Topic:** Speed. Nobody notices 40 ms after 18 s, and a shard would save an entry.
