"""What the scenarios of `misuse` share: a real cluster, a record of its answers, and the checks."""

import contextlib
import hashlib
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import threading
import time
import tomllib
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from clients import S3, Go, Python, Reply, Request

SCENARIOS = {}
BUCKET = "audit"
# Short, so that whatever the keeper would wrongly collect is gone before the read-back.
SHORT_TIMES = ["keeper.grace=2s", "keeper.abandon_after=4s", "gateway.max_chunk_age=1s"]
COLLECTION_S = 15
SIZES = [0, 900, 16_385, 70_000, 300_000, 1_200_000]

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
    try:
        return Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[0] != "Z"
    except OSError:
        return False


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
        time.sleep(0.3)  # The other threads of a killed process may still hold its files.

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


class Cli:
    name = "cli"

    def send(self, r):
        url = f"kh://{r.bucket}/{r.name}"
        command = {"put": ("cp", "-", url), "get": ("cat", url), "delete": ("rm", url)}[r.op]
        done = run(*command, stdin=r.body, quiet=True)
        status = {0: "ok", 3: "ok" if r.op == "delete" else "not_found"}.get(
            done.returncode, "unknown"
        )
        return Reply(status, done.stderr.decode(), body=done.stdout)


def digest(body):
    return hashlib.sha256(body).hexdigest()[:16]


class Record:
    """Writes through all four clients, logs each call, and knows what each name may hold.

    Only one write is under way at a time. So a name may hold what its last successful write gave
    it, or what any write with an unknown outcome did. `None` stands for no object.
    """

    def __init__(self, cluster, objects=48):
        self.cluster, self.allowed, self.count = cluster, {}, itertools.count()
        self.in_doubt, self.log = {}, open("calls.jsonl", "a")
        self.random = random.Random(os.environ["AUDIT_SEED"])
        self.connect()
        run("mb", f"kh://{BUCKET}", "--feed", quiet=True)
        self.write(objects)

    def connect(self):
        config = self.cluster.dir / "impatient.toml"
        write_toml(config, tomllib.loads(self.cluster.config.read_text()) | {"timeout": "5s"})
        os.environ["KEELHAUL_CONFIG"] = str(config)
        front = spawn("s3", "--listen=127.0.0.1:0", "--json", stdout=subprocess.PIPE)
        self.python, self.s3 = Python(), S3(json.loads(front.stdout.readline()))
        go = Go(os.environ["AUDIT_PUPPET"])
        cleanup.callback(go.process.kill)
        self.clients = [self.python, go, self.s3, Cli()]

    def send(self, client, request):
        start, reply = time.time(), client.send(request)
        line = {"client": client.name, "op": request.op, "name": request.name, "start": start}
        line |= {"end": time.time(), "status": reply.status, "reason": reply.reason}
        line |= {"version": reply.version, "bytes": digest(request.body or reply.body)}
        print(json.dumps(line), file=self.log, flush=True)
        return reply

    def write_one(self, name=None, delete=False):
        number = next(self.count)
        name = name or f"object/{number}"
        body = b"" if delete else self.random.randbytes(self.random.choice(SIZES))
        request = Request("delete" if delete else "put", BUCKET, name, body=body)
        reply = self.send(self.clients[number % len(self.clients)], request)
        value = None if delete else digest(body)
        self.allowed.setdefault(name, {None})
        if reply.status == "ok":
            self.allowed[name] = {value} | self.in_doubt.get(name, set())
        elif reply.status != "failed":
            self.in_doubt.setdefault(name, set()).add(value)
            self.allowed[name].add(value)
        return reply.status == "ok"

    def write(self, count):
        """Returns how many new objects were saved. It gives up at the first that is not."""
        return len(list(itertools.takewhile(bool, (self.write_one() for _ in range(count)))))

    @contextlib.contextmanager
    def load(self):
        """Puts, overwrites, deletes and checked reads, a few each second, while the block runs."""
        done, answered = threading.Event(), []

        def work():
            while not done.wait(0.15):
                old = self.random.choice(list(self.allowed))
                name, delete = self.random.choice([(None, False), (old, False), (old, True)])
                answered.append(self.write_one(name, delete))
                verdict = self.read(old, self.random.choice(self.clients))
                expect(verdict != "wrong", f"P4: a wrong answer for {old}")

        worker = threading.Thread(target=work, daemon=True)
        worker.start()
        try:
            yield answered
        finally:
            done.set()
            worker.join()
            note(f"load: {sum(answered)} of {len(answered)} writes succeeded")

    def read(self, name, client=None):
        reply = self.send(client or self.python, Request("get", BUCKET, name))
        if reply.status not in ("ok", "not_found"):
            return "unreadable"
        found = digest(reply.body) if reply.status == "ok" else None
        return "right" if found in self.allowed[name] else "wrong"

    def read_back(self):
        names = {"right": [], "wrong": [], "unreadable": []}
        with ThreadPoolExecutor(64) as pool:
            for name, verdict in zip(self.allowed, pool.map(self.read, self.allowed)):
                names[verdict].append(name)
        return names

    def compare(self, when):
        """Reads everything back, and holds the health report against that, in both directions."""
        before, names, report = self.cluster.report(), self.read_back(), self.cluster.report()
        counts = {verdict: len(them) for verdict, them in names.items()}
        said = {key: report.get(key) for key in ("healthy", "lost_chunks", "problems", "changes")}
        note(f"{when}: {counts}; {json.dumps(said)[:900]}")
        expect(not names["wrong"], f"P1, P4: {when}: {counts['wrong']} names are stale or missing")
        if before["healthy"] and report["healthy"]:
            expect(counts["right"] == len(self.allowed), f"P1.h: {when}: healthy, with {counts}")
        lost = {it["name"] for it in report.get("lost_objects", [])}
        expect(not lost & set(names["right"]), f"P1.h: {when}: readable objects are called lost")
        return names, report

    def expect_whole(self, when, within=40):
        """Nothing is lost, the report says so, writes succeed, and the list and the feed agree."""
        healthy = self.cluster.is_healthy(within)
        names, _ = self.compare(when)
        expect(not names["unreadable"], f"P1: {when}: {len(names['unreadable'])} are unreadable")
        if expect(healthy, f"{when}: the cluster does not become healthy"):
            expect(self.write(8) == 8, f"{when}: healthy, but a write fails")
            self.compare_list_and_feed(when)

    def compare_list_and_feed(self, when):
        listed = {it.name for it in self.python.client.list(BUCKET)}
        wrong = [
            name
            for name, allowed in self.allowed.items()
            if all((value is None) == (name in listed) for value in allowed)
        ]
        expect(not wrong, f"P4.a: {when}: the list is wrong about {len(wrong)} names")
        watch = run("watch", f"kh://{BUCKET}/", "--from=start", "--json", within=3, quiet=True)
        last = {it["name"]: it["kind"] for it in map(json.loads, watch.stdout.splitlines())}
        fed = {name for name, kind in last.items() if kind == "put"}
        differ = (fed ^ listed) - self.in_doubt.keys()
        expect(not differ, f"F.a: {when}: the feed and the list differ in {len(differ)} names")
