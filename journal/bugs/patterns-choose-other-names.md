# Some patterns chose other names than they said

**Found by** an independent test of the command.

**How it showed.** `rm -r --exclude 'master.mov{,.md5}'` removed the master, and `--include 'takes/**/'` removed a file in `takes`.

**Cause.** globset drops an empty alternative by default, and `takes/**/**` is `takes/**`. Three more exclusions spared nothing: `./masters`,
`{tmp/,logs/}`, and `caf?.mov` for `café.mov`, since globset matches bytes.

**Fix.** Each means what it says, or is refused if a part of it is empty, `.` or `..`. Braces are expanded first. globset's own option for empty
alternatives was tried, and an independent test of that fix showed `{*.log,}` excluding every folder. For characters, globset's regex is compiled as
Unicode. The `glob` crate matches characters, but has no braces or escapes.

**Test.** `patterns_match_as_in_gitignore`.

**Topic:** In the clients and commands.
