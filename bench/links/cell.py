"""One client on one link: its copies up and down, beside plain TCP's. It prints a line of JSON.

It must have network, mount and process namespaces of its own. The cluster is on their loopback, and
the client is in one more network namespace, whose only way to 127.0.0.1 is the link.
"""

import filecmp
import json
import os
import random
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path
from typing import IO

HERE = Path(__file__).parent
NEAR = "10.77.0.2"
BUCKET = "links"
S3_TRANSFERS = 64
SECONDS_AT_FULL_RATE = 20
MOST_BYTES = 1_250_000_000

Words = list[str | Path]


@dataclass
class Cell:
    client: str
    mbit: int
    round_trip_ms: int
    loss: float
    congestion: str
    keelhaul: str
    python: str
    rclone: str
    # It has the programs `wire` and `mirror`, and the empty folder `work`.
    tools: str

    @property
    def work(self) -> Path:
        return Path(self.tools, "work")

    @property
    def near(self) -> Words:
        """Put before a command, this runs it at the client's end."""
        return ["nsenter", f"--net={self.work / 'near'}"]


def run(words: Words, text: str = "") -> None:
    subprocess.run(words, input=text, text=True, check=True, stdout=subprocess.DEVNULL, timeout=300)


def start(words: Words) -> tuple[subprocess.Popen[str], str]:
    """Starts a program, and waits for its first line."""
    process = subprocess.Popen(words, stdout=subprocess.PIPE, text=True)
    output: IO[str] | None = process.stdout
    assert output
    return process, output.readline()


def lay_link(cell: Cell) -> None:
    (cell.work / "near").touch()
    run(["unshare", f"--net={cell.work / 'near'}", "true"])
    numbers = cell.mbit, cell.round_trip_ms, cell.loss, max(50, cell.round_trip_ms)
    start(["nice", "-n-10", Path(cell.tools, "wire"), *map(str, numbers)])
    far = f"link set near netns {cell.work / 'near'}\nroute add {NEAR} dev far"
    near = f"addr del 127.0.0.1/8 dev lo\naddr add {NEAR} dev near\nroute add 127.0.0.1 dev near"
    ends: list[tuple[Words, str, str]] = [([], "far", far), (cell.near, "near", near)]
    for prefix, name, lines in ends:
        up = f"link set lo up\nlink set {name} txqueuelen 20000 up\n"
        run([*prefix, "sysctl", "-qw", f"net.ipv4.conf.{name}.route_localnet=1"])
        run([*prefix, "sysctl", "-qw", f"net.ipv4.tcp_congestion_control={cell.congestion}"])
        run([*prefix, "ip", "-batch", "-"], f"{up}{lines}\n")


def make_files(folder: Path, size: int) -> list[str]:
    """By bytes, 40% in eight large files, 30% in files of 1 MB, and 30% in small ones."""
    sizes = [size // 20] * 8 + [1_000_000] * (size * 3 // 10_000_000)
    sizes += [200_000, 20_000] * (size * 3 // 2_200_000)
    random.Random(0).shuffle(sizes)
    folder.mkdir()
    for number, length in enumerate(sizes):
        (folder / f"{number:05}").write_bytes(os.urandom(length))
    return sorted(it.name for it in folder.iterdir())


def time_plain(cell: Cell, way: str, size: int) -> float:
    count = S3_TRANSFERS if cell.client == "s3-far" else 4
    near, far = ("send", "receive") if way == "up" else ("receive", "send")
    plain: Words = [sys.executable, HERE / "plain.py"]
    listener, _ = start([*plain, far, "listen", str(count), str(size)])
    began = time.monotonic()
    run([*cell.near, *plain, near, "dial", str(count), str(size)])
    took = time.monotonic() - began
    listener.wait()
    return took


def start_front(cell: Cell) -> None:
    prefix, host = (cell.near, NEAR) if cell.client == "s3-near" else ([], "127.0.0.1")
    _, line = start([*prefix, cell.keelhaul, "s3", "--json", f"--listen={host}:9000"])
    front = json.loads(line)
    os.environ.pop("AWS_CA_BUNDLE", None)
    os.environ.update(
        RCLONE_CONFIG="",
        RCLONE_S3_PROVIDER="Other",
        RCLONE_S3_ENDPOINT=front["endpoint"],
        RCLONE_S3_ACCESS_KEY_ID=front["access_key"],
        RCLONE_S3_SECRET_ACCESS_KEY=front["secret_key"],
        NO_PROXY="*",
    )


def copy_command(cell: Cell, way: str, folder: Path) -> Words:
    def ends(remote: str) -> Words:
        return [f"{folder}/", remote] if way == "up" else [remote, f"{folder}/"]

    if cell.client == "cp":
        return [cell.keelhaul, "cp", "-r", *ends(f"kh://{BUCKET}/")]
    if cell.client == "go":
        return [Path(cell.tools, "mirror"), way, BUCKET, folder]
    if cell.client == "python":
        return [cell.python, HERE / "mirror.py", way, BUCKET, folder]
    # One request for each file, and no retry that could hide a failure.
    options = "--no-check-dest --s3-no-check-bucket --s3-no-head --use-server-modtime --retries=1"
    options += f" --low-level-retries=1 --ignore-checksum --transfers={S3_TRANSFERS} --quiet"
    return [cell.rclone, "copy", *options.split(), *ends(f":s3:{BUCKET}")]


def measure(cell: Cell) -> dict[str, object]:
    run(["mount", "-t", "tmpfs", "tmpfs", cell.work])
    lay_link(cell)
    farm, files, copies = (cell.work / it for it in ("farm", "files", "copies"))
    threads = [
        f"--set={role}.node.threads=2" for role in ("gateway", "storage", "catalog", "keeper")
    ]
    run([cell.keelhaul, "cluster", "up", farm, "--detach", "--gateways=3", "--storage=3", *threads])
    os.environ["KEELHAUL_CONFIG"] = str(farm / "client.toml")
    run([cell.keelhaul, "mb", f"kh://{BUCKET}"])
    if cell.client.startswith("s3"):
        start_front(cell)
    names = make_files(files, min(cell.mbit * 125_000 * SECONDS_AT_FULL_RATE, MOST_BYTES))
    size = sum(it.stat().st_size for it in files.iterdir())
    copies.mkdir()
    figures: dict[str, object] = {"files": len(names), "bytes": size}
    for way, folder in ("up", files), ("down", copies):
        plain, began = time_plain(cell, way, size), time.monotonic()
        run([*cell.near, *copy_command(cell, way, folder)], "\n".join(names))
        took = time.monotonic() - began
        figures[way] = {"mbit": size * 8e-6 / took, "plain_mbit": size * 8e-6 / plain}
    if filecmp.cmpfiles(files, copies, names, shallow=False)[0] != names:
        sys.exit("some files came back wrong")
    return figures


if __name__ == "__main__":
    print(json.dumps(measure(Cell(**json.loads(sys.argv[1])))))
