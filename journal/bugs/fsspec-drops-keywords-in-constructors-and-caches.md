# fsspec's constructors and caches dropped conditions and versions

**Found by** an independent test of the libraries.

**How it showed.** `fsspec.open(url, "wb", if_absent=True)` replaced an object. Behind a cache, `version=` read the current version, and `pipe` ignored `if_version`.

**Cause.** `fsspec.open` gives its keywords to the file system's constructor, whose base class drops them. So do most methods of the caches.

**Fix.** The constructors of the file system and of each layer refuse what they do not know, and so does every call that reads or writes bytes. A read with a version goes past a cache. A cache's `pipe` passes its keywords on.

**What was set aside.** Heeding a condition in the constructor would apply it to every later call on that instance.

**Cost.** Programs that passed another store's options get a `ValueError`.

**Test.** `test_every_method_heeds_or_refuses_a_keyword` walks fsspec's methods behind each layer, and also found `glob` and `lexists`. `test_a_storage_option_that_would_be_ignored_is_refused` has the constructors.

**Topic:** In the clients and commands.
