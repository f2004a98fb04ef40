# Restarts went by another cluster's health, an old bundle, or too short a wait

**Status:** fixed.

**How it showed.** A second independent test of the operator's tools found that `admin restart` stopped nodes while another
cluster was healthy, that `machine up` restarted a removed mirror, which then deleted the last copies, and that `cluster restart`
killed a front in its drain.

**Cause.** Nothing compared the topology with the cluster that answered. The supervisor watched only `topology.toml`, which a
bundle lacks. SIGKILL came after 5 s.

**Fix.** Every member and storage node must be in the report, at its address. The supervisor follows `machine.toml`. A node gets
30 s.

**Cost.** A node that hangs takes 30 s to stop.

**Test.** `a_restart_does_not_go_by_the_health_of_another_cluster` and `a_machine_that_restarts_its_nodes_follows_its_bundle`. The
longer wait has none.

**Topic:** In the clients and commands.
