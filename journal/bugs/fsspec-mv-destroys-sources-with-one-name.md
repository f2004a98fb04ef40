# fsspec's `mv` copied several sources onto one name, and deleted them all

**How it showed.** `fs.mv(["hd", "sd"], "done/", recursive=True)` left one of two files named `1.ts`.

**Cause.** Given a list, fsspec flattens every tree into the destination. Nothing checked that the
destinations differ.

**Fix.** `mv` raises `ValueError` before it copies anything if two sources have one destination. A
source that is at its destination already counts too.

**Test.** `test_a_move_refuses_two_sources_with_one_destination` printed `DID NOT RAISE ValueError`. The
script exits with 0.

**Attempt to break it.** Moves were tried with two spellings of one destination, two patterns, a
swap, a chain, a folder into its sibling and a folder into itself. Each was refused before any copy,
or kept every object's bytes. The script is right on the release program.

**Cost.** None.

**Topic:** In the clients and commands.
