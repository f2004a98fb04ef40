# A hung live upload hid its saved replacement

**Found by** an independent test of live uploads.

**How it showed.** A writer was stopped, and its rerun was saved. A follow that began then got the stopped writer's bytes, and waited.

**Cause.** A gateway answers [a challenge](rival-hides-a-live-upload.md) for its client, so a hung client looked alive. O-163 had been rewritten in a way that allowed this.

**Fix.** A write of the name marks its uploads as stale, and only new bytes from the client clear that. A stale upload is passed over if the name has an object.
Not answering the challenge would not do: the minute's checkpoint would answer it, and a delete would hide a resting upload.

**Cost.** New followers wait 2 s while a stale upload rests. An upload that rests while its name is put is now hidden until its next flush.
The roster and the checkpoint each have one more flag, within catalog format 3.

**Test.** `o_163_a_writer_that_rests_does_not_hide_what_was_saved_since_its_last_bytes`, which failed without the fix.

**Topic:** In gateways and the S3 front.
