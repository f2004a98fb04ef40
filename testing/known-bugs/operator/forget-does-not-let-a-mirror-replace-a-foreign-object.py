"""A name that someone else has written still fails after `--forget`, if an overlapping mirror has a place.

A regression of 7bab25b5. guide/mirror: it "fails until you delete it there or run --forget", and the error says the same.
Right: the run after --forget succeeds. With --control, no mirror of a folder has ever run.
"""

from scene import *

enter()


def scenario(work):
    farm = Cluster(work, "--gateways=1", "--storage=3")
    must("mb", "kh://east", "--feed")
    must("mb", "kh://west")
    mirror = lambda folder, *more: kh(
        "mirror",
        f"kh://east{folder}",
        f"kh://west{folder}",
        "--connections=2",
        "--dest-config",
        farm.config,
        *more,
    )
    farm.put("kh://east/trial/clip", "frames")
    farm.put("kh://east/film", "frames")
    need(CONTROL or mirror("/trial/", "--once").returncode == 0, "the trial failed")
    need(mirror("", "--once").returncode == 0, "the first run failed")
    farm.put("kh://west/film", "someone else's")
    need(mirror("", "--forget").returncode == 0, "--forget failed")
    done = mirror("", "--once")
    if done.returncode:
        return f"just after --forget: {done.stderr.splitlines()[-1]}"


main(scenario)
