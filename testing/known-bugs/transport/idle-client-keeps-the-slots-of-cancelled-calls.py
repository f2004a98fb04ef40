"""Promise 74: cancelled streams return all their slots. Also 7 and 77.

A tenant is limited to 200 streams. One client begins 512 gets that wait for their names, so some wait
for a slot. It cancels them all, and stays connected with no stream. Ten seconds later another client
opens 100 downloads. Right: all open, since the tenant has no other stream.
With --control the first client begins only 150, so none of its calls is cancelled while it waits for a slot.
With --full-gateway there is no limit: ten clients do the same to a gateway of 32 MiB.
"""

# Takes about 50 s.

from scene import *


def scenario():
    is_full = "--full-gateway" in sys.argv
    cluster = Cluster(f"--gateway-memory={'32MiB' if is_full else '1GiB'}")
    token = must("token", cluster.dir, "--tenant=farm", "--subject=a", "--grant=all:*")
    config = cluster.variant("farm", token=token.decode().strip())
    must("mb", "kh://b", "--config", config)
    if not is_full:
        must("admin", "limit", "farm", "--streams=200")
    second = Load(cluster, config)
    need(second.tell("fill 1").finish(60).get("fill ok"), "no objects")
    clients = 10 if is_full else 1
    first = Load(cluster, config, clients).tell(f"wait {clients * (150 if CONTROL else 512)}")
    time.sleep(3)
    need(not first.tell("go").finish(20)["wait running"], "the calls were not cancelled")
    time.sleep(10)
    note(
        "open streams:",
        sum(n for key, n in cluster.metrics().items() if key.startswith("streams")),
        cluster.memory(),
    )
    second.tell("rest-get 100 1")
    until(lambda: second.count("rest-get resting") + second.count("rest-get failed") == 100, 60)
    report = second.report()
    opened, errors = (
        report.get("rest-get resting", 0),
        {key: n for key, n in report.items() if "error" in key},
    )
    return opened < 100, f"{opened} of 100 downloads opened, beside an idle client {errors}"


main(scenario)
