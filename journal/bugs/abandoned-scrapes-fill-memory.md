# A stranger at a metrics port could take all of a node's memory

**How it showed.** One thread that asked for `/metrics` and hung up made a gateway with a budget of
64 MiB grow by over 100 MiB a second, and `/healthz` stopped answering.

**Cause.** Each request became a blocking job. Such a job cannot be cancelled, so it stayed in
tokio's unbounded queue, with its request, after the connection and its permit had gone.

**Fix.** A scrape waits for its turn where it can be cancelled, and the job keeps that turn until it
ends. So one job exists at most. `/healthz` and `/readyz` need no thread. The status page, which has
the same server, starts no such jobs.

**Test.** `s_8_abandoned_scrapes_leave_no_work_behind`, in `crates/node`. Without the fix: `/healthz
waits behind the scrapes`. The script that first showed it, `abandoned-scrapes-fill-memory.py`, now
exits with 0.

**Attempt to break it.** The metrics ports of a gateway and of an S3 front were flooded with
hang-ups, with 500 requests at a time that were never read, and with half-sent heads. Neither grew
by more than 7 MiB, and `/healthz` answered. The script is right on the release program.

**Cost.** None: scrapes already ran one at a time.

**Topic:** In gateways and the S3 front.
