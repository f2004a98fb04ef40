"""Promises 77 and 141. docs/guide/limits.md: beyond 512 operations, "further ones wait their turn".

One Go client, with the default settings, begins 600 slow uploads. Each moves all the time, and takes
about a minute. Right: the 88 that have no slot wait for one, and all are saved. --control has 500.
"""

# Takes about 70 s.

from scene import *


def scenario():
    cluster, count = Cluster("--gateway-memory=1GiB"), 500 if CONTROL else 600
    report = Load(cluster).tell(f"trickle {count} 300000 1500").finish(240)
    errors = {key: n for key, n in report.items() if "error" in key}
    return report.get(
        "trickle ok"
    ) != count, f"{report.get('trickle ok', 0)} of {count} uploads were saved {errors}"


main(scenario)
