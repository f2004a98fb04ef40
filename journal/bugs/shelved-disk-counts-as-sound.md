# A disk that had long gone unread counted as sound at once

**Found by** a review of the [argument about unread damage](../limits-of-any-design.md#unread-damage), which covers only damage since the last scrub.

**How it showed.** Nodes were stopped for longer than `scrub_period`, and their copies damaged. They started, and the cluster was healthy.

**Cause.** The period counted only running time. A returning node [reads back](returning-node-replaces-good-copies.md) only groups that had moved away, and with three nodes none can.

**Fix.** The superblock records when the last pass ended, and the status shows that. A node that starts more than a period later makes a pass at once, and the cluster is unhealthy until it ends.

To ask that of every start would make a rolling restart take days for each domain, and its copies are no older than a running node's. Damage since the last pass stays unknown, as the argument shows that it must.

**Cost.** Such a node is unhealthy for up to half a period, unless its `scrub_rate` is raised. A wall clock that jumps ahead can cause a needless pass. The superblock has one more number, which counts from the first pass.

**Test.** `p1_h_disks_that_have_lain_unread_for_a_scrub_period_are_read_before_they_are_healthy`.

**Topic:** In the keeper and storage.
