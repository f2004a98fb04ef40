# fsspec left files out of a transfer, and hid the errors of a mapping

**How it showed.** It was found by [listing what we inherit](../inherited-behaviour.md). `cp`, `get` and
`put` of a list kept one of two files with the same base name. Lists of two lengths lost their tail. A
recursive `put` left out folders behind links. A mapping's `clear` hid an outage, and its `del` called
one a `KeyError`.

**Cause.** Those are the defaults of the base classes.

**Fix.** Such a transfer raises before it begins. `fs.get_mapper` gives a mapping that passes on every
error but an absence. `fsspec.get_mapper(url)` made fsspec's own class, which was
[mended later](fsspec-mapping-takes-an-outage-for-an-absence.md).

**Test.** `test_no_file_is_left_out_of_a_transfer_in_silence` printed `DID NOT RAISE ValueError`, and
`test_a_mapping_does_not_take_an_outage_for_an_absence` printed `DID NOT RAISE Unavailable`.

**Attempt to break it.** The search that found it was run again. Two sources with one name, lists of
two lengths and a link to a folder are refused, and a mapping from `fs.get_mapper` raises in an
outage. A local folder that cannot be read was not tried. A depth or a pattern
[got round the check](fsspec-put-with-a-depth-leaves-files-out.md), which was mended later.

**Cost.** A list of sources is expanded twice, and a recursive `put` walks its folder twice.

**Topic:** In the clients and commands.
