# A disk that had recovered was not used to make up a lost copy

**How it showed.** A node whose disk had failed for a while was the only spare when another died.
Chunks stayed at two copies until it was restarted.

**Cause.** A node that had been broken was never given a group.

**Fix.** While it reports good health, it takes the groups that no fit node can. The simulated
operator no longer restarts such nodes, so the simulator is stricter. Its mutant
`broken-node-unreported` relied on that restart, and `recovered-node-unused` takes its place.

**Test.** `p1_c_a_disk_that_has_recovered_gets_only_the_groups_that_no_other_can_take` ends with
this case. Without this fix alone it printed `gave up waiting until it makes up the third
copies`. The script now exits with 0.

**Attempt to break it.** The script passed on the release program. A recovered disk then made up a
dead node's copies after both keepers had restarted, failed again, and was replaced by a new node,
with nothing lost. The change to the simulated operator was read, and only takes help away from the
cluster.

**Cost.** None.

**Topic:** In the keeper and storage.
