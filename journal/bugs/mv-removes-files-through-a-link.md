# `mv -r` followed a link among its sources

**How it showed.** `mv -r link kh://...` uploaded the files behind the link, and removed them.

**Cause.** The walk follows a link that is its root, whatever it does with others.

**Fix.** A source that is a link to a folder is reported and left, also when it is written with `/` or
`/.` at its end.

**Test.** `a_move_leaves_a_source_that_is_a_link_to_a_folder` printed ``assertion `left == right`
failed: link``. The script exits with 0.

**Attempt to break it.** The link was given as `link`, `link/`, `link//`, `link/./` and `./link/.`,
alone and beside a real folder. The files and the empty folder behind it always stayed. The script
is right on the release program.

**Cost.** None.

**Topic:** In the clients and commands.
