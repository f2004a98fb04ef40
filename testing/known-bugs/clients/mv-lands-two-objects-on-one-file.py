"""`mv` of two objects into a folder in which one name is a link to the other keeps only one of them."""

import scene


def scenario(cluster):
    out = cluster.work / "out"
    out.mkdir()
    (out / "take-1.ts").write_text("old")
    (out / "latest.ts").symlink_to("take-1.ts")
    bodies = {"take-1.ts": "first take", "latest.ts": "second take"}
    for name, body in bodies.items():
        scene.must("cp", "-", f"kh://b/in/{name}", input=body)
    done = scene.kh("mv", *(f"kh://b/in/{name}" for name in bodies), out)
    kept = {it.read_text() for it in out.iterdir()} | {
        scene.must("cat", f"kh://b/{it}") for it in cluster.names()
    }
    print(
        f"exit {done.returncode}; the bucket has {cluster.names()}; the bytes that exist anywhere: {kept}"
    )
    if lost := set(bodies.values()) - kept:
        return f"mv exited with {done.returncode}, and {lost} is in neither place"


scene.main(scenario)
