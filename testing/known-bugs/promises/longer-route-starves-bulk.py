"""When a gateway's round trip goes from 0.7 ms to 10 ms, the pacer holds downloads to a few MB/s on an empty link.

Right: they go about as fast as on a path that was always so long, which is what --control has.
"""
# Takes about 45 s.

import collections
import contextlib
import fcntl
import json
import os
import select
import struct
import subprocess
import threading
import time

from scene import CONTROL, heal, main, need, nodes, set_up, shell, start

TUNSETIFF, TUN_WITHOUT_HEADER = 0x400454CA, 0x1001
SHORT_S, LONG_S = 0.0003, 0.005
# It asks for 50 MB/s.
WORKLOAD = """name = "films"
seed = 1
warmup = "1s"
duration = "30s"
clients = 2
connections_per_client = 4
keys = [{ name = "films", count = 2, popularity = "uniform", prefill = true, size = { fixed = "16MiB" } }]
class = [{ name = "get", keys = "films", op = "get", streams = 4, pace = "1560KB/s" }]
"""


class Tunnel:
    """Takes the place of a node's link, and delays its packets."""

    delay = LONG_S if CONTROL else SHORT_S

    def __init__(self, node):
        ends = [os.open("/dev/net/tun", os.O_RDWR) for _ in range(2)]
        for end, name in zip(ends, (b"near", b"far")):
            fcntl.ioctl(end, TUNSETIFF, struct.pack("16sH22x", name, TUN_WITHOUT_HEADER))
        up = "txqueuelen 20000 mtu 60000 up"
        near = (
            f"link set far netns {node.net}\nlink set near {up}\nroute replace {node.ip} dev near"
        )
        far = f"link set eth0 down\nlink set far {up}\nroute add default dev far src {node.ip}"
        shell("ip", "-batch", "-", input=near)
        shell("nsenter", f"--net={node.net}", "ip", "-batch", "-", input=far)
        for way in ends, ends[::-1]:
            threading.Thread(target=self.carry, args=way, daemon=True).start()

    def carry(self, source, to):
        os.nice(-15)
        flying = collections.deque()
        with contextlib.suppress(OSError):
            while True:
                wait = max(0, flying[0][0] - time.monotonic()) if flying else None
                if select.select([source], [], [], wait)[0]:
                    flying.append((time.monotonic() + self.delay, os.read(source, 1 << 16)))
                while flying and flying[0][0] <= time.monotonic():
                    os.write(to, flying.popleft()[1])


async def scene(farm):
    set_up(farm, "gateway", node={"threads": 2, "memory": "1GiB"}, cache="0B")
    start(farm, nodes())
    (gateway := farm.nodes["gateway-0"]).kill()
    # Large packets let Python carry the load.
    for node in farm.all("storage"):
        shell("ip", "link", "set", f"v{node.net.stem}", "mtu", 60000)
        shell("nsenter", f"--net={node.net}", "ip", "link", "set", "eth0", "mtu", 60000)
    tunnel = Tunnel(gateway)
    gateway.start()
    heal(farm)
    (load := farm.root / "load.toml").write_text(WORKLOAD)
    command = farm.command("bench", load, f"--json={farm.root}/load.json")
    bench = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    need(any("warming up" in line for line in bench.stdout), "the load does not begin")
    time.sleep(6)
    tunnel.delay = LONG_S
    bench.communicate(timeout=120)
    seconds = json.loads((farm.root / "load.json").read_text())["classes"]["get"]["seconds"]
    print("MB in each second:", *(round(it["bytes"] / 1e6) for it in seconds))
    if (rate := sum(it["bytes"] for it in seconds[15:30]) / 15e6) < 25:
        return f"the longer route carries {rate:.1f} MB/s of the 50 that are asked for"


main(scene)
