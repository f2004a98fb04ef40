# An fsspec mapping took a key for a pattern

It was found in trying to break [another fix](bug-fsspec-takes-a-name-for-a-pattern.md).

**How it showed.** `delitems(["a*"])` deleted that key and three others. `mapping["a?"]` gave a dict of other keys' values, and a key with
brackets could be written but not read.

**Cause.** fsspec's mapping passes its keys, and its root in `clear`, to `cat` and `rm`, which expand patterns.

**Fix.** Our mapping reads and removes such a key by the calls that expand nothing, and `clear` escapes its root.

**Test.** All three cases of `test_a_mappings_key_is_no_pattern` failed, the first with `assert {'bucket-1/m/...': b'its own'} == b'its own'`. The
calls that first showed it now give each key's own value, and remove no other.

**Attempt to break it.** None has been made yet.

**Cost.** `getitems` and `delitems` take such keys one at a time.
