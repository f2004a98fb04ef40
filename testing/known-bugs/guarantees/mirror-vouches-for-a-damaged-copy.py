"""`mirror --once` ends well though the destination has lost one object, and has other bytes for another.

Promises 187, 189, 190 and 295. Between two runs, someone deletes and overwrites at the destination. This is the runbook's backup.

Right: the second run mends both, or fails. In the control `--forget` comes before it.
"""

from scene import *


def scenario(work):
    east, west = Cluster(work, name="east"), Cluster(work, name="west")
    for site in (east, west):
        site.must("bucket", "set", "kh://media", "--feed")
    command = (
        "mirror",
        "kh://media",
        "kh://media",
        "--delete",
        "--connections=2",
        "--dest-config",
        west.config,
    )
    urls = ["kh://media/film", "kh://media/poster"]
    for url in urls:
        east.put(url, "true")
    east.must(*command, "--once")
    west.kh("rm", urls[0])
    west.kh("cp", "-", urls[1], input="foreign")
    CONTROL and east.must(*command, "--forget")
    code, now = east.kh(*command, "--once").returncode, [west.text(it) for it in urls]
    return code == 0 and now != [
        "true"
    ] * 2, f"mirror --once exits with {code}, and the destination has {now}"


main(scenario)
