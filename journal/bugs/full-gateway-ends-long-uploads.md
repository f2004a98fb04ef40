# A full gateway ended uploads that were under way

**How it showed.** With the slots full and 18 more connections, an upload from a pipe failed as busy
after 44 MiB, and so did each attempt to resume it.

**Cause.** An upload was charged for each extent as its layout grew, and a refusal ended it.

**Fix.** This is one of six bugs in the gateway's budget, which were mended together by [four rules](../../docs/design/credit.md#why-nothing-deadlocks).
A band for growing layouts could itself be filled by stalled uploads, and waiting could deadlock. So
an upload pays for extents before they exist, and if it is refused, it folds its layout into manifests
to stay within what it has. Three extents, which its slot pays for, are enough for any size. A resumed
upload does the same with the layout that it finds.

**Test.** `p5_g_long_uploads_go_on_and_resume_on_a_full_gateway` printed `the upload failed: Closed {
code: 0x0101, ... there is no memory for this request }` without the fix.

**Attempt to break it.** An upload of 160 chunks was resumed twice on a full gateway of 32 MiB. It
read back right: whole, in ranges, as a copy, after collection, and with two storage nodes killed.
While the gateway was full, a read of that object was refused as busy and that of a small one was
not, since a manifest is charged for 64 extents. The script is right on the release program.

**Cost.** An object that is written wholly on a full gateway has more manifests, about one for each
chunk, and they are deeper: eleven levels for 8 GB in chunks of 32 MiB. A read of it needs more small
reads to find each chunk. The stored format is the same.

**Topic:** In gateways and the S3 front.
