# A mapping from `fsspec.get_mapper` took an outage for an absence

**How it showed.** With no gateway in reach, `clear()` raised nothing, and `del` raised `KeyError`. So did
a mapping from `fs.get_mapper`, once it had been pickled.

**Cause.** fsspec's `FSMap` catches every exception of those two, up to 2026.9.0, the newest version.
`fsspec.get_mapper` and `pickle` make that class without asking the file system.

**Fix.** Our module gives `FSMap` a `__new__`, which chooses [our class](fsspec-leaves-files-out.md) if
the file system is ours, or is a cache or a `DirFileSystem` on top of ours. Any other gets a plain `FSMap`,
none of whose methods is changed. Our own `get_mapper` is gone.

**Test.** `test_nor_does_a_mapping_that_fsspec_makes_itself` failed for all three kinds of URL. The script
exits with 0.

**Attempt to break it.** With the catalog paused, eleven operations were tried on eight mappings:
plain, behind each cache, through `dir://`, pickled, copied and made by hand. None reported an
absence. Only `getitems` gave a short answer, when it had been told to omit what fails.

**Cost.** We set one attribute on a class of fsspec's, [until that was replaced](../python-close.md#no-patched-classes). An application's own subclass of `FSMap` is left as it is.

**Topic:** In the clients and commands.
