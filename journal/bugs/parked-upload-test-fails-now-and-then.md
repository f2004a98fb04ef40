# The test of a parked upload's memory failed in one run of six

**How it showed.** `p5_l_a_parked_upload_costs_at_most_4_kib_and_is_charged_for_it` failed in 4 runs of 25, with figures from
3,534 to 4,285 bytes against its limit of 4,096.

**Cause.** Two things. An upload had grown: a count of the gateway's live allocations gave about 3,960 bytes in the allocator's size
classes, and with the allocator's caches off the test read 3,940 to 4,084. And the measure was noisy. Those caches hold a megabyte or
two, by chance, which over 6,144 streams is up to 350 bytes each.

**Fix.** An upload is 160 bytes smaller. Three of its parts were each 8 or 16 bytes into a larger size class: the transport's entry,
whose ending is now boxed; the catalog's attempt, which had its upload's id twice; and the record of its activity, whose name needs
no capacity. The test still reads resident memory from outside, against the same limit. It now measures three times as many streams,
and turns the allocator's caches off, which raises the figure a little.

**Test.** The same one. Before, it printed `it takes 4124, and is charged 4096`. Six runs on a busy machine now gave 3,852 to 3,886. The script
prints `OK: 0 of 16 runs failed`, with 3,939 to 4,001: another fix had by then left a result alive in the upload's future. Without
that it is 3,868 again.

**Attempt to break it.** Four more runs, with the machine's load above 100, gave 3,827 to 3,872
bytes. The limit, and what is measured, are as they were.

**Cost.** One small allocation when a stream ends. The test takes about ten seconds longer.

**It grew again.** [Tying a request to its era](queued-write-crosses-an-era.md) and [the audit's
fence](commit-outlives-its-gateway.md) took the catalog's attempt to 464 bytes, which the allocator rounds up to 512, and the
test printed `it takes 4124, and is charged 4096` once more. Three parts that a parked upload seldom needs, or can share, are now
behind pointers. The attempt takes 384 bytes, and the build fails if it takes more. The test is unchanged, and six runs gave 3,959 to 4,018.
A second reader found no change of behaviour.

**More room.** That was only 80 bytes from the limit. A parked upload now keeps its metadata encoded, in one allocation in place of
four, and decodes it again at the commit. The unchanged test gives about 3,920. It costs a put with metadata one more encoding and
decoding.

**Attempt to break it.** Six kinds of metadata, among them none, empty values and 60 attributes, were each put with three sizes of body on a real
cluster. All came back the same, and every resend got its first result.

**And again.** Later fixes took it to 3,991 to 4,069. The catalog's attempt now keeps its intent encoded, which costs a put about
four decodings. The upload's future and its coder have each lost a size class, and the build fails if any of the three grows back. The
unchanged test gives about 3,790.

**Topic:** In the tests.
