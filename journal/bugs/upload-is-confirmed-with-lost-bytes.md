# A resumed upload was confirmed though its bytes were known to be lost

**How it showed.** In an independent test of resumed uploads, a keyed `cp` to `serve` was killed, and one bit flipped in what it had stored. The status listed the loss. The same `cp`
then succeeded, and replaced a sound object with one that could not be read. A large file's lost part was reused in the same way.

**Cause.** A checkpoint or a part was taken for its bytes.

**Fix.** Before it builds on a checkpoint, the gateway asks the storage nodes for its chunks, and starts over if they deny one. While the audit knows of any loss, it also asks
before each commit, and for each part that it lists or joins. A lost part is listed with a checksum of 0, so the libraries send it again, and a completion that names it is refused.
We first left it out of the list. An independent test then completed whatever S3's `ListParts` gave, and saved an object with a hole.

To have the audit drop such records would cost gateways nothing. But a loss is taken back when a disk is, and the parts would then be gone for good.

**Cost.** One round of requests for each resume, and up to 2 s more if a node has just fallen silent. Gateways may now send `Find`.

**Tests.** `p1_a_a_resumed_upload_sends_again_what_its_checkpoint_has_lost` and `p1_a_a_part_that_is_lost_is_neither_joined_nor_left_out`.

**Topic:** In gateways and the S3 front.
