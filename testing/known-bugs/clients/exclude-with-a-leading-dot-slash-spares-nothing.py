"""`--exclude ./masters`, as a shell completes it and as `tar` takes it, is accepted and matches nothing.
So `rm -r` and `sync --delete` remove what was to be spared. Promise 421; a judgement, since .gitignore does the same.

Right: the master stays. Control: `/masters`.
"""

import scene


def scenario(cluster):
    (folder := cluster.work / "show").mkdir()
    (folder / "index").write_text("x")
    bugs = []
    for command in [["sync", folder, "--delete"], ["rm", "-r"]]:
        scene.must("cp", "-", "kh://b/show/masters/a.mov", input="x")
        scene.kh(*command, "kh://b/show", "--exclude", "/masters" if scene.CONTROL else "./masters")
        bugs += [f"{command[0]} removed the master"] * (not cluster.names("show/masters/"))
    return "; ".join(bugs)


scene.main(scenario)
