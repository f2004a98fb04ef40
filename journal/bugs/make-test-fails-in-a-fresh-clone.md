# `make test` can fail in a fresh clone

**Found by** building a new checkout.

**How it showed.** `sdk/python/install: cd: can't cd to target`.

**Cause.** Three builds start side by side, and that script expected one of the others to have made `target`.

**Fix.** It no longer needs the folder to exist. `testing/interop/install` had the same line.

**Test.** None of its own. Every run of CI begins with no `target`.

**Topic:** In the tests.
