"""`mv -r *` follows a link that is one of its sources, and removes the files outside the folder."""

import scene


def scenario(cluster):
    inbox, outside = cluster.work / "inbox", cluster.work / "library"
    inbox.mkdir(), outside.mkdir()
    (outside / "master.mov").write_text("frames")
    (inbox / "link").symlink_to(outside)
    done = scene.kh("mv", "-r", inbox, "kh://b/control/")
    print(
        f"mv -r inbox: exit {done.returncode}; library holds {[it.name for it in outside.iterdir()]}"
    )
    scene.need((outside / "master.mov").exists(), "the control failed")
    (inbox / "a.ts").write_text("a")
    done = scene.kh("mv", "-r", "a.ts", "link", "kh://b/in/", cwd=inbox)
    print(
        f"mv -r a.ts link: exit {done.returncode}, {done.stderr.splitlines()[:1]}; library holds {[it.name for it in outside.iterdir()]}"
    )
    if not (outside / "master.mov").exists():
        return "mv reported the link as left alone, and removed the file behind it"


scene.main(scenario)
