"""One follower's syncs take 800 ms, which is longer than `election_timeout`. The status is healthy, with no
warning. When one other member dies, the shard elects no leader that lasts."""

from scene import *


def scene(farm, is_control):
    library = farm.root / "disk.so"
    need(
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", HERE / "disk.c", "-o", library]).returncode
        == 0,
        "cc",
    )
    env = lambda name: (
        {"LD_PRELOAD": str(library), "DISK_FAULTS": str(farm.root / name)}
        if "catalog" in name
        else {}
    )
    farm.up("--gateways=1", "--storage=3", env=env)
    need(farm.write("a", 20, 100), "the objects cannot be written")
    leader, slow, _ = farm.members(0)
    if not is_control:
        (farm.root / slow).mkdir()
        (farm.root / slow / "slow").write_text("800")
    time.sleep(20)
    verdicts = [farm.report()["healthy"] for _ in range(8)]
    report = farm.show(f"after 20 s, {sum(verdicts)} of 8 reports are healthy, and the next")
    if not any(verdicts):
        return False, "the status is not healthy"
    farm.kill(leader)
    time.sleep(10)
    failed = farm.unreadable()
    farm.show("without the leader")
    return bool(failed), (
        f"{sum(verdicts)} of 8 reports healthy, with warnings {report['warnings']}; "
        f"10 s after one member died, {len(failed)} of 20 reads fail"
    )


main(scene)
