# A mapping from `fsspec.get_mapper` takes an outage for an absence

**Status:** open.

**How it showed.** With no gateway in reach, `clear()` raised nothing, and `del` raised `KeyError`.

**Cause.** fsspec's `FSMap` catches every exception of those two, and `fsspec.get_mapper` makes that
class whatever the file system is.

**Fix.** `fs.get_mapper` gives [a class that passes errors on](bug-fsspec-leaves-files-out.md). `clear`
has a bare `except`, which no error of ours can pass, so the rest needs a change in fsspec.

**Test.** `testing/known-bugs/clients/fsspec-mapping-takes-an-outage-for-an-absence.py`, which is
expected to fail.
