# A gateway that was short of CPU stored copies

**Found by** an independent test of traffic.

**How it showed.** With 1,600 uploads, on a gateway that was stopped for 80% of the time, 18 to 28% of the bytes were coded.

**Cause.** A stripe's 2 s ran while its blocks waited for the gateway's own CPU. Stripes that seemed late then filled the pool, and other uploads did not wait for it.

**Fix.** [A stripe's time](../a-peers-time.md) runs only while its client is what it waits for. An upload waits for its tenant's memory as long as that tenant's stripes move.

**Tests.** The simulator's `--only-load`, in which every large byte must be coded. `o_92_an_upload_that_declares_a_large_size_is_coded_though_it_shows_no_burst` no longer begins again.

**Cost.** Under overload an upload waits for a stripe, where it went on as copies.

**Topic:** In gateways and the S3 front.
