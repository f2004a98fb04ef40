"""Ceph's S3 gateway, from Debian's `radosgw`, `ceph-osd` and `ceph-mon`."""

import contextlib
import shutil
import uuid
from collections.abc import Iterator
from pathlib import Path

from ..processes import Daemons, free_port, is_listening, run
from .common import Cluster, S3Access, Setup

TITLE = "Ceph RGW"
NOTE = (
    "1 monitor, 3 BlueStore OSDs on sparse files, 3 copies, synced. TLS to clients only, and no"
    " authentication inside. Request limit raised, request timeout and logging off."
)

OSDS = 3

CONFIG = """
[global]
fsid = {fsid}
mon host = v2:127.0.0.1:{port}
public addr = 127.0.0.1
cluster addr = 127.0.0.1
run dir = {folder}
crash dir = {folder}
log file = /dev/null
mon cluster log file = /dev/null
auth cluster required = none
auth service required = none
auth client required = none
ms mon client mode = crc
osd pool default size = 3
osd pool default pg autoscale mode = off
osd pool default pg num = 8
osd crush chooseleaf type = 0
mon data avail crit = 1
debug ms = 0/0
debug rgw = 0/0
debug osd = 0/0
debug bluestore = 0/0

[mon]
mon data = {folder}/mon

[osd]
osd data = {folder}/osd-$id
bluestore block size = 100G
# A file would be taken for a spinning disk, and get a spinning disk's few threads.
bluestore debug enforce settings = ssd
osd op num shards = 8
osd op num threads per shard = 2

[client]
rgw data = {folder}
rgw max concurrent requests = 32768
rgw enable ops log = false
rgw enable usage log = false
"""


def is_installed() -> bool:
    return all(map(shutil.which, ["radosgw", "ceph-osd", "ceph-mon"]))


@contextlib.contextmanager
def start(setup: Setup) -> Iterator[Cluster]:
    access = S3Access(setup.folder)
    with Daemons(setup.folder, setup.cores) as daemons:
        config = setup.folder / "ceph.conf"
        monitor = start_monitor(daemons, config)
        osds = [start_osd(daemons, config, number) for number in range(OSDS)]
        for pool, groups in [("data", 128), ("index", 32)]:
            run(
                "ceph", "-c", config, "osd", "pool", "create", f"default.rgw.buckets.{pool}", groups
            )
        keys = [f"--access-key={access.access_key}", f"--secret-key={access.secret_key}"]
        run("radosgw-admin", "-c", config, "user", "create", "--uid=b", "--display-name=b", *keys)

        ports = [free_port() for _ in range(setup.gateways)]
        gateways = [start_gateway(daemons, config, access, port) for port in ports]
        daemons.wait_until("the gateways", lambda: all(map(is_listening, ports)))
        version = " ".join(run("radosgw", "--version").split()[:3])
        servers = {"gateway": gateways, "osd": osds, "monitor": [monitor]}
        yield access.cluster(version, servers, ports)


def start_monitor(daemons: Daemons, config: Path) -> int:
    fsid, port, monmap = uuid.uuid4(), free_port(), daemons.folder / "monmap"
    config.write_text(CONFIG.format(fsid=fsid, port=port, folder=daemons.folder))
    run("monmaptool", "--create", "--fsid", fsid, "--addv", "a", f"[v2:127.0.0.1:{port}]", monmap)
    run("ceph-mon", "-c", config, "-i", "a", "--mkfs", "--monmap", monmap)
    pid = daemons.start("mon", "ceph-mon", "-c", config, "-i", "a", "-f")
    daemons.wait_until("the monitor", lambda: is_listening(port))
    return pid


def start_osd(daemons: Daemons, config: Path, number: int) -> int:
    identity = uuid.uuid4()
    (daemons.folder / f"osd-{number}").mkdir()
    run("ceph", "-c", config, "osd", "new", identity, number)
    run("ceph-osd", "-c", config, "-i", number, "--mkfs", "--osd-uuid", identity)
    return daemons.start(f"osd-{number}", "ceph-osd", "-c", config, "-i", number, "-f")


def start_gateway(daemons: Daemons, config: Path, access: S3Access, port: int) -> int:
    frontend = (
        f"beast ssl_endpoint=127.0.0.1:{port} ssl_certificate={access.certificate}"
        f" ssl_private_key={access.key} tcp_nodelay=1 request_timeout_ms=0"
    )
    command = ["radosgw", "-c", config, "-n", f"client.rgw{port}", "-f"]
    return daemons.start(f"rgw-{port}", *command, f"--rgw-frontends={frontend}")
