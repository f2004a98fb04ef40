"""What the scenarios of `misuse` and `search` share: commands, a real cluster, and verdicts."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import time
import tomllib
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SCENARIOS = {}
BUCKET = "audit"
# Short, so that whatever the keeper would wrongly collect is gone before the read-back.
SHORT_TIMES = ["keeper.grace=2s", "keeper.abandon_after=4s", "gateway.max_chunk_age=1s"]
COLLECTION_S = 15

failures = []
cleanup = contextlib.ExitStack()
began = time.monotonic()


def scenario(function):
    SCENARIOS[f"{function.__module__}.{function.__name__}"] = function
    return function


def note(text):
    print(f"{time.monotonic() - began:6.1f} {text}", flush=True)


def expect(holds, promise):
    """A scenario goes on after a broken promise, since what follows shows how much was lost."""
    if not holds:
        failures.append(promise)
        note(f"BROKEN: {promise}")
    return holds


def until(condition, within):
    deadline = time.monotonic() + within
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(0.3)
    return result


def run(*arguments, within=40, quiet=False, stdin=b""):
    """Runs `keelhaul`. A command that is still running after `within` seconds is killed."""
    command = ["keelhaul", *map(str, arguments)]
    try:
        done = subprocess.run(
            command, input=stdin, capture_output=True, timeout=within, check=False
        )
    except subprocess.TimeoutExpired as late:
        done = subprocess.CompletedProcess(command, 124, late.stdout or b"", late.stderr or b"")
    if not quiet:
        said = (done.stderr or done.stdout).decode(errors="replace").strip()
        line = f"$ {' '.join(command)} -> {done.returncode}: {said[-400:]!r}"
        note(line.replace(f"{Path.cwd()}/", ""))
    return done


def spawn(*arguments, **options):
    options = {"stderr": open("spawned.log", "ab"), "stdout": subprocess.DEVNULL} | options
    process = subprocess.Popen(["keelhaul", *map(str, arguments)], **options)
    cleanup.callback(process.kill)
    return process


def at_once(*commands, within=40):
    with ThreadPoolExecutor(len(commands)) as pool:
        return list(pool.map(lambda command: run(*command, within=within), commands))


def is_running(pid):
    """The first thread shows as a zombie while the others still hold the ports and the files."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    except OSError:
        return False
    state, threads = fields[0], int(fields[17])
    return state != "Z" or threads > 1


def inline_toml(value):
    if isinstance(value, dict):
        pairs = (f"{json.dumps(key)} = {inline_toml(it)}" for key, it in value.items())
        return "{" + ", ".join(pairs) + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(inline_toml, value)) + "]"
    return json.dumps(value)


def write_toml(path, table):
    Path(path).write_text("".join(f"{key} = {inline_toml(it)}\n" for key, it in table.items()))


class Cluster:
    """A cluster on loopback, in the folder `name`. It is stopped when the scenario ends."""

    def __init__(self, *flags, name="farm", settings=()):
        self.dir = Path(name).absolute()
        self.config = self.dir / "client.toml"
        cleanup.callback(run, "cluster", "down", self.dir, "--force", quiet=True)
        settings = [f"--set={it}" for it in [*SHORT_TIMES, "gateway.node.threads=2", *settings]]
        done = run("cluster", "up", self.dir, "--detach", *flags, *settings, quiet=True)
        assert done.returncode == 0, done.stderr

    def command(self, verb, *arguments, **options):
        return run("cluster", verb, self.dir, *arguments, **options)

    def admin(self, *arguments, **options):
        return run("admin", *arguments, "--config", self.config, **options)

    def nodes(self, prefix=""):
        status = json.loads(self.command("status", "--json", quiet=True).stdout)
        every = status["nodes"] + status["fronts"]
        return {node["name"]: node for node in every if node["name"].startswith(prefix)}

    def home(self, name):
        return self.dir / "nodes" / name

    def data(self, name):
        return self.home(name) / "data"

    def log(self, name, lines=2):
        return (self.home(name) / "log").read_text(errors="replace").splitlines()[-lines:]

    def kill(self, *names):
        nodes = self.nodes()
        pids = [nodes[name]["pid"] for name in names if nodes[name].get("pid")]
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        assert until(lambda: not any(map(is_running, pids)), 20)

    def start(self, *names, within=10):
        commands = (("cluster", "start", self.dir, name) for name in names)
        return [done.returncode == 0 for done in at_once(*commands, within=within)]

    def create(self, name):
        return run("catalog", "--config", self.home(name) / "config.toml", "--create")

    def set_aside(self, name, suffix="aside"):
        self.data(name).rename(self.home(name) / suffix)

    def keep_copy(self, name, suffix="old"):
        shutil.copytree(self.data(name), self.home(name) / suffix)

    def put_back(self, name, suffix="aside"):
        shutil.rmtree(self.data(name), ignore_errors=True)
        (self.home(name) / suffix).rename(self.data(name))

    @contextlib.contextmanager
    def editing(self):
        """Yields the topology's nodes, by name, and then saves them."""
        topology = tomllib.loads((self.dir / "topology.toml").read_text())
        nodes = {node["name"]: node for node in topology["nodes"]}
        yield nodes
        write_toml(self.dir / "topology.toml", topology | {"nodes": list(nodes.values())})

    def token(self, tenant, *grants, subject="rude", flags=()):
        flags = [*flags, "--tenant", tenant, "--subject", subject]
        done = run("token", self.dir, *flags, *(f"--grant={it}" for it in grants), quiet=True)
        assert done.returncode == 0, done.stderr
        return done.stdout.decode().strip()

    def report(self):
        done = self.admin("status", "--json", "--timeout=8s", within=15, quiet=True)
        try:
            return json.loads(done.stdout)
        except ValueError:
            return {"healthy": False, "problems": [f"no report: {done.stderr.decode()[-200:]}"]}

    def is_healthy(self, within=0):
        return until(lambda: self.report()["healthy"], within)

    def resident_mib(self, name):
        status = Path(f"/proc/{self.nodes()[name]['pid']}/status").read_text()
        return int(status.split("RssAnon:")[1].split()[0]) // 1024


def metrics(farm, name):
    text = urllib.request.urlopen(farm.nodes()[name]["metrics"], timeout=10).read().decode()
    pairs = (line.rsplit(" ", 1) for line in text.splitlines() if line and line[0] != "#")
    return {name.removeprefix("keelhaul_"): float(value) for name, value in pairs}
