"""`sync --delete --include` deletes a folder's objects when the link to that folder leads nowhere.

SOURCE has a link to a folder on another disk. That disk is then unmounted, for which a rename
stands here. The control is the same command with no pattern, which fails and deletes nothing.
"""

import scene


def scenario(cluster):
    show, disk = cluster.work / "show", cluster.work / "disk2"
    show.mkdir(), (disk / "hd").mkdir(parents=True)
    (show / "intro.ts").write_text("intro")
    for number in range(3):
        (disk / "hd" / f"{number}.ts").write_text("frames")
    (show / "hd").symlink_to(disk / "hd")
    scene.must("sync", show, "kh://b/show", "--delete", "--include", "*.ts")
    saved = cluster.names()
    scene.need(len(saved) == 4, f"the first sync saved {saved}")

    disk.rename(cluster.work / "unmounted")
    done = scene.kh("sync", show, "kh://b/show", "--delete")
    print(f"with no pattern: exit {done.returncode}, and DEST has {cluster.names()}")
    scene.need(done.returncode == 1 and cluster.names() == saved, "the control failed")
    done = scene.kh("sync", show, "kh://b/show", "--delete", "--include", "*.ts")
    left = cluster.names()
    print(
        f"with --include '*.ts': exit {done.returncode}, stderr {done.stderr!r}, and DEST has {left}"
    )
    if left != saved:
        return f"sync deleted {len(saved) - len(left)} objects of a folder that it could not list, and exited with {done.returncode}"


scene.main(scenario)
