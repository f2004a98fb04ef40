"""cli.md, Patterns, and the help's "as in .gitignore".

Right: `rm -r` spares the name, or refuses the pattern. The control spells each pattern in another way.
"""

import scene

CASES = [  # The flag, its pattern, the control's, and the name that must stay.
    ("--include", "./**/", "**/", "master.mov"),
    ("--include", "/**/", "**/", "master.mov"),
    ("--exclude", "{./masters,./audio}", "./{masters,audio}", "masters/a.mov"),
    ("--exclude", "hd//masters", "hd/masters", "hd/masters/a.mov"),
]


def play(s):
    s.serve()
    lost = []
    for at, (flag, pattern, other, name) in enumerate(CASES):
        s.put(f"{at}/{name}")
        s.run(
            "rm", "-r", f"kh://films/{at}", flag, other if scene.CONTROL else pattern, check=False
        )
        if s.cat(f"{at}/{name}") is None:
            lost.append(f"{flag} '{pattern}' removed {name}")
    return lost, lost


scene.main(play)
