# A mirror took others' writes for its own copies

**Status:** fixed.

**How it showed.** An independent test of the mirror's marks made an undo at the destination, moved an object in from another
mirror's bucket, and ran a mirror of another source. The mirror replaced all three, and succeeded.

Another copied an object onto itself at the second site, to restart its expiry. The mirror back took that for no write.

**Cause.** A mark named neither the source nor the bucket, and undos and copies keep an object's tag.

**Fix.** The digest covers both ends. A copy is written on condition of its name's last version, so the mirror knows the version
that it will get, and the mark has that too. To have servers drop the mark was considered, but every client that copies a tag
would have had to do so as well. A recovery of a bucket that keeps no versions forgets all ids, so there the digest alone counts.

A test of that fix recovered a destination twice, and kept versions in between, so a place now remembers the origins that it has seen
(`a_copy_is_known_though_its_id_is_that_of_an_earlier_recovery`). A mirror that did not run between the two still needs `--forget`.

**Cost.** None: the mark still has 16 bytes, and the earlier form was never released.

**Test.** `what_others_make_of_copies_is_not_taken_for_a_copy`.

**Topic:** In the clients and commands.
