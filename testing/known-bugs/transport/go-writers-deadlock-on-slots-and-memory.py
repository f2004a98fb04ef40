"""Promises 82, 75 and 77: a client's transfers beyond its slots wait their turn, within its `memory`.

One Go client with `memory = "8MiB"` begins 1,500 writers at once. Each writes 100 KB with no pause, and
closes. The cluster is idle. Right: all are saved within seconds. --control has 500, so each has a slot.
"""

from scene import *


def scenario():
    cluster, count = Cluster("--gateway-memory=1GiB"), 500 if CONTROL else 1500
    client = Load(cluster, cluster.variant("little", memory="8MiB")).tell(
        "go", f"rest-put {count} 50000 50000"
    )
    for _ in range(2):
        note(client.finish(10), cluster.metrics()["uploaded_bytes_total"], "bytes have arrived")
    report = client.finish(200)
    errors = {key: n for key, n in report.items() if "error" in key}
    return report.get(
        "rest-put ok"
    ) != count, f"{report.get('rest-put ok', 0)} of {count} uploads were saved {errors}"


main(scenario)
