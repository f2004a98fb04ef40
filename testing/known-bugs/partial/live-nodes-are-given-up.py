"""Storage nodes that serve every gateway are given up, if the leading keeper cannot reach them when they
are removed. `apply` succeeds at once, and nothing has moved."""

from scene import *


def scene(farm, is_control):
    farm.up("--gateways=2", "--storage=3")
    need(farm.write("a", 60, 5000), "the objects cannot be written")
    old = farm.names("storage")
    # The first keeper makes the reports. The other one is to lead.
    farm.kill("keeper-0")
    until(lambda: any(it.get("leads") for it in farm.report()["nodes"]), 30)
    farm.start("keeper-0")
    farm.healthy()
    need(farm.leading_keeper() == "keeper-1", "keeper-1 does not lead")

    def replace_storage(topology):
        for n, node in enumerate(it for it in topology["nodes"] if it["name"] in old):
            node |= {"name": f"storage-{3 + n}", "port": 7000 + 2 * n}

    if not is_control:
        farm.cut(["keeper-1"], old)
    time.sleep(6)
    need(not farm.unreadable(), "the objects cannot be read before the change")
    report = farm.show("before the change")
    note(
        f"up, by that report: {[it['name'] for it in report['nodes'] if it['name'] in old and it['up']]}"
    )

    pids = list(map(farm.pid, old))
    try:
        farm.edit_topology(replace_storage)
        done = run("generate", farm.dir / "topology.toml", farm.dir)
        need(done.returncode == 0, f"generate: {said(done)}")
        farm.start(*farm.names("storage"))
        applied = farm.client("admin", "apply", farm.dir, within=120)
        note(f"apply: {said(applied)}")
        need(all(map(is_running, pids)), "an old node has stopped")
        farm.heal()
        time.sleep(8)
        farm.show("with the link mended, and the old nodes still running")
        failed = farm.unreadable(timeout="5s")
    finally:
        for pid in filter(is_running, pids):
            os.kill(pid, signal.SIGKILL)
    return bool(failed), (
        f"apply exited with {applied.returncode}, and {len(failed)} of 60 saved objects cannot be read"
    )


main(scene)
