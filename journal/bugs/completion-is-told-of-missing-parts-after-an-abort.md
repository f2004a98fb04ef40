# A completion that lost to an abort was told that parts were missing

**How it showed.** In seed 70321 of [the audit](../runs/audits.md#the-list-of-promises), a completion raced an abort, and failed with
`PartMismatch` where it should have had `UploadNotFound`. It had truly failed, and only the cause was wrong.

**Cause.** It saw that the upload was open, and then read its parts, which had been cleared meanwhile.

**Fix.** When the parts run out, it looks again whether the upload has ended, as a list of parts always did.

**Test.** `a_completion_that_loses_to_an_abort_is_not_told_that_parts_are_missing` printed `left: Ok(0)`. The audit met the race once in
about three million attempts, so it has no script.

**Attempt to break it.** Of 4,120 uploads with 2 or 140 parts, 3,451 had a completion race an abort or another completion, with the same key or another.
Each had one outcome, which a get bore out, and a loser that named no missing part was told `UploadNotFound`. A completion that named one was told
`PartMismatch` in all 669 with no rival, and the upload could still be completed. So few races need not have met the bug itself.

**Cost.** One more read for a completion that lacks a part.

**Topic:** In gateways and the S3 front.
