# A rolled-back leader overwrote the only copy of saved writes

**Found by** an independent test of the catalog.

**How it showed.** Four members of five started on old copies, and three of them were slow to catch up. The fifth joined, and lost 20 saved puts.

**Cause.** A leader asked for notes only after its first commit. So that it could not wait for ever for a member whose log differed, it overwrote
that log after four election timeouts, on no evidence.

**Fix.** At that point it now reads its whole log for the latest history, and asks the witnesses. It overwrites only if it lacks none of their marks.
Otherwise it says that the shard has gone back in time, or which witnesses it waits for. The store's own history would not do: after a
power cut the store is behind the log, and a sound leader would seem to lack writes. Keeping each cut log in `kept/` was the other way, but
ordinary power cuts cut logs too, and no tool reads those files.

The old timeout had hidden another fault. An empty member that had copied a suspect leader's store then ignored its next offer, and so never
acknowledged it. With the timeout gone, such members never became ready, and `p1_h_the_keys_of_a_shard_that_has_left_outlive_an_override_of_the_root`
failed when the log happened to have been trimmed. A member now ignores only an offer that would replace its log. No test forces that case yet.

**Cost.** Such an opening reads the log once more, and asks the witnesses twice.

**Test.** `p1_h_old_copies_do_not_overwrite_the_member_that_has_their_lost_writes`, in its cases `..._though_they_need_it`, and
`a_cold_leader_overwrites_a_log_that_it_needs_once_its_witnesses_have_cleared_it`.

**Topic:** In the catalog.
