"""Promise 33: an error of a command, other than "unknown", means no effect.

A second `serve` of a folder is refused, since the folder is in use. Right: its `--set` is not kept, to take effect at
some later start. The control gives no `--set`.
"""

import scene


def play(s):
    s.serve()
    configs = lambda: {
        str(it.relative_to(s.folder)): it.read_text() for it in s.folder.glob("east/**/*.toml")
    }
    before = configs()
    done = s.run(
        "serve",
        "east",
        *([] if scene.CONTROL else ["--set", "keeper.grace=1s"]),
        check=False,
        timeout=20,
    )
    assert done.returncode != 0
    changed = [
        name for name, text in configs().items() if "grace" in text and text != before.get(name)
    ]
    return (
        changed,
        f"exit {done.returncode} ({done.stderr.strip()[-45:]}); the setting is now in {changed}",
    )


scene.main(play)
