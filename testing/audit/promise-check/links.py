"""Links that lose packets, and one that is also slow and long. And a download that outlasts `grace`."""

import asyncio
import base64
import collections
import contextlib
import fcntl
import json
import os
import random
import select
import signal
import struct
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from farm import CLIENTS, GRACE_S, shell
from faults import fault
from notes import leader_of
from overrides import apart
from probes import code_of, linked, new_prefix, place, run_job, save
from wire import new_key

FAR = "10.77.1.1"
TUNSETIFF, TUN_WITHOUT_HEADER = 0x400454CA, 0x1001
ONE_WAY_S, QUEUE_S, LOSS = 0.04, 0.2, 0.01


@fault(9, 85, 141)
def lossy_node(nemesis: Any) -> None:
    nemesis.farm.lose_packets([nemesis.pick()], nemesis.random.choice([1, 3]))
    nemesis.hold(12)
    nemesis.farm.mend()


@fault(9, mild=False)
def lossy_network(nemesis: Any) -> None:
    nemesis.farm.lose_packets(nemesis.farm.all(), nemesis.random.choice([1, 5, 10]))
    nemesis.hold(5)
    leader_of(nemesis).kill()
    nemesis.hold(7)
    nemesis.farm.mend()


def carry(source: int, to: int, bits_per_s: float, done: threading.Event) -> None:
    """One direction of the link, behind a queue that drops what it has no room for."""
    flying: collections.deque[tuple[float, bytes]] = collections.deque()
    free_at = 0.0
    while not done.is_set():
        wait = max(0, flying[0][0] - time.monotonic()) if flying else 0.1
        if select.select([source], [], [], wait)[0]:
            packet, now = os.read(source, 2000), time.monotonic()
            if free_at < now + QUEUE_S and random.random() >= LOSS:
                free_at = max(free_at, now) + len(packet) * 8 / bits_per_s
                flying.append((free_at + ONE_WAY_S, packet))
        while flying and flying[0][0] <= time.monotonic():
            with contextlib.suppress(OSError):
                os.write(to, flying.popleft()[1])


@contextlib.contextmanager
def far_away(farm: Any, bits_per_s: float) -> Iterator[list[str]]:
    """Gives the words that run a program behind the link."""
    (net := farm.root / "far.net").touch()
    shell("unshare", f"--net={net}", "true")
    ends, done = [os.open("/dev/net/tun", os.O_RDWR) for _ in range(2)], threading.Event()
    for end, name in zip(ends, (b"near", b"far")):
        fcntl.ioctl(end, TUNSETIFF, struct.pack("16sH22x", name, TUN_WITHOUT_HEADER))
    near = f"link set far netns {net}\naddr add {CLIENTS} peer {FAR} dev near\nlink set near up\n"
    far = f"addr add {FAR} peer {CLIENTS} dev far\nlink set far up\nroute add default dev far\n"
    shell("ip", "-batch", "-", input=near)
    shell(*(there := ["nsenter", f"--net={net}"]), "ip", "-batch", "-", input=far)
    with ThreadPoolExecutor(2) as pool:
        for source, to in (ends, ends[::-1]):
            pool.submit(carry, source, to, bits_per_s, done)
        try:
            yield there
        finally:
            done.set()
    for end in ends:
        os.close(end)
    shell("umount", net)


def copy_a_folder(nemesis: Any, there: list[str], what: str) -> None:
    farm, url = nemesis.farm, f"kh://settings/{new_prefix()}"
    sizes = [0, 5, 2000, 40_000, 300_000] * 8 + [3_000_000, 5_000_000]
    (ours := farm.root / os.urandom(8).hex()).mkdir()
    for number, size in enumerate(sizes):
        (ours / str(number)).write_bytes(os.urandom(size))
    for ends in ([f"{ours}/", url], [url, f"{ours}.back/"]):
        command, began = farm.command("cp", "-r", *ends, "--timeout=10s"), time.monotonic()
        done = subprocess.run([*there, *command], capture_output=True, check=False, timeout=200)
        nemesis.claim([141], not done.returncode, f"cp -r {what}: {done.stderr[-300:]!r}")
        print(f"  cp -r {what}: {sum(sizes) * 8e-6 / (time.monotonic() - began):.1f} Mbit/s")
    back = {
        it.name: it.read_bytes()
        for it in farm.root.glob(f"{ours.name}.back/**/[0-9]*")
        if it.is_file()
    }
    is_same = back == {it.name: it.read_bytes() for it in ours.iterdir()}
    nemesis.claim([6, 141], is_same, f"cp -r {what} has brought other files back")


def use_go(nemesis: Any, there: list[str], size: int) -> None:
    at, data = {"Bucket": "settings", "Name": new_prefix()[:-1]}, base64.b64encode(os.urandom(size))
    calls = [at | {"Op": "put", "Body": data.decode()}, at | {"Op": "get"}]
    lines = shell(
        *there,
        nemesis.scene["go"],
        input="".join(json.dumps(it) + "\n" for it in calls),
        env=os.environ | {"KEELHAUL_CONFIG": str(nemesis.scene["config"])},
    )
    put, get = map(json.loads, lines.splitlines())
    is_right = put["status"] == "ok" and get.get("body") == data.decode()
    nemesis.claim([6, 141], is_right, f"Go got {put.get('reason')} and {get.get('reason')}")


def use_s3(nemesis: Any, there: list[str], size: int) -> None:
    farm, url = nemesis.farm, f"kh://settings/{new_prefix()}a"
    (path := farm.root / os.urandom(8).hex()).write_bytes(os.urandom(size))
    presign = farm.command("presign", url, f"--endpoint=http://{farm.all('s3')[0].address}")
    put, get = (shell(*presign, f"--method={it}").strip() for it in ("PUT", "GET"))
    curl = [*there, "curl", "--silent", "--fail", "--noproxy", "*", "--max-time", "150"]
    subprocess.run([*curl, "--upload-file", path, put], capture_output=True, check=False)
    back = subprocess.run([*curl, get], capture_output=True, check=False).stdout
    nemesis.claim([105, 141], back == path.read_bytes(), "an S3 put and get have failed")


@apart(141)
def clients_behind_a_bad_link(nemesis: Any) -> None:
    """80 ms and 1% loss. First alone, then all at once, and then while a gateway is restarted."""
    farm, rate = nemesis.farm, nemesis.random.choice([5, 10, 20])
    shell(*farm.command("mb", "kh://settings"))
    with far_away(farm, rate * 1e6) as there, ThreadPoolExecutor(12) as pool:
        copy_a_folder(nemesis, there, f"at {rate} Mbit/s")
        calls = [pool.submit(it, nemesis, there, 1_000_000) for it in [use_go, use_s3] * 3]
        run_job(nemesis, "transfer_files", 141, *there)
        calls.append(pool.submit(copy_a_folder, nemesis, there, "beside restarts"))
        for gateway in farm.all("gateway")[:2]:
            time.sleep(4)
            gateway.signal(nemesis.random.choice([signal.SIGTERM, signal.SIGKILL]))
            gateway.reap()
            gateway.start()
        for call in calls:
            call.result()


@apart(70, 142)
async def paused_download_of_a_replaced_object(nemesis: Any) -> None:
    """It stays paused for four times `grace`, while the keepers and the leaders change."""
    farm, data = nemesis.farm, os.urandom(12 << 20)
    shell(*farm.command("mb", "kh://settings"))
    async with (
        linked(nemesis.scene, farm.all("gateway")[0]) as link,
        contextlib.AsyncExitStack() as stack,
    ):
        streams = {}
        for name in ("replaced", "deleted"):
            await save(link, name, data)
            stream = streams[name] = await stack.enter_async_context(
                link.open("get", place(name), 2)
            )
            await stream.until(lambda it=stream: it.blocks)
        await save(link, "replaced")
        await link.call("delete", place("deleted") | {3: new_key()})
        for shard in sorted({it.shard for it in farm.all("catalog")}) * 2:
            for node in (leader_of(nemesis, shard), nemesis.pick("keeper")):
                node.kill()
                node.start()
            await asyncio.sleep(GRACE_S * 2 * farm.members / len(farm.all("catalog")))

        async def finish(stream: Any) -> bytes:
            return b"".join([it async for it in stream.body(stream.head.get(5, 0))])

        for name, stream in streams.items():
            code = await code_of(rest := asyncio.create_task(finish(stream)), 30)
            is_whole = code == "OK" and rest.result() == data
            nemesis.claim([52, 70, 142], is_whole, f"the download of a {name} object got {code}")
