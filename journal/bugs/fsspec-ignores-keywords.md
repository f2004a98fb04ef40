# fsspec ignored conditions, keys, versions and modes

**How it showed.** It was found by [listing what we inherit](../inherited-behaviour.md).
`mv(if_absent=True)`, `cp(mode="create")` and `pipe_file(mode="append")` replaced an object. `rm`
ignored `if_version` and `idempotency_key`. `get_file` and `cp` ignored `version`.
`touch(truncate=False)` emptied a put that raced it.

**Cause.** fsspec passes any keyword along, and our methods dropped those that they had no use for. Its
`touch` looks and then writes.

**Fix.** Each method passes its keywords through `_heed`, which raises `ValueError` for any of ours that
the method does not name. An unknown mode is refused. `touch` makes a conditional put.

**Test.** All twelve cases of `test_what_is_asked_for_is_honoured_or_refused` printed `DID NOT RAISE`.
`test_a_key_and_a_version_are_honoured` and `test_touch_does_not_empty_what_is_written_meanwhile` failed
too.

**Attempt to break it.** The search that found it was run again. Each condition, key, version and
mode was honoured or refused, and `touch` emptied none of 200 puts that raced it.

**Cost.** None.

**Topic:** In the clients and commands.
