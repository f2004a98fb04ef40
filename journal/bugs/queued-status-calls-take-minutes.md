# A queue of status calls took over a minute

**How it showed.** `p5_l_requests_that_their_client_stalls_stay_within_the_budgets` sends 8,192 status
calls at once. In a full run of the tests they had not all been answered after 60 s.

**Cause.** A gateway had a keeper make one report for each call, in turn. A report has become slower
since it [asks each gateway what it reaches](healthy-while-gateways-cannot-read.md): `admin status`
took 88 ms in place of 72 in a debug build. The test's wait had also gone back from 120 s to 60.

**Fix.** Calls that come before a report is begun share that report. It is as new as their own would be.

**Test.** That test, unchanged. It printed `gave up waiting until the gateway takes no more requests, and
makes no more answers`. Whether it fails without the fix depends on the machine's speed.

**Attempt to break it.** Twelve callers at once were all answered, and so was one beside downloads
that held every page. With the first keeper paused, four callers at once were each told that the
cluster was not healthy, in half the time that it took before. By reading, a report cannot be older
than a call that shares it, even if its first maker is cancelled, since nobody can join once it has
been begun.

**Cost.** A shared report is kept until the last of its callers has copied it.

**Topic:** In gateways and the S3 front.
