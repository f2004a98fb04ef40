"""A download over a file keeps its mode, and not its owner or group. After root's `sync`, a service's 0640 file is
root's, and the service cannot read it. Python's `get_file` is the same. No numbered promise: a judgement.

Right: the owner and group stay, as with cp(1). Control: the file is root's.
"""

import os

import scene


def scenario(cluster):
    (folder := cluster.work / "show").mkdir()
    (file := folder / "index").write_text("old")
    owner = 0 if scene.CONTROL else 33
    os.chown(file, owner, owner)
    file.chmod(0o640)
    scene.must("cp", "-", "kh://b/show/index", input="newer")
    scene.must("sync", "kh://b/show", folder)
    now = file.stat()
    return (now.st_uid, now.st_gid) != (
        owner,
        owner,
    ) and f"{owner}:{owner} became {now.st_uid}:{now.st_gid}"


scene.main(scenario)
