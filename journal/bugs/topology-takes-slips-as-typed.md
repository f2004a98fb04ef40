# A topology's invisible slips were taken as typed

**Status:** fixed.

**How it showed.** An independent test of typed input found that `rack 1` with a no-break space was a second failure domain, that
a space after a `data_dir` put the node on the system's disk, that `disks = "/a,/b"` was one node, and that a range in `settings`
was not expanded.

**Cause.** Domains were compared only by case and by ASCII spaces. Folders were not checked, and only an entry's own strings were
searched for ranges.

**Fix.** Domains are compared by their letters and numbers alone, after Unicode's NFKD. Letters of two scripts that look alike
still count as different. Such folders are refused, and ranges are expanded at any depth.

**Cost.** Domains such as `r1` and `r01` can no longer be used together.

**Test.** The unit tests of `deploy/typed.rs` and `deploy/ranges.rs`, and
`a_slip_is_refused_with_its_place_and_nothing_is_written`.

**Topic:** In the clients and commands.
