# The removal of two dead machines did not end after a power cut

**Found by** the audit's scenario `power_cuts.several_dead_machines`.

**How it showed.** With a cut in the removal's first moments, no shard served again.

**Cause.** The shards waited for the dead nodes' notes, as they must, and `cluster up`, `apply` and the status all said to run
`catalog open`. The scenario never did. For a shard other than the root, `apply` said only that it did not serve.

**Fix.** The scenario does what the status says, and holds at all five of its cuts, with every object readable. The runbook names
that step, and `apply` passes on the status's advice for any shard.

**Test.** That scenario. None checks the words of `apply`.

**Topic:** In the clients and commands.
