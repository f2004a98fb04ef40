"""What stalled HTTP clients cost an S3 front, and its other clients. Run `make build`, then
`python3 -m bench.compare.origin`."""

import argparse
import contextlib
import json
import os
import resource
import socket
import statistics
import subprocess
import tempfile
import time
import urllib.parse
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .processes import Failed, run
from .usage import cpu_seconds, socket_bytes, status_bytes

WORKLOAD = Path("bench/workloads/beside-stalls.toml")
MIB = 1 << 20
MASTER_BYTES = 128 * MIB
# A front takes up to 4 s to notice a stall, and its allocator 1 s more to give the pages back.
SETTLE_S = 8


class Front:
    def __init__(self, program: Path, folder: Path, process: subprocess.Popen):
        self.program, self.folder, self.pid = program, folder, process.pid
        said = json.loads(process.stdout.readline())
        self.endpoint = said["endpoint"]
        os.environ["AWS_ACCESS_KEY_ID"] = said["access_key"]
        os.environ["AWS_SECRET_ACCESS_KEY"] = said["secret_key"]

    def url(self, method: str) -> str:
        options = ["--prefix", "--method", method, "--endpoint", self.endpoint]
        return run(self.program, "presign", "kh://origin/", *options).strip()

    def memory(self) -> tuple[int, int]:
        return status_bytes(self.pid, "VmRSS"), socket_bytes([self.pid])[0]

    def small_get_p99_ms(self) -> float:
        report = self.folder / "report.json"
        run(self.program, "bench", WORKLOAD, "--s3", self.endpoint, "--json", report)
        [result] = json.loads(report.read_text())["classes"].values()
        if result["errors"] or result["unfinished"]:
            raise Failed("some small gets failed")
        return result["p99_ms"]

    @contextlib.contextmanager
    def stalled(self, gets: int, puts: int, moved: int) -> Iterator[None]:
        """Clients that stop after `moved` bytes of their bodies, all with the front's one key."""
        get, put = (urllib.parse.urlsplit(self.url(method)) for method in ("GET", "PUT"))

        def stall(number: int) -> socket.socket:
            client = socket.create_connection((get.hostname, get.port), timeout=60)
            if number < gets:
                client.sendall(f"GET {get.path}master HTTP/1.1\r\nHost: h\r\n\r\n".encode())
                with client.makefile("rb") as answer:
                    if not answer.read(moved + 12).startswith(b"HTTP/1.1 200"):
                        raise Failed("a get was refused")
            else:
                head = f"PUT {put.path}{number} HTTP/1.1\r\nContent-Length: {MASTER_BYTES}\r\n\r\n"
                client.sendall(head.encode() + bytes(moved))
            return client

        with contextlib.ExitStack() as clients, ThreadPoolExecutor(16) as threads:
            for client in threads.map(stall, range(gets + puts)):
                clients.enter_context(client)
            time.sleep(SETTLE_S)
            yield


@contextlib.contextmanager
def started(program: Path, folder: Path) -> Iterator[Front]:
    command = [program, "s3", "--listen=127.0.0.1:0", "--json"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            yield Front(program, folder, process)
        finally:
            process.kill()


def show_bulk(front: Front) -> None:
    """What the small buffers cost one client that does not stall."""
    master = front.folder / "master"
    transfers = {
        "get": [front.url("GET") + "master"],
        "put": ["--upload-file", master, front.url("PUT") + "copy"],
    }
    for name, words in transfers.items():
        cpu, times = cpu_seconds(front.pid), []
        for _ in range(5):
            start = time.monotonic()
            run("curl", "--silent", "--fail", "--noproxy", "*", "--output", os.devnull, *words)
            times.append(time.monotonic() - start)
        cost = (cpu_seconds(front.pid) - cpu) / (5 * MASTER_BYTES / 1e9)
        speed = MASTER_BYTES / 1e6 / statistics.median(times)
        print(f"one bulk {name}: {speed:.0f} MB/s, {cost:.2f} s of the front's CPU for each GB")


def show_round(front: Front, gets: int, puts: int, moved: int) -> None:
    alone, idle = front.small_get_p99_ms(), front.memory()
    with front.stalled(gets, puts, moved):
        resident, sockets = (
            (now - before) / (gets + puts) / 1024 for now, before in zip(front.memory(), idle)
        )
        beside = front.small_get_p99_ms()
    print(
        f"| {gets} | {puts} | {resident:.0f} | {sockets:.0f} | {resident + sockets:.0f} "
        f"| {alone:.2f} | {beside:.2f} | {beside / alone:.2f} | {os.getloadavg()[0]:.0f} |"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=Path("target/release/keelhaul"))
    parser.add_argument("--gets", type=int, default=2000)
    parser.add_argument("--puts", type=int, default=2000)
    parser.add_argument("--moved", type=int, default=MIB // 2, help="bytes before each stalls")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--scratch", default="/var/tmp")
    args = parser.parse_args()
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with tempfile.TemporaryDirectory(prefix="keelhaul-origin-", dir=args.scratch) as scratch:
        folder = Path(scratch)
        os.environ["KEELHAUL_CONFIG"] = str(folder / "cluster/client.toml")
        try:
            run(args.program, "cluster", "up", folder / "cluster", "--detach")
            (folder / "master").write_bytes(os.urandom(MASTER_BYTES))
            run(args.program, "mb", "kh://origin")
            run(args.program, "cp", folder / "master", "kh://origin/master")
            with started(args.program, folder) as front:
                show_bulk(front)
            print("| gets | puts | KiB each: resident | sockets | in all ", end="")
            print("| p99 ms: alone | beside | ratio | load average |")
            for _ in range(args.rounds):
                with started(args.program, folder) as front:
                    show_round(front, args.gets, args.puts, args.moved)
        finally:
            run(args.program, "cluster", "down", folder / "cluster", "--force")


if __name__ == "__main__":
    main()
