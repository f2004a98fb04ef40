"""A cluster whose nodes each have a network namespace, and an ext4 disk that is in memory."""

import contextlib
import fcntl
import json
import os
import pathlib
import shutil
import signal
import struct
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterable
from typing import Any, Self, TypeVar

from bench.congested.network import run

T = TypeVar("T")
Table = dict[str, Any]

PROGRAM = os.path.abspath(os.environ.get("KEELHAUL", "target/release/keelhaul"))
CLIENTS, PORT = "10.77.0.254", 7400
RULES = (
    "table ip rig { set cut { type ipv4_addr . ipv4_addr; }\nchain grey { type filter hook prerouting priority 0; }\n"
    + "".join(
        f"chain {it} {{ type filter hook {it} priority 0; ip saddr . ip daddr @cut drop; }}\n"
        for it in ("input", "forward", "output")
    )
    + "chain grey_out { type filter hook output priority 1; }\n}"
)
# Preloaded into nodes that have a disk. Each sync takes as many more microseconds as the file $SYNC_DELAY says.
SHIM = r"""#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>
static volatile unsigned *delay;
__attribute__((constructor)) static void set_up(void) {
    int file = open(getenv("SYNC_DELAY"), O_RDONLY);
    delay = mmap(0, 4, PROT_READ, MAP_SHARED, file, 0), close(file);
}
int fdatasync(int file) { if (*delay) usleep(*delay); return syscall(SYS_fdatasync, file); }
int fsync(int file) { if (*delay) usleep(*delay); return syscall(SYS_fsync, file); }"""


def shell(*command: object, input: str | None = None) -> str:
    return run([str(it) for it in command], input)


def until(condition: Callable[[], T], within: float, every: float = 0.3) -> T:
    deadline = time.monotonic() + within
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(every)
    return result


def inline(value: object) -> str:
    if isinstance(value, dict):
        return (
            "{" + ", ".join(f"{json.dumps(key)} = {inline(it)}" for key, it in value.items()) + "}"
        )
    return (
        "[" + ", ".join(map(inline, value)) + "]" if isinstance(value, list) else json.dumps(value)
    )


def toml(table: Table) -> str:
    return "".join(f"{key} = {inline(it)}\n" for key, it in table.items())


class Node:
    def __init__(self, farm: "Farm", name: str, domain: int) -> None:
        self.farm, self.name, self.role, self.domain = farm, name, name.split("-")[0], domain
        self.process: subprocess.Popen[bytes] | None = None
        farm.count += 1
        self.ip, self.link, self.has_disk = (
            f"10.77.0.{farm.count}",
            f"v{farm.count}",
            self.role in ("storage", "catalog"),
        )
        self.net, self.disk, self.image, self.delay = (
            farm.root / f"{farm.count}.{it}" for it in ("net", "disk", "img", "delay")
        )
        self.data, self.shard = (
            self.disk / "data",
            int(name.split("-")[1]) if self.role == "catalog" else None,
        )
        self.net.touch()
        shell("unshare", f"--net={self.net}", "true")
        shell(
            "ip",
            "-batch",
            "-",
            input=f"link add {self.link} type veth peer name eth0 netns {self.net}\n"
            f"addr add {CLIENTS} peer {self.ip} dev {self.link}\nlink set {self.link} up\n",
        )
        self.inside(
            "ip",
            "-batch",
            "-",
            input=f"addr add {self.ip} peer {CLIENTS} dev eth0\nlink set eth0 up\nlink set lo up\n"
            f"route add default via {CLIENTS}\n",
        )
        if self.has_disk:
            self.delay.write_bytes(bytes(4))
            self.disk.mkdir()
            shell("truncate", "-s", "4G" if self.role == "storage" else "2G", self.image)
            shell(
                "mkfs.ext4",
                "-q",
                "-m0",
                "-N16384",
                "-Jsize=16",
                "-Elazy_itable_init=1,lazy_journal_init=1",
                self.image,
            )
            self.mount()

    def __repr__(self) -> str:
        return self.name

    def inside(self, *command: object, input: str | None = None) -> str:
        return shell("nsenter", f"--net={self.net}", *command, input=input)

    def mount(self) -> None:
        shell("mount", "-o", "loop,discard,noinit_itable", self.image, self.disk)

    def command(self) -> list[str | pathlib.Path]:
        return [
            "nsenter",
            f"--net={self.net}",
            PROGRAM,
            self.role,
            "--config",
            self.farm.dir / "nodes" / self.name / "config.toml",
        ]

    @property
    def pid(self) -> int | None:
        """None unless it runs."""
        return self.process.pid if self.process and self.process.poll() is None else None

    def start(self) -> None:
        if not self.pid:
            shim = (
                {"LD_PRELOAD": str(self.farm.root / "shim.so"), "SYNC_DELAY": str(self.delay)}
                if self.has_disk
                else {}
            )
            with open(self.farm.logs / f"{self.name}.log", "ab") as log:
                self.process = subprocess.Popen(
                    self.command(),
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    env=os.environ | shim,
                )

    def signal(self, number: int) -> None:
        if self.process:
            self.process.send_signal(number)

    def kill(self, number: int = 9) -> None:
        self.signal(number)
        if self.process:
            self.process.wait(60)
            self.process = None

    def slow_syncs(self, ms: float) -> None:
        with open(self.delay, "r+b") as file:
            file.write(struct.pack("I", int(ms * 1000)))

    def files_in_memory(self) -> list[pathlib.Path]:
        files = (
            pathlib.Path(os.path.realpath(it))
            for it in pathlib.Path(f"/proc/{self.pid}/fd").glob("*")
        )
        return [it for it in files if it.match("/dev/shm/keelhaul-count-*")]

    def metrics(self) -> dict[str, float]:
        with contextlib.suppress(OSError):
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            lines = (
                opener.open(f"http://{self.ip}:{PORT + 1}/metrics", timeout=3)
                .read()
                .decode()
                .splitlines()
            )
            return {
                it[9:].rsplit(" ", 1)[0]: float(it.rsplit(" ", 1)[1])
                for it in lines
                if it.startswith("keelhaul_")
            }
        return {}


class Farm:
    """Machine N has storage-N. Gateways, members and keepers share those machines, and so their failure domains."""

    def __init__(
        self, members: int = 3, gateways: int = 3, storage: int = 7, shards: int = 2
    ) -> None:
        self.root = pathlib.Path(
            tempfile.mkdtemp(prefix="faults-", dir=os.environ.get("TMPDIR", "/dev/shm"))
        )
        self.dir, self.logs = (
            self.root / "farm",
            pathlib.Path(os.environ.get("KEEP_LOGS", self.root)),
        )
        self.nodes: dict[str, Node] = {}
        self.children: list[subprocess.Popen[bytes]] = []
        self.count, domains = 0, storage
        self.plan = {f"storage-{n}": n % domains for n in range(storage)} | {
            f"gateway-{n}": n % domains for n in range(gateways)
        }
        self.plan |= {
            f"catalog-{s}-{n}": (s * 3 + n) % domains for s in range(shards) for n in range(members)
        }
        self.plan |= {f"keeper-{n}": (5 + n) % domains for n in range(2)}
        # The set of objects is small, so a gateway's cache would hide the storage nodes.
        self.settings: Table = {
            role: {"node": {"threads": 2, "memory": "512MiB"}}
            for role in ("gateway", "storage", "catalog", "keeper")
        }
        self.settings["gateway"]["cache"] = "0B"
        self.settings["keeper"]["grace"] = "20s"

    def __enter__(self) -> Self:
        try:
            self.logs.mkdir(parents=True, exist_ok=True)
            shell("ip", "link", "set", "lo", "up")
            shell("sysctl", "-qw", "net.ipv4.ip_forward=1")
            shell("nft", "-f", "-", input="flush ruleset\n" + RULES)
            shell("cc", "-shared", "-fPIC", "-xc", "-", "-o", self.root / "shim.so", input=SHIM)
            for name, domain in self.plan.items():
                self.nodes[name] = Node(self, name, domain)
            self.generate()
            for node in self.all("catalog"):
                shell(*node.command(), "--create")
            self.heal()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        for child in self.children:
            child.kill()
        for node in self.all():
            if node.has_disk and os.path.ismount(node.disk):
                subprocess.run(
                    ["fsfreeze", "--unfreeze", node.disk], capture_output=True, check=False
                )
            files = node.files_in_memory()
            node.kill()
            for file in files:
                file.unlink(missing_ok=True)
            subprocess.run(["ip", "link", "del", node.link], capture_output=True, check=False)
            subprocess.run(
                ["umount", "--lazy", node.net, *[node.disk] * node.has_disk],
                capture_output=True,
                check=False,
            )
        shutil.rmtree(self.root, ignore_errors=True)

    def generate(self) -> None:
        nodes = [
            {"name": it.name, "role": it.role, "machine": it.link, "port": PORT}
            | ({"data_dir": str(it.data)} if it.has_disk else {})
            | ({"shard": it.shard} if it.role == "catalog" else {})
            for it in self.all()
        ]
        machines = {it.link: {"host": it.ip, "domain": f"machine-{it.domain}"} for it in self.all()}
        (self.root / "topology.toml").write_text(
            toml({"nodes": nodes, "machines": machines, "settings": self.settings})
        )
        shell(PROGRAM, "generate", self.root / "topology.toml", self.dir)

    def all(self, *roles: str) -> list[Node]:
        return [it for it in self.nodes.values() if it.role in roles or not roles]

    def shard(self, number: int | None) -> list[Node]:
        return [it for it in self.all("catalog") if it.shard == number]

    def others(self, nodes: list[Node]) -> list[Node | str]:
        return [*(it for it in self.all() if it not in nodes), CLIENTS]

    def command(self, *arguments: object) -> list[str]:
        return [PROGRAM, *map(str, arguments), "--config", str(self.dir / "client.toml")]

    def status(self) -> Any:
        with contextlib.suppress(ValueError, subprocess.TimeoutExpired):
            return json.loads(
                subprocess.run(
                    self.command("admin", "status", "--json", "--timeout=8s"),
                    capture_output=True,
                    timeout=30,
                    check=False,
                ).stdout
            )
        return {"healthy": False, "problems": ["no report"]}

    def heal(self, within: float = 120) -> None:
        """Starts whatever is down, and waits for health."""
        for node in self.all():
            node.start()
        if not until(lambda: self.status()["healthy"], within):
            raise RuntimeError(f"not healthy after {within} s: {self.status()['problems']}")

    def leader(self, shard: int) -> Node:
        return until(
            lambda: [it for it in self.shard(shard) if it.metrics().get("catalog_is_leader")], 10
        )[0]

    def cut(
        self,
        sources: Iterable[Node | str],
        destinations: Iterable[Node | str],
        both_ways: bool = True,
    ) -> None:
        """Silently drops packets. Each end is a node or CLIENTS."""
        pairs = {(getattr(a, "ip", a), getattr(b, "ip", b)) for a in sources for b in destinations}
        pairs |= {(b, a) for a, b in pairs if both_ways}
        shell(
            "nft",
            "-f",
            "-",
            input="add element ip rig cut { " + ", ".join(f"{a} . {b}" for a, b in pairs) + " }",
        )

    def drop(self, node: Node, match: str) -> None:
        """Drops the packets to and from a node that an nft expression matches."""
        shell(
            "nft",
            "-f",
            "-",
            input="".join(
                f"add rule ip rig {chain} ip {end} {node.ip} {match} drop\n"
                for chain, end in (("grey", "saddr"), ("grey", "daddr"), ("grey_out", "daddr"))
            ),
        )

    def mend(self) -> None:
        shell(
            "nft",
            "-f",
            "-",
            input="flush set ip rig cut\nflush chain ip rig grey\nflush chain ip rig grey_out",
        )

    def power_cut(self, nodes: list[Node]) -> None:
        """Drops what the file systems have not written to their disks, and what the members kept in shared memory."""
        files, disks = (
            [file for it in nodes for file in it.files_in_memory()],
            [it for it in nodes if it.has_disk],
        )
        for node in nodes:
            node.signal(signal.SIGKILL)
        for node in disks:
            assert os.path.ismount(node.disk)
            fcntl.ioctl(folder := os.open(node.disk, os.O_RDONLY), 0x8004587D, struct.pack("I", 2))
            os.close(folder)
        for node in nodes:
            node.kill()
        for file in files:
            file.unlink(missing_ok=True)
        for node in disks:
            shell("umount", node.disk)
            node.mount()

    def bench(self, workload: Table, *flags: object, name: str = "load") -> Callable[[], Any]:
        """Starts a run. The function that it returns waits for the report."""
        (file := self.root / f"{name}.toml").write_text(toml(workload))
        (out := self.logs / f"{name}.json").unlink(missing_ok=True)
        with open(log := self.logs / f"bench-{name}.log", "wb") as said:
            self.children.append(
                process := subprocess.Popen(
                    self.command("bench", file, "--json", out, *flags), stdout=said, stderr=said
                )
            )

        def report() -> Any:
            process.wait(3000)
            if not out.exists():
                raise RuntimeError(
                    f"bench exited with {process.returncode}: {log.read_text()[-400:]}"
                )
            return json.loads(out.read_text())

        return report
