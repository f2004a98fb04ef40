"""A real cluster. Each node is a process with its own network namespace and address, and its own ext4 disk if it has one.

Everything is inside the private network and mount namespaces of `isolate`, and ends with them. That namespace is the
router between the nodes, and the home of the clients.
"""

import fcntl
import http.client
import json
import os
import shutil
import signal
import struct
import subprocess
import sys
import time
import tomllib
import urllib.request
from pathlib import Path
from typing import Any

CLIENTS = "10.77.0.254"
PORTS = {"gateway": 7400, "storage": 7410, "catalog": 7420, "keeper": 7430, "s3": 9000}
LAYOUTS = {  # machines, shards, members in each shard
    "copies": (5, 2, 3),
    "coded": (8, 2, 5),
    "wide": (11, 3, 5),
    "three": (3, 1, 3),
    "crowded": (3, 1, 5),
    "zones": (3, 2, 3),
    "racks": (6, 2, 5),
}
DISKS = {"zones": 4, "racks": 2}  # Of each machine, which then stands for a zone or a rack.
GRACE_S, DEAD_AFTER_S = 10, 6
CLIENT_TIMEOUT = "10s"  # Of the project's own clients. Some faults last longer, so that they cannot be waited out.
SETTINGS = {
    # The program takes 48 MiB, which leaves a budget of 64.
    "gateway": {"node": {"memory": "112MiB", "threads": 2}, "drain_timeout": "3s"},
    "storage": {"node": {"threads": 2}, "scrub_pause": "5s", "scrub_rate": "40MB/s"},
    "catalog": {"node": {"threads": 2}, "cache": "32MiB"},
    "keeper": {
        "node": {"threads": 2},
        "grace": f"{GRACE_S}s",
        "dead_after": f"{DEAD_AFTER_S}s",
        "abandon_after": "30s",
    },
    "s3": {"threads": 2},
}
# A gateway that serves S3 too is left with as much memory as the others.
HOSTED_BYTES = 128 << 20
HOST_SETTINGS = {"node": {"memory": "240MiB"}, "s3": {"memory": f"{HOSTED_BYTES}B"}}
RULES = (
    "table ip rig { set cut { type ipv4_addr . ipv4_addr; }\n"
    + "chain lossy { type filter hook prerouting priority 0; }\n"
    + "".join(
        f"chain {hook} {{ type filter hook {hook} priority 0; ip saddr . ip daddr @cut drop; }}\n"
        for hook in ("input", "forward", "output")
    )
    + "}"
)


def isolate():
    """Runs this program again in private network and mount namespaces."""
    if os.environ.get("PROMISE_CHECK_PID") != str(os.getpid()):
        os.environ["PROMISE_CHECK_PID"] = str(os.getpid())
        os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, "-B", *sys.argv])


def shell(*command, **options):
    done = subprocess.run(
        list(map(str, command)), capture_output=True, check=False, text=True, **options
    )
    if done.returncode:
        raise RuntimeError(f"{command}: {done.stderr.strip()}")
    return done.stdout


def until(condition, within, every=0.3):
    deadline = time.monotonic() + within
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(every)
    return result


def inline(value):
    if isinstance(value, dict):
        return (
            "{" + ", ".join(f"{json.dumps(key)} = {inline(it)}" for key, it in value.items()) + "}"
        )
    return (
        "[" + ", ".join(map(inline, value)) + "]" if isinstance(value, list) else json.dumps(value)
    )


class Node:
    def __init__(self, farm, name, machine):
        farm.count += 1
        self.farm, self.name, self.role, self.machine = farm, name, name.split("-")[0], machine
        self.ip, self.process, self.environment = f"10.77.0.{farm.count}", None, {}
        self.has_disk, self.home = self.role in ("storage", "catalog"), farm.dir / "nodes" / name
        self.net, self.disk, self.image = (
            farm.root / f"{farm.count}.{it}" for it in ("net", "disk", "img")
        )
        self.data, self.shard = (
            self.disk / "data",
            int(name.split("-")[1]) if self.role == "catalog" else None,
        )
        self.earlier_life = (
            self.disk / "earlier-life"
        )  # Its folder from before its shard was made anew.
        self.net.touch()
        shell("unshare", f"--net={self.net}", "true")
        link = f"v{farm.count}"
        shell(
            "ip",
            "-batch",
            "-",
            input=f"link add {link} type veth peer name eth0 netns {self.net}\n"
            f"addr add {CLIENTS} peer {self.ip} dev {link}\nlink set {link} up\n",
        )
        shell(
            "nsenter",
            f"--net={self.net}",
            "ip",
            "-batch",
            "-",
            input=f"addr add {self.ip} peer {CLIENTS} dev eth0\n"
            f"link set eth0 up\nlink set lo up\nroute add default via {CLIENTS}\n",
        )
        if self.has_disk:
            self.disk.mkdir()
            shell("truncate", "-s", farm.disk_bytes if self.role == "storage" else "2G", self.image)
            shell(
                "mkfs.ext4",
                "-q",
                "-m0",
                "-N16384",
                "-Jsize=16",
                "-Elazy_itable_init=1,lazy_journal_init=1",
                self.image,
            )
            # Looking this broken folder up turns the file system read-only.
            shell("debugfs", "-w", "-f", "-", self.image, input="mkdir decoy\nclri decoy\n")
            self.mount()

    def __repr__(self):
        return self.name

    @property
    def address(self):
        return f"{self.ip}:{PORTS[self.role]}"

    def entry(self):
        entry = {
            "name": self.name,
            "role": self.role,
            "machine": self.name,
            "port": PORTS[self.role],
        }
        entry |= {"data_dir": str(self.data)} if self.has_disk else {}
        if self.name in self.farm.hosts:
            entry |= {"s3_port": PORTS["s3"], "settings": HOST_SETTINGS}
        return entry | ({"shard": self.shard} if self.role == "catalog" else {})

    def command(self, *options):
        return [
            "setpriv",
            "--pdeathsig=KILL",
            "nsenter",
            f"--net={self.net}",
            self.farm.program,
            self.role,
            "--config",
            self.home / "config.toml",
            *options,
        ]

    @property
    def runs(self):
        return self.process is not None and self.process.poll() is None

    def start(self):
        if not self.runs:
            with open(self.farm.logs / f"{self.name}.log", "ab") as log:
                self.process = subprocess.Popen(
                    self.command(),
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    env=os.environ | self.environment,
                    start_new_session=True,
                )

    def signal(self, number):
        if self.runs:
            self.process.send_signal(number)

    def reap(self):
        if self.process:
            self.process.wait(60)
            self.process = None

    def kill(self):
        self.signal(signal.SIGKILL)
        self.reap()

    def mount(self):
        shell("mount", "-o", "loop,discard,noinit_itable,errors=remount-ro", self.image, self.disk)

    def remount(self):
        shell("umount", self.disk)
        self.mount()

    def lose_power(self):
        """Drops all that the file system has not yet written to its disk: EXT4_IOC_SHUTDOWN, with no flush."""
        assert os.path.ismount(self.disk)
        folder = os.open(self.disk, os.O_RDONLY)
        fcntl.ioctl(folder, 0x8004587D, struct.pack("I", 2))
        os.close(folder)

    def wipe(self):
        shutil.rmtree(self.data, ignore_errors=True)

    def snapshot(self):
        """Copies its folder as it is at one moment."""
        self.signal(signal.SIGSTOP)
        time.sleep(0.2)
        shell("cp", "-a", "--sparse=always", self.data, self.image.with_suffix(".old"))
        self.signal(signal.SIGCONT)

    def put_snapshot_back(self):
        self.wipe()
        shell("cp", "-a", "--sparse=always", self.image.with_suffix(".old"), self.data)
        shell("sync", "-f", self.data)
        shutil.rmtree(self.image.with_suffix(".old"))

    def metrics(self):
        try:
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            text = (
                opener.open(f"http://{self.ip}:{PORTS[self.role] + 1}/metrics", timeout=0.5)
                .read()
                .decode()
            )
        except (OSError, http.client.HTTPException):
            return {}
        pairs = (line.rsplit(" ", 1) for line in text.splitlines() if line.startswith("keelhaul_"))
        return {name.removeprefix("keelhaul_"): float(value) for name, value in pairs}


class Farm:
    def __init__(self, root, logs, program, disk_bytes=3 << 30):
        self.root, self.dir, self.logs, self.program, self.disk_bytes = (
            root,
            root / "farm",
            logs,
            program,
            disk_bytes,
        )
        self.nodes, self.retired, self.count, self.settings = {}, [], 0, SETTINGS
        self.hosts: list[str] = []  # The gateways that serve S3.
        shell("ip", "link", "set", "lo", "up")
        shell("sysctl", "-qw", "net.ipv4.ip_forward=1")
        shell("nft", "-f", "-", input=RULES)
        shell("cc", "-shared", "-fPIC", Path(__file__).with_name("shim.c"), "-o", root / "shim.so")

    def lay_out(self, layout):
        self.machines, shards, self.members = LAYOUTS[layout]
        plan = {
            f"storage-{n}": n % self.machines for n in range(self.machines * DISKS.get(layout, 1))
        }
        plan |= {f"gateway-{n}": n * 2 % self.machines for n in range(3)}
        plan |= {
            f"{role}-{n}": (n * 2 + 1) % self.machines
            for role in ("keeper", "s3")
            for n in range(2)
        }
        for shard in range(shards):
            plan |= self.shard_plan(shard)
        return plan

    def shard_plan(self, shard):
        return {
            f"catalog-{shard}-{n}": (shard * 3 + n) % self.machines for n in range(self.members)
        }

    def add(self, plan):
        """Makes and starts nodes. `plan` gives each one's machine, which is its failure domain."""
        new = [Node(self, name, machine) for name, machine in plan.items()]
        self.nodes = self.nodes | {it.name: it for it in new}
        self.generate()
        for node in new:
            if node.role == "catalog":
                shell(*node.command("--create"))
            node.start()

    def generate(self, without=()):
        nodes = [it for it in self.nodes.values() if it not in without]
        topology = {
            "nodes": [it.entry() for it in nodes],
            "settings": self.settings,
            "machines": {
                it.name: {"host": it.ip, "domain": f"machine-{it.machine}"} for it in nodes
            },
        }
        (self.root / "topology.toml").write_text(
            "".join(f"{key} = {inline(it)}\n" for key, it in topology.items())
        )
        shell(self.program, "generate", self.root / "topology.toml", self.dir)
        self.adopt_configs()

    def adopt_configs(self) -> None:
        self.token = tomllib.loads((self.dir / "client.toml").read_text())["token"]
        for config in (it.home / "client.toml" for it in self.all("s3")):
            if "timeout" not in config.read_text():
                config.write_text(f'{config.read_text()}timeout = "{CLIENT_TIMEOUT}"\n')

    def issue_credentials(self) -> dict[str, Any]:
        """The clients' tokens, keys and config. They last until the token key is replaced."""

        def token(tenant: str, grant: str) -> str:
            options = f"--tenant={tenant}", f"--grant={grant}"
            return str(shell(self.program, "token", self.dir, *options)).strip()

        config = self.dir / "load.toml"
        config.write_text(f'{(self.dir / "client.toml").read_text()}timeout = "{CLIENT_TIMEOUT}"\n')
        return {
            **tomllib.loads((self.nodes["s3-0"].home / "keys.toml").read_text())["key"][0],
            "token": self.token,
            "reader": token("default", "read:*"),
            "writer": token("default", "write:*"),
            "neighbour": token("neighbour", "all:*"),
            "config": config,
        }

    def retire(self, nodes):
        self.nodes = {name: it for name, it in self.nodes.items() if it not in nodes}
        self.retired += nodes
        for node in nodes:
            node.kill()
            node.wipe()
            if node.has_disk:
                shell("umount", node.disk)
                node.image.unlink()

    def all(self, *roles):
        return [it for it in self.nodes.values() if it.role in roles or not roles]

    def fronts(self) -> list[Node]:
        return [it for it in self.all() if it.role == "s3" or it.name in self.hosts]

    def shard(self, number):
        return [it for it in self.all("catalog") if it.shard == number]

    def command(self, *arguments):
        return [self.program, *map(str, arguments), "--config", str(self.dir / "client.toml")]

    def config_for(self, address):
        """The config of a client that knows of only one gateway."""
        config = tomllib.loads((self.dir / "client.toml").read_text())
        config |= {"gateways": [address], "discover": False}
        (path := self.dir / f"only-{address}.toml").write_text(
            "".join(f"{key} = {inline(it)}\n" for key, it in config.items())
        )
        return path

    def run(self, *arguments, within=120):
        """A command that may fail."""
        command = self.command(*arguments)
        return subprocess.run(
            command,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            check=False,
            text=True,
            timeout=within,
        )

    def report(self):
        try:
            command = self.command("admin", "status", "--json", "--timeout=5s")
            return json.loads(
                subprocess.run(command, capture_output=True, check=False, timeout=30).stdout
            )
        except (ValueError, subprocess.TimeoutExpired):
            return {"healthy": False, "problems": ["no report"]}

    def cut(self, sources, destinations, both_ways=True):
        """Silently drops packets. Each end is a node or CLIENTS."""
        pairs = {(getattr(a, "ip", a), getattr(b, "ip", b)) for a in sources for b in destinations}
        pairs |= {(b, a) for a, b in pairs if both_ways}
        shell(
            "nft",
            "-f",
            "-",
            input="add element ip rig cut { " + ", ".join(f"{a} . {b}" for a, b in pairs) + " }",
        )

    def lose_packets(self, nodes, percent):
        """Of those that these nodes send, and of those that other nodes send to them."""
        addresses = "{ " + ", ".join(it.ip for it in nodes) + " }"
        for end in ("saddr", "daddr"):
            rule = f"ip {end} {addresses} numgen random mod 100 < {percent} drop"
            shell("nft", f"add rule ip rig lossy {rule}")

    def mend(self):
        shell("nft", "flush", "chain", "ip", "rig", "lossy")
        shell("nft", "flush", "set", "ip", "rig", "cut")

    def power_cut(self, nodes):
        for node in nodes:
            node.signal(signal.SIGKILL)
        for node in (disks := [it for it in nodes if it.has_disk]):
            node.lose_power()
        for node in nodes:
            node.reap()
        for node in disks:
            node.remount()

    def destroy(self):
        for node in self.all() + self.retired:
            if node.has_disk and os.path.ismount(node.disk):
                subprocess.run(
                    ["fsfreeze", "--unfreeze", node.disk], capture_output=True, check=False
                )
            node.kill()
            subprocess.run(
                ["umount", "--lazy", node.net, *[node.disk] * node.has_disk],
                capture_output=True,
                check=False,
            )
        shutil.rmtree(self.root, ignore_errors=True)
