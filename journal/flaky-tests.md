# A test that fails now and then is a bug until its cause is known

We do not loosen the limits of a test that sometimes fails, or run it again until it passes. Of the
first such failures, three were bugs in the system: in form uploads, in writes to popular names, and
in when a storage node syncs. The others were faults of the tests.

**Status:** decided in the first version, and still in force. The last three items were added in the
second version.

## The failures

Each part had passed alone. These failed once all of `.ci/run` was run, on a busy machine and pinned
to two cores.

**A form upload failed now and then with "failed to read file stream".** It looked like a flaky
test, and was a bug that users would have met. When a read ends in a carriage return, the S3
library, `s3s`, keeps that byte in case it begins a boundary, and gives up if the next read is over
64 KiB. With random bytes that is one read in 256. Forms now reach it in pieces of 32 KiB. A form of
nothing but carriage returns failed at the first try, and is now a test.

**A catalog member, then on etcd, did not notice a flipped bit.** We first took this for a rare race
with a commit. It was not rare: in 141 runs of 150 the file had a good copy of the row again
straight after the flip, so there was nothing to notice. The row was in the last page, which the
open commit rewrites, and of which it evidently had its own copy. The test now writes 32 KiB after
the row, and asserts what it did before. It then passed 142 runs of 142, each well before the
member's first periodic check of its file, so it is the commit's own comparison that finds the
damage.

**Three fault tests missed their share of answered calls** (96.8% to 98.7%), with no violation and
no failed call in the reports. The three separate clusters all missed in the same round, while the
load average on 32 cores was about 200. A call that is still waiting 10 s after its round counts as
unanswered, so these tests do need CPU: a run of the suite takes 1.4 cores. We changed no limit. A
machine with fewer than eight cores now runs one such cluster at a time, and all pass on two. We
later found [a bug behind this](replaced/etcd-queued-writes.md#starvation-when-commits-are-slow): with slow
commits, one gateway could shut the other out of a popular name.

**Go's fuzzer is given a count of runs.** We did not see it fail, but its source has a race in which
its own time limit is reported as an error.

**A node that had been paused went on answering.** At a load of 80, a read of a "paused" server got
"not found". SIGSTOP is handed to one thread, and the rest run until that one gets a core. The test
kit's `pause` now waits until the process shows as stopped. No test's limits or assertions changed.
The catalog's own tests sent the signal in the same way, and once a list did not fail as it should
have with two members "paused". We take that for the same race, though the test did not print what
it got. They now wait too, and so do the Go and Python tests.

**"Unsynced bytes are not bounded",** once in three whole runs. It was the system. A joined write of
2 MiB could begin just short of the 4 MiB at which a storage node syncs its file of bulk blocks, and
so leave 5.5 MiB unsynced. Run sixty at a time, the test failed 81 times in 300. Writes are now
joined only up to the next sync, and the unchanged test passed 1,000 times in 1,000. The benchmarks
were taken before this.

**Beside 100 busy loops.** After the tests that had slept until some state should have come about
were made to check for it, the whole of `make test`, with the fault suite, was run once on 32 cores
beside 100 busy loops, at commit `5704e95`. It passed, in 12.5 minutes.

**The planted `dirty-parity` defect went unnoticed,** once, on a busy machine. The test wrote its
objects twice, in the hope that the second parity would be computed in pages that had been used. New
pages hold zeros, and nothing confirmed that the second writes were coded at all; we do not know
which it was. The defect now dirties its pages itself, and the test confirms that the second writes
were coded.

**Stalled readers of a feed took 84 to 90 MiB of a gateway, for a tenant limited to 64.** It was the
system, and the test had passed three times on a busy machine before a quieter one showed it. An
unread page of changes was charged at its length. Charging three times that passed, and explained
nothing. Each step below was measured with the test as it then was, at load
averages of 17 to 47 on 32 cores.

| | Watches, MiB | Lists, MiB |
|---|---|---|
| The page is made in the stream's own pages, as a list is, and charged at its size | 57, 68, 71 | 52, 64, 60 |
| A watch asks the shards for only as many bytes as its page can hold, and not for 512 entries | 48 to 50 | 56 to 61 |
| A tenant's pages may take three quarters of what its limit leaves, and not all of it | 42, 43 | 46, 47 |

The last step leaves room for the memory in which answers are made, and for what the allocator has
yet to give back. Fewer arenas, smaller thread caches and a quicker decay gained nothing clear.

**The same test had never waited for the answers to be made.** It ended when its client had opened
no stream for 800 ms. Made to wait until the gateway had taken every request and its charges stood
still, it failed: readers of a feed took 72 MiB for a tenant limited to 64, and lists then took 70.
It was the system, twice. A page of 64 KiB was made from 512 entries, which with the longest names
is eight times as much; a read now ends at the size of a page. And the gateway's list of free pages
kept 32 MiB for ever, which was added to all that the tenant did next; what is over 8 MiB is now
given back once it has been unused for half a second. With both, and without the last step above, the
figures were 55 and 42 MiB.
Our first version gave back every free page. A parked upload then measured 5,109 bytes, over its
limit; we think that pages were still on their way back to the kernel, but did not confirm it.

**Topic:** Testing and measuring. Three of the first such failures were bugs in the system.
