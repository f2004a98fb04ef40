"""The systems that a scene can be played on."""

import collections
import contextlib
import os
import re
import socket
import subprocess
import time
import tomllib
from pathlib import Path

from .network import Counts, host, inside, on, run
from .scene import GATEWAYS, STORES

KEELHAUL = os.path.abspath(os.environ.get("KEELHAUL", "target/release/keelhaul"))
CLIENT = os.path.abspath(os.environ.get("KEELHAUL_CLIENT", KEELHAUL))
S3_PORT = 9000


class Cluster:
    def __init__(self, work: Path, has_fronts: bool, is_paced: bool) -> None:
        self.work = work
        self.processes: list[subprocess.Popen[bytes]] = []
        self.nodes = [(f"gateway-{n}", "gateway", it, 7400) for n, it in enumerate(GATEWAYS)]
        self.nodes += [(f"storage-{n}", "storage", it, 7410) for n, it in enumerate(STORES)]
        self.nodes += [(f"catalog-0-{n}", "catalog", STORES[n], 7420) for n in range(3)]
        self.nodes += [("keeper-0", "keeper", "g0", 7430)]
        text = "nodes = [\n"
        for name, role, machine, port in self.nodes:
            more = {"catalog": ", shard = 0", "gateway": f", s3_port = {S3_PORT}" * has_fronts}.get(
                role, ""
            )
            text += f'{{ name = "{name}", role = "{role}", machine = "{machine}", port = {port}{more} }},\n'
        text += "]\n[machines]\n" + "".join(
            f'{it} = {{ host = "{host(it)}" }}\n' for it in GATEWAYS + STORES
        )
        # The farm's reads mostly miss the cache.
        text += '[settings.gateway]\nnode.memory = "1GiB"\nnode.threads = 2\ncache = "0B"\n'
        for role in "storage", "catalog", "keeper":
            text += f'[settings.{role}]\nnode.threads = 2\nnode.memory = "512MiB"\n'
        if not is_paced:
            text = text.replace("node.threads", "node.pace_bulk = false\nnode.threads")
        (work / "topology.toml").write_text(text)
        run([KEELHAUL, "generate", work / "topology.toml", work / "farm"])
        self.target = ["--config", str(work / "farm/client.toml")]
        for n in range(3):
            run(
                [
                    KEELHAUL,
                    "catalog",
                    "--create",
                    "--config",
                    work / f"farm/nodes/catalog-0-{n}/config.toml",
                ]
            )
        self.start()
        deadline = time.time() + 30
        status = [*on("c0"), KEELHAUL, "admin", "status", "--json", "--timeout=2s", *self.target]
        while '"healthy":true' not in subprocess.run(
            status, capture_output=True, text=True, check=False
        ).stdout.replace(" ", ""):
            if time.time() > deadline:
                logs = [
                    (work / f"{it}-0.log").read_text()[-300:]
                    for it in ("gateway", "storage", "catalog-0")
                ]
                raise RuntimeError(f"the cluster did not become healthy: {logs}")
            time.sleep(0.2)

    def s3_target(self, gateway: int) -> tuple[list[str], dict[str, str]]:
        """The arguments and the environment with which a client uses one gateway's front."""
        keys = self.work / f"farm/nodes/gateway-{gateway}/keys.toml"
        key = tomllib.loads(keys.read_text())["key"][0]
        login = {"AWS_ACCESS_KEY_ID": key["access_key"], "AWS_SECRET_ACCESS_KEY": key["secret_key"]}
        return ["--s3", f"http://{host(GATEWAYS[gateway])}:{S3_PORT}"], login

    def start(self) -> None:
        for name, role, machine, _ in self.nodes:
            words = [KEELHAUL, role, "--config", f"{self.work}/farm/nodes/{name}/config.toml"]
            log = open(self.work / f"{name}.log", "a")
            self.processes.append(subprocess.Popen([*on(machine), *words], stdout=log, stderr=log))

    def restart(self) -> None:
        while self.processes:
            self.processes.pop().kill()
        time.sleep(2)
        self.start()

    def counters(self) -> Counts:
        found: Counts = collections.defaultdict(float)
        for name, _, machine, port in self.nodes:
            with contextlib.suppress(OSError), inside(machine):
                with socket.create_connection((host(machine), port + 1), 1) as tcp:
                    tcp.sendall(b"GET /metrics HTTP/1.1\r\nHost: rig\r\nConnection: close\r\n\r\n")
                    text = tcp.makefile().read()
                for metric, value in re.findall(r"^keelhaul_(\w+) ([\d.]+)$", text, re.MULTILINE):
                    if metric == "catalog_term":
                        found[metric] = max(found[metric], float(value))
                    else:
                        found[metric] += float(value)
                for metric, value in re.findall(
                    r"^keelhaul_(paced_\S+) (\S+)$", text, re.MULTILINE
                ):
                    if name == "gateway-0":
                        found[f"first_{metric}"] = float(value)
        for log in self.work.glob("*.log"):
            found["suspicions"] += log.read_text().count("storage link is down")
        for process in self.processes:
            with contextlib.suppress(OSError):
                found["cpu"] += (
                    sum(map(int, Path(f"/proc/{process.pid}/stat").read_text().split()[13:15]))
                    / 100
                )
        return found


class Minio:
    def __init__(self, work: Path) -> None:
        os.environ.update(
            MINIO_ROOT_USER="rig", MINIO_ROOT_PASSWORD="congested", MINIO_UPDATE="off"
        )
        os.environ.update(
            AWS_ACCESS_KEY_ID="rig", AWS_SECRET_ACCESS_KEY="congested", HOME=str(work)
        )
        os.environ.update(MINIO_BROWSER="off")
        words = [
            os.environ["MINIO"],
            "server",
            "--quiet",
            "--address",
            f"{host('g0')}:{S3_PORT}",
            f"{work}/minio",
        ]
        subprocess.Popen([*on("g0"), *words], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        self.target = ["--s3", f"http://{host('g0')}:{S3_PORT}"]
        time.sleep(3)

    def counters(self) -> Counts:
        return collections.defaultdict(float)
