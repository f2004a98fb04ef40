# The thread that has synced writes the replies

In a storage node and in a catalog member, a thread that has finished a sync writes the replies that
were waiting for it. It used to wake the thread that serves the connection, which then wrote them.

**Status:** decided in the second version, and still in force. It is part of the work to [wake fewer
threads](tasks-run-where-woken.md), whose entry describes the set-up.

## The options

Commit `004765a` has all three, and `3ee7ba0` removed the losers. The table gives all servers' CPU
for one small put. In each run, all three builds ran at the same time.

| Who writes the replies | Run 1, us | Run 2, us | Run 3, us | All servers' context switches |
|---|---|---|---|---|
| The thread that serves the connection | 3,269 | 3,710 | 4,383 | 49 |
| **The thread that synced** | 3,013 | 3,437 | 3,986 | 41 |
| The same, and a catalog member's thread for clients also runs the task that drives Raft | 3,004 | 3,448 | 3,978 | 41 |

The last gained nothing more, so it was not kept.

**Topic:** Speed. It saves waking another thread.
