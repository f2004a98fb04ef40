# Under overload, a healthy leader handed over

Ten minutes of overload had two elections, and that run did not record why.

**Cause.** We logged what the leader compares four times a second: its own time for a commit, and the best of the others'. Under
overload its own is twice theirs in the median (5.9 ms against 2.9), and each has a p99 of about eight times its median. In the first 19
minutes it looked three times as slow for one round on 367 occasions, for two rounds on 33, for three on 12 and for five on 2. Four
were enough for a hand-over. No member was held up for 100 ms, and no follower suspected the leader, which had been our first guess.

**Fix.** The others count with their worst time of the last eight rounds. By that rule the same log has 186, 14, 5 and no such
occasions. And it now takes six rounds, unless the leader is stuck. A slow leader thus stays for half a second longer.

The run had three cores for a debug build's servers, on a shared disk, with thumbnails of 1 KiB and hardly any bulk puts. The
standard `overload` filled 7 GB in two minutes. That build had the first change and not the second, and no election in those 19 minutes.
The last eleven are unknown: the harness gave any load 1,800 s, warm-up included, and deleted the logs. It now adds the planned time.

**Topic:** In the catalog. Four noisy comparisons in a row are not rare enough.
