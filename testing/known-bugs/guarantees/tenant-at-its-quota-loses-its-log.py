"""While a tenant is at its quota, a delete shows neither as a record nor as a gap. A clean restart loses it.

Promises 98, 182 and 307. Nobody floods. The search comes 20 s after the delete. The gateway then gets SIGTERM,
as in an upgrade, and the quota is lifted.

Right: the delete is in the log at the end. In the control the quota is not reached.
"""

from scene import *


def scenario(work):
    farm, url = Cluster(work), "kh://media/master"
    farm.must("mb", "kh://audit")
    farm.must("bucket", "set", "kh://media", "--log-to=kh://audit")
    farm.must("admin", "quota", "default", "--space=" + ("1TiB" if CONTROL else "1MiB"))
    farm.put(url, "frames")
    farm.put("kh://media/filler", "x" * MIB)
    time.sleep(4)
    farm.must("rm", url)
    time.sleep(20)
    log = lambda: [it["operation"] for it in farm.lines("log", url)]
    first = log()
    farm.signal(signal.SIGTERM, "gateway")
    need(until(lambda: not farm.nodes("gateway")[0]["pid"], 60), "the gateway does not stop")
    farm.restart("gateway-0")
    farm.must("admin", "quota", "default")
    time.sleep(8)
    return (
        "delete" not in log(),
        f"20 s after the delete the name's log has {first}, and after a clean restart {log()}",
    )


main(scenario)
