# Operators' commands changed things before they were refused

**Status:** fixed.

**How it showed.** Independent tests found that a declined `recover` left nodes running and their folders upgraded, that a refused
`serve` kept its `--set`, and that a restore from a pipe failed only after it had retired the cluster.

**Cause.** Each made its check after its first effect.

**Fix.** The checks come first. A local cluster's folder notes which protocol last started its nodes, and `recover` asks before it
starts any that an earlier one has left. It stops all that it has started.

**Cost.** One more question, the first time after an upgrade.

**Test.** `nothing_is_started_unasked_that_an_earlier_version_has_left_nor_for_a_backup_in_a_pipe` and
`the_single_process_server_keeps_its_data_and_its_folder_to_itself`.

**Topic:** In the clients and commands.
