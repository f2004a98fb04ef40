"""cli.md, Patterns: a name is chosen if it matches no `--exclude`.

`--exclude '{*.log,*.tmp,}'`, as `printf '%s,'` makes it. Right: hd/1.ts is saved, or the pattern is refused.
The control has no last comma.
"""

import scene


def play(s):
    s.serve()
    for name in ("index.m3u8", "encode.log", "hd/1.ts"):
        s.write(f"show/{name}")
    pattern, seen = "{*.log,*.tmp}" if scene.CONTROL else "{*.log,*.tmp,}", {}
    for command in (["cp", "-r"], ["sync"]):
        done = s.run(
            *command, "show", f"kh://films/{command[0]}", "--exclude", pattern, check=False
        )
        seen[command[0]] = done.returncode, s.names(f"{command[0]}/")
    return any(code == 0 and "hd/1.ts" not in names for code, names in seen.values()), seen


scene.main(play)
