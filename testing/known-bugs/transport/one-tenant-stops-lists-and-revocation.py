"""A tenant's stalled streams and idle connections stop every list and every operator's call.

The tenant's token may only read one empty bucket. It sends blocks with its gets, against O-4,
but only on credit that the gateway grants. It answers every ping, and gives back all the credit that
it is asked for. Once it is set up, it sends nothing but PONGs. The gateway has a budget of 1 GiB.
"""

import sys
import time

sys.dont_write_bytecode = True
from scene import Cluster, Connection, Crowd, NoScene, main, note


def probe(farm, victim, when):
    """Returns the calls that failed."""
    calls = {
        "another tenant's small get": (victim, "cat", "kh://video/small"),
        "another tenant's list": (victim, "ls", "kh://video/"),
        "admin status": (None, "admin", "status"),
        "admin limit": (None, "admin", "limit", "nobody", "--streams=5"),
        "admin revoke": (None, "admin", "revoke", "--tenant=rude", f"--subject={when}"),
    }
    failed = []
    for name, (config, *arguments) in calls.items():
        started = time.monotonic()
        done = farm.cli(*arguments, "--timeout=10s", config=config, within=20)
        said = done.stderr.decode().strip()[-90:]
        note(f"  {name}: exit {done.returncode} after {time.monotonic() - started:.1f} s {said}")
        failed += [name] * bool(done.returncode)
    return failed


def scene(cleanup):
    farm = Cluster(cleanup, "--gateways=1", "--storage=3", "--gateway-memory=1GiB")
    address = farm.nodes["gateway-0"]["address"]
    victim = farm.config_for(farm.token("studio", "all:*"), "victim")
    farm.must("mb", "kh://video", config=victim)
    farm.must("cp", "-", "kh://video/small", config=victim, stdin=b"small")
    farm.must("mb", "kh://own", config=farm.config_for(farm.token("rude", "all:*"), "owner"))
    token, crowd = farm.token("rude", "read:own", subject="pinned"), Crowd(cleanup)
    note("control, before the tenant comes:")
    if probe(farm, victim, "control"):
        raise NoScene("a call fails with no tenant in the way")

    def connect():
        try:
            return crowd.add(Connection(address, token))
        except ConnectionError:
            return None

    # Gets that wait for a name. Nothing reads a get's body, but the gateway grants credit for one.
    pages = -1
    while (now := farm.budget()[0]) > pages + 0.3 and (connection := connect()):
        pages = now
        for _ in range(connection.want_slots(128)):
            connection.open("get", {1: "own", 2: "never", 6: 3_600_000})
            connection.want(connection.opened, 72)
        connection.serve_until(lambda: False, 0.2)
        for stream in range(1, connection.opened + 1):
            with connection.lock:
                for _ in range(connection.available(stream)):
                    connection.block(stream, 0, b"x")
    note(
        f"{len(crowd.connections)} connections; % in pages, % in overhead, waiters: {farm.budget()}"
    )
    # Slots that are granted and never used, and then idle connections.
    while (connection := connect()) and connection.want_slots(128, within=0.5) == 128:
        pass
    for _ in range(3):
        while connect():
            pass
        time.sleep(1.5)
    note(
        f"{len(crowd.connections)} connections; % in pages, % in overhead, waiters: {farm.budget()}"
    )

    note("with the tenant's streams stalled:")
    failed = probe(farm, victim, "pinned")
    note(f"the tenant still has {len(crowd.connections)} connections; the budget: {farm.budget()}")
    crowd.close()
    time.sleep(1)
    note("control, after the tenant has left:")
    probe(farm, victim, "control")
    return [f"{name} gets no answer" for name in failed]


main(scene)
