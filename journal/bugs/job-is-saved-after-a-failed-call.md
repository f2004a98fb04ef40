# `run` saved a job after it had failed one of its calls

**How it showed.** An independent test of the mount found it. After an outage, ffmpeg took `EIO` for the end of its master and exited with 0, and a film of 3 s replaced one of 20.
A playlist named a segment whose open had failed. `examples/ingest` took a failed lookup for a deleted master, and missed an upload.

**Cause.** Only a failed write was remembered.

**Fix.** Every error passes through `Volume::report`, and any but a plain answer or a refusal [spoils the job](../a-job-is-its-wardens-descendants.md).

**Test.** `p2_a_a_job_is_saved_whole_or_not_at_all_whichever_of_its_requests_fails` silences the cluster at each of about 45 requests of an ffmpeg job in turn. It fails without the fix.

**Cost.** A job that would have got over one failed call must be run again.

**Topic:** In the clients and commands.
