# One call of fsspec's `cat_ranges` gave bytes of two versions

**How it showed.** It was found by [listing what we inherit](../inherited-behaviour.md). With overwrites
going on, 35 calls of 200 mixed versions.

**Cause.** The base class makes an unrelated get for each range, [as `object_store`
does](get-ranges-mixes-two-versions.md).

**Fix.** The ranges of an object that is named more than once share one head, and read its version.

**Test.** `test_p4_e_all_the_ranges_of_one_call_are_of_one_version`, in Python, printed `[b'ol', b'ne']
== [b'ol', b'ol']`.

**Attempt to break it.** The search that found it was run again: 200 calls of 40 ranges, beside a
thread that kept replacing the object. None mixed versions, where 35 had.

**Cost.** One more round trip for such a call.

**Topic:** In the clients and commands.
