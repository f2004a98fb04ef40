# Five small mistakes of `cp`, `mv` and `sync`

**Found by** an independent test of the command.

**How it showed.** One of several sources landed in a folder of its own name. `mv -r` uploaded through a link that it was given. `--attribute` gave a copy a content type.
An empty folder in a file's way stopped every sync, and so did a folder's marker on its way to a bucket's top.

**Cause.** The name was added twice; only links to folders were tested; the type was guessed though the source's was kept; the inventory has no folders; the
marker's copy had an empty name.

**Fix.** Each at its cause.

**Test.** One for each, in `testing/system/client/places.rs`.

**Topic:** In the clients and commands.
