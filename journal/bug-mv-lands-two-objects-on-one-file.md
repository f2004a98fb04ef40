# `mv` of two objects kept only one, if one name in DEST was a link to the other

**How it showed.** Both downloads went to one file, both objects were removed, and the command exited
with 0.

**Cause.** The names were checked to differ before the link was resolved.

**Fix.** With several sources, a name in DEST that is a link is refused before anything is copied, as
`-r` has always done. Resolving the links first would not do: one may lead nowhere until another source
has been copied.

**Test.** `no_two_sources_land_on_one_file_through_a_link` printed `mv -j1 kh://farm/take
kh://farm/latest out: exit status: 0`. The script exits with 0.

**Attempt to break it.** Not yet made.

**Cost.** `cp` and `mv` write through a link only when they have one source.
