# A mount with many open files lost their versions

**How it showed.** 1,000 files were open, each a different object, and all were replaced. Some time later, reading the first gave `ESTALE`.
The earlier trial had opened one object 1,000 times, so any file's turn renewed them all.

**Cause.** Resting versions take turns of a second or two on four streams. A round of 1,000 took six minutes, and `grace` is two.

**Fix.** A version that has waited 30 s may have one of 16 more streams for each connection. Up to about 60 versions, nothing changes. A request that renews
many versions at once would need no stream at all, but is a new message. The Go client still has four streams.

**Test.** `p4_d_many_versions_all_get_their_turns_in_time_and_few_take_few_streams`, and `python3 -m bench.folders stalled`.

**Topic:** In the clients and commands.
