# An undo destroyed the version that it replaced

With `--keep-old off`, old versions stay and new ones are not kept. An undo asked only whether the
bucket had ever kept versions, so it replaced such a new one for good, though the guide says that an
undo can be undone. The Rust and Go clients now refuse it until keeping is on again. Sparing only the
names at risk would have left a folder half put back. The test is made once, so turning keeping off
while an undo runs is not noticed.

The same review found that a version which became current again, and was then tagged, still answered
to the number in between, through its row among the kept ones. Reads gave its earlier tags, and a
removal failed with a message about copies. Lookups now pass over that row.

**Topic:** In the clients and commands.
