# `object_store`'s `BufReader` mixes two versions

**Status:** mended for a reader whose metadata came from its own store, by refusing some sound reads too. It was first written off as a limit, and a review of the limits reopened it.

**How it showed.** An object was replaced between two reads of one `BufReader`, which gave one old byte and
one new, with no error.

**Cause.** `BufReader` is given the object's description, but keeps only its name and size. It calls
`get_range(name, range)` for each buffer.

**Why every fix has a cost.** Take two programs. Each reads the first byte through a `BufReader`, and then replaces
the object. One reads the second byte through that reader, and the other with a `get_range` of its own. The
store gets the same calls from both. Promise 4 forbids giving the second program the old byte, and the first
must not get the new one. To fail both would be to refuse every range of an object that has been replaced. Nor
can the name carry the version, since `object_store`'s own suite requires the name that was asked for.
`BufReader` would have to send the ETag that it was given.

**A second reading** of `object_store` 0.14.3 looked for another sign. A `Path` is a bare string, which the reader
clones, and `get_range` is not a method that a store can replace. Promise 4 does allow an error, so a store could refuse
a range of a version that it has not described. But any `head` or list would have to lift that, and the first reader
would then mix versions as now. Never to lift it breaks P1.f. A patched `object_store` would not reach the programs that
use this crate. P4.e expects separate ranges to straddle an overwrite, and asks for a way to pin them, which is `if_match`.

**Two attempts** wrapped the store, and ran on a real node. The first pins each bare range to the version that `head` last
described. The reader then got an error in place of the new byte. But so did the program with its own `get_range`, and after one more `head` the
reader mixed two versions again. The second pins only if the call stack names `BufReader`'s source file. In the tests' optimised
build it never did, so the reader mixed them as now. Neither was kept.

**A third reading** weighed refusing a range that begins where one of another version had ended. A reader that seeks would pass that, and a sound reader of
a replaced table with the same layout would be refused. It was not built.

**Fix.** A store remembers the checksum of each object of which it has given a bare range, and refuses a bare range of other bytes under that name. Nothing lifts that, since any event that did
could fall between two buffers of one reader.

**Cost.** A long-lived store cannot read ranges of a rewritten file without `if_match` or `pinned`, and grows by up to 40 bytes for each name. `with_unrelated_ranges` gives the old behaviour.

**The old size.** A reader whose object was replaced before the store's first range still got the new version, cut to the old size. To end cleanly, or to read a footer, it must ask for a range that ends
at that size. So a store remembers each size that it has given for a name, and refuses a bare range that ends at a former one. That takes up to 20 bytes for each name that is listed.
To refuse every range of a resized object would have failed a plain head, put and read.

**What no store can mend.** Save `old`, keep its description anywhere, and replace it with `newer`. A reader made from that description calls `get_range(name, 0..3)` on a new store, and nothing else.
So does a program that wants the first three bytes of `newer`, as `object_store`'s own suite does. The store must give both `new`, or refuse every bare range that ends before its object does.
To share the sizes among a process's stores would not reach a description from another process or a table's log, and would end the way out that the refusal names, a new store. That was not built.

**Test.** `p4_e_a_buffered_reader_gives_one_version_or_fails` and `p4_e_a_buffered_reader_never_ends_a_new_version_at_the_old_size`. The rest has [an expected failure](../../testing/known-bugs/guarantees/buffered-reader-cuts-an-object-to-its-old-size.py).

**Topic:** In the clients and commands.
