"""With one clock, `undo -r` is refused for "two servers' clocks" if some write had waited for a shard at that time.

A regression of 169d1b83. Right: the undo puts `film` back. With --control, the shard is not paused.
"""

from datetime import UTC, datetime

from scene import *

enter()


def scenario(work):
    farm = Cluster(work, "--gateways=1", "--storage=3")
    must("mb", "kh://masters")
    must("bucket", "set", "kh://masters", "--keep-old=30d")
    farm.put("kh://masters/film", "good")
    (work / "log").write_text("line")
    members = [] if CONTROL else [f"catalog-0-{n}" for n in range(3)]
    farm.signal(signal.SIGSTOP, *members)
    put = spawn("cp", work / "log", "kh://masters/log")
    time.sleep(1.5)
    then = datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
    time.sleep(1.5)
    farm.signal(signal.SIGCONT, *members)
    need(put.wait() == 0, "the put failed")
    farm.put("kh://masters/film", "bad")
    done = kh("undo", "-r", "kh://masters", "--since", then)
    if must("cat", "kh://masters/film") != "good":
        return f"exit {done.returncode}: {done.stderr}"


main(scenario)
