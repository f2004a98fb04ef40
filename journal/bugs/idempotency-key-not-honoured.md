# Several S3 writes ignored their `Idempotency-Key`

**How it showed.** A repeat undid later tags, made a private bucket public again, deleted a later
object, or made a copy that had first been refused. The repeat of a copy whose source had gone was
told that its key had been reused.

**Cause.** Those writes dropped the key, or answered from a read and left no receipt. A copy's
request also held metadata that the front had taken from the source, so it was another request once
the source had changed.

**Fix.** With a key, a change of tags and a copy always go to the cluster, and so do their refusals.
They send a digest of what the client asked for, which is compared in place of what the front has
worked out (O-71). A write that no receipt can settle [refuses the
key](condition-on-multipart-upload-ignored.md): a change of settings, a write with the ACL
`public-read`, a delete by size or time, and the copy of a part.

**Test.** In `testing/interop/test_repeats.py`:
`test_p3_a_a_change_of_tags_does_not_undo_a_later_one`, which without the fix gave `'queued' !=
'encoded'`; `test_p3_a_a_copy_is_not_judged_again_by_what_its_source_has_become`, which got 200 for
412; and `test_p3_a_write_that_could_not_honour_a_key_refuses_it`, `204 != 501`.
`test_p3_a_a_copy_onto_itself_is_replayed` sent two different requests with one key, which passed
only because a 412 left no receipt. Each now has its own key. The script that first showed it,
`idempotency-key-not-honoured.py`, now exits with 0.

**Attempt to break it.** 27 kinds of keyed write, begun with and without their objects, were each
repeated at another front: at once, after later writes, after deletes, with the bucket deleted, and
with it made again. None of the 270 repeats changed anything. The script is right on the release
program.

**Cost.** A new field, `Copy.purpose`. A change of tags with a key copies the object even if they
are the same. The copy of a part no longer takes a key.

**Topic:** In gateways and the S3 front.
