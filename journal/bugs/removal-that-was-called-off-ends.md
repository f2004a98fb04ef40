# A removal that was called off still ended, and deleted a shard that had keys

**Status:** fixed.

**How it showed.** An independent test of changes of topology began `cluster remove DIR shard-1`, and took the shard back in
another terminal. The first command deleted its folders, and half of all objects were lost. `admin apply` likewise succeeded while
the nodes that it had removed were full members again.

**Cause.** The wait took the end of any later roster for that of its own.

**Fix.** It fails as soon as another revision is in force. `cluster remove` also checks that the topology still drains the nodes,
stops them, and asks the cluster once more before it deletes a folder.

**Cost.** A later roster that has nothing to do with the change fails it too, and the command must be run again.

**Test.** `p1_b_a_removal_that_is_called_off_fails_and_deletes_nothing`.

**Topic:** In the clients and commands.
