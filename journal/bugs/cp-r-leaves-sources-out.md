# `cp -r` left out an object, or a whole source, and succeeded

**Found by** an independent test of the command.

**How it showed.** With renditions under `film.mov/`, `cp -r film.mov B && rm -r film.mov` lost the master. With a pattern, a mistyped source exited with 0.

**Cause.** A name was taken for either an object or a folder, and a guard let patterns excuse a missing source.

**Fix.** The object is copied too, or fails by name where DEST cannot be both. Nor may `mv -r show/final show` put
`show/final/final` over it, which an independent test of the fix found. The guard is gone.

**Test.** `an_object_that_is_a_folder_too_is_copied_or_named`, and `a_missing_source_is_not_found_whatever_the_patterns`.

**Topic:** In the clients and commands.
