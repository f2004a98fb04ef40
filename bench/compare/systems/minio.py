"""MinIO, from conda-forge's `minio-server`."""

import contextlib
import shutil
import ssl
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path

from ..processes import Daemons, free_port, run
from .common import Cluster, S3Access, Setup, find_program

TITLE = "MinIO"
NOTE = (
    "6 processes with a drive each, 4+2, TLS on every hop, synced. Every process is a gateway, and"
    " as many of them as Keelhaul has gateways are given the clients."
)

NODES = 6
# The last lets it keep its drives on the root disk.
SETTINGS = "STORAGE_CLASS_STANDARD=EC:2 UPDATE=off CALLHOME_ENABLE=off BROWSER=off CI_CD=1"


def is_installed() -> bool:
    return find_program("minio") is not None and (not in_container() or bool(find_program("bwrap")))


def in_container() -> bool:
    return any(Path(it).exists() for it in ["/.dockerenv", "/run/.containerenv"])


def command(folder: Path) -> list[object]:
    """In a container, MinIO takes no peers on loopback. So there it gets a root of its own."""
    minio = find_program("minio")
    if not in_container():
        return [minio]
    shown = ["/usr", "/lib", "/lib64", "/etc", "/proc", "/sys", minio]
    mounts = [word for path in shown for word in ("--ro-bind-try", path, path)]
    return [find_program("bwrap"), *mounts, "--dev", "/dev", "--bind", folder, folder, minio]


@contextlib.contextmanager
def start(setup: Setup) -> Iterator[Cluster]:
    access, folder = S3Access(setup.folder), setup.folder
    (folder / "CAs").mkdir()
    for name in ["public.crt", "CAs/peers.crt"]:
        shutil.copy(access.certificate, folder / name)
    shutil.copy(access.key, folder / "private.key")
    keys = [f"ROOT_USER={access.access_key}", f"ROOT_PASSWORD={access.secret_key}"]
    server = ["env", f"HOME={folder}", *(f"MINIO_{it}" for it in SETTINGS.split() + keys)]
    server = [*server, *map(str, command(folder)), "server", f"--certs-dir={folder}"]
    ports = [free_port() for _ in range(NODES)]
    drives = [f"https://127.0.0.1:{port}{folder}/drive-{port}" for port in ports]
    with Daemons(folder, setup.cores) as daemons:
        for port in ports:
            daemons.start(f"minio-{port}", *server, f"--address=127.0.0.1:{port}", *drives)
        daemons.wait_until("MinIO", lambda: all(is_healthy(access, port) for port in ports))
        # It is healthy once it has a quorum, which is before it has every drive.
        time.sleep(2)
        pids = daemons.pids()
        if in_container():
            pids = [int(run("ps", "-o", "pid=", "--ppid", pid)) for pid in pids]
        version = "MinIO " + run(find_program("minio"), "--version").split()[2]
        yield access.cluster(version, {"gateway": pids}, ports[: setup.gateways])


def is_healthy(access: S3Access, port: int) -> bool:
    trust = ssl.create_default_context(cafile=access.certificate)
    handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=trust)
    url = f"https://127.0.0.1:{port}/minio/health/cluster"
    try:
        urllib.request.build_opener(*handlers).open(url, timeout=5).close()
    except OSError:
        return False
    return True
