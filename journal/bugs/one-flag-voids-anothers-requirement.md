# `rm --dry-run` deleted, and `cp --part --live` replaced the whole object

**Found by** an independent test of versions.

**How it showed.** With `--version`, `--if-version` or a key, `rm --dry-run` removed the object for good. `--part 2 --live` saved that part as the object.

**Cause.** clap drops a flag's `requires` when another flag conflicts with what is required. The code then never read the first flag.

**Fix.** Such pairs conflict. A unit test tries every pair of flags of every command for this mistake. It found seven more, all in `presign`. One
of those, `--part --prefix`, gave a URL for a whole prefix. Pairs missed `--upload --part --live`, so it now tries every three.

**Test.** `no_flag_frees_another_of_what_it_requires`. `testing/system/client/flags.rs` also runs `cp`, `mv`, `rm`, `sync` and `set` with every pair of the
flags in their help, with values that must stop the write or show in it. Its first form gave every flag a stopping value, and so missed
`--dry-run --version`: the other flag must be tried with a value that lets the work go on.

**Topic:** In the clients and commands.
