# `cluster up` waited in vain for nodes that were started under another group

**How it showed.** A cluster was started by one user, who then ran `cluster up` again with another group. That was still waiting
after 40 s, though every node was well. It was found in trying to break [an earlier fix](start-takes-a-stranger-for-the-node.md).

**Cause.** Such a user may list a process's open files, but not see what they are. So may root with fewer capabilities.
The command dropped those errors, and concluded that the node had no socket.

**Fix.** A refusal at either step means that the process cannot be looked into, so the command goes by the node's answer.

**Test.** `a_process_whose_files_can_only_be_counted_is_not_said_to_lack_its_socket` printed `it would be waited for in vain`.

**Attempt to break it.** `cluster up` and `cluster start` under another group, and `cluster up` by root with no capabilities, now returned
within a second.

**Cost.** For such a user, as for any other who cannot look, another program's answer on the node's port counts.

**Topic:** In the clients and commands.
