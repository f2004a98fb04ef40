"""Stalled streams, and a few more connections, make a gateway end an upload that is under way.

`keelhaul cp` uploads 150 MiB from a pipe. After its first 8 MiB, other clients of the same tenant
take the gateway's slots with downloads to which they give no credit. That much is the control. In
the second run, a few idle connections arrive as well, as they do when a neighbouring gateway dies.
"""

import subprocess
import sys
import time

sys.dont_write_bytecode = True
from scene import KEELHAUL, MIB, Cluster, Connection, Crowd, NoScene, main, note


def scene(cleanup):
    farm = Cluster(cleanup, "--gateways=1", "--storage=3", "--gateway-memory=64MiB")
    address, token = farm.nodes["gateway-0"]["address"], farm.token("farm", "all:*")
    config = farm.config_for(token, "farm")
    farm.must("mb", "kh://video", config=config)
    farm.must("cp", "-", "kh://video/segment", config=config, stdin=bytes(MIB))

    def upload(newcomers):
        command = [KEELHAUL, "cp", "-", "kh://video/master", "--config", config, "--timeout=10s"]
        cp = subprocess.Popen(command, stdin=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0)
        cleanup.callback(cp.kill)
        cp.stdin.write(bytes(8 * MIB))
        time.sleep(3)
        crowd, count = Crowd(cleanup), 128
        while count == 128:
            connection = crowd.add(Connection(address, token))
            for _ in range(count := connection.want_slots(128, within=1)):
                connection.open("get", {1: "video", 2: "segment"})
        for _ in range(newcomers):
            crowd.add(Connection(address, token))
        time.sleep(3)
        note(f"{newcomers} more connections; % in pages, % in overhead, waiters: {farm.budget()}")
        started, sent = time.monotonic(), 8
        try:
            while sent < 150:
                cp.stdin.write(bytes(MIB))
                sent += 1
            cp.stdin.close()
        except BrokenPipeError:
            pass
        said = cp.stderr.read().decode().strip()[-200:]
        note(
            f"  cp: exit {cp.wait()} after {time.monotonic() - started:.0f} s and {sent} MiB: {said}"
        )
        note(f"  % in pages, % in overhead, waiters: {farm.budget()}")
        crowd.close()
        time.sleep(1)
        return cp.returncode == 0

    if not upload(0):
        raise NoScene("the control fails")
    return [] if upload(18) else ["an upload that had begun fails beside stalled streams"]


main(scene)
