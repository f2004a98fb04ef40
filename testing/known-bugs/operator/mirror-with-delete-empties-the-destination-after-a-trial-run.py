"""The first run of a mirror with --delete empties the destination from an empty source, if it was tried without --delete before.

Promise 191: "It stops rather than destroy the only copy. A new mirror with --delete refuses an empty source."
The first site is a new, empty cluster, and the operator mixes the two ends up, cautiously leaving --delete out at first.

Right: it refuses. With --control there is no trial run.
"""

from scene import *

enter()


def scenario(work):
    shape = ("--gateways=1", "--storage=3")
    east, west = Cluster(work, *shape, name="east"), Cluster(work, *shape, name="west")
    for site in (east, west):
        must("mb", "kh://masters", "--feed", "--config", site.config)
    for number in range(5):
        west.put(f"kh://masters/film-{number}", "the only copy")
    mirror = (
        "mirror",
        "kh://masters",
        "kh://masters",
        "--once",
        "--config",
        east.config,
        "--dest-config",
        west.config,
    )
    if not CONTROL:
        say("the trial run exits with", kh(*mirror).returncode)
    done = kh(*mirror, "--delete")
    if len(left := west.names("kh://masters")) != 5:
        return f"the mirror exits with {done.returncode}, and leaves {len(left)} of 5 objects"


main(scenario)
