# `cluster start` took another program's answer for the node's

**How it showed.** In an attempt to break [a node's wait for its port](node-meets-its-killed-predecessor.md), another
program had a node's port for metrics, and answered there. The node could not start, and `cluster start` exited with 0:
in two runs of three before that fix, and every time with it.

**Cause.** The command believed whoever answered `/healthz` and `/readyz`. Only for the node's own address did it
[look whose socket that was](start-succeeds-for-a-node-that-refuses-its-folder.md).

**Fix.** An answer counts only if the node's own process listens on that port. This holds for every command that waits for a local node.

**Test.** `starting_a_node_fails_if_another_program_answers_for_it` printed `the stranger was taken for the node`.

**Cost.** A look at the process's sockets for each answer.

**Attempt to break it.** It held as root and as another user, with 50 nodes, with `serve`, with an S3 front, and through a restart. But a user
who may not look at a node's open files never saw it as ready. So `cluster up`, by an ordinary user on a running cluster that root had
started, was still waiting after 100 s. Such a user now goes by the answer alone, as before the fix. Without that,
`another_users_process_is_not_said_to_lack_its_socket` printed `it would be waited for in vain`.

That change was attacked in its turn. Another user's `cluster up`, `start` and `status` returned at once, and a user who started
the node beside a stranger got an error. The same user [with another group](up-waits-in-vain-for-another-group.md) still waited in vain.

**Since then.** A user who could not look into the process still believed a stranger. Now `/healthz` and `/readyz` end with the node's
name and process id, and the command compares those, whoever runs it. Its test is `a_strangers_answer_does_not_count_for_a_process_that_cannot_be_looked_into`.
Such a user still cannot see whether a node has yet accepted its data folder, and waits only for it to be ready.

**Topic:** In the clients and commands.
