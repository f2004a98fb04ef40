"""The status is healthy while a shard's two followers cannot reach each other. Stopping the leader, as
that status permits, stops the shard."""

from scene import *


def scene(farm, is_control):
    farm.up("--gateways=2", "--storage=3")
    need(farm.write("a", 20, 5000), "the objects cannot be written")
    leader, one, other = farm.members(0)
    if not is_control:
        farm.cut([one], [other])
    time.sleep(30)
    need(farm.members(0)[0] == leader or is_control, "the leader has changed")
    note(f"{one} last logged: {farm.log(one).splitlines()[-1]}")
    report = farm.show("after 30 s")
    if not report["healthy"]:
        return False, "the status is not healthy"
    os.kill(farm.pid(leader), signal.SIGTERM)
    need(until(lambda: not is_running(farm.pid(leader)), 30), "the leader does not stop")
    time.sleep(10)
    failed = farm.unreadable(timeout="20s")
    farm.show("without the leader")
    return (
        bool(failed),
        f"healthy with warnings {report['warnings']}; 10 s after one member stopped, {len(failed)} of 20 reads fail",
    )


main(scene)
