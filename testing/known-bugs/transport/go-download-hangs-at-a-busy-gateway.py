"""Promises 75, 82 and 461: a busy gateway slows streams down, and every admitted one has a way forward.

One Go client, with the default settings, runs 300 downloads in loops for 12 s. They want more than its
memory. The gateway shares its one core with two busy programs. Right: every download ends well.
With --control the client has 8 GiB of `memory`, which it does not use, and so never takes credit back.
"""

from scene import *


def scenario():
    cluster = Cluster("--gateway-memory=1GiB", "--set=gateway.node.threads=1")
    client = Load(cluster, cluster.variant("rich", memory="8GiB") if CONTROL else None)
    need(client.tell("fill 1").finish(60).get("fill ok"), "no objects")
    core = sorted(os.sched_getaffinity(0))[os.getpid() % len(os.sched_getaffinity(0))]
    for thread in Path(f"/proc/{cluster.nodes['gateway-0']['pid']}/task").iterdir():
        os.sched_setaffinity(int(thread.name), {core})
    for _ in range(2):
        busy = "import time\nend = time.monotonic() + 12\nwhile time.monotonic() < end: pass"
        os.sched_setaffinity(spawn(sys.executable, "-c", busy).pid, {core})
    client.tell("*big 40 1 0", "*mid 260 200 0")
    time.sleep(12)
    report = client.tell("stop").finish(120)
    note(report)
    errors = {key: n for key, n in report.items() if "error" in key}
    return (
        bool(errors),
        f"{sum(errors.values())} downloads failed, and {report.get('*mid ok', 0) + report.get('*big ok', 0)} succeeded {errors}",
    )


main(scenario)
