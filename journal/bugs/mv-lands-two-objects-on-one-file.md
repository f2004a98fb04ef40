# `mv` of two objects kept only one, if one name in DEST was a link to the other

**How it showed.** Both downloads went to one file, both objects were removed, and the command exited
with 0.

**Cause.** The names were checked to differ before the link was resolved.

**Fix.** With several sources, a name in DEST that is a link is refused before anything is copied, as
`-r` has always done. Resolving the links first would not do: one may lead nowhere until another source
has been copied.

**Test.** `no_two_sources_land_on_one_file_through_a_link` printed `mv -j1 kh://farm/take
kh://farm/latest out: exit status: 0`. The script exits with 0.

**Attempt to break it.** Two objects were moved into a folder where one name was a symbolic or a
hard link to the other, with and without `-r`, and with DEST spelt three ways. Symbolic links were
refused, hard links were replaced apart, and no bytes were lost. The script is right on the release
program.

**Cost.** `cp` and `mv` write through a link only when they have one source.

**Topic:** In the clients and commands.
