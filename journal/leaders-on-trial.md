# A leader is replaced when it fails a trial that another member passes

A caller whose requests are late has each member do a leader's round trips, with no queue and no sync. A follower that
does them far sooner claims the lead. And a write waits for any majority's disks, so a leader's own disk is no cause for an election.

**Status:** in force. It replaces [the comparison of commit times](slow-leader.md), and the leader's search for a member that reaches more witnesses.

**Topic:** The catalog. Judge a leader by what its callers get, and tell load from a fault by a call that skips the queue.
